"""Ranks that stay stopped are killed after a loss, but not after another rank's orderly end."""

import time
import unittest

from programs import BIN, LATECOMER
from scenes import Scene

# Each starts `sh -c "$rank" TESTS` on two ranks. `$run` has the options that they share.
ONE_MACHINE = '$run -n 2 -- sh -c "$rank" "$tests"'
BY_HOSTS = '$run -n 1 --hosts a,b --remote-shell "env HOST={}" -- sh -c "$rank" "$tests"'
BY_HAND = """
    node() { $run -n 1 --node $1 --nodes 2 --rendezvous 127.0.0.1:29500 -- sh -c "$rank" "$tests"; }
    node $((1 - STOPPED)) & node $STOPPED; code=$?; wait $! && exit $code"""

# The rank in $STOPPED is suspended once the other has finished, for four times the grace.
SUSPENDED = """
    "$0/stages" 1 || exit
    [ $RANK = $STOPPED ] || { : >finished; exit; }
    until [ -e finished ]; do sleep 0.05; done
    echo $$ >suspended; kill -STOP $$"""
RESUME = """
    { until [ -s suspended ] && grep -q '^State:.T' /proc/$(cat suspended)/status; do sleep 0.05; done
      sleep 2; kill -CONT $(cat suspended); } &"""

# It freezes in the midst of its sums. The other rank's script makes nothing of the error.
FROZEN = """
    [ $RANK = $STOPPED ] || { "$0/rejoiner" 0.1 >>up; exit 0; }
    { until [ -s up ]; do sleep 0.05; done; kill -STOP $$; } &
    exec "$0/rejoiner" 0.1 >>up"""


class StoppedRanks(Scene):
    def codes(self, launch, rank, beside=""):
        """With and without restarts, and with either rank as the one that is stopped."""
        script = f"""
            export LATECOMER_JOB=ours LATECOMER_SECRET=ours; rank=$1 tests=$2
            for restarts in 0 1; do for STOPPED in 0 1; do
                export STOPPED; run="$0 run --max-restarts $restarts --grace 0.5"
                ( cd "$(mktemp -dp .)"; {beside}
                  {launch} )
                echo "code $?"
            done; done"""
        self.play("sh", "-c", script, LATECOMER, rank, BIN.parent / "tests")
        return [int(line.split()[1]) for line in self.output().splitlines() if line.startswith("code ")]

    def test_a_job_may_be_suspended_after_a_rank_has_finished(self):
        for launch in ONE_MACHINE, BY_HOSTS, BY_HAND:
            with self.subTest(launch):
                self.assertEqual(self.codes(launch, SUSPENDED, RESUME), [0] * 4, self.output())

    def test_so_may_one_that_has_rejoined_and_then_freed_an_old_communicator(self):
        script = RESUME + '''
            STOPPED=1 "$0" run -n 2 --max-restarts 1 --grace 0.5 -- sh -c "$1" "$2"'''
        rank = SUSPENDED.replace('"$0/stages" 1', '"$0/rejoins_once"')
        self.assertEqual(self.play("sh", "-c", script, LATECOMER, rank, BIN.parent / "tests"), 0, self.output())

    def test_one_that_keeps_a_rejoin_waiting_is_restarted_shortly_before_the_others_give_up(self) -> None:
        rank = """[ $RANK$LATECOMER_RESTART_COUNT = 10 ] && { until [ -s up ]; do sleep 0.05; done; kill -STOP $$; } &
                  exec "$0/rejoiner" 6 >>up"""
        script = f"""
            run="$0 run --max-restarts 1 --grace 0.5" rank=$1 tests=$2
            {BY_HOSTS} & job=$!
            until [ "$(cat up 2>/dev/null | grep -c spares)" = 2 ] || ! kill -0 $job; do sleep 0.05; done
            kill $job; wait $job; cat up"""
        began = time.monotonic()
        self.play("sh", "-c", script, LATECOMER, rank, BIN.parent / "tests")
        self.assertEqual(self.output().count("spares"), 2, self.output())
        self.assertIn("killing rank 1, which stays stopped", self.output())
        self.assertGreater(time.monotonic() - began, 4.5)

    def assert_none_is_killed(self, launch: str, faults: str) -> None:
        """The others give up their rejoin after 3 s."""
        rank = 'echo $$ >pid$RANK; SAVES=1 exec "$0/rejoiner" 3 >>up 2>&1'
        script = f"""
            export LATECOMER_JOB=ours LATECOMER_SECRET=ours
            run="$0 run --max-restarts 2 --grace 0.5" rank=$1 tests=$2
            {launch}
            until grep -qs spares up; do sleep 0.05; done
            {faults}
            until grep -q "did not join" up || [ $(grep -c restored up) = 2 ] || grep -q "a copy" up; do sleep 0.05; done
            cat up"""
        self.play("sh", "-c", script, LATECOMER, rank, BIN.parent / "tests")
        self.assertIn("did not join in time", self.output())
        self.assertNotIn("killing rank", self.output())

    def test_but_not_if_another_rank_has_been_restarted(self) -> None:
        self.assert_none_is_killed('$run -n 4 -- sh -c "$rank" "$tests" &', """
            kill -STOP $(cat pid2); until grep -q failed up; do sleep 0.05; done; kill -KILL $(cat pid1)""")

    def test_nor_those_of_one_launcher_that_hold_both_copies_of_a_part(self) -> None:
        self.assert_none_is_killed("""
            for node in 0 1 2; do
                $run -n 2 --emulate-nodes 2 --node $node --nodes 3 --rendezvous 127.0.0.1:29500 -- sh -c "$rank" "$tests" &
            done""", "kill -STOP $(cat pid2 pid3)")

    def test_nor_one_that_could_not_be_restarted(self) -> None:
        self.assert_none_is_killed('mkfifo pipe; INPUT=$PWD/pipe $run -n 2 -- sh -c "$rank" "$tests" &', "kill -STOP $(cat pid1)")

    def test_so_may_one_that_does_not_use_the_library(self):
        code = self.play("sh", "-c", """
            "$0" run -n 2 --grace 0.5 -- sh -c '[ $RANK = 0 ] || { sleep 1; echo $$ >rank; kill -STOP $$; }' &
            until [ -s rank ]; do sleep 0.05; done; sleep 2; kill -CONT $(cat rank); wait $!""", LATECOMER)
        self.assertEqual(code, 0, self.output())

    def test_a_frozen_rank_is_killed_though_the_others_exit_with_0(self):
        for launch in ONE_MACHINE, BY_HOSTS, BY_HAND:
            with self.subTest(launch):
                self.assertEqual(self.codes(launch, FROZEN), [137] * 4, self.output())
                self.assertEqual(self.output().count("left stopped"), 4)

    def test_so_it_is_after_a_failure_in_a_job_without_the_library(self):
        script = """
            export LATECOMER_JOB=ours LATECOMER_SECRET=ours
            node() { "$0" run -n 1 --node $1 --nodes 3 --rendezvous 127.0.0.1:29500 --grace 0.5 -- sh -c "$2"; }
            node 0 'kill -STOP $$' & node 1 false & node 2 'kill -STOP $$'; wait"""
        self.play("sh", "-c", script, LATECOMER)
        self.assertEqual(self.output().count("left stopped"), 2, self.output())


if __name__ == "__main__":
    unittest.main()
