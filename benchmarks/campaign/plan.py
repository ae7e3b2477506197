"""A plan, and the runs that it stands for. benchmarks/README.md lists its keys.

The list of runs depends on nothing but the plan and the options, so every machine works out the
same one and none has to be told what to do.
"""

import tomllib
from dataclasses import dataclass

import contenders

KINDS = {"latecomer": contenders.latecomer("shared"),
         "private": contenders.latecomer("private"),
         "fixed": contenders.fixed_schedule(),
         "grid-agreed": contenders.grid_agreed(),
         "openmpi": contenders.open_mpi(networked=True),
         "mpich": contenders.mpich(networked=True),
         "gloo": contenders.gloo("{interface}"),
         "lammps": contenders.lammps(shimmed=False),
         "lammps-shim": contenders.lammps(shimmed=True)}
WORKLOAD_KEYS = ("steps", "compute_us", "late_us", "halo_bytes", "vector_bytes", "data", "seed")
DEFAULTS = {"workload": "calm", "ranks_per_machine": 1, "ranks": None, "most_ranks": None,
            "kind": None, "build": "current", "settings": [], "arguments": [], "env": {},
            "warmup": 10, "check": "fit", "repeats": 3, "limit_s": 60, "tuning": {}, "field": [],
            "completion": None, "compute": None, "sweep": None, "lammps": None,
            **dict.fromkeys(WORKLOAD_KEYS)}


class PlanError(Exception):
    pass


@dataclass
class Run:
    case: str
    contender: str
    settings: list  # One contenders.Setting from each axis.
    keys: dict  # Every key of DEFAULTS.

    def workload_options(self):
        ranks_per_node = self.keys["ranks_per_machine"]
        options = [self.keys["workload"], "--ranks", self.keys["ranks"],
                   "--ranks-per-node", ranks_per_node]
        for key in WORKLOAD_KEYS:
            if self.keys[key] is not None:
                options += ["--" + key.replace("_", "-"), self.keys[key]]
        return list(map(str, options))

    def program(self):
        """With {workload} and {interface} left to be filled in."""
        played = ["--sweep", *self.keys["sweep"]] if self.keys["sweep"] else ["{workload}"]
        words = [*KINDS[self.keys["kind"]].program, *played, "--json",
                 "--warmup", self.keys["warmup"], "--check", self.keys["check"],
                 *contenders.step_arguments(self.keys["completion"], self.keys["compute"]),
                 *(word for setting in self.settings for word in setting.arguments),
                 *self.keys["arguments"]]
        return list(map(str, words))

    def preloading(self):
        """What goes before the program."""
        libraries = [setting.preload for setting in self.settings if setting.preload]
        return ["env", f"LD_PRELOAD={':'.join(libraries)}"] if libraries else []

    def env(self):
        tuned = {name: value for setting in self.settings for name, value in setting.env.items()}
        return {name: str(value) for name, value in {**tuned, **self.keys["env"]}.items()}


def merged(*tables):
    """Later tables win, key by key at every depth."""
    result = {}
    for table in tables:
        for key, value in table.items():
            both_tables = isinstance(value, dict) and isinstance(result.get(key), dict)
            result[key] = merged(result[key], value) if both_tables else value
    return result


def read(files, amendments):
    try:
        return merged(*map(tomllib.loads, [*(file.read_text() for file in files), *amendments]))
    except (OSError, tomllib.TOMLDecodeError) as error:
        raise PlanError(error) from error


def _keys(plan, case, contender, machines):
    """From the general to the particular: the plan, the case, the contender, and it in this case."""
    def own(table):
        return {key: value for key, value in table.items() if key not in ("cases", "contenders")}

    tables = (plan, plan["cases"][case])
    keys = merged(DEFAULTS, *map(own, tables),
                  *(table.get("contenders", {}).get(contender, {}) for table in tables))
    if unknown := {*keys, *keys["tuning"]} - DEFAULTS.keys():
        raise PlanError(f"unknown keys: {', '.join(sorted(unknown))}")
    keys["kind"] = keys["kind"] or contender
    keys["ranks"] = keys["ranks"] or keys["ranks_per_machine"] * machines
    return keys


def _named_settings(keys):
    if keys["kind"] not in KINDS:
        raise PlanError(f"'{keys['kind']}' is no kind of contender; there are {', '.join(KINDS)}")
    axes = KINDS[keys["kind"]].axes
    known = [setting.name for axis in axes for setting in axis if setting.name]
    if unknown := set(keys["settings"]) - set(known):
        raise PlanError(f"{keys['kind']} has no settings {sorted(unknown)}, only {known}")
    return [next((each for each in axis if each.name in keys["settings"]), axis[0]) for axis in axes]


def _neighbours(settings, axes, which):
    """The settings themselves, then those that differ on one axis: the first, or another."""
    yield settings
    for index, axis in enumerate(axes):
        if which == "all" or (index == 0) == (which == "algorithm"):
            for other in axis:
                if other is not settings[index]:
                    yield [*settings[:index], other, *settings[index + 1:]]


def _entries(plan, case, options):
    """One run for each that takes a turn in this case."""
    for contender in options.only or _keys(plan, case, None, options.machines)["field"]:
        keys = _keys(plan, case, contender, options.machines)
        settings = _named_settings(keys)
        if keys["most_ranks"] and keys["ranks"] > keys["most_ranks"]:
            continue
        if not options.tune:
            yield Run(case, contender, settings, keys)
        elif settings:
            for trial in _neighbours(settings, KINDS[keys["kind"]].axes, options.tune):
                yield Run(case, contender, trial, merged(keys, keys["tuning"]))


def runs(plan, options):
    """Round after round of every case and contender, so that a campaign cut short is still fair."""
    cases = options.cases or list(plan.get("cases", {}))
    if unknown := set(cases) - plan.get("cases", {}).keys():
        raise PlanError(f"the plan has no case {', '.join(sorted(unknown))}")
    entries = [run for case in cases for run in _entries(plan, case, options)]
    if not entries:
        raise PlanError("there is nothing to run")
    rounds = max(run.keys["repeats"] for run in entries)
    return [run for round_ in range(rounds) for run in entries if round_ < run.keys["repeats"]]
