"""benchmarks/rig: the fit finds costs that were planted, and the library runs on the stand-in."""

import os
import sys
import tempfile
import tomllib
import unittest
from pathlib import Path
from unittest import mock

import numpy as np

from programs import LATECOMER, ProgramTest, run

RIG = Path(__file__).parents[2] / "benchmarks/rig"
sys.path.insert(0, str(RIG))

import engine_costs
import fit
import job
import rank_work

BUILD = Path(LATECOMER).parents[1]
PLANTED_NS = {"send_control": 300, "send_result": 700, "receive_control": 450, "vector_commit": 5000}
TURN_NS, EMPTY_NS, GAP_NS = 250, 150, 50


def planted_turns():
    random = np.random.default_rng(1)
    turns = {name: random.poisson(0.4, 20_000).astype(float) for name in PLANTED_NS}
    counted = sum(turns.values()) > 0
    own_ns = sum(cost * turns[name] for name, cost in PLANTED_NS.items()) + np.where(counted, TURN_NS, EMPTY_NS)
    return {**turns, "own_ns": own_ns - GAP_NS, "gap_ns": np.full_like(own_ns, GAP_NS),
            "posts": turns["send_control"] + turns["send_result"], "arrivals": turns["receive_control"].copy(),
            "completions": turns["receive_control"].copy(), "own_work": np.zeros_like(own_ns),
            "stale": np.zeros_like(own_ns)}


class Fit(unittest.TestCase):
    def assert_finds_what_was_planted(self, turns):
        costs = fit.costs_of(turns)[0]
        for name, cost_ns in {**PLANTED_NS, "turn": TURN_NS, "empty_turn": EMPTY_NS}.items():
            self.assertAlmostEqual(costs[name], cost_ns / 1e3, places=3, msg=name)

    def test_lost_cores_sums_and_other_work_are_left_out(self):
        turns = planted_turns()
        turns["own_ns"][::100] += 400_000
        turns["own_work"][1::50] = 1
        turns["own_ns"][1::50] += 9000
        turns["gap_ns"][2::20] = 30_000
        self.assert_finds_what_was_planted(turns)

    def test_the_last_steps_are_counted_in_commits_and_not_in_turns(self) -> None:
        with tempfile.NamedTemporaryFile("w") as file:
            print("turn,vector_commit", "0,1", "1,1", "2,0", "3,2", "4,0", "5,1", "6,1", "7,2", "8,0", sep="\n", file=file, flush=True)
            self.assertEqual(fit.read_turns(file.name, steps=2, vectors_per_step=2)["turn"].tolist(), [4, 5, 6, 7])

    def test_a_turn_is_stale_only_if_slow_motion_has_aged_it(self):
        end_us = np.array([0, 50, 8000, 8010, 16_000, 200_000])
        turns = {name: np.zeros(6) for name in (*fit.RARE_EVENTS, "completions", "arrivals")}
        turns |= {"end_ns": 1e3 * end_us, "receive_result": np.ones(6)}
        turns["commit"][4] = 1
        self.assertEqual(np.flatnonzero(fit.stale(turns, 400)).tolist(), [2])
        self.assertFalse(fit.stale(turns, 1).any())

    def test_stale_turns_are_charged_at_the_costs_of_the_others(self):
        turns = planted_turns()
        per_step = fit.costs_of(turns)[1]
        turns["stale"][::2] = 1
        turns["own_ns"][::2] += 3000 * turns["posts"][::2]
        self.assert_finds_what_was_planted(turns)
        self.assertEqual(fit.costs_of(turns)[1], per_step)

    def test_an_event_that_only_stale_turns_have_is_still_charged(self):
        turns = planted_turns()
        turns["stale"] = turns["send_result"] > 0
        self.assert_finds_what_was_planted(turns)

    def test_the_transports_own_packets_count_as_control_messages(self):
        turns = planted_turns()
        turns["send_control"][::2] = turns["receive_control"][::3] = 0
        self.assert_finds_what_was_planted(turns)

    def test_time_that_no_event_explains_is_still_charged(self):
        turns = planted_turns()
        finds_completions = sum(turns[name] for name in PLANTED_NS) == 0
        finds_completions[::2] = False
        turns["completions"] += finds_completions
        turns["own_ns"] += 1000 * finds_completions
        costs = fit.costs_of(turns)[0]
        surcharge_ns = sum((1e3 * costs[name] - cost) * turns[name].sum() for name, cost in PLANTED_NS.items())
        self.assertAlmostEqual(surcharge_ns / (1000 * finds_completions.sum()), 1, places=3)

    def test_bytes_are_charged_to_the_ends_that_touch_them_and_not_to_messages(self):
        turns = planted_turns()
        turns |= {f"bytes_{end}": 32768.0 * np.random.default_rng(seed).poisson(0.4, 20_000)
                  for seed, end in enumerate(fit.PAYLOAD_ENDS)}
        planted = dict.fromkeys(fit.PAYLOAD_ENDS, 0) | {"send_contribution": 0.1, "receive_halo": 0.25}
        turns["pass_ns"] = sum(cost * turns[f"bytes_{end}"] for end, cost in planted.items())
        turns["pass_bytes"] = turns["bytes_send_contribution"] + turns["bytes_receive_halo"]
        turns["pass_ns"][::100] += 400_000
        for end, cost in fit.byte_costs_of(turns).items():
            self.assertAlmostEqual(cost, planted[end], delta=1e-6 * planted[end], msg=end)
        self.assert_finds_what_was_planted(turns)

    def test_ranks_pay_for_their_own_work_against_the_memcpy_beside_it(self):
        rows = 9 * [("take", 0, 0, 3000, 10_000, 0.1), ("take", 1, 0, 9000, 10_000, 0.1),
                    ("seal", 1, 0, 500, 10_000, 0), ("sum", 0, 0, 30_000, 100_000, 0.2),
                    ("help", 0, 0, 700, 0, 0), ("fold", 0, 0, 100, 50, 0)]
        lost_its_core = ("sum", 0, 0, 900_000, 100_000, 0)
        costs = rank_work.costs_of(np.array([*rows, lost_its_core], rank_work.COLUMNS))[0]
        for key, cost in {"take_copies": 3, "seal_copies": 0, "sum_factor": 1.5, "help_us": 0.8}.items():
            self.assertAlmostEqual(costs[f"rank_{key}"], cost, msg=key)


# Prints how long a wait until 1 ms ahead of the slow clock really takes.
TIMED_WAIT = """
import ctypes, time
libc = ctypes.CDLL(None)
condition, mutex = (ctypes.create_string_buffer(64) for _ in range(2))
libc.pthread_mutex_lock(mutex)
start = time.clock_gettime(time.CLOCK_MONOTONIC_RAW)
until = (ctypes.c_long * 2)(*divmod(time.monotonic_ns() + 10**6, 10**9))
libc.pthread_cond_clockwait(condition, mutex, time.CLOCK_MONOTONIC, until)
print(time.clock_gettime(time.CLOCK_MONOTONIC_RAW) - start)
"""


class Rig(ProgramTest):
    CORES = sorted(os.sched_getaffinity(0))

    def test_results_are_right_and_no_quicker_than_the_link(self):
        gbit, vector_bytes = 0.5, 2**20
        folder = self.workload("calm", "--ranks", 3, "--ranks-per-node", 1, "--steps", 3,
                               "--vector-bytes", vector_bytes)
        ranks = [job.Rank(node, self.CORES) for node in range(3)]
        command = [LATECOMER, "bench", folder, "--json", "--baseline", "grid-agreed", "--warmup", 1]
        summary = job.last_json(job.run(BUILD, ranks, command, {"RIG_GBIT": gbit}))
        self.assertEqual(summary["wrong"], 0)
        self.assertGreater(summary["mean_step_us"], 8 * vector_bytes / gbit / 1e3)

    def test_scripts_run_over_slots(self):
        folder = self.workload("calm", "--ranks", 4, "--ranks-per-node", 2, "--steps", 6, "--vector-bytes", 2**19)
        ranks = [job.Rank(rank // 2, self.CORES) for rank in range(4)]
        paths = self.scratch / "paths"
        variables = {"LATECOMER_SCRIPTS": "long", "LATECOMER_PATHS": paths, "LATECOMER_TIMEOUT": 120}
        summary = job.last_json(job.run(BUILD, ranks, [LATECOMER, "bench", folder, "--json"], variables))
        self.assertEqual(summary["wrong"], 0)
        self.assertIn(",slot,", (paths / "paths-0.csv").read_text())

    def test_a_wait_until_a_time_lasts_in_slow_motion(self):
        waited = run("env", f"LD_PRELOAD={BUILD}/rig/libfabric.so.1", "RIG_SLOWDOWN=200",
                     sys.executable, "-c", TIMED_WAIT)
        self.assertGreater(float(waited.stdout), 0.19, waited.stderr)

    def test_a_fixed_schedule_is_measured_over_the_same_steps_as_the_library(self):
        arguments = ["", "--build", BUILD, "--nodes", 3, "--steps", 3, "--slowdown", 2, "--engines", 1,
                     "--node-cores", self.CORES[0], "--peer-cores", ",".join(map(str, self.CORES))]
        for algorithm in ("latecomer", "grid"):
            with (mock.patch("sys.argv", list(map(str, arguments))),
                  mock.patch("fit.costs_of", wraps=fit.costs_of) as fitting):
                engine_costs.measure(engine_costs.parse_options(), algorithm, 1, self.scratch)
            turns, vectors_per_step = fitting.call_args.args
            self.assertEqual(turns["halo_rank"].sum(), 0, f"{algorithm}: no halo reaches the engine")
            self.assertEqual(turns["vector_entry"].sum(), 2 * vectors_per_step, algorithm)
            self.assertEqual(turns["vector_commit"].sum(), 2 * vectors_per_step, algorithm)

    def test_the_simulator_takes_the_table_that_is_measured(self):
        cores = ",".join(map(str, self.CORES))
        measured = run(sys.executable, "-B", RIG / "engine_costs.py", "--build", BUILD, "--nodes", 3, "--steps", 6,
                       "--slowdown", 2, "--node-cores", self.CORES[0], "--peer-cores", cores)
        self.assertEqual(measured.returncode, 0, measured.stderr)
        table = self.scratch / "costs.toml"
        table.write_text(measured.stdout)
        costs = tomllib.loads(measured.stdout)["latecomer"]
        self.assertGreater(costs["send_contribution_copies"] + costs["rank_seal_copies"], 0)
        self.assertGreater(costs["receive_result_copies"] + costs["rank_take_copies"], 0)
        self.assertGreater(costs["rank_call_us"], 0)
        self.assertGreater(costs["halo_rank_us"], 0)
        folder = self.workload("calm", "--ranks", 32, "--steps", 2)
        charged, free = (self.summary_of(run(LATECOMER, "sim", folder, "--machine", "karsvik", "--json",
                                             "--engine-costs", costs)) for costs in (table, "none"))
        self.assertGreater(charged["node_message_cpu_us"], free["node_message_cpu_us"])


if __name__ == "__main__":
    unittest.main()
