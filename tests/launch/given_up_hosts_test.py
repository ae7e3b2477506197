"""A host that the `--hosts` command gives up loses neither its output nor its grace."""

import os
import re
import signal
import subprocess
import unittest
from pathlib import Path

from clusters import SlurmCluster, SshCluster, wait_until
from open_bugs import expected_to_fail, promise
from programs import LATECOMER

# More than the pipes and the launcher hold.
LINES = 300_000
PRINTS = f"seq {LINES}; echo warned >&2"
PRINTED = "".join(f"{number}\n" for number in range(1, LINES + 1))
AWAIT_GO = ": >up$RANK; until [ -e go ]; do sleep 0.05; done; "


class Scene:
    HOSTS = ("a", "b")

    def await_ranks(self):
        wait_until(lambda: len(list(self.scratch.glob("up*"))) == 2, "the ranks")

    def await_daemons_end(self):
        wait_until(lambda: "latecomer" not in self.processes_on("b").values(), "the daemon's end")

    def saved_files(self):
        return sorted(self.scratch.glob("latecomer-*"))

    def read_saved(self, errors):
        """Of the files that the command has named for b."""
        named = re.search(r"if b has more output, it saves that as (\S+) and (\S+)", errors)
        self.assertTrue(named, errors)
        files = [Path(name) for name in named.groups()]
        self.assertEqual({file.stat().st_mode & 0o777 for file in files if file.exists()}, {0o600})
        return [file.read_text() if file.exists() else "" for file in files]


class GivenUpBySsh(Scene, SshCluster):
    def begin(self, script, *options):
        job = self.start_job("--hosts", "a,b", *options, "--", "sh", "-c", script)
        self.await_ranks()
        return job, self.daemon_and_launcher_on("b")[0]

    def resume_after(self, job, daemon):
        errors = self.finish(job).stderr
        os.kill(daemon, signal.SIGCONT)
        self.await_daemons_end()
        return self.read_saved(errors)

    def test_a_host_that_is_cut_off_while_the_others_end_keeps_its_output(self):
        job, _ = self.begin(AWAIT_GO + "echo done; exit 7", "--grace", 1)
        self.cut_off("b")
        (self.scratch / "go").touch()
        finished = self.finish(job)
        self.assertEqual(finished.stdout, "done\n")
        wait_until(lambda: "[1] done\n" in [file.read_text() for file in self.saved_files()], "the file")
        self.assertEqual(self.read_saved(finished.stderr)[0], "[1] done\n")

    def test_it_keeps_more_than_the_pipes_hold_also_while_its_ranks_run_on(self):
        job, _ = self.begin(AWAIT_GO + f"[ $RANK = 0 ] && exit 7; {PRINTS}; exec sleep 600", "--label", "none", "--grace", 1)
        self.cut_off("b")
        (self.scratch / "go").touch()
        errors = self.finish(job).stderr
        wait_until(self.saved_files, "a file")
        wait_until(lambda: self.read_saved(errors) == [PRINTED, "warned\n"], "the output", 20)

    def begin_on_a_small_disk(self, size, own_folder, script):
        """Cuts b off, and lets the ranks go on."""
        for folder in ("small", "local"):
            (self.scratch / folder).mkdir()
        (self.scratch / "shell").write_text(
            f"exec ssh $1 'mount -t tmpfs -o size={size} none {self.scratch}/small && TMPDIR={self.scratch}/{own_folder} exec sh'")
        job = self.start_job("--hosts", "a,b", "--remote-shell", "sh ../shell", "--label", "none", "--grace", 1, "--", "sh", "-c",
                             f"cd ..; {AWAIT_GO} [ $RANK = 0 ] && exit 7; {script}", cwd=self.scratch / "small")
        self.await_ranks()
        self.cut_off("b")
        (self.scratch / "go").touch()
        return job

    def test_beyond_its_share_of_the_disk_it_lets_ranks_wait_but_keeps_the_last_words_of_those_that_end(self):
        self.finish(self.begin_on_a_small_disk("64m", "small", "yes $(printf %01023d 0) | head -c 50000000; echo last >&2"))
        small = Path(f"/proc/{self.daemon_and_launcher_on('b')[0]}/root{self.scratch}/small")

        def saved_bytes():
            return sum(file.stat().st_size for file in small.glob("*.stdout"))

        wait_until(lambda: saved_bytes() >= (64 << 20) // 33, "the file")
        os.kill(next(pid for pid, name in self.processes_on("b").items() if name == "head"), signal.SIGTERM)
        wait_until(lambda: "last" in "".join(file.read_text() for file in small.glob("*.stderr")), "the last line")
        self.assertLess(saved_bytes(), 4 << 20)

    def test_other_users_cannot_learn_the_names_and_a_file_stays_while_it_may_be_needed(self):
        job, daemon = self.begin(AWAIT_GO + "echo out; echo error >&2; until [ -e end ]; do sleep 0.05; done", "--label", "none")
        sockets = Path(f"/proc/{daemon}/net/unix").read_text()
        job.send_signal(signal.SIGSTOP)
        (self.scratch / "go").touch()
        wait_until(lambda: len(self.saved_files()) == 4, "both hosts' files")
        numbers = {int(file.stem.split("-")[1], 16) for file in self.saved_files()}
        self.assertEqual(len(numbers), 4)
        self.assertEqual([number for number in numbers if str(number) in sockets], [])
        job.send_signal(signal.SIGCONT)
        wait_until(lambda: [file.stat().st_size for file in self.saved_files()] == [0] * 4, "the files to be emptied")
        (self.scratch / "end").touch()
        self.assertEqual(self.output_of(self.finish(job)), "out\n" * 2)
        self.assertEqual(self.saved_files(), [])

    def test_output_moves_to_the_hosts_own_folder_if_the_disk_is_full(self):
        job = self.begin_on_a_small_disk("256k", "local", PRINTS)
        name = re.search(rf"small/(\S+\.stdout) .* in its {self.scratch}/local, if", self.finish(job).stderr)[1]
        file = self.scratch / "local" / name
        wait_until(lambda: file.exists() and file.read_text() == PRINTED, "the output")

    def test_one_whose_launcher_is_stopped_keeps_what_its_ranks_have_printed_since(self):
        job, daemon = self.begin(AWAIT_GO + "[ $RANK = 0 ] && exit 7; echo since; : >printed; exec sleep 600", "--grace", 1)
        for pid in self.daemon_and_launcher_on("b")[::-1]:
            os.kill(pid, signal.SIGSTOP)
        (self.scratch / "go").touch()
        wait_until((self.scratch / "printed").exists, "the rank's output")
        self.assertEqual(self.resume_after(job, daemon)[0], "[1] since\n")

    def test_one_whose_ranks_are_then_killed_keeps_what_they_had_printed(self):
        job, daemon = self.begin(AWAIT_GO + "[ $RANK = 0 ] && exit 7; printf half; : >printed; exec sleep 600", "--grace", 1)
        os.kill(daemon, signal.SIGSTOP)
        (self.scratch / "go").touch()
        wait_until((self.scratch / "printed").exists, "the rank's output")
        self.assertEqual(self.resume_after(job, daemon)[0].strip(), "[1] half")
        wait_until(lambda: "sleep" not in self.processes_on("b").values(), "the rank's end")

    def test_one_that_hears_of_a_term_too_late_keeps_all_that_is_printed_in_the_grace(self):
        job, daemon = self.begin(f"trap '[ $RANK = 0 ] || {{ {PRINTS}; }}; exit' TERM; {AWAIT_GO}", "--label", "none", "--grace", 5)
        os.kill(daemon, signal.SIGSTOP)
        job.terminate()
        output, errors = self.resume_after(job, daemon)
        self.assertTrue(output == PRINTED, len(output))
        self.assertIn("warned\n", errors)

    def test_a_host_that_comes_back_in_time_sends_what_it_had_saved_and_leaves_no_file(self):
        job, daemon = self.begin(f"trap '{PRINTS}; : >printed; exit' TERM; {AWAIT_GO}", "--label", "none", "--grace", 600)
        job.send_signal(signal.SIGSTOP)
        os.kill(daemon, signal.SIGTERM)
        wait_until((self.scratch / "printed").exists, "the rank's output")
        wait_until(self.saved_files, "the file")
        (self.scratch / "go").touch()
        job.send_signal(signal.SIGCONT)
        finished = self.finish(job)
        self.assertTrue(finished.stdout == PRINTED, len(finished.stdout))
        self.assertIn("warned\n", finished.stderr)
        self.assertEqual(self.saved_files(), [])


class GivenUpOpenBugs(Scene, SshCluster):
    @expected_to_fail
    def test_output_outlasts_a_daemon_that_is_killed_before_it_has_saved(self):
        job = self.start_job("--hosts", "a,b", "--", "sh", "-c", AWAIT_GO + "[ $RANK = 0 ] || { echo result; : >printed; }")
        self.await_ranks()
        daemon = self.daemon_and_launcher_on("b")[0]
        os.kill(daemon, signal.SIGSTOP)
        (self.scratch / "go").touch()
        wait_until((self.scratch / "printed").exists, "the rank's output")
        os.kill(daemon, signal.SIGKILL)
        finished = self.finish(job)
        self.assertEqual(finished.returncode, 255)
        promise("result" in finished.stdout + "".join(file.read_text() for file in self.saved_files()), "the line is lost")


class GivenUpBySlurm(Scene, SlurmCluster):
    def test_a_term_that_an_outage_holds_up_still_gives_the_grace(self):
        rank = "trap 'sleep 0.2; echo saving; touch saved$RANK; exit' TERM; " + AWAIT_GO
        job = self.start("salloc", "--quiet", "--nodes=2", "sh", "-c", '"$@" 2>errors & read line; kill $!; wait; : >ended; read line', "sh",
                         LATECOMER, "run", "--hosts", "slurm", "--grace", 3, "--", "sh", "-c", rank, stdin=subprocess.PIPE)
        self.await_ranks()
        cut = self.cut_off("b")
        print(file=job.stdin, flush=True)
        wait_until((self.scratch / "ended").exists, "the command's end")
        self.lab.heal(cut)
        wait_until((self.scratch / "saved1").exists, "the checkpoint", 6)
        self.await_daemons_end()
        self.assertEqual(self.read_saved((self.scratch / "errors").read_text())[0], "[1] saving\n")
        wait_until(lambda: "srun" not in self.processes_on("login").values(), "the step's end")


if __name__ == "__main__":
    unittest.main()
