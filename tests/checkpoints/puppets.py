"""A job of puppet.cpp, with one rank a node, whose calls and faults a test makes one after another."""

from __future__ import annotations

import os
import secrets
import signal
import socket
import subprocess
import sys
import tempfile
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from programs import BIN, LATECOMER, ProgramTest

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "scripts"))

import netlab

HANG_S = 120
LOST = "LC_ERR_CHECKPOINT_LOST"


@dataclass
class Answer:
    status: str
    savers: int  # The rest is what lc_restored gives.
    parts: list[tuple[int, ...]]  # Each has its rank, its step and its owner.


class Puppets(ProgramTest):
    wrapper: tuple[str, ...] = ()

    def start(self, ranks: int, machines: bool) -> None:
        """With `machines`, each rank has a launcher and a network namespace of its own."""
        if machines and (obstacle := netlab.why_unavailable()):
            self.skipTest(obstacle)
        self.everyone = list(range(ranks))
        self.story: list[str] = []
        self.folder = Path(tempfile.mkdtemp(dir=self.scratch))
        self.listener = self.enterContext(socket.create_server(str(self.folder / "socket"), family=socket.AF_UNIX))
        self.listener.settimeout(HANG_S)
        self.environment = os.environ | {"LATECOMER_JOB": self.folder.name, "LATECOMER_SECRET": secrets.token_hex(16),
                                         "LATECOMER_STARTUP_TIMEOUT": "3600"}
        self.lab = self.enterContext(netlab.Lab(ranks + 1)) if machines else None
        self.output = self.enterContext((self.folder / "output").open("a"))
        self.links, self.pids = {}, {}
        self.launchers = [self.launch(rank, rank) for rank in (self.everyone if machines else [0])]
        self.greet(self.everyone)

    def launch(self, machine: int, node: int, *options: str) -> subprocess.Popen:
        size = len(self.everyone)
        place = (["-n", 1, "--node", node, "--nodes", size, "--rendezvous", f"{self.lab.nodes[0].address}:29500"]
                 if self.lab else ["-n", size, "--emulate-nodes", size])
        command = [LATECOMER, "run", *place, "--bind", "none", "--max-restarts", 1000, *options, "--",
                   *self.wrapper, BIN.parent / "tests/checkpoint_puppet", self.folder / "socket"]
        launcher = self.enterContext(subprocess.Popen(
            list(map(str, self.lab.nodes[machine].command(*command) if self.lab else command)),
            env=self.environment, stdin=subprocess.DEVNULL, stdout=self.output, stderr=self.output))
        self.addCleanup(launcher.kill)
        return launcher

    def greet(self, ranks: Iterable[int]) -> None:
        for _ in ranks:
            with self.listener.accept()[0] as connection:
                connection.settimeout(HANG_S)
                link = self.enterContext(connection.makefile("rw"))
            rank, pid = map(int, link.readline().split())
            self.links[rank], self.pids[rank] = link, pid

    def expect(self, holds: object, what: str) -> None:
        if not holds:
            self.fail("\n".join([what, *self.story, (self.folder / "output").read_text()]))

    def tell(self, ranks: Iterable[int], line: str) -> None:
        self.story.append(f"{list(ranks)} {line}")
        for rank in ranks:
            print(line, file=self.links[rank], flush=True)

    def hear(self, ranks: Iterable[int], status: str | None = "LC_OK") -> dict[int, Answer]:
        answers = {}
        for rank in ranks:
            try:
                line = self.links[rank].readline()
            except TimeoutError:
                line = ""
            self.story.append(f"    {rank}: {line.strip()[:200]}")
            self.expect(line, f"rank {rank} has not answered")
            got, savers, *parts = line.partition("#")[0].split()
            self.expect(status in (None, got), f"rank {rank} has {got}")
            answers[rank] = Answer(got, int(savers), [tuple(map(int, part.split(":"))) for part in parts])
        return answers

    def do(self, ranks: Iterable[int], line: str, status: str | None = "LC_OK") -> dict[int, Answer]:
        self.tell(ranks, line)
        return self.hear(ranks, status)

    def restore(self, ranks: list[int], where: str = "world") -> tuple[str, int]:
        """Returns the status, and the step that lc_restored gives or 0."""
        self.answers = self.do(ranks, f"restore {where}", None)
        outcomes = {(answer.status, answer.savers) for answer in self.answers.values()}
        self.expect(len(outcomes) == 1, "the ranks disagree")
        status, savers = outcomes.pop()
        parts = sorted(part for answer in self.answers.values() for part in answer.parts)
        self.expect(status in ("LC_OK", LOST), "the restore has failed")
        self.expect([part[0] for part in parts] == list(range(savers)), "a part is missing, or was given twice")
        self.expect(len({part[1] for part in parts}) <= 1, "the parts are of different saves")
        self.expect(all(owner == rank or owner not in ranks for rank, answer in self.answers.items()
                        for *_, owner in answer.parts), "a part is not with its owner")
        return status, parts[0][1] if parts else 0

    def split(self, ranks: list[int], *parts: list[int]) -> None:
        for rank in ranks:
            self.tell([rank], f"split world {next((i for i, part in enumerate(parts) if rank in part), -1)}")
        self.hear(ranks)

    def leave_out(self, world: list[int], *ranks: int) -> list[int]:
        """They stay alive, and their splits healthy. Returns the shrunken world."""
        for rank in ranks:
            world = [other for other in world if other != rank]
            self.do([rank], "abort world", "LC_ERR_FAILED")
            self.do(world, "fail world", "LC_ERR_FAILED")
            self.do(world, "shrink")
        return world

    def signal(self, ranks: Iterable[int], number: int) -> None:
        for rank in ranks:
            os.kill(self.pids[rank], number)

    def rejoin(self, killed: Iterable[int] = (), replaced: Iterable[int] = ()) -> None:
        self.story.append(f"kill {killed}, replace {replaced}")
        self.signal(killed, signal.SIGKILL)
        for rank in replaced:
            self.launchers[rank].kill()
            self.launchers[rank].wait()
            self.launchers[rank] = self.launch(rank, rank, "--replacement")
        living = [rank for rank in self.everyone if rank not in [*killed, *replaced]]
        self.begin_rejoin(living)
        self.hear(living)
        self.greet([*killed, *replaced])

    def lose_touch_with(self, rank: int) -> object:
        """A spare waits for its place, and the others rejoin."""
        cut = self.lab.cut([rank], [other for other in range(len(self.lab.nodes)) if other != rank])
        self.launch(len(self.everyone), rank, "--replacement")
        self.begin_rejoin([other for other in self.everyone if other != rank], "fail")
        return cut

    def begin_rejoin(self, ranks: list[int], call: str = "abort") -> None:
        self.tell(ranks, f"{call} world")
        self.tell(ranks, "abort part")
        self.hear(ranks, "LC_ERR_FAILED")
        self.hear(ranks, None)
        self.tell(ranks, "rejoin")
