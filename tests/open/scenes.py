"""For the tests of open bugs whose jobs may hang, or leave stopped processes and files behind."""

import subprocess
import threading
import time

from open_bugs import SpoiledSetUp
from programs import ProgramTest, run

SET_UP_S = 60
_APART = ("setpriv", "--pdeathsig", "KILL", "unshare", "--net", "--uts", "--pid", "--mount-proc", "--kill-child")
_PREPARE = ("ulimit -c 0 && hostname localhost && ip link set lo up && mount -t tmpfs none /dev/shm && "
            'TMPDIR=/dev/shm "$@"; exit')


def comes_true(condition, within_s):
    limit = time.monotonic() + within_s
    while not (value := condition()) and time.monotonic() < limit:
        time.sleep(0.02)
    return value


def await_set_up(condition, what):
    if not comes_true(condition, SET_UP_S):
        raise SpoiledSetUp(f"waited in vain for {what}")


class Scene(ProgramTest):
    """Runs one command in the scratch folder, with a network and processes that end with the test."""

    def start(self, *argv):
        if run(*_APART, "true").returncode != 0:
            self.skipTest("needs root")
        self.command = self.enterContext(subprocess.Popen(
            [*_APART, "sh", "-c", _PREPARE, "sh", *map(str, argv)], cwd=self.scratch, errors="replace",
            stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT))
        self._lines = []
        self._reader = threading.Thread(target=self._read)
        self._reader.start()
        self.addCleanup(self._reader.join)
        self.addCleanup(self.command.kill)

    def _read(self):
        for line in self.command.stdout:
            self._lines.append(line)

    def output(self):
        return "".join(self._lines)

    def has_ended(self):
        return not self._reader.is_alive()

    def await_output(self, text, times=1):
        comes_true(lambda: self.output().count(text) >= times or self.has_ended(), SET_UP_S)
        if self.output().count(text) < times:
            raise SpoiledSetUp(f"the job did not get as far as '{text}': {self.output()}")

    def play(self, *argv):
        """Returns the exit code of a command that ends despite its bug."""
        self.start(*argv)
        await_set_up(self.has_ended, "the job's end")
        return self.command.wait()

    def play_well(self, *argv):
        """For a job that must succeed before its bug can show."""
        if self.play(*argv) != 0:
            raise SpoiledSetUp(f"the job has failed: {self.output()}")
