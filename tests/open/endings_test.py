"""Open bugs: `latecomer run` ends too late, or kills too soon."""

import unittest

from open_bugs import expected_to_fail, promise
from programs import BIN, LATECOMER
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

# The filter has half a second of work left when the whole job is suspended.
SUSPENDED_FILTER = """
setsid "$0" run -n 1 --grace 2 -- bash -c \\
  'exec echo result > >(text=$(cat); touch read; for i in 1 2 3 4 5 6 7; do sleep 0.1; done; echo $text >saved)' &
until [ -e read ]; do sleep 0.02; done
sleep 0.2; kill -STOP -- -$!; sleep 3; kill -CONT -- -$!
wait $!
"""

# Machine 2's rank is stopped for good, and the others go on without it.
STOPPED_RANK = """
export LATECOMER_JOB=ours LATECOMER_SECRET=ours
for node in 0 1 2; do
  LATECOMER_NODE=$node "$0" run -n 1 --node $node --nodes 3 --rendezvous 127.0.0.1:29500 --bind none --grace 1 \\
    --max-restarts 1 -- sh -c 'echo $$ >pid$RANK; exec "$@"' sh "$@" | tee -a output &
done
until grep -qs 'step     20' output; do sleep 0.02; done
kill -STOP $(cat pid2)
wait
"""


class Endings(Scene):
    @expected_to_fail
    def test_a_stopped_rank_does_not_keep_a_launcher_with_restarts_that_was_started_by_hand(self):
        self.start("sh", "-c", STOPPED_RANK, LATECOMER, BIN / "example-md", "--lattice", 5, "--steps", 200,
                   "--report-every", 20, "--late-us", 5000, "--rejoin", 1)
        self.await_output("final state")
        promise(comes_true(self.has_ended, END_S), f"it still runs {END_S} s after the survivors")

    @expected_to_fail
    def test_a_silent_machine_ends_a_plain_mpi_program(self):
        self.start("sh", "-c", SILENT_MACHINE, LATECOMER)
        self.await_output("silent")
        promise(comes_true(self.has_ended, END_S), f"the survivor went on for {END_S} s")

    @expected_to_fail
    def test_a_suspension_does_not_use_up_a_filters_grace(self):
        promise(self.play("bash", "-c", SUSPENDED_FILTER, LATECOMER) == 0, self.output())

    @expected_to_fail
    def test_a_working_rank_may_have_a_stopped_child(self):
        rank = '"$0" && if [ $RANK = 0 ]; then sleep 600 & kill -STOP $!; sleep 5; kill -KILL $!; wait; fi'
        code = self.play(LATECOMER, "run", "-n", 2, "--grace", 1, "--", "sh", "-c", rank, BIN / "example-allreduce")
        self.await_output("has the sum", 2)
        promise(code == 0, self.output())


if __name__ == "__main__":
    unittest.main()
