"""LATECOMER_TRACE, from a running program to a workload of another size."""

import csv
import os
import re
import signal
import subprocess
import sys
import threading
import tomllib
import unittest
from pathlib import Path

from open_bugs import promise
from programs import BIN, LATECOMER, ProgramTest, run

SHIM = BIN.parent / "lib/liblatecomer-openmpi.so"
LATE_US = 1_000_000
STORED = Path(__file__).with_name("recordings")
SAVES_AFTER_MPI = """#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  int rank;
  double sum = 0;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int i = 0; i < 2000; ++i) MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  MPI_Finalize();
  sleep(rank);
  puts("saved");
  fflush(stdout);
}
"""
LEAVES_IT_TO_THE_DESTRUCTOR = """#include <latecomer/latecomer.hpp>
int main() {
  auto comm = latecomer::Communicator::init();
  for (int i = 0; i < 2000; ++i) std::ignore = comm.allreduce(1.0);
}
"""


def record_on_a_small_disk(folder, blocks, *program):
    mount = f'mkdir t && mount -t tmpfs -o nr_blocks={blocks} none t && exec "$@"'
    return run("env", "-C", folder, "LATECOMER_TRACE=t", "unshare", "--mount", "sh", "-c", mount, "sh", *program)


class Trace(ProgramTest):
    def replay(self, trace, *options):
        folder = self.workload(trace, *options)
        with open(folder / "late.csv") as file:
            late = {(int(row["step"]), int(row["rank"])): float(row["late_us"])
                    for row in csv.DictReader(file)}
        return tomllib.loads((folder / "workload.toml").read_text()), late

    def check_trace_of(self, *program, halo_bytes, played_as):
        """Rank 2 is late once. The others wait for it, which must not count as their compute."""
        played = self.workload("calm", "--ranks", 4, "--steps", 8, "--vector-bytes", "64K",
                               "--halo-bytes", 600, "--compute-us", 2000)
        (played / "late.csv").write_text(f"step,rank,late_us\n3,2,{LATE_US}\n")
        trace = self.scratch / "trace"
        self.output_of(run("env", f"LATECOMER_TRACE={trace}", LATECOMER, "run", "-n", 4,
                           "--emulate-nodes", 2, "--", *program, played, "--warmup", 1))
        keys, late = self.replay(trace, "--ranks", 12, "--aligned")
        self.assertEqual([keys[key] for key in ("ranks_per_node", "steps", "halo_bytes", "vector_bytes")],
                         [2, 8, halo_bytes, 65536])
        self.assertGreater(keys["compute_us"], 1900)
        self.assertGreater(keys["compute_us"] + late[3, 2], LATE_US)
        self.assertEqual({place for place, us in late.items() if us > 0.9 * LATE_US},
                         {(3, 2), (3, 6), (3, 10)})
        self.assertEqual(self.order_and_buffers(LATECOMER, "sim", trace, "--machine", "karsvik"), played_as)

    def order_and_buffers(self, *command):
        summary = self.summary_of(run(*command, "--json", "-w", 0))
        return summary["order"], summary["buffers"]

    def test_a_program_that_overlaps_its_calls(self):
        self.check_trace_of(LATECOMER, "bench", halo_bytes=600, played_as=("overlapped", "shared"))

    @unittest.skipUnless(SHIM.exists() and (BIN / "bench-openmpi").exists(), "needs Open MPI")
    @unittest.skipIf(b"__asan_init" in LATECOMER.read_bytes(), "Open MPI's start-up fails ASan")
    def test_an_mpi_program(self):
        self.check_trace_of("env", f"LD_PRELOAD={SHIM}", BIN / "bench-openmpi",
                            halo_bytes=0,  # Its halo is point to point.
                            played_as=("overlapped", "private"))

    def test_blocking_calls_are_recorded_as_such(self):
        trace = self.scratch / "trace"
        self.output_of(run("env", f"LATECOMER_TRACE={trace}", LATECOMER, "run", "-n", 2, "--",
                           BIN / "example-same-bits"))
        keys, _ = self.replay(trace)
        self.assertEqual((keys["order"], keys["buffers"]), ("blocking", "private"))

    def record_md(self, *options, trace, before="true"):
        return run("env", f"LATECOMER_TRACE={trace}", LATECOMER, "run", "-n", 2, "--max-restarts", 1, "--", "sh", "-c",
                   f'{before}; exec "$@"', "-", BIN / "example-md", "--lattice", 5, "--steps", 30, "--checkpoint-every", 1,
                   "--rejoin", 60, *options)

    def test_steps_before_an_early_crash_are_kept_and_so_are_those_after_the_rejoin(self):
        trace = self.scratch / "trace"
        self.output_of(self.record_md("--crash", "1@10", trace=trace))
        later = max(trace.glob("rejoined-*"))
        self.assertGreater(self.replay(trace)[0]["steps"], 5)
        self.assertLess(self.replay(trace)[0]["steps"], 15)
        self.assertGreater(self.replay(later)[0]["steps"], 15)

    def test_a_crash_before_the_first_init_leaves_no_earlier_job_in_the_folder(self):
        trace = self.write_trace([(us, 800) for us in (0, 500, 1000)])
        self.output_of(self.record_md(trace=trace, before="[ $RANK$LATECOMER_RESTART_COUNT != 10 ] || kill -9 $$"))
        self.assertGreater(self.replay(trace)[0]["steps"], 25)

    def test_a_restart_of_all_ranks_keeps_the_first_recording(self):
        trace = self.scratch / "trace"
        self.output_of(self.record_md(trace=trace, before='[ $LATECOMER_RESTART_COUNT = 1 ] || { "$@"; exit 1; }'))
        self.assertEqual(len(list(trace.glob("rejoined-*"))), 1)

    def test_a_recording_that_cannot_go_on_does_not_fail_a_rejoin(self):
        trace = self.scratch / "trace"
        spoil = f'[ "${{LATECOMER_RESTART_COUNT:-0}}" = 0 ] || {{ rm -r {trace}; touch {trace}; }}'
        finished = self.record_md("--crash", "1@10", trace=trace, before=spoil)
        self.assertIn("on 2 ranks, from step 10", finished.stdout)
        self.assertIn("final state", finished.stdout)
        self.assertIn("cut short", finished.stderr)
        self.assertEqual(finished.returncode, 1)

    def test_a_row_that_a_full_disk_has_cut_short_is_left_out(self):
        trace = self.write_trace([(us, 800) for us in (0, 500, 1000)])
        with open(trace / "calls-0.csv", "a") as file:
            file.write("1500000,allred")
        self.assertEqual(self.replay(trace)[0]["steps"], 2)

    def write_trace(self, *calls):
        trace = self.scratch / "written"
        trace.mkdir()
        (trace / "trace.toml").write_text(f'name = "x"\nranks = {len(calls)}\nranks_per_node = 1\n')
        for rank, rows in enumerate(calls):
            lines = "".join(f"{us * 1000},allreduce,{size}\n" for us, size in rows)
            (trace / f"calls-{rank}.csv").write_text("busy_ns,call,bytes\n" + lines)
        return trace

    def test_ignores_clock_origins_a_single_large_call_and_steps_that_a_rank_did_not_live_to_see(self):
        trace = self.write_trace(
            [(0, 9999), (10, 100), (50, 8), (110, 100), (150, 8), (210, 100), (340, 100), (440, 100)],
            [(7000, 9999), (7500, 100), (7600, 100), (7725, 100), (7825, 100)])
        keys, late = self.replay(trace)
        self.assertEqual((keys["steps"], keys["compute_us"], keys["vector_bytes"]), (3, 100, 104))
        self.assertEqual(late, {(1, 1): 25, (2, 0): 30})

    def test_vectors_that_come_back_to_back_are_one_step(self):
        calls = [(us, 800) for us in (0, 2, 500, 502, 1000, 1003, 1500, 1502)]
        keys, late = self.replay(self.write_trace(calls))
        self.assertEqual((keys["steps"], keys["compute_us"], keys["vector_bytes"], late), (3, 500, 1600, {}))

    def test_a_blocking_program_is_played_as_one_at_any_size_unless_the_user_says_otherwise(self):
        trace = self.write_trace([(us, 800) for us in (0, 500, 1000)])
        workload = self.workload(trace, "--ranks", 2)
        for player in ([LATECOMER, "sim", workload, "--machine", "karsvik"],
                       [LATECOMER, "run", "-n", 2, "--", LATECOMER, "bench", workload]):
            self.assertEqual(self.order_and_buffers(*player), ("blocking", "private"))
            self.assertEqual(self.order_and_buffers(*player, "--order", "overlapped"), ("overlapped", "private"))
            self.assertEqual(self.order_and_buffers(*player, "--buffers", "shared"), ("blocking", "shared"))

    def test_allreduces_that_no_step_has_count_as_left_out(self):
        calls = [(0, 800), (100, 792), (200, 784), (300, 776), (500, 800), (600, 8), (1000, 800)]
        self.assertAlmostEqual(self.replay(self.write_trace(calls))[0]["left_out_share"], 2352 / 3960)

    def test_a_report_on_a_recording_says_how_to_get_one(self):
        self.assertIn("is a folder, not a run record", run(LATECOMER, "report", self.scratch).stderr)

    def test_says_so_if_the_program_had_no_steps(self):
        finished = run(LATECOMER, "workload", self.write_trace([(0, 8)]), self.scratch / "out")
        self.assertIn("rank 0 has no step", finished.stderr)


class CutRecordings(ProgramTest):
    def record(self, *program, ranks=2):
        """Returns the job. Its recording is in `t`."""
        return run("env", "-C", self.scratch, "LATECOMER_TRACE=t", LATECOMER, "run", "-n", ranks, "--grace", 1, "--", *program)

    def read_with_each(self, trace):
        """Returns what each reader says of the recording, and the steps that it has found."""
        out = self.scratch / "out"
        made = run(LATECOMER, "workload", trace, out)
        self.output_of(made)
        keys = tomllib.loads((out / "workload.toml").read_text())
        said = [(made.stderr, keys["steps"])]
        for folder in trace, out:
            for player in ([LATECOMER, "sim", folder, "--machine", "karsvik"],
                           [LATECOMER, "run", "-n", keys["ranks"], "--", LATECOMER, "bench", folder]):
                played = run(*player, "--json", "-w", 0)
                summary = self.summary_of(played)
                self.assertEqual("cut short" in summary.get("no_hours", ""), "cut short" in played.stderr)
                said.append((played.stderr, summary["steps"]))
        return {("cut short" in text, steps) for text, steps in said}

    def test_a_whole_one_is_not_called_cut_and_is_once_any_end_of_a_file_is_missing(self):
        self.output_of(self.record(LATECOMER, "bench", self.workload("calm", "--ranks", 2, "--steps", 6, "--vector-bytes", "256K", "--compute-us", 2000), "-w", 1))
        trace = self.scratch / "t"
        self.assertEqual(self.read_with_each(trace), {(False, 6)})
        whole = (trace / "calls-1.csv").read_text()
        for missing in 1, len("0,end,0\n"):
            (trace / "calls-1.csv").write_text(whole[:-missing])
            self.assertEqual(self.read_with_each(trace), {(True, 6)})

    def test_one_that_a_crash_has_cut_opens_and_is_called_so(self):
        self.record(BIN / "example-md", "--lattice", 5, "--steps", 30, "--crash", "1@10")
        ((is_cut, steps),) = self.read_with_each(self.scratch / "t")
        self.assertTrue(is_cut)
        self.assertGreater(steps, 5)

    def test_one_that_is_cut_before_its_first_step_is_called_so_too(self):
        self.output_of(self.record(BIN / "example-same-bits"))
        (self.scratch / "t/calls-0.csv").write_text("".join((self.scratch / "t/calls-0.csv").read_text().splitlines(True)[:2]))
        self.assertIn("has no step: it is cut short", run(LATECOMER, "workload", self.scratch / "t", self.scratch / "out").stderr)

    def test_a_later_version_is_refused(self):
        self.output_of(self.record(BIN / "example-same-bits"))
        keys = self.scratch / "t/trace.toml"
        keys.write_text(keys.read_text().replace("version = 4", "version = 5"))
        self.assertIn("needs a later Latecomer", run(LATECOMER, "workload", keys.parent, self.scratch / "out").stderr)

    def test_those_of_earlier_versions_open_whole(self):
        for commit in "c2d6a585", "90f3ae10":
            with self.subTest(commit):
                self.assertEqual(self.read_with_each(STORED / commit), {(False, 6)})
                made = self.workload(STORED / commit)
                self.assertEqual((made / "late.csv").read_text(), (STORED / f"{commit}-late.csv").read_text())

    def test_a_file_that_is_too_long_fails_the_last_free_if_no_launcher_can_tell(self):
        """Rank 1's file may not grow. The ranks go on after the free, and print its status."""
        program = BIN.parent / "tests/last_free"
        for wrapper, status, code in ((), "ok", 1), (("env", "-u", "LATECOMER_INTERNAL_LOG_LOSSES"), "cut", 0):
            job = self.record(*wrapper, program, "limit")
            self.assertEqual(sorted(re.findall(r"rank \d: .*", job.stdout)), ["rank 0: ok, ok", f"rank 1: ok, {status}"])
            self.assertEqual(job.returncode, code)
            self.assertEqual({is_cut for is_cut, _ in self.read_with_each(self.scratch / "t")}, {True})

        self.output_of(self.record(program, "leak"))  # It exits with a communicator open.
        self.assertEqual({is_cut for is_cut, _ in self.read_with_each(self.scratch / "t")}, {False})

    @unittest.skipUnless(os.geteuid() == 0, "needs root")
    def test_a_full_disk_gives_an_error_code_without_our_launcher(self):
        job = record_on_a_small_disk(self.scratch, 2, BIN / "example-md", "--lattice", 4, "--steps", 300)
        self.assertIn("final state", job.stdout)
        self.assertIn("cut short", job.stderr)
        self.assertEqual(job.returncode, 1)


@unittest.skipUnless(os.geteuid() == 0, "needs root")
class CutInPython(ProgramTest):
    def test_a_recording_that_is_cut_short_gives_an_error_code_in_python(self):
        for index, ending in enumerate(("pass", "comm.free()")):
            (folder := self.scratch / str(index)).mkdir()
            job = record_on_a_small_disk(folder, 4, "env", f"PYTHONPATH={BIN.parent}/python", sys.executable, "-B", "-c",
                                         "import latecomer\ncomm = latecomer.init()\nfor _ in range(2000): comm.allreduce(1.0)"
                                         f"\n{ending}; print('saved', comm._handle.stays)")
            self.assertIn("cut short", job.stderr)
            self.assertEqual((job.returncode, job.stdout), (1, f"saved {bool(index)}\n"))


@unittest.skipUnless(os.geteuid() == 0, "needs root")
class CutAtExit(ProgramTest):
    @unittest.skipUnless(SHIM.exists(), "needs Open MPI")
    def test_under_the_shim_a_cut_recording_fails_the_job_once_all_have_saved_their_results(self):
        (self.scratch / "saver.c").write_text(SAVES_AFTER_MPI)
        self.output_of(run("mpicc.openmpi", self.scratch / "saver.c", "-o", self.scratch / "saver"))
        job = record_on_a_small_disk(self.scratch, 4, Path(__file__).parents[1] / "mpi/launch", "openmpi", 2, 1,
                                     f"LD_PRELOAD={SHIM}", "OMPI_MCA_odls_base_sigkill_timeout=0", self.scratch / "saver")
        self.assertIn("cut short", job.stderr)
        self.assertEqual((job.returncode, job.stdout.count("saved")), (1, 2), job.stderr)

    def test_so_it_does_after_the_destructor_of_cpp(self):
        (self.scratch / "main.cpp").write_text(LEAVES_IT_TO_THE_DESTRUCTOR)
        lib = BIN.parent / "lib"
        self.output_of(run("c++", "-std=c++20", f"-I{Path(__file__).parents[2]}/include", self.scratch / "main.cpp",
                           f"-L{lib}", f"-Wl,-rpath,{lib}", "-llatecomer", "-o", self.scratch / "main"))
        job = record_on_a_small_disk(self.scratch, 2, self.scratch / "main")
        self.assertIn("cut short", job.stderr)
        self.assertEqual(job.returncode, 1)


class StalledDisk(ProgramTest):
    def test_a_stalled_disk_delays_no_error(self):
        hook, ends = self.scratch / "stalled.so", self.scratch / "ends"
        self.output_of(run("cc", "-shared", "-fPIC", Path(__file__).with_name("stalled_disk.c"), "-o", hook))
        ranks = (f'[ $RANK = 1 ] && echo "pid $$" >&2 || export LD_PRELOAD={hook} STALL_ENDS={ends}; '
                 f"LATECOMER_TRACE={self.scratch}/trace exec {BIN}/example-md --lattice 5 --steps 1000")
        job = self.enterContext(subprocess.Popen([LATECOMER, "run", "-n", "2", "--", "sh", "-c", ranks],
                                                 stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True))
        self.addCleanup(ends.touch)
        victim = int(next(line for line in job.stdout if "pid " in line).split()[-1])
        self.assertTrue(any("stalled" in line for line in job.stdout))
        os.kill(victim, signal.SIGKILL)
        threading.Timer(2.5, ends.touch).start()
        self.assertTrue(any("lost rank 1" in line for line in job.stdout))
        promise(not ends.exists(), "the survivor had its error only when the disk was back")


if __name__ == "__main__":
    unittest.main()
