"""Open bugs: `latecomer run` ends a job too late, or too soon."""

import platform
import sys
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

# Runs its arguments under a seccomp filter that answers unshare and close_range with EPERM, as a container's may.
WITHOUT_UNSHARE = """
import ctypes, os, struct, sys
LOAD, IF_EQUAL, RETURN, ALLOW, EPERM, SET_SECCOMP, FILTER = 0x20, 0x15, 6, 0x7fff0000, 0x50001, 22, 2
rules = [(LOAD, 0, 0, 0), (IF_EQUAL, 2, 0, int(sys.argv[1])), (IF_EQUAL, 1, 0, 436), (RETURN, 0, 0, ALLOW), (RETURN, 0, 0, EPERM)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *rule) for rule in rules))
assert ctypes.CDLL(None).prctl(SET_SECCOMP, FILTER, struct.pack("HP", len(rules), ctypes.addressof(code))) == 0
os.execvp(sys.argv[2], sys.argv[2:])
"""


class Endings(Scene):
    @expected_to_fail
    def test_the_guardians_death_kills_no_rank_without_descriptors_and_unshare(self):
        unshare = {"x86_64": 272}.get(platform.machine(), 97)
        code = self.play(sys.executable, "-c", WITHOUT_UNSHARE, unshare, "prlimit", "--nofile=60", LATECOMER, "run", "-n", 1,
                         "--", "sh", "-c", "echo up; kill -9 $(pgrep -P $PPID lc-guardian); sleep 0.5")
        self.assertIn("up", self.output())
        promise(code == 0, self.output())

    @expected_to_fail
    def test_a_guardian_that_is_killed_at_its_start_spoils_no_exit_code(self):
        code = self.play("sh", "-c", """
            first_child() { child=; while [ -z "$child" ] && [ -d /proc/$1 ]; do read child rest </proc/$1/task/$1/children; done; }
            for try in 1 2 3 4 5 6 7 8 9 10; do
                "$0" run -n 1 --bind none --grace 0.3 -- sleep 0.3 & launcher=$!
                first_child $launcher; guardian=$child; first_child ${guardian:-none}
                [ -z "$child" ] || kill -9 $guardian
                wait $launcher || exit
            done""", LATECOMER)
        promise(code == 0, self.output())

    @expected_to_fail
    def test_a_silent_machine_ends_a_plain_mpi_program(self):
        self.start("sh", "-c", SILENT_MACHINE, LATECOMER)
        self.await_output("silent")
        promise(comes_true(self.has_ended, END_S), f"the survivor went on for {END_S} s")


if __name__ == "__main__":
    unittest.main()
