"""The launcher under a site's limits."""

import unittest

from programs import BIN, LATECOMER, ProgramTest, run


class Limits(ProgramTest):
    def test_that_of_the_stack_may_exceed_that_of_memory(self):
        for where in ("-n", 2), ("--hosts", "localhost:2"):
            self.output_of(run("sh", "-c", 'ulimit -s 16000000 && ulimit -v 8000000 && exec "$@"', "sh",
                               LATECOMER, "run", *where, "--", BIN / "example-allreduce"))

    def test_too_few_descriptors_for_the_hosts_are_named_at_once(self) -> None:
        hosts = ("--hosts", "n[1-20]", "--remote-shell", "env HOST={}", "--", "true")
        refused = run("prlimit", "--nofile=251", LATECOMER, "run", *hosts)
        self.assertNotEqual(refused.returncode, 0)
        self.assertIn("`ulimit -n` to be at least 252", refused.stderr)
        self.output_of(run("prlimit", "--nofile=252", LATECOMER, "run", *hosts))

    def test_restarts_do_not_use_up_its_descriptors(self):
        self.output_of(run("prlimit", "--nofile=60", LATECOMER, "run", "-n", 1, "--max-restarts", 1000, "--",
                           "sh", "-c", "test $LATECOMER_RESTART_COUNT = 60"))

    def test_no_rank_dies_with_the_guardian_though_descriptors_are_short(self):
        if run("unshare", "--net", "true").returncode != 0:
            self.skipTest("needs root")
        self.output_of(run("prlimit", "--nofile=60", LATECOMER, "run", "-n", 1, "--",
                           "sh", "-c", "kill -9 $(pgrep -P $PPID lc-guardian); sleep 0.5"))


if __name__ == "__main__":
    unittest.main()
