"""Open bugs: `latecomer run` ends too late."""

import unittest

from open_bugs import expected_to_fail, promise
from programs import LATECOMER
from scenes import Scene, comes_true

END_S = 6  # For a grace of 1 s.

# The ranks speak PMI as MPI_Init does. Then machine 1 loses power.
SILENT_MACHINE = """
export LATECOMER_JOB=ours LATECOMER_SECRET=ours
for node in 0 1; do
  "$0" run -n 1 --node $node --nodes 2 --rendezvous 127.0.0.1:29500 --grace 1 -- \\
    bash -c 'echo cmd=init >&$PMI_FD; read answer <&$PMI_FD; touch up$RANK; exec sleep 600' &
  survivor=${survivor:-$!}
done
until [ -e up0 ] && [ -e up1 ]; do sleep 0.05; done
ip link set lo down; kill -KILL $!; echo silent
wait $survivor
"""


class Endings(Scene):
    @expected_to_fail
    def test_a_silent_machine_ends_a_plain_mpi_program(self):
        self.start("sh", "-c", SILENT_MACHINE, LATECOMER)
        self.await_output("silent")
        promise(comes_true(self.has_ended, END_S), f"the survivor went on for {END_S} s")


if __name__ == "__main__":
    unittest.main()
