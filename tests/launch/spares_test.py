"""`--spares`: which hosts lose their places, and how soon."""

import os
import queue
import select
import signal
import subprocess
import sys
import threading
import time
import unittest

from clusters import HANG_S, SshCluster, wait_until
from programs import BIN

FOR_EVER_S = 3600  # A place that is held for three quarters of this fails the test.
POWER_LOSS_S = 3.5
AWAY_S = 3  # Longer than the shortest vacancy.


class JobWithSpares(SshCluster):
    HOSTS = ("a", "b", "c", "d", "e", "spare1", "spare2")

    def launch(self, hosts="a,b,c,d,e,spare1", limit_s=FOR_EVER_S, before="", options=(), **how):
        script = f'case $(hostname) in spare*) export SPARE=1; esac; {before} exec "$@"'
        self.head = self.start_job("--hosts", hosts, "--spares", hosts.count("spare"), *options, "--", "sh", "-c", script, "sh",
                                   BIN.parent / "tests/rejoiner", limit_s, stderr=None, **how)
        self.lines = queue.Queue()
        threading.Thread(target=lambda: [self.lines.put(line.split()) for line in self.head.stdout], daemon=True).start()

    def begin(self, *arguments, **how):
        self.launch(*arguments, **how)
        self.assert_next_world_has_spares()
        wait_until(lambda: all("latecomer" in self.processes_on(name).values() for name in self.hosts_named()), "spares")

    def hosts_named(self):
        return self.head.args[self.head.args.index("--hosts") + 1].split(",")

    def await_line(self, first_word):
        while (words := self.lines.get(timeout=HANG_S))[0] != first_word:
            pass
        return words[1:]

    def assert_next_world_has_spares(self, *ranks):
        self.assertEqual(tuple(map(int, self.await_line("spares"))), ranks)

    def signal_ranks_on(self, name, number):
        subprocess.run(["kill", f"-{number:d}", *(str(pid) for pid, command in self.processes_on(name).items()
                                                  if command == "rejoiner")], check=True)


class SparesInTime(JobWithSpares):
    def test_they_take_over_from_node_0_and_from_another(self):
        self.begin("a,b,c,d,e,spare1,spare2")
        for name, ranks in ("c", (2,)), ("a", (0, 2)):
            time.sleep(1)  # The round trips of a new world are measured by then.
            lost_at = time.monotonic()
            self.lose_power(name)
            self.assert_next_world_has_spares(*ranks)
            print(f"{name}: {time.monotonic() - lost_at:.2f} s")
            self.assertLess(time.monotonic() - lost_at, POWER_LOSS_S)


class SparesAndState(JobWithSpares):
    """Each part of the checkpoint has its second copy on the next host."""

    def begin_saving(self, hosts: str) -> None:
        self.begin(hosts, before="export SAVES=1;")

    def test_two_silent_hosts_are_replaced_if_their_parts_have_other_copies(self) -> None:
        self.begin_saving("a,b,c,d,e,spare1,spare2")
        for name in "bd":
            self.lose_power(name)
        self.assertEqual(self.await_line("restored"), ["5"])
        self.assert_next_world_has_spares(1, 3)

    def test_also_if_the_second_falls_silent_too_late_for_the_verdict(self, delay_s: float = 0) -> None:
        self.begin_saving("a,b,c,d,e,spare1,spare2")
        self.lose_power("b")
        self.await_line("failed")
        time.sleep(delay_s)
        self.lose_power("d")
        self.assertEqual(self.await_line("restored"), ["5"])
        self.assert_next_world_has_spares(1, 3)

    def test_or_so_late_that_the_first_place_is_granted_before_it_is_missed(self) -> None:
        self.test_also_if_the_second_falls_silent_too_late_for_the_verdict(delay_s=1)

    def test_but_keep_their_places_if_they_have_both(self) -> None:
        self.begin_saving("a,b,c,d,e,spare1,spare2")
        cut = self.cut_off("b", "c")
        time.sleep(3 + AWAY_S)
        self.lab.heal(cut)
        self.assertEqual(self.await_line("restored"), ["5"])
        self.assert_next_world_has_spares()

    def test_or_if_the_program_has_no_checkpoint_and_may_keep_its_own_copies(self) -> None:
        self.begin("a,b,c,d,e,spare1,spare2")
        cut = self.cut_off("b", "d")
        time.sleep(3 + AWAY_S)
        self.lab.heal(cut)
        self.assert_next_world_has_spares()

    def test_a_host_that_is_blamed_a_third_time_loses_its_place(self) -> None:
        self.begin_saving("a,b,c,d,e,spare1")
        for ranks in (), (), (2,):
            self.signal_ranks_on("c", signal.SIGSTOP)
            self.await_line("failed")
            self.signal_ranks_on("c", signal.SIGCONT)
            self.assertEqual(self.await_line("restored"), ["5"])
            self.assert_next_world_has_spares(*ranks)


class SparesTakePlaces(JobWithSpares):
    def test_a_new_node_0_does_not_go_to_the_recordings_disk_before_it_has_joined(self):
        self.begin("a,b,c,spare1", before="export LATECOMER_TRACE=trace-$(hostname);")
        self.lose_power("a")
        self.assert_next_world_has_spares(0)
        self.assertEqual([claim.parent.name for claim in self.scratch.glob("trace-*/.claim")], ["trace-a"])

    def test_of_a_host_that_cannot_be_started(self):
        self.lab.filter(self.names.index("a"), "tcp dport 22 reject with tcp reset")
        self.launch("a:2,b,c,spare1")
        self.assert_next_world_has_spares(0, 1)

    def test_of_node_0_twice_and_the_input_is_read_again(self):
        (self.scratch / "input").write_text("input whole\n")
        self.launch("a,b,c,spare1,spare2", before="cat;", stdin=self.enterContext((self.scratch / "input").open()))
        for name, ranks in ("a", ()), ("spare1", (0,)):
            self.assertEqual(self.await_line("input"), ["whole"])
            self.assert_next_world_has_spares(*ranks)
            self.signal_job_on(name, signal.SIGKILL)
        self.assertEqual(self.await_line("input"), ["whole"])
        self.assert_next_world_has_spares(0)

    def test_of_node_0_and_another_that_are_lost_together(self):
        self.begin("a,b,c,d,e,spare1,spare2", limit_s=8)
        for name in "ca":
            self.lose_power(name)
        self.assert_next_world_has_spares(0, 2)

    def test_and_one_that_is_too_few_does_not_keep_the_command(self):
        self.begin(limit_s=4)
        lost_at = time.monotonic()
        for name in "ca":
            self.lose_power(name)
        self.assertEqual(self.head.wait(HANG_S), 255)
        self.assertLess(time.monotonic() - lost_at, 60)  # A launcher waits for 120 s.

    def test_of_a_frozen_node_0_only_after_most_of_the_limit(self):
        self.begin(limit_s=6)
        frozen_at = time.monotonic()
        self.signal_job_on("a", signal.SIGSTOP)
        self.assert_next_world_has_spares(0)
        self.assertGreater(time.monotonic() - frozen_at, 4.5)
        self.signal_job_on("a", signal.SIGCONT)
        wait_until(lambda: "rejoiner" not in self.processes_on("a").values(), "the old node 0 to end")

    def test_though_another_rank_comes_after_their_start_up_timeout(self):
        self.environment["LATECOMER_STARTUP_TIMEOUT"] = "3"
        self.begin()
        self.signal_ranks_on("b", signal.SIGSTOP)
        self.signal_job_on("c", signal.SIGKILL)
        time.sleep(5)
        self.signal_ranks_on("b", signal.SIGCONT)
        self.assert_next_world_has_spares(2)

    def test_and_a_replaced_host_counts_for_nothing_at_the_end(self):
        md = (BIN / "example-md", "--lattice", 8, "--steps", 400, "--report-every", 20, "--late-us", 2000, "--rejoin", 60)
        expected = self.output_of(self.job("-n", 6, "--", *md)).splitlines()[-1]
        for name in "ab":
            job = self.start_job("-n", 2, "--hosts", f"{name},c,d,spare1", "--spares", 1, "--grace", FOR_EVER_S, "--", *md)
            while job.stdout.readline().split()[:2] != ["step", "40"]:
                pass
            self.lose_power(name)
            finished = self.finish(job)
            self.assertEqual(self.output_of(finished).splitlines()[-1], expected)
            self.assertIn(f"spare1 takes the place of {name} as node 0", finished.stderr)


class SparesAtTheStart(JobWithSpares):
    def test_one_stands_in_for_a_host_that_cannot_reach_node_0_as_a_first_start(self):
        self.lab.cut([self.names.index("b")], [self.names.index("a")])
        self.launch("a,b,c,spare1", before="[ $LATECOMER_RESTART_COUNT = 0 ] &&")
        self.assert_next_world_has_spares(1)

    def test_and_for_a_node_0_that_nobody_reaches(self):
        self.lab.cut([self.names.index("a")], range(1, len(self.HOSTS)))
        self.launch("a,b,c,spare1")
        self.assert_next_world_has_spares(0)

    def test_an_idle_one_keeps_its_port_from_other_jobs(self):
        self.environment["LATECOMER_PORTS"] = "20000-20010"
        self.begin("a,b,c,spare1")
        take_all = (sys.executable, "-c", "import socket; [socket.create_server(('', port)).close() for port in range(20000, 20011)]")
        wait_until(lambda: b"in use" in subprocess.run(self.node["spare1"].command(*take_all), capture_output=True,
                                                       check=False).stderr, "a port to be kept")


class SparesAtAHurriedStart(JobWithSpares):
    """The founders' launchers tire just as the spare is due."""

    def setUp(self):
        super().setUp()
        self.environment["LATECOMER_STARTUP_TIMEOUT"] = "5"

    def await_daemons(self, *names):
        wait_until(lambda: all("latecomer" in self.processes_on(name).values() for name in names), "the daemons")

    def assert_spare_stands_in_for(self, rank):
        began_at = time.monotonic()
        self.assert_next_world_has_spares(rank)
        self.assertLess(time.monotonic() - began_at, 2 * POWER_LOSS_S)

    def test_one_replaces_a_host_that_cannot_reach_node_0(self):
        self.lab.cut([self.names.index("b")], [self.names.index("a")])
        self.launch("a,b,c,spare1")
        self.await_daemons("spare1")
        self.assert_spare_stands_in_for(1)

    def test_and_one_that_is_lost_before_its_ranks_start(self):
        ssh = self.scratch / "ssh"
        ssh.write_text(ssh.read_text().replace("exec", 'case "$*" in *" b sh") until [ -e go ]; do sleep 0.05; done; esac; exec'))
        self.launch("a,b,c,spare1")
        self.await_daemons("c", "spare1")
        self.lose_power("c")
        time.sleep(2)
        (self.scratch / "go").touch()
        self.assert_spare_stands_in_for(2)


class SparesAndFiles(JobWithSpares):
    NOTE = "echo $(hostname) $LATECOMER_RESTART_COUNT >>starts.$RANK;"

    def starts_of(self, rank):
        return (self.scratch / f"starts.{rank}").read_text().splitlines()

    def test_a_spare_runs_nothing_while_a_host_is_frozen_and_later_counts_on_from_its_restarts(self):
        self.begin("a,b,c,spare1", before=self.NOTE)
        self.signal_job_on("b", signal.SIGSTOP)
        self.await_line("failed")
        time.sleep(AWAY_S)
        self.signal_job_on("b", signal.SIGCONT)
        self.assert_next_world_has_spares()
        self.assertEqual(self.starts_of(1), ["b 0"])
        self.signal_ranks_on("b", signal.SIGKILL)
        self.assert_next_world_has_spares()
        time.sleep(1)  # The command hears of the restart.
        self.signal_job_on("b", signal.SIGKILL)
        self.assert_next_world_has_spares(1)
        self.assertEqual(self.starts_of(1), ["b 0", "b 1", "spare1 2"])

    def test_a_node_on_which_a_rank_has_finished_gets_no_spare(self):
        script = f"""{self.NOTE} LATECOMER_STARTUP_TIMEOUT=$((60 - 56 * LATECOMER_RESTART_COUNT)) "$0" || {{ : >gave-up; exit 7; }}
                     case $RANK in 1) until [ -e finished ]; do sleep 0.05; done; sleep 1; exit 7;;
                                   2) : >finished;; *) until [ -e gave-up ]; do sleep 0.05; done;; esac"""
        job = self.job("--hosts", "a,b,spare1", "-n", 2, "--spares", 1, "--", "sh", "-c", script, BIN.parent / "tests/meet")
        self.assertEqual((job.returncode, self.starts_of(2), self.starts_of(3)), (7, ["b 0"], ["b 0"]), job.stderr)

    def test_a_replaced_host_still_delivers_what_its_ranks_have_written(self):
        script = """case $(hostname)$LATECOMER_RESTART_COUNT in
                      b0) seq -f 'result %.0f' 20000; exit 7;; b1) exit 7;; spare*) touch replaced;; esac; exec "$0" """
        job = self.start_job("--hosts", "a,b,c,spare1", "--spares", 1, "--", "sh", "-c", script, BIN.parent / "tests/meet")
        deadline = time.monotonic() + 10  # Or the pipes have not held it all, and the rank waits for us.
        wait_until(lambda: (self.scratch / "replaced").exists() or time.monotonic() > deadline, "the spare")
        time.sleep(0.5)
        self.node["login"].run("ss", "--kill", "dport", "=", 22)
        time.sleep(0.5)
        self.assertEqual(self.output_of(self.finish(job)).count("result"), 20000)

    def test_one_that_was_told_to_end_is_killed_in_its_grace(self):
        job = self.start_job("--hosts", "a,b,c,spare1", "--spares", 1, "--grace", FOR_EVER_S, "--", "sh", "-c",
                             'trap "" TERM; "$@"; sleep 1000', "sh", BIN.parent / "tests/rejoiner", HANG_S / 2)
        self.assertEqual(job.stdout.readline(), "spares\n")
        daemon = self.daemon_and_launcher_on("c")[0]
        cut = self.cut_off("c")
        os.kill(daemon, signal.SIGTERM)
        self.assertTrue(any("takes the place" in line for line in job.stderr))
        self.lab.heal(cut)
        wait_until(lambda: "sh" not in [name for pid, name in self.processes_on("c").items() if pid not in self.at_rest], "the kill")

    def test_one_that_has_nothing_to_deliver_and_loses_power_does_not_hold_up_the_end(self):
        script = """case $(hostname)$LATECOMER_RESTART_COUNT in b0) exit 7;; b1) sleep 1000 & exit 7;; esac; exec "$0" """
        job = self.start_job("--hosts", "a,b,c,spare1", "--spares", 1, "--grace", FOR_EVER_S, "--",
                             "sh", "-c", script, BIN.parent / "tests/meet")
        self.assertTrue(any("asks for the place" in line for line in job.stderr))
        time.sleep(1)  # It has then been heard just before it is replaced.
        self.lose_power("b")
        self.assertEqual(job.wait(HANG_S), 0)


class Shutdowns(JobWithSpares):
    """A finish is taken back for only a second, so these need cores of their own."""

    HOSTS = ("a", "b", "c", "spare1")

    def test_a_host_gets_a_spare_though_its_rank_exits_with_0(self):
        self.begin("a,b,c,spare1", before='trap "exit 0" TERM; "$@" & wait;')
        self.signal_job_on("c", signal.SIGTERM)
        self.assert_next_world_has_spares(2)

    def test_also_if_the_signal_finds_only_the_daemon_left(self):
        self.begin("a,b,c,spare1", before='"$@"; exit 0;')
        daemon, launcher = self.daemon_and_launcher_on("c")
        ended = os.pidfd_open(launcher)
        self.addCleanup(os.close, ended)
        self.signal_ranks_on("c", signal.SIGKILL)
        select.select([ended], [], [], HANG_S)
        os.kill(daemon, signal.SIGTERM)
        self.assert_next_world_has_spares(2)

    def test_or_if_the_daemon_cannot_tell_of_it(self):
        self.finish_and_vanish()

    def test_also_if_the_next_login_hangs_and_the_job_may_then_be_paused(self):
        self.finish_and_vanish(next_ssh="exec sleep 1000")
        for number, pause_s in (signal.SIGSTOP, 3), (signal.SIGCONT, 0):
            for pid in [pid for pid, name in self.processes_on(*self.HOSTS).items() if name == "rejoiner"]:
                os.kill(pid, number)
            time.sleep(pause_s)
        self.assertEqual(list(self.processes_on(*self.HOSTS).values()).count("rejoiner"), 3)

    def test_but_not_if_it_vanishes_later_though_the_command_hears_of_both_at_once(self):
        self.begin("a,b,c,spare1", before='[ $(hostname) != spare1 ] || : >again; "$@"; exit 0;')
        launcher = self.daemon_and_launcher_on("c")[1]
        self.head.send_signal(signal.SIGSTOP)
        self.signal_ranks_on("c", signal.SIGKILL)
        wait_until(lambda: launcher not in self.processes_on("c"), "the finish")
        time.sleep(2.5)
        self.signal_job_on("c", signal.SIGKILL)
        self.head.send_signal(signal.SIGCONT)
        time.sleep(AWAY_S)
        self.assertFalse((self.scratch / "again").exists())

    def finish_and_vanish(self, next_ssh=None):
        self.begin("a,b,c,spare1", before='"$@"; exit 0;', options=("--grace", 1))
        if next_ssh:
            (self.scratch / "ssh").write_text(f"#!/bin/sh\n{next_ssh}\n")
        ended = os.pidfd_open(self.daemon_and_launcher_on("c")[1])
        self.addCleanup(os.close, ended)
        self.signal_ranks_on("c", signal.SIGKILL)
        select.select([ended], [], [], HANG_S)
        time.sleep(0.1)  # The command hears of the finish.
        self.signal_job_on("c", signal.SIGKILL)
        self.assert_next_world_has_spares(2)

    def test_then_a_later_one_leaves_the_finish_though_the_command_hears_of_both_at_once(self):
        job = self.start_job("--hosts", "a,b", "--", "sh", "-c", ": >up$RANK; until [ -e go$RANK ]; do sleep 0.05; done")
        wait_until((self.scratch / "up1").exists, "the rank")
        daemon, launcher = self.daemon_and_launcher_on("b")
        job.send_signal(signal.SIGSTOP)
        (self.scratch / "go1").touch()
        wait_until(lambda: launcher not in self.processes_on("b"), "the finish")
        time.sleep(2)
        os.kill(daemon, signal.SIGTERM)
        wait_until(lambda: daemon not in self.processes_on("b"), "the daemon's end")
        job.send_signal(signal.SIGCONT)
        (self.scratch / "go0").touch()
        self.output_of(self.finish(job))


class SparesAndTheCommandsLink(JobWithSpares):
    HOSTS = ("a", "b", "c", "spare1", "spare2")

    def starts(self):
        return sorted(line for file in self.scratch.glob("starts.*") for line in file.read_text().splitlines())

    def test_a_reset_ousts_no_node_0_for_which_the_others_wait(self):
        self.launch("a,b,c,spare1", before=SparesAndFiles.NOTE + "until [ $RANK != 0 -o -e go ]; do sleep 0.05; done;")
        wait_until(lambda: len(self.starts()) == 3, "the ranks")
        time.sleep(1)
        self.node["login"].run("ss", "--kill", "dst", self.node["a"].address)
        time.sleep(1)
        (self.scratch / "go").touch()
        self.assert_next_world_has_spares()

    def test_spares_found_no_second_job_beside_founders_that_it_does_not_hear(self):
        apart = self.lab.cut([0], [1])
        self.launch("a,b,spare1,spare2", before=SparesAndFiles.NOTE)
        wait_until(lambda: list(self.processes_on("a", "b").values()).count("latecomer") >= 4, "the launchers")
        self.lab.cut([0, 1], [self.names.index("login")])
        self.lab.heal(apart)
        time.sleep(18)  # Three turns of 5 s: a spare for node 1, one for node 0, and one for node 1 again.
        self.assertEqual(self.starts(), ["a 0", "b 0"])

    def test_a_spare_is_no_first_start_if_the_founders_ranks_have_run_unheard(self):
        apart = self.lab.cut([0], [2])
        self.launch("a,b,c,spare1", before=SparesAndFiles.NOTE + "[ $(hostname) != b ] || sleep 1000;")
        wait_until(lambda: list(self.processes_on("b").values()).count("latecomer") >= 2, "the launcher")
        self.lab.cut([1], [self.names.index("login")])
        self.lab.heal(apart)
        wait_until(lambda: len(self.starts()) == 3, "the ranks")
        self.lose_power("b")
        self.assert_next_world_has_spares(1)
        self.assertEqual(self.starts(), ["a 0", "b 0", "c 0", "spare1 2"])

    def test_nor_if_it_was_sent_before_the_command_had_heard_of_any_ranks(self):
        apart = self.lab.cut([0], [1])
        self.launch("a,b,c,spare1", before=SparesAndFiles.NOTE + "[ $(hostname) != b ] || sleep 1000;")
        wait_until(lambda: list(self.processes_on("a", "b", "c").values()).count("latecomer") >= 6, "the launchers")
        self.lab.cut([0, 1, 2], [self.names.index("login")])
        self.lab.heal(apart)
        wait_until(lambda: len(self.starts()) == 3, "the ranks")
        self.lose_power("b")
        wait_until(lambda: len(self.starts()) == 4, "the spare")
        self.assertEqual(self.starts(), ["a 0", "b 0", "c 0", "spare1 2"])

    def test_a_waiting_spare_keeps_no_warning_for_its_ranks(self):
        self.begin("a,b,c,spare1", before=SparesAndFiles.NOTE + "sleep 0.5; trap '' USR1;")
        self.signal_job_on("c", signal.SIGSTOP)
        wait_until(lambda: list(self.processes_on("spare1").values()).count("latecomer") == 2, "the spare's launcher")
        self.head.send_signal(signal.SIGUSR1)
        time.sleep(1)
        self.signal_job_on("c", signal.SIGKILL)
        self.assert_next_world_has_spares(2)
        self.assertEqual(self.starts(), ["a 0", "b 0", "c 0", "spare1 2"])


class SparesLeavePlaces(JobWithSpares):
    def test_to_hosts_that_are_cut_off_briefly_and_serve_a_later_loss(self):
        self.begin()
        for name in "ba":
            cut = self.cut_off(name)
            time.sleep(1.9)
            self.lab.heal(cut)
            self.assert_next_world_has_spares()
        self.signal_job_on("d", signal.SIGKILL)
        self.assert_next_world_has_spares(3)

    def test_to_a_silent_node_0_while_another_host_is_away(self):
        self.begin("a,b,c,d,e,spare1,spare2")
        cut = self.cut_off("a", "c")
        time.sleep(2 + AWAY_S)
        self.lab.heal(cut)
        self.assert_next_world_has_spares()

    def test_to_a_node_0_whose_launcher_runs_whatever_its_ranks_do(self):
        self.begin(limit_s=4)
        self.signal_ranks_on("a", signal.SIGSTOP)
        wait_until(lambda: "rejoiner" not in self.processes_on("b").values(), "the others to give up")
        self.assertNotIn("rejoiner", self.processes_on("spare1").values())
        self.assertIn("rejoiner", self.processes_on("a").values())


if __name__ == "__main__":
    unittest.main()
