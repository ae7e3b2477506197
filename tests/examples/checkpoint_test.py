"""The MD example's checkpoint, with a fault at each call that writes it."""

import os
import re
import shutil
import signal
import subprocess
import tempfile
import unittest
from pathlib import Path

from programs import BIN, ProgramTest, run, run_job


class FaultyDisk(ProgramTest):
    def setUp(self):
        super().setUp()
        self.faults = self.scratch / "faults.so"
        self.output_of(run("cc", "-shared", "-fPIC", Path(__file__).with_name("disk_faults.c"), "-o", self.faults))


class Frames(FaultyDisk):
    def md(self, *settings, steps=1):
        return ["env", f"LD_PRELOAD={self.faults}", *settings, BIN / "example-md", "--lattice", "4", "--steps", str(steps),
                "--report-every", "1", "--checkpoint-every", "1", "--frames", self.scratch / "frame"]

    def test_one_is_on_the_disk_before_the_run_goes_on(self):
        self.assertEqual(re.findall(r"disk: (.*)", run(*self.md()).stderr), ["write", "sync file", "rename", "sync folder"])

    def test_a_writer_that_is_killed_at_any_call_leaves_a_finished_one_whole(self):
        self.output_of(run(*self.md()))
        whole = (self.scratch / "frame-1.xyz").read_text()
        for call in range(4):
            self.assertEqual(run(*self.md(f"FAULT_AT={call}", "FAULT_SIGNAL=9")).returncode, -9)
            self.assertEqual((self.scratch / "frame-1.xyz").read_text(), whole)
        self.output_of(run(*self.md()))
        self.assertEqual([file.name for file in self.scratch.glob("frame*")], ["frame-1.xyz"])

    def test_a_disk_that_is_full_once_loses_no_checkpoint(self):
        once = ("sh", "-c", '[ $LATECOMER_RESTART_COUNT = 0 ] && export FAULT_AT=8; exec "$@"', "sh")
        output = self.output_of(run_job(3, 3, *once, *self.md(steps=4), "--rejoin", 60, restarts=1))
        self.assertEqual(re.findall(r"from step (\d+)", output), ["0", "2"])


class Checkpoint(FaultyDisk):
    def setUp(self):
        super().setUp()
        self.start_from_step_1()
        self.calls = re.findall(r"disk: (.*)", run(*self.md(2)).stderr)
        self.assertIn("rename", self.calls)

    def md(self, steps, *settings, file=None):
        return ["env", f"LD_PRELOAD={self.faults}", *settings, BIN / "example-md", "--lattice", "4",
                "--steps", str(steps), "--checkpoint-every", "1", "--checkpoint", file or self.file]

    def start_from_step_1(self):
        self.file = Path(tempfile.mkdtemp(dir=self.scratch), "liquid")
        self.output_of(run(*self.md(1)))

    def saved_step(self):
        return int(re.search(r"from step (\d+)", self.output_of(run(*self.md(4, file=shutil.copy(self.file, self.scratch)))))[1])

    def each_fault(self, *settings):
        """Yields the command for step 2, and the step that its fault must leave on the disk."""
        for number in range(len(self.calls)):
            self.start_from_step_1()
            yield self.md(2, f"FAULT_AT={number}", *settings), 1 + (number > self.calls.index("rename"))

    def stopped(self, command):
        process = self.enterContext(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE))
        self.addCleanup(process.kill)
        self.assertTrue(os.WIFSTOPPED(os.waitpid(process.pid, os.WUNTRACED)[1]))
        return process

    def resume(self, process):
        process.send_signal(signal.SIGCONT)
        output = process.communicate(timeout=60)
        self.assertEqual(process.returncode, 0, output)

    def assert_no_draft_is_left(self):
        self.assertEqual(list(self.file.parent.iterdir()), [self.file])

    def test_is_on_the_disk_before_it_replaces_the_last(self):
        self.assertEqual(self.calls[-3:], ["sync file", "rename", "sync folder"])

    def test_is_refused_if_one_bit_has_changed(self):
        intact = self.file.read_bytes()
        for place in (24, len(intact) // 2, len(intact) - 1):  # The first is in the step.
            self.file.write_bytes(intact[:place] + bytes([intact[place] ^ 1]) + intact[place + 1:])
            finished = run(*self.md(4))
            self.assertEqual(finished.returncode, 1)
            self.assertIn("is damaged", finished.stderr)

    def test_is_not_passed_off_as_an_earlier_step(self):
        finished = run(*self.md(1))
        self.assertEqual(finished.returncode, 1)
        self.assertNotIn("final state", finished.stdout)

    def test_survives_a_kill(self):
        for command, step in self.each_fault(f"FAULT_SIGNAL={signal.SIGKILL:d}"):
            self.assertEqual(run(*command).returncode, -signal.SIGKILL)
            self.assertEqual(self.saved_step(), step)
            self.assertIn(f"from step {step}", self.output_of(run(*self.md(3))))
            self.assert_no_draft_is_left()

    def test_the_draft_of_a_killed_writer_is_gone_before_the_next_needs_its_room(self):
        self.start_from_step_1()
        run(*self.md(2, "FAULT_AT=2", f"FAULT_SIGNAL={signal.SIGKILL:d}"))
        self.assertEqual(len(list(self.file.parent.iterdir())), 2)
        self.assertIn("No space left", run(*self.md(2, "FAULT_AT=0")).stderr)
        self.assert_no_draft_is_left()

    def test_so_it_is_however_the_path_is_spelt(self):
        self.start_from_step_1()
        run(*self.md(2, "FAULT_AT=2", f"FAULT_SIGNAL={signal.SIGKILL:d}"))
        run(*self.md(2, "FAULT_AT=0", file=f"{self.file.parent}//{self.file.name}"))
        self.assert_no_draft_is_left()

    def test_is_saved_where_a_link_leads(self):
        for target in self.file, self.file.with_name("not-yet-there"):
            link = self.scratch / f"to-{target.name}"
            link.symlink_to(target.relative_to(self.scratch))
            self.output_of(run(*self.md("010", file=link)))
            self.assertTrue(link.is_symlink())
            self.assertIn("from step 10", self.output_of(run(*self.md(10, file=target))))

    def test_survives_a_full_disk(self):
        for command, step in self.each_fault():
            finished = run(*command)
            self.assertEqual(finished.returncode, 1)
            self.assertIn("No space left", finished.stderr)
            self.assertEqual(self.saved_step(), step)
            self.assert_no_draft_is_left()

    def test_a_writer_that_resumes_does_not_take_it_back(self):
        for command, _ in self.each_fault(f"FAULT_SIGNAL={signal.SIGSTOP:d}"):
            paused = self.stopped(command)
            self.output_of(run(*self.md(4)))
            self.resume(paused)
            self.assertEqual(self.saved_step(), 4)

    def test_a_writer_that_resumes_does_not_lose_a_later_draft(self):
        stop, rename = f"FAULT_SIGNAL={signal.SIGSTOP:d}", self.calls.index("rename")
        self.start_from_step_1()
        earlier = self.stopped(self.md(2, "FAULT_AT=0", stop))
        later = self.stopped(self.md(3, f"FAULT_AT={len(self.calls) + rename}", stop))
        self.resume(earlier)
        self.resume(later)
        self.assertEqual(self.saved_step(), 3)


class LateVerdict(ProgramTest):
    def test_the_survivors_await_it_and_go_on(self):
        hook = self.scratch / "late.so"
        self.output_of(run("cc", "-shared", "-fPIC", f"-I{Path(__file__).resolve().parents[2]}/include",
                           Path(__file__).with_name("late_verdict.c"), "-o", hook))
        finished = run_job(3, 1, "env", f"LD_PRELOAD={hook}", BIN / "example-md", "--lattice", 4, "--steps", 4,
                           "--crash", "2@2")
        self.assertIn("final state", finished.stdout, finished.stderr)


if __name__ == "__main__":
    unittest.main()
