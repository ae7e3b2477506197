"""Turns a seed into a plan: a job, its load, and what happens to it when."""

import random
from dataclasses import dataclass, field

from actions import Trap
from choices import LOADS
from fast_scenarios import FastScenarios
from link_scenarios import LinkScenarios
from local_scenarios import LocalScenarios
from mixed_scenarios import MixedScenarios
from network_scenarios import NetworkScenarios
from path_scenarios import PathScenarios
from process_scenarios import ProcessScenarios
from rail_scenarios import RailScenarios
from rejoin_scenarios import RejoinScenarios
from situation import COMMITTEE_LIMIT, Limits, witnesses
from soft_roce import SoftRoceScenarios
from stopped_scenarios import StoppedScenarios
from switch_scenarios import SwitchScenarios


@dataclass
class Plan:
    name: str
    seed: int
    sizes: list  # Ranks on each node.
    in_lab: bool
    arguments: list
    actions: list = field(default_factory=list)
    trap: Trap | None = None
    # After start-up. By default the job is told to stop a while after the last action has ended.
    stop_after_s: float | None = None
    intruder: bool = False
    over_verbs: bool = False
    rails: int = 1
    link_mbit_s: int | None = None
    cross_traffic: bool = True  # On links that are narrowed.
    crawls: bool = False
    path_setup_ms: int | None = None  # The network drops an idle path's packets for this long.
    slower_path: list | None = None  # Its two nodes.
    slower_by_ms: int = 0
    settings: dict = field(default_factory=dict)
    ulimits: list = field(default_factory=list)  # Options of prlimit, for every rank.
    restarts: int = 0  # As --max-restarts.
    spares: int = 0  # Machines that may replace others.
    ends_with: int | None = None  # The ranks that must finish, in a job that rejoins.
    settle_s: float = 0.0  # Before the job is told to stop, on top of the usual.
    limits: Limits = Limits(startup_timeout_s=10)


class Planner(ProcessScenarios, LocalScenarios, NetworkScenarios, MixedScenarios, RejoinScenarios,
              FastScenarios, StoppedScenarios, LinkScenarios, SoftRoceScenarios, PathScenarios, RailScenarios,
              SwitchScenarios):
    """Draws the job and its load, which a scenario then amends."""

    def __init__(self, name, seed, in_lab):
        self._random = random.Random(seed)
        node_count = self._random.choice([1, 2, 3, 4, 4, 5, 6, 7, 9] if name in WITH_ONE_NODE
                                         else [2, 3, 4, 4, 5, 6, 7, 9])
        if name.startswith("large_job"):
            node_count = self._random.randint(COMMITTEE_LIMIT + 1, 48)
        elif name in ON_SLOW_LINKS:
            node_count = self._random.choice([3, 4, 4, 5, 6, 7, 9])
        elif name in ON_COLD_PATHS:
            # Up to the committee's size, the library keeps every path open.
            node_count = self._random.choice([8, 13, 24, 33, 36, 38, 39, 40, 40, 40])
        in_lab = in_lab and (name in NEED_A_LAB or self._random.random() < 0.8)
        most = max(2, 9 // node_count)
        fewest = 2 if node_count == 1 else 1
        sizes = ([self._random.randint(fewest, most) for _ in range(node_count)]
                 if in_lab else [2] * node_count)
        arguments = ["--seed", seed, *self._random.choice(LOADS)]
        if self._random.random() < 0.7:
            arguments.append("--shrink")
        self.plan = Plan(name, seed, sizes, in_lab, arguments)
        self._nodes = list(range(node_count))
        self._witnesses = witnesses(node_count)


SCENARIOS = [name for group in Planner.__bases__ for name in vars(group) if not name.startswith("_")]
ON_SLOW_LINKS = [name for name in SCENARIOS if name.startswith(("slow_", "jammed_"))]
COMPLETING_LOCALLY = [name for name in SCENARIOS if name.startswith("local_")]
ON_COLD_PATHS = [name for name in SCENARIOS if name.startswith("cold_")]
# A trial's seed follows from its place in the round, so recorded seeds would move if these joined it.
ON_REQUEST = ["paused_quorum", "during_create", "bypassed_link", "bypassed_wide_link",
              "over_libfabric", "paused_quorum_awaiting_a_rank", "long_pause_of_all",
              "paused_majority", "long_results", "pairwise_agreement",
              *(name for name in SCENARIOS
                if name.startswith(("quitter", "false_accusers", "frozen_quorum", "late_quorum"))),
              *(name for name in SCENARIOS if name.startswith(("narrowed_", "tcp_", "mixed_", "rejoin_"))),
              *(name for name in SCENARIOS if name.startswith(("quick_", "lent_", "training_", "further_", "stopped_"))),
              *(name for name in SCENARIOS if name.startswith(("link_", "verbs_", "rail_", "switched_"))),
              *(name for name in SCENARIOS if name.startswith(("striped_", "relayed_", "claimed_", "bundled_"))),
              *COMPLETING_LOCALLY, *ON_SLOW_LINKS, *ON_COLD_PATHS]
NEED_A_LAB = set(SCENARIOS[SCENARIOS.index("node_cut_off"):])
WITH_ONE_NODE = {"one_rank", "rank_zero", "half_the_ranks", "brief_pauses", "very_late_rank",
                 "resumed_after_the_rest_left", "during_start_up", "during_split", "during_create",
                 "during_shutdown", "longer_timeout", "missed_deadline", "aborted", "local_loss_when_just_ready"}


def make_plan(name, seed, in_lab):
    planner = Planner(name, seed, in_lab)
    getattr(planner, name)()
    return planner.plan
