"""Open bugs: recordings, summaries and `latecomer status` give wrong figures, or name the wrong rank."""

import json
import re
import sys
import textwrap
import unittest

from open_bugs import SpoiledSetUp, expected_to_fail, promise
from programs import BIN, LATECOMER, run
from scenes import Scene, comes_true

SHIM = BIN.parent / "lib/liblatecomer-openmpi.so"
START = """
import os, signal, threading, time, numpy as np, latecomer
world = latecomer.init()
rank, grid = world.rank, np.zeros(1 << 14)
def compute(ms): time.sleep(ms / 1000)
"""
# Rank 1 is the slow one. Rank 2 only works a little on what it gets from that.
MPI_LOOP = """#include <mpi.h>
#include <unistd.h>
int main(void) {
  static double grid[1 << 15];
  int rank, word = 0;
  MPI_Request sum;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int i = 0; i < BROADCASTS; ++i) MPI_Bcast(&word, 1, MPI_INT, 0, MPI_COMM_WORLD);
  for (int step = 0; step < 20; ++step) {
    usleep(rank == 1 ? 20000 : 2000);
    if (OVERLAPS) MPI_Iallreduce(MPI_IN_PLACE, grid, 1 << 15, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD, &sum);
    for (int to = 0; rank == 1 && to < 3; to += 2) MPI_Send(&word, 1, MPI_INT, to, 0, MPI_COMM_WORLD);
    if (rank != 1) MPI_Recv(&word, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (rank == 2 && !OVERLAPS) usleep(3000);
    if (OVERLAPS) MPI_Wait(&sum, MPI_STATUS_IGNORE);
    else MPI_Allreduce(MPI_IN_PLACE, grid, 1 << 15, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  }
  return MPI_Finalize();
}
"""


def python_job(script, *options):
    return (f"PYTHONPATH={BIN.parent / 'python'}", "OMP_NUM_THREADS=1", LATECOMER, "run", "-n", 4, "--bind", "none",
            *options, "--", sys.executable, "-B", "-c", START + textwrap.dedent(script))


class Figures(Scene):
    def record(self, *job):
        """The summary is then in the output."""
        self.play_well("env", "LATECOMER_TRACE=trace", "LATECOMER_SUMMARY=1", *job)
        trace = self.scratch / "trace"
        if "no step" in (said := run(LATECOMER, "workload", trace, self.scratch / "steps").stderr):
            raise SpoiledSetUp(said)
        return trace

    def record_steps(self, work, steps=11, before="", after=""):
        """Each step is `work` and a long sum."""
        loop = f"for step in range({steps}):\n    {work}\n    world.allreduce(grid)"
        return self.record(*python_job(f"{before}\n{loop}\n{after}"))

    def tool(self, *command):
        return self.summary_of(run(LATECOMER, *command, "--machine", "karsvik", "--json"))

    def times_last(self, trace):
        page = self.scratch / "page.html"
        self.output_of(run(LATECOMER, "report", trace, "-o", page))
        ranks = json.loads(re.search(r"^showReport\((.*)\);$", page.read_text(), re.MULTILINE)[1])["runs"][0]["ranks"]
        return [rank[1] for rank in ranks]

    def promise_no_hours(self, workload):
        played = self.tool("sim", workload)
        promise("run_hours" not in played, f"it gets hours, with a step of {played['mean_step_us']:.0f} us")

    def promise_step_or_no_hours(self, trace, least_ms, most_ms=float("inf")):
        played = self.tool("sim", trace)
        step_ms = played["mean_step_us"] / 1000
        promise("run_hours" not in played or least_ms <= step_ms <= most_ms, f"it gets hours, with a step of {step_ms:.1f} ms")


class Hours(Figures):
    @expected_to_fail
    def test_hours_count_a_long_step_that_follows_the_first_ten(self):
        trace = self.record_steps("compute(400 if step == 18 else 2)", steps=21)
        whole_us, hours_us = self.tool("sim", trace, "--mpi")["mean_step_us"], self.tool("hours", trace)["mpi"]["mean_step_us"]
        promise(2 * hours_us > whole_us, f"they are for a step of {hours_us:.0f} us, and not {whole_us:.0f}")

    @expected_to_fail
    def test_cheap_steps_are_not_played_as_dear_ones(self):
        self.promise_step_or_no_hours(self.record_steps("compute(34 if step % 2 else 6)", steps=12), 15, 30)

    @expected_to_fail
    def test_work_in_turn_is_not_played_at_once(self):
        trace = self.record_steps("compute(20 * (rank == 0)), world.broadcast(0.0), compute(20 * (rank != 0))")
        self.promise_step_or_no_hours(trace, 32)

    @expected_to_fail
    def test_a_waiting_thread_hides_no_compute(self):
        trace = self.record_steps(
            "compute(25 if rank == 3 else 5)",
            before="side = world.dup(); waiter = threading.Thread(target=side.barrier); rank and waiter.start()",
            after="waiter.join() if rank else side.barrier()")
        self.promise_step_or_no_hours(trace, 20)

    @expected_to_fail
    def test_a_step_of_many_small_broadcasts_gets_no_hours(self):
        self.promise_no_hours(self.record_steps("compute(2), [world.broadcast(0.0) for _ in range(50)]", steps=5))

    @expected_to_fail
    def test_nor_does_one_whose_bytes_are_saves(self):
        self.promise_no_hours(self.record_steps("compute(2), world.save(bytes(1 << 22))", steps=5))

    @expected_to_fail
    def test_nor_does_an_all_to_all_that_is_played_on_more_ranks(self):
        trace = self.record_steps("compute(2), world.alltoall(np.zeros(1 << 18))", steps=5)
        self.promise_no_hours(self.workload(trace, "--ranks", 16, "--ranks-per-node", 4))

    @expected_to_fail
    def test_the_page_warns_if_sends_were_played_as_a_halo(self):
        workload, record, page = self.workload("calm", "--ranks", 16, "--steps", 3), self.scratch / "run.json", self.scratch / "page.html"
        with (workload / "workload.toml").open("a") as keys:
            keys.write('halo_stands_for = "sends"\n')
        self.tool("sim", workload, "--record", record)
        drawn = run(LATECOMER, "report", record, "-o", page)
        self.output_of(drawn)
        script = re.sub(r"^showReport\(.*", "", page.read_text(), flags=re.MULTILINE)
        promise(drawn.stderr or "halo_stands_for" in script, "neither it nor the command looks at that")


class Blame(Figures):
    @expected_to_fail
    def test_the_report_does_not_blame_rank_0_for_cheap_steps(self):
        trace = self.record_steps("compute((30 if step % 2 else 2) + 15 * (rank == 3))", steps=14)
        times = self.times_last(trace)
        promise(times[0] < 4, f"rank 3 is always late, but the ranks are drawn as the last {times} times")

    @expected_to_fail
    def test_the_summary_counts_no_wait_twice(self):
        self.record_steps("compute(50 * (rank == 3)); halo = world.ihalo([((rank + 1) % 4, grid)], [((rank + 3) % 4, ghosts)]); "
                          "halo.wait_local()", steps=20, before="ghosts = grid.copy()")
        waited = max(map(int, re.findall(r"last: (\d+)", self.output())), default=0)
        promise(waited <= 100, f"ranks are said to have waited for {waited}% of the time")

    @expected_to_fail
    def test_status_names_no_rank_that_has_come_to_a_rejoin(self):
        job = python_job("""
            world.barrier()
            if rank == 1:
                os.kill(os.getpid(), signal.SIGKILL)
            try:
                world.barrier()
            except latecomer.Error:
                print("failed", flush=True)
                signal.pause() if rank == 3 else world.rejoin(600)""", "--max-restarts", 1)
        self.start("sh", "-c", 'lc=$1; shift; env "$@" & until [ -e ask ]; do sleep 0.05; done; "$lc" status $!; echo asked', "sh",
                   LATECOMER, *job)
        self.await_output("failed\n", 3)
        comes_true(self.has_ended, 1)  # For rank 1's restart.
        (self.scratch / "ask").touch()
        self.await_output("asked")
        promise(not re.search(r"Now:.*\n.* rank 1 on", self.output()), "it says that the others wait for rank 1")


@unittest.skipUnless(SHIM.exists(), "needs Open MPI")
class BlameUnderTheShim(Figures):
    def record_loop(self, broadcasts, overlaps):
        (self.scratch / "loop.c").write_text(MPI_LOOP)
        self.output_of(run("mpicc.openmpi", f"-DBROADCASTS={broadcasts}", f"-DOVERLAPS={overlaps}",
                           self.scratch / "loop.c", "-o", self.scratch / "loop"))
        return self.record(LATECOMER, "run", "-n", 3, "--bind", "none", "--", "env", f"LD_PRELOAD={SHIM}", "./loop")

    @expected_to_fail
    def test_many_quick_calls_make_no_waiting_rank_late(self):
        times = self.times_last(self.record_loop(broadcasts=1000, overlaps=0))
        promise(times[1] == max(times), f"rank 1 is the slow one, but the ranks are drawn as the last {times} times")

    @expected_to_fail
    def test_a_wait_beside_an_open_sum_is_not_recorded_as_compute(self):
        step_us = self.tool("hours", self.record_loop(broadcasts=0, overlaps=1))["nobody_late"]["mean_step_us"]
        promise(step_us < 10_000, f"with nobody late, a step of 2,000 us is played at {step_us:.0f}")


if __name__ == "__main__":
    unittest.main()
