"""What a launcher's kills, and its own death, do to the input and output of a rank's processes."""

import os
import select
import signal
import subprocess
import sys
import time
import unittest
from pathlib import Path

from clusters import wait_until
from open_bugs import expected_to_fail, promise
from programs import BIN, LATECOMER, ProgramTest, run

AWAIT = "await() { until [ -e $1 ]; do sleep 0.02; done; }\n"
# The launcher has looked for filters by then, however late they were started.
AFTER_A_LOOK = "await up; sleep $((2 * SECONDS + 2)); echo cmd=get_appnum >&$PMI_FD; read -u $PMI_FD"
FEEDS = 'import subprocess; subprocess.Popen("echo $$ >reader; read x; : >ended", shell=True, stdin=subprocess.PIPE).wait()'


class Script(ProgramTest):
    def start(self, script, *options):
        job = self.enterContext(subprocess.Popen(
            [LATECOMER, "run", *map(str, options), "--", "bash", "-c", AWAIT + script], cwd=self.scratch,
            stdin=subprocess.PIPE, start_new_session=True))
        self.addCleanup(job.kill)
        return job

    def number_in(self, name):
        file = self.scratch / name
        wait_until(lambda: file.exists() and file.read_text(), name)
        return int(file.read_text())

    def code_after_node_0_was_killed(self, nodes, limit_s):
        if run("unshare", "--net", "true").returncode != 0:
            self.skipTest("needs root")
        return run("env", "LATECOMER_JOB=ours", "LATECOMER_SECRET=ours", "unshare", "--net", "sh", "-c", f"""
            ip link set lo up
            node() {{ timeout {limit_s} "$0" run -n 1 --node $1 --nodes {nodes} --rendezvous 127.0.0.1:29500 --max-restarts 1 \\
                       --grace 0.5 sh -c "$2"; }}
            for other in $(seq 2 {nodes - 1}); do node $other 'kill -STOP $$' & done
            node 0 'until [ -e {self.scratch}/up ]; do sleep 0.02; done; kill -9 $PPID' &
            node 1 ': >{self.scratch}/up; kill -STOP $$'""", LATECOMER).returncode


class Remains(Script):
    def assert_no_end_of_input(self, victim, *options):
        """The guardian is held up, as on a busy machine."""
        self.start(f"sleep 1000 <&0 & echo $! >reader; echo {victim} >victim; pgrep -P $PPID lc-guardian >guardian; wait",
                   *options)
        guardian = self.number_in("guardian")
        pipe = self.enterContext(open(f"/proc/{self.number_in('reader')}/fd/0"))
        os.kill(guardian, signal.SIGSTOP)
        self.addCleanup(os.kill, guardian, signal.SIGCONT)
        os.kill(self.number_in("victim"), signal.SIGKILL)
        self.assertEqual(select.select([pipe], [], [], 0.5)[0], [])

    def test_the_launchers_death_is_no_end_of_input(self):
        self.assert_no_end_of_input("$PPID", "-n", 1, "--max-restarts", 1)

    def test_nor_is_the_daemons(self):
        self.assert_no_end_of_input("$(ps -o ppid= $PPID)", "--hosts", "localhost")

    def test_nor_for_a_program_that_its_rank_feeds(self):
        job = self.start(f"pgrep -P $PPID lc-guardian >guardian; exec {sys.executable} -c '{FEEDS}'", "-n", 1)
        guardian, reader = self.number_in("guardian"), self.number_in("reader")
        os.kill(guardian, signal.SIGSTOP)
        job.kill()
        time.sleep(0.5)
        os.kill(guardian, signal.SIGCONT)
        wait_until(lambda: not Path(f"/proc/{reader}/fd/0").exists(), "the reader's end")
        self.assertFalse((self.scratch / "ended").exists())

    def test_a_rank_still_dies_with_its_launcher_and_the_guardian(self):
        job = self.start("pgrep -P $PPID lc-guardian >guardian; echo $$ >rank; exec sleep 1000", "-n", 1)
        rank = self.number_in("rank")
        os.kill(self.number_in("guardian"), signal.SIGKILL)
        job.kill()
        wait_until(lambda: not Path(f"/proc/{rank}/fd/0").exists(), "the rank's end")

    def test_so_does_its_program_where_a_replacement_could_go_on(self):
        self.assert_program_dies_with_both("--max-restarts", 1)

    def test_and_where_none_could(self):
        self.assert_program_dies_with_both()

    def assert_program_dies_with_both(self, *options):
        job = self.start(f"pgrep -P $PPID lc-guardian >guardian; {BIN.parent}/tests/rejoiner 1 >out & "
                         "until [ -s out ]; do sleep 0.02; done; echo $! >program; wait", "-n", 1, *options)
        program = os.pidfd_open(self.number_in("program"))
        self.addCleanup(os.close, program)
        os.kill(self.number_in("guardian"), signal.SIGKILL)
        job.kill()
        if not select.select([program], [], [], 30)[0]:
            signal.pidfd_send_signal(program, signal.SIGKILL)
            self.fail("it lives on")

    def test_but_no_rank_dies_with_the_guardian_alone(self):
        job = self.start("kill -9 $(pgrep -P $PPID lc-guardian); sleep 0.5", "-n", 1)
        self.assertEqual(job.wait(60), 0)

    def test_nor_does_it_then_get_a_signal_twice(self):
        job = self.start("trap 'echo 1 >>signals' USR1; kill -9 $(pgrep -P $PPID lc-guardian); sleep 0.5; kill -USR1 0; sleep 1", "-n", 1)
        job.wait(60)
        self.assertEqual((self.scratch / "signals").read_text(), "1\n")

    def test_a_term_reaches_a_reader_before_the_end_of_its_feeder(self):
        job = self.start("""
            exec 99< <(exec sleep 1000)
            for i in $(seq 200); do sleep 1000 & done
            { : >up; read -u 99; : >ended; } &
            await up; kill $PPID; wait""", "-n", 1)
        self.assertEqual(job.wait(60), 128 + signal.SIGTERM)
        self.assertFalse((self.scratch / "ended").exists())

    def test_so_does_a_signal_that_ends_the_feeder_of_the_hosts_command(self):
        job = self.start("echo $$ >rank; read; : >ended", "--hosts", "localhost")
        self.number_in("rank")
        job.send_signal(signal.SIGTERM)
        job.stdin.close()
        self.assertEqual(job.wait(60), 128 + signal.SIGTERM)
        self.assertFalse((self.scratch / "ended").exists())

    def test_nor_does_a_restart_kill_a_feeder_before_its_reader(self):
        job = self.start("""
            [ $LATECOMER_RESTART_COUNT = 0 ] || exit 0
            exec 99< <(exec sleep 1000)
            for i in $(seq 200); do sleep 1000 & done
            { : >up; read -u 99; : >ended; } &
            await up; kill -9 $$""", "-n", 1, "--max-restarts", 1)
        self.assertEqual(job.wait(60), 0)
        self.assertFalse((self.scratch / "ended").exists())

    def test_a_restart_waits_for_a_filter_that_has_closed_its_pipe(self):
        job = self.start(f"""
            [ $LATECOMER_RESTART_COUNT = 0 ] || exec test -e result
            mkfifo pipe; {{ {{ : >up; read; }} <pipe; : >closed; sleep 1; : >result; }} &
            exec 99>pipe; {AFTER_A_LOOK}; exec 99>&-; await closed; rm pipe; exit 1""",
                         "-n", 1, "--max-restarts", 1, "--grace", 600)
        self.assertEqual(job.wait(60), 0)

    def test_a_filter_that_fails_fails_the_job_but_grep_may_find_nothing(self):
        for command, code in ("gzip >/dev/full", 1), ("grep nothing", 0), ("cat | grep nothing", 0):
            with self.subTest(command):
                job = self.start(f"rm -f up; exec > >(: >up; exec {command}); {AFTER_A_LOOK}; exec echo result", "-n", 1)
                self.assertEqual(job.wait(60), code)

    def test_so_does_one_that_is_killed_while_its_rank_runs(self):
        job = self.start(f"exec > >(: >up; exec tac); {AFTER_A_LOOK}; echo result; exec kill -9 $!", "-n", 1)
        self.assertEqual(job.wait(60), 1)

    def test_and_one_that_gives_255_meanwhile(self):
        job = self.start(f"exec > >(: >up; read; sleep 0.1; exit 255); {AFTER_A_LOOK}; echo; exec sleep 1", "-n", 1)
        self.assertEqual(job.wait(60), 1)

    def test_a_rank_that_works_beside_a_stopped_helper_is_not_killed(self):
        job = self.start("[ $RANK = 0 ] || exit 3; sleep 1000 & kill -STOP $!; sleep 2; kill -9 $!; wait", "-n", 2, "--grace", 0.5)
        self.assertEqual(job.wait(60), 3)

    def test_launchers_by_hand_kill_what_was_left_stopped_in_a_job_with_restarts_too(self):
        if run("unshare", "--net", "true").returncode != 0:
            self.skipTest("needs root")
        for first in "true", BIN.parent / "tests/meet":
            for finisher in 0, 1:
                job = run("env", "LATECOMER_JOB=ours", "LATECOMER_SECRET=ours", "unshare", "--net", "sh", "-c", f"""
                    ip link set lo up
                    node() {{ timeout 30 "$0" run -n 1 --node $1 --nodes 3 --rendezvous 127.0.0.1:29500 --max-restarts 1 \\
                                --grace 0.5 sh -c '{first} >&2; [ $RANK = {finisher} ] || kill -STOP $$
                                  LATECOMER_STARTUP_TIMEOUT=0.3 {BIN.parent}/tests/stages 1; true'; echo $?; }}
                    node 0 & node 1 & node 2; wait""", LATECOMER)
                self.assertEqual(sorted(job.stdout.split()), ["0", "137", "137"], job.stderr)

    def test_but_not_once_the_job_has_gone_on_with_a_replacement(self):
        if run("unshare", "--net", "true").returncode != 0:
            self.skipTest("needs root")
        rank = AWAIT + """
            "$0"
            case $WHO in old) LATECOMER_STARTUP_TIMEOUT=1 exec "$0";; host) await gone; "$0";; esac
            { sleep 2; kill -CONT $$; } & kill -STOP $$; echo survived"""
        job = run("env", "-C", self.scratch, "LATECOMER_JOB=ours", "LATECOMER_SECRET=ours", "unshare", "--net", "sh", "-c", """
            ip link set lo up; rank=$1 meet=$2
            node() { WHO=$1 "$0" run -n 1 --node $2 $3 --nodes 2 --rendezvous 127.0.0.1:29500 --max-restarts 1 \\
                       --grace 0.5 sh -c "$rank" "$meet"; }
            node host 0 & node old 1; sleep 1; touch gone; node new 1 --replacement; wait""", LATECOMER, rank, BIN.parent / "tests/meet")
        self.assertEqual(job.stdout.count("survived"), 2, job.stderr)

    def test_they_do_after_the_end_of_a_node_0_that_nobody_can_replace(self):
        self.assertEqual(self.code_after_node_0_was_killed(2, 30), 128 + signal.SIGKILL)

    def test_a_suspension_uses_up_no_grace(self):
        job = self.start("echo $$ >rank; { await go; sleep 0.2; } &", "-n", 1, "--grace", 5)
        wait_until(lambda: not Path(f"/proc/{self.number_in('rank')}").exists(), "the rank's end")
        time.sleep(0.3)
        os.killpg(job.pid, signal.SIGSTOP)
        time.sleep(5)
        (self.scratch / "go").touch()
        os.killpg(job.pid, signal.SIGCONT)
        self.assertEqual(job.wait(60), 0)

    def test_an_input_that_is_open_for_writing_too_is_read_again_unless_it_was_written(self):
        for script, output in ("cat <&3", "1\n2\n" * 2), ("echo ran; echo 3 >&3", "ran\n"):
            job = run("env", "-C", self.scratch, "sh", "-c", 'seq 2 >in; exec "$@" 3<>in', "sh",
                      LATECOMER, "run", "-n", 1, "--max-restarts", 1, "sh", "-c", f"{script}; false")
            self.assertEqual(job.stdout, output)


@unittest.skipIf(tuple(map(int, os.uname().release.split(".")[:2])) < (6, 15), "needs Linux 6.15")
class CollectedFilters(Script):
    def assert_codes(self, *cases):
        """Each script starts a filter, which makes `up`, and ends once `last` has run."""
        jobs = [self.start(f"""mkdir {number}; cd {number}; mkfifo pipe; {first}
                               {AFTER_A_LOOK}; {last}; while [ -e /proc/$! ]; do sleep 0.02; done""", "-n", 1)
                for number, (first, last, _) in enumerate(cases)]
        self.assertEqual([job.wait(60) for job in jobs], [code for _, _, code in cases])

    def test_a_failure_counts_though_the_script_has_dropped_the_status(self):
        self.assert_codes(
            ("exec 99> >(: >up; exec gzip >/dev/full)", "exec 99>&-", 1),
            ("exec 99> >(cat | { : >up; exec gzip >/dev/full; })", "exec 99>&-", 1),
            ("exec 99> >(cat | { : >up; exec gzip >/dev/full; })", "exec true", 1),
            ("gzip <pipe >/dev/full & exec 99>pipe; : >up", "exec 99>&-; wait", 1),
            ("await go | gzip >/dev/full 2>up &", ": >go; wait", 1),
            ("{ gzip <pipe >/dev/full && echo stored; } & exec 99>pipe; : >up", "exec 99>&-; wait", 1),
            ("true & other=$!; await go | gzip >/dev/full 2>up &", ": >go; wait $other || true", 1),
            ("for to in full null; do await go | gzip >/dev/$to 2>up & done", ": >go; wait $! || exit; wait", 1),
            ("exec 99> >(: >up; exec tac)", "kill -9 $!", 1))

    def test_so_it_does_whatever_the_script_makes_of_its_wait(self):
        (self.scratch / "part").write_text("await go | gzip >/dev/full 2>up &")
        self.assert_codes(
            ("file=part; . ../$file", ": >go & wait $! || exit; wait", 1),
            ("gzip <pipe >/dev/full & exec 99>pipe; : >up", "exec 99>&-; wait $! || true", 1),
            ("await go | gzip >/dev/full 2>up &", ': >go; if ! wait "$!"; then :; fi', 1),
            ("await go | gzip >/dev/full 2>up &", ": >go; wait $!; code=$?", 1))

    def test_an_answer_does_not_nor_a_failure_that_the_script_has_dealt_with(self):
        self.assert_codes(
            ("exec 99> >(: >up; exec grep nothing)", "exec 99>&-", 0),
            ("exec 99> >(: >up; cat | grep nothing)", "exec 99>&-", 0),
            ("exec 99> >(: >up; gzip >/dev/full || true)", "exec 99>&-", 0),
            ("{ await go | gzip >/dev/full 2>up || true; } &", ": >go", 0),
            ("{ gzip <pipe >/dev/full || true; } & exec 99>pipe; : >up", "exec 99>&-; wait $!", 0),
            ("{ await go | cat || true; } & { await go | gzip >/dev/full 2>up || true; } &", ": >go; wait", 0),
            ("{ cat <pipe; exit 3; } & exec 99>pipe; : >up", "exec 99>&-; wait", 0),
            ("exec 99> >(: >up; exec cat)", "kill $!", 0),
            (f"true & echo | {sys.executable} -c 'import os; os.system(\"sleep 1\"); exit(3)' >up || true", ":", 0),
            ("true | sleep 1000 >up &", "kill -9 $!", 0))


class RemainsOpenBugs(Script):
    @expected_to_fail
    def test_launchers_by_hand_kill_what_was_left_stopped_after_node_0_was_killed_of_three(self):
        promise(self.code_after_node_0_was_killed(3, 5) == 128 + signal.SIGKILL, "the launcher went on waiting")


if __name__ == "__main__":
    unittest.main()
