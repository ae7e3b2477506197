"""From the work that work_log.cpp has timed to the ranks' costs, and to this machine's memcpy."""

from pathlib import Path

import numpy as np
from fit import LONGEST_EXCESS_NS

EVENT_KEYS = {"call": "rank_call_us", "help": "rank_help_us"}
BYTE_KEYS = {"fold": "rank_fold_factor", "sum": "rank_sum_factor", "halo": "rank_halo_copies",
             "seal": "rank_seal_copies", "take": "rank_take_copies"}
# A schedule may give the measured node none of these, and other nodes some.
UNLESS_MEASURED = {"fold": 1.0, "sum": 1.0, "halo": 1.0}
# A sum of small values is no pass over memory, so its time counts as help.
MOST_SMALL_BYTES = 4096
COLUMNS = [("kind", "U8"), ("in_turn", int), ("end_ticks", float), ("ns", float), ("nominal_bytes", float),
           ("memcpy_byte_ns", float)]


def read(paths: list[Path], first_ticks: float, last_ticks: float) -> np.ndarray:
    rows = np.concatenate([np.loadtxt(path, COLUMNS, delimiter=",", skiprows=1) for path in paths])
    return rows[(first_ticks <= rows["end_ticks"]) & (rows["end_ticks"] <= last_ticks)]


def memcpy_byte_ns(work: np.ndarray, beside: np.ndarray) -> float:
    """As timed beside the chosen rows, or if it never was, beside any."""
    timed = work["memcpy_byte_ns"] > 0
    return float(np.median(work["memcpy_byte_ns"][timed & beside if (timed & beside).any() else timed]))


def uninterrupted(rows: np.ndarray) -> np.ndarray:
    units = np.maximum(rows["nominal_bytes"], MOST_SMALL_BYTES)
    return rows[rows["ns"] < 2 * units * np.median(rows["ns"] / units) + LONGEST_EXCESS_NS]


def costs_of(work: np.ndarray) -> tuple[dict[str, float], dict[str, float]]:
    """The table's figures by key, and the microseconds that went into each."""
    by_ranks = work["in_turn"] == 0
    small = np.isin(work["kind"], list(BYTE_KEYS)) & (work["nominal_bytes"] <= MOST_SMALL_BYTES)
    kinds = np.where(small, "help", work["kind"])
    costs, totals_us = {}, {}
    for kind, key in (EVENT_KEYS | BYTE_KEYS).items():
        chosen = by_ranks & (kinds == kind)
        if not chosen.any():
            costs[key], totals_us[key] = UNLESS_MEASURED.get(kind, 0), 0.0
            continue
        rows = uninterrupted(work[chosen])
        unit_ns = (1e3 * max(1, np.sum(rows["kind"] == kind)) if kind in EVENT_KEYS
                   else rows["nominal_bytes"].sum() * memcpy_byte_ns(work, chosen))
        costs[key], totals_us[key] = rows["ns"].sum() / unit_ns, rows["ns"].sum() / 1e3
    return costs, totals_us
