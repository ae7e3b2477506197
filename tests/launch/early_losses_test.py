"""Under launchers, a rank is lost while it waits in lc_init for one that is late."""

import re
import unittest

from programs import BIN, LATECOMER, ProgramTest, run

# Ranks 0 and 1 wait for rank 2. Each has a launcher of its own.
JOB = """
ip link set lo up
export LATECOMER_JOB=ours LATECOMER_SECRET=ours
rank='until [ $RANK != 2 -o -e go ]; do sleep 0.05; done
      "$0" & echo $! >pid$RANK; wait $!; echo "rank $RANK: code $? at $(date +%s.%N)"; touch ended$RANK'
for node in 0 1 2; do "$0" run -n 1 --node $node --nodes 3 --rendezvous 127.0.0.1:29500 -- sh -c "$rank" "$1" & done
await() { for i in $(seq 200); do [ -e $1 ] && break; sleep 0.05; done; }
for rank in 0 1; do until grep -qs poll /proc/$(cat pid$rank 2>&-)/wchan; do sleep 0.05; done; done
echo "fault at $(date +%s.%N)"
eval "$2"
touch go; wait
"""


class LossesInInit(ProgramTest):
    def play(self, fault, *variables):
        if run("unshare", "--net", "true").returncode != 0:
            self.skipTest("needs root")
        return run("env", "-C", self.scratch, *variables, "unshare", "--net", "sh", "-c", JOB, LATECOMER,
                   BIN / "example-allreduce", fault)

    def assert_fails_in_time(self, job, rank, text):
        code, at = re.search(rf"rank {rank}: code (\d+) at (\S+)", job.stdout).groups()
        self.assertNotEqual(code, "0")
        self.assertIn(text, job.stdout + job.stderr)
        self.assertLess(float(at) - float(re.search(r"fault at (\S+)", job.stdout)[1]), 2)

    def test_a_stop(self):
        job = self.play("kill -STOP $(cat pid1); await ended0; kill -CONT $(cat pid1)")
        self.assert_fails_in_time(job, 0, "rank 1 has been stopped")

    def test_a_stop_that_is_waited_for(self):
        job = self.play("kill -STOP $(cat pid1); sleep 2.5; kill -CONT $(cat pid1)", "LATECOMER_WAIT_FOR_STOPPED=1")
        self.assertEqual(job.stdout.count("code 0"), 3, job.stdout + job.stderr)

    def test_a_pause_of_all_who_wait_is_none(self):
        job = self.play("kill -STOP $(cat pid0 pid1); sleep 2.5; kill -CONT $(cat pid0 pid1)")
        self.assertEqual(job.stdout.count("code 0"), 3, job.stdout + job.stderr)

    def test_a_cut(self):
        job = self.play("ip link set lo down; await ended0; await ended1; ip link set lo up")
        for rank in 0, 1:
            self.assert_fails_in_time(job, rank, "has been cut off")


if __name__ == "__main__":
    unittest.main()
