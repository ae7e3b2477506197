"""Jobs of fabric_client, for the tests of faults over libfabric."""

import os
import re
import subprocess
import time

from open_bugs import promise
from programs import BIN, LATECOMER, ProgramTest

CLIENT = BIN.parent / "tests/fabric_client"
SET_UP_S = 200


def within(seconds, condition):
    limit = time.monotonic() + seconds
    while not condition() and time.monotonic() < limit:
        time.sleep(0.05)
    return condition()


class Job:
    """Runs fabric_client. `interface` is for a shell, in which $node is set."""

    def __init__(self, log, ranks, nodes, play, interface, settings):
        self._log = log
        with log.open("w") as output:
            self._launcher = subprocess.Popen(
                list(map(str, [LATECOMER, "run", "-n", ranks, "--emulate-nodes", nodes, "--bind", "none",
                               "--label", "none", "--grace", SET_UP_S, "--", "sh", "-c",
                               f'node=$((RANK / {ranks // nodes})); LATECOMER_INTERFACE={interface} exec "$@"',
                               "sh", CLIENT, *play])),
                env=os.environ | settings, stdin=subprocess.DEVNULL, stdout=output, stderr=output)

    def __str__(self):
        return self._log.read_text(errors="replace")

    def lines(self, start):
        """The rest of each line that starts so."""
        return re.findall(rf"(?m)^{start}\s*(.*)\n", str(self))

    def await_lines(self, start, count=1, seconds=SET_UP_S):
        within(seconds, lambda: len(self.lines(start)) >= count or self._launcher.poll() is not None)
        return self.lines(start)

    def pid(self, rank):
        found = self.await_lines(f"READY {rank} ")
        assert found, f"rank {rank} did not start:\n{self}"
        return int(found[0])

    def promise_ends(self, pattern, ranks, seconds):
        ends = self.await_lines(r"END \d+", ranks, seconds)
        promise(len(ends) == ranks and all(re.match(pattern, end) for end in ends),
                f"{len(ends)} of {ranks} ranks ended: {[end[:200] for end in ends]}")

    def await_end(self):
        self._launcher.wait(SET_UP_S)

    def close(self):
        self._launcher.kill()  # Its ranks die with it.
        self._launcher.wait()


class FabricTest(ProgramTest):
    provider, interface, timeout_s = "net", "lo", 2

    def job(self, ranks, nodes, *play, mishap="", timeout_s=None):
        job = Job(self.scratch / "log", ranks, nodes, play, self.interface,
                  {"LATECOMER_TRANSPORT": f"libfabric:{self.provider}", "MISHAP": mishap,
                   "LATECOMER_TIMEOUT": str(timeout_s or self.timeout_s)})
        self.addCleanup(job.close)
        job.pid(0)
        return job
