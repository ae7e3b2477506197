"""Faults at each point of a save and of a restore, on real processes, judged by their log.

CI strikes every few points. LC_TEST_EVERY_POINT=1 strikes all.
"""

from __future__ import annotations

import itertools
import math
import os
import secrets
import signal
import subprocess
import sys
import tempfile
import time
import unittest
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from programs import BIN, LATECOMER, ProgramTest, run

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "scripts"))

import netlab

CLIENT = BIN.parent / "tests" / "checkpoint_client"
STRIDE = 1 if os.environ.get("LC_TEST_EVERY_POINT") else 13
AT_ONCE = 6
AT_RETURN = 10**6
LONG_PAUSE_S = 3

Save = tuple[str, int]  # The id of its communicator, and its step.


def is_stopped(pid_file: Path) -> bool:
    try:
        return Path(f"/proc/{pid_file.read_text()}/stat").read_text().rpartition(") ")[2].startswith("T")
    except OSError:
        return False


class Faults(ProgramTest):
    def play(self, ranks: int, nodes: int, recovery: str, form: str, *faults: str,
             may_lose: bool = False) -> list[list[str]]:
        """Returns the log, in which all ranks' lines are in the order of time."""
        folder = Path(tempfile.mkdtemp(dir=self.scratch))
        options = ["--max-restarts", "4"] if recovery != "shrink" else ["--grace", "60"]
        command = [LATECOMER, "run", "-n", ranks, "--emulate-nodes", nodes, "--bind", "none", *options, "--",
                   CLIENT, folder, recovery, form, *faults]
        with (folder / "output").open("w") as output, subprocess.Popen(
                list(map(str, command)), stdin=subprocess.DEVNULL, stdout=output, stderr=output) as job:
            limit = time.monotonic() + 120
            while job.poll() is None and time.monotonic() < limit:
                time.sleep(0.05)
                for pid_file in filter(is_stopped, folder.glob("pid-*")):
                    time.sleep(LONG_PAUSE_S)
                    if is_stopped(pid_file):
                        os.kill(int(pid_file.read_text()), signal.SIGCONT)
            hangs = job.poll() is None
            job.terminate()
        return self.judged(folder, command, hangs, may_lose)

    def judged(self, folder: Path, command: object, hangs: bool, may_lose: bool) -> list[list[str]]:
        log = (folder / "log").read_text()
        try:
            self.assertFalse(hangs, "the job hangs")
            self.judge([line.split() for line in log.splitlines()], may_lose)
        except AssertionError as error:
            raise AssertionError(f"{command}\n{log}{(folder / 'output').read_text()}") from error
        return [line.split() for line in log.splitlines()]

    def judge(self, log: list[list[str]], may_lose: bool) -> None:
        owners: dict[Save, dict[int, str]] = {}  # In the order in which the saves began.
        confirmed = -1  # The place in that order of the newest that any rank has been given or told of.
        members: dict[str, set[str]] = defaultdict(set)
        restores: dict[tuple[str, int], dict[str, list[str]]] = defaultdict(dict)
        turns: dict[tuple[str, str], int] = defaultdict(int)
        for comm, _, job_rank, *_ in log:
            members[comm].add(job_rank)
        for comm, size, job_rank, event, *rest in log:
            if event == "saving":
                owners.setdefault((comm, int(rest[0])), {})[int(rest[1])] = job_rank
            elif event == "saved":
                confirmed = max(confirmed, list(owners).index((comm, int(rest[0]))))
            elif event in ("restored", "lost"):
                turns[comm, job_rank] += 1
                answers = restores[comm, turns[comm, job_rank]]
                answers[job_rank] = [event, *rest]
                newest = self.judge_restore(answers, int(size), owners, members[comm])
                if newest is not None and event == "restored" and (rest[0] == "0" or newest >= 0):
                    self.assertGreaterEqual(newest, confirmed, "a confirmed checkpoint was passed over")
                    confirmed = newest
        ends = [line for line in log if line[3] == "done"]
        if any(line[3] == "lost" for line in log):
            self.assertTrue(may_lose, "a checkpoint was lost though a copy of each part lived")
        else:
            self.assertTrue(ends, "the job did not finish")

    def judge_restore(self, answers: dict[str, list[str]], size: int, owners: dict[Save, dict[int, str]],
                      members: set[str]) -> int | None:
        """For the answers so far to one restore. Returns the place of its save, if they show that."""
        self.assertEqual(len({tuple(answer[:2]) for answer in answers.values()}), 1, "the ranks disagree")
        parts = [(job_rank, *part.split(":")) for job_rank, answer in answers.items() for part in answer[2:]]
        self.assertTrue(all(whole == "true" for *_, whole in parts), "a part is damaged")
        numbers = sorted(int(part[1]) for part in parts)
        self.assertEqual(len(numbers), len(set(numbers)), "a part was given twice")
        event, *counts = next(iter(answers.values()))[:2]
        if event == "restored" and len(answers) == size:
            self.assertEqual(numbers, list(range(int(counts[0]))), "a part was given to nobody")
        saves = {(comm, int(step)) for _, _, step, comm, _ in parts if step != "0"}
        self.assertLessEqual(len(saves), 1, "an older part is beside newer ones")
        for save in saves:
            self.assertEqual(int(counts[0]), len(owners[save]))
            for job_rank, number, *_ in parts:
                owner = owners[save][int(number)]
                self.assertTrue(owner == job_rank or owner not in members, "a part is not with its owner")
            return list(owners).index(save)
        return -1 if counts == ["0"] else None

    def at_each_point(self, trial: Callable[[int], list[list[str]]], returns: int = 1) -> None:
        """Until the call has returned before its point, as often as `returns` in one job."""
        points = itertools.count(0, STRIDE)
        with ThreadPoolExecutor(AT_ONCE) as pool:
            while True:
                logs = list(pool.map(trial, itertools.islice(points, AT_ONCE)))
                self.assertTrue(all(any(line[3] == "failed" for line in log) for log in logs), "no fault struck")
                if any(sum(line[3] == "returned" for line in log) == returns for log in logs):
                    return


class InASave(Faults):
    def test_a_node_dies_and_is_restarted(self) -> None:
        self.at_each_point(lambda point: self.play(6, 3, "rejoin", "blocking", f"2:2:{point}:kill-node"))

    def test_a_node_dies_and_the_rest_shrink(self) -> None:
        self.at_each_point(lambda point: self.play(5, 3, "shrink", "request", f"0:2:{point}:kill-node"))

    def test_a_rank_of_the_only_node_dies_in_the_first(self) -> None:
        self.at_each_point(lambda point: self.play(3, 1, "rejoin", "request", f"2:1:{point}:kill"))

    def test_a_rank_is_paused_and_comes_back_with_what_it_had(self) -> None:
        self.at_each_point(lambda point: self.play(3, 3, "rejoin", "blocking", f"2:2:{point}:stop"))


class InARestore(Faults):
    """Rank 1 has died after the second save. Rank 2 keeps its part, and it keeps that of rank 0."""

    FIRST = f"1:2:{AT_RETURN}:kill"

    def test_the_restarted_rank_dies_again(self) -> None:
        self.at_each_point(lambda point: self.play(4, 4, "rejoin", "request", self.FIRST, f"1:r:{point}:kill"), 2)

    def test_another_dies_and_the_rest_shrink_again(self) -> None:
        self.at_each_point(lambda point: self.play(5, 5, "shrink", "blocking", self.FIRST, f"3:r:{point}:kill"), 2)

    def test_the_only_keeper_dies(self) -> None:
        def trial(point: int) -> list[list[str]]:
            return self.play(4, 4, "rejoin", "blocking", self.FIRST, f"2:r:{point}:kill", may_lose=True)

        self.at_each_point(trial, 2)
        self.assertEqual(sum(line[3] == "lost" for line in trial(0)), 4)
        self.assertFalse(any(line[3] == "lost" for line in trial(AT_RETURN)), "it made no second copies")


class Paused(Faults):
    def test_in_a_save_and_the_rest_shrink(self) -> None:
        self.at_each_point(lambda point: self.play(3, 3, "shrink", "request", f"1:2:{point}:stop"))

    def test_in_a_restore_and_comes_back_with_what_it_had(self) -> None:
        self.at_each_point(
            lambda point: self.play(4, 4, "rejoin", "blocking", InARestore.FIRST, f"2:r:{point}:stop"), 2)


class CutOff(Faults):
    """A rank stops at its point only until its node has been cut off."""

    def setUp(self) -> None:
        super().setUp()
        if reason := netlab.why_unavailable():
            self.skipTest(reason)

    def play_cut(self, nodes: int, recovery: str, form: str, *faults: str, both_ways: bool = True) -> list[list[str]]:
        folder = Path(tempfile.mkdtemp(dir=self.scratch))
        options = ["--max-restarts", "4"] if recovery == "rejoin" else ["--grace", "60"]
        environment = os.environ | {"LATECOMER_JOB": folder.name, "LATECOMER_SECRET": secrets.token_hex(16)}
        with netlab.Lab(nodes) as lab, (folder / "output").open("a") as output:
            launchers = [subprocess.Popen(node.command(
                LATECOMER, "run", "-n", 1, "--node", number, "--nodes", nodes, "--rendezvous",
                f"{lab.nodes[0].address}:29400", "--bind", "none", *options, "--", CLIENT, folder, recovery, form,
                *faults), stdin=subprocess.DEVNULL, stdout=output, stderr=output, env=environment)
                for number, node in enumerate(lab.nodes)]
            limit = time.monotonic() + 120
            while (hangs := any(each.poll() is None for each in launchers)) and time.monotonic() < limit:
                time.sleep(0.02)
                for pid_file in filter(is_stopped, folder.glob("pid-*")):
                    victim = int(pid_file.name.removeprefix("pid-"))
                    cut = lab.cut(set(range(nodes)) - {victim}, [victim], both_ways)
                    os.kill(int(pid_file.read_text()), signal.SIGCONT)
                    time.sleep(LONG_PAUSE_S)
                    lab.heal(cut)
            for launcher in launchers:
                launcher.terminate()
                launcher.wait()
        return self.judged(folder, (nodes, recovery, form, faults, both_ways), hangs, may_lose=False)

    def test_in_a_save_and_comes_back(self) -> None:
        self.at_each_point(lambda point: self.play_cut(3, "rejoin", "blocking", f"2:2:{point}:stop"))

    def test_it_hears_nothing_in_a_save_and_the_rest_shrink(self) -> None:
        self.at_each_point(lambda point: self.play_cut(3, "shrink", "request", f"1:2:{point}:stop", both_ways=False))

    def test_the_only_keeper_in_a_restore(self) -> None:
        self.at_each_point(
            lambda point: self.play_cut(4, "rejoin", "request", InARestore.FIRST, f"2:r:{point}:stop"), 2)


class LeftOut(Faults):
    def test_they_cannot_vouch_for_their_checkpoint_once_the_rest_are_gone(self) -> None:
        """Ranks 1 and 3 hold all parts of the first save between them."""
        log = self.play(4, 4, "either", "blocking", "1:2:0:stop", "3:2:0:stop", f"0:3:{AT_RETURN}:kill",
                        f"2:3:{AT_RETURN}:kill", may_lose=True)
        self.assertEqual(sum(line[3] == "lost" for line in log), 4)
        self.assertEqual([line[4:] for line in log if line[3] == "doubted"], [["4", "LC_ERR_CHECKPOINT_LOST"]] * 4)

    def test_one_that_missed_the_first_save_cannot_vouch_that_there_was_none(self) -> None:
        kills = [f"{rank}:2:{AT_RETURN}:kill" for rank in range(3)]
        log = self.play(4, 4, "either", "blocking", "3:1:0:stop", *kills, may_lose=True)
        self.assertEqual(sum(line[3] == "lost" for line in log), 4)

    def test_nor_can_a_restarted_one_that_goes_on_alone(self) -> None:
        log = self.play(2, 2, "either", "blocking", f"0:2:{AT_RETURN}:kill", "1:r:0:stop", may_lose=True)
        self.assertEqual([line[1:3] for line in log if line[3] == "lost"], [["1", "0"]])

    @unittest.skipUnless(os.geteuid() == 0, "needs root")
    def test_nor_can_one_on_a_machine_that_has_replaced_another(self) -> None:
        """Rank 0 is restarted, and node 1 replaced. Rank 2 alone knows of the save, and stops in the restore."""
        script = f"""
            export LATECOMER_JOB={secrets.token_hex(8)} LATECOMER_SECRET=ours LATECOMER_STAGE=ours
            ip link set lo up; client=$1 folder=$2
            machine() {{
                RECOVERY=$2 THEN=$3 "$0" run -n 1 --node $1 --nodes 3 --rendezvous 127.0.0.1:29500 --max-restarts 1 \\
                    --grace 600 --bind none $4 -- sh -c '"$0" "$1" $RECOVERY blocking $2 || eval "$THEN"' \\
                    "$client" "$folder" "0:2:{AT_RETURN}:kill 1:2:{AT_RETURN}:kill 2:r:0:stop"
            }}
            machine 0 either false & machine 2 rejoin false &
            machine 1 either 'kill -9 $PPID'
            machine 1 either false --replacement &
            until [ "$(grep -Ec '^[^ ]+ 2 [01] (lost|restored)' "$folder/log")" -ge 2 ]; do sleep 0.05; done"""
        self.output_of(run("unshare", "--net", "--pid", "--mount-proc", "--kill-child", "sh", "-c", script,
                           LATECOMER, CLIENT, self.scratch, timeout_s=100))
        log = [line.split() for line in (self.scratch / "log").read_text().splitlines()]
        self.judge(log, may_lose=True)
        self.assertEqual(sorted(line[2] for line in log if line[3] == "lost"), ["0", "1"])

    def test_two_restarted_ranks_raise_no_doubt_with_or_without_a_verdict(self) -> None:
        log = self.play(5, 5, "rejoin", "blocking", f"1:2:{AT_RETURN}:kill", f"3:2:{AT_RETURN}:kill")
        self.assertEqual(sum(line[3] == "done" for line in log), 5)


class InOtherCalls(Faults):
    def test_every_success_is_right_before_and_after_a_shrink(self) -> None:
        total = math.fsum(math.ldexp(i % 7 - 2.9, i % 90) for i in range(3000))

        def trial(point: int) -> list[list[str]]:
            log = self.play(5, 3, "shrink", "blocking", f"2:w:{point}:kill-node")
            for _, size, _, event, *rest in log:
                if event == "summed":
                    self.assertEqual(float.fromhex(rest[0]), total)
                elif event == "exchanged":
                    self.assertEqual(rest[1:], [str(100 * sender + int(rest[0])) for sender in range(int(size))])
                elif event == "scattered":
                    self.assertEqual(rest[0], rest[1])
                elif event == "migrated":
                    left = (int(rest[0]) - 1) % int(size)
                    self.assertEqual(list(map(int, rest[1:])), [4 * left, *[left] * left, *[-1] * (6 - left)])
            self.assertTrue(any(line[3] == "scattered" and line[1] != "5" for line in log))
            self.assertTrue(any(line[3] == "migrated" and line[1] != "5" for line in log))
            return log

        self.at_each_point(trial)


if __name__ == "__main__":
    unittest.main()
