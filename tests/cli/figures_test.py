"""What is played is what the user described or recorded. If that is not known, there are no hours."""

import unittest

from programs import BIN, LATECOMER, ProgramTest, run

SMALL = ("--ranks", 8, "--ranks-per-node", 2, "--vector-bytes", "256K")
HALO, SCALAR, VECTOR = ("halo", 600), ("allreduce", 8), ("allreduce", 80_000)


class FiguresTest(ProgramTest):
    def sim(self, workload, *options):
        return run(LATECOMER, "sim", workload, "--machine", "karsvik", "--json", *options)

    def figures(self, workload, *options):
        return self.summary_of(self.sim(workload, *options))


class Figures(FiguresTest):
    def slowing(self, workload, *options):
        """By other traffic, of the slowest link."""
        figures = self.figures(workload, *options)
        return (figures["floor_in_bursts_us"] - figures["compute_us"]) / (figures["floor_step_us"] - figures["compute_us"])

    def test_other_traffic_lasts_for_the_whole_run(self):
        for name, *options in ["slow-link"], ["bursts", "--burst-us", 2, "--burst-gap-us", 0.01]:
            lasting = self.slowing(self.workload(name, *SMALL, *options, "--steps", 3))
            self.assertGreater(lasting, 1.5)
            for compute_us in 0, 1:
                brief = self.workload(name, *SMALL, *options, "--steps", 3, "--compute-us", compute_us)
                for workload in brief, self.workload(brief, "--steps", 20):
                    self.assertAlmostEqual(self.slowing(workload), lasting, delta=0.05)

    def test_a_link_that_is_taken_for_good_is_refused(self):
        self.assertIn("no step would end", self.sim(self.workload("slow-link", *SMALL, "--burst-share", 1)).stderr)

    def test_fewer_nodes_lose_neither_a_fault_nor_a_slow_link(self):
        workload = self.workload("calm", *SMALL[2:], "--ranks", 9, "--steps", 3)
        (workload / "bursts.csv").write_text("start_us,duration_us,node,share\n0,1e6,4,0.6\n")
        self.assertEqual(self.figures(workload, "--nodes", 4)["nodes"], 4)
        self.assertGreater(self.slowing(workload, "--nodes", 4), 1.5)
        self.assertIn("the nodes are 0 to 3", self.sim(workload, "--nodes", 4, "--fault", "cut:4@1").stderr)

    def test_the_stages_add_up_with_parts(self):
        figures = self.figures(self.workload("one-late", *SMALL, "--steps", 3), "--parts", 4)
        stages = [us for key, us in figures.items() if key.startswith("exposed_") and key != "exposed_us"]
        self.assertAlmostEqual(sum(stages), figures["exposed_us"], places=3)

    def test_bench_refuses_copies_that_differ_in_lateness(self):
        for rank in 0, 1:
            self.workload("one-late", "--ranks", 2, "--steps", 2, "--late-us", 1 + rank).rename(self.scratch / str(rank))
        job = run(LATECOMER, "run", "-n", 2, "--", "sh", "-c", f"cd {self.scratch}/$RANK && exec {LATECOMER} bench .")
        self.assertIn("differ between ranks", job.stderr)

    def test_an_option_that_a_folder_would_ignore_is_refused(self):
        made = run(LATECOMER, "workload", self.workload("calm"), self.scratch / "out", "--late-us", 5)
        self.assertIn("--late-us: is for public workloads", made.stderr)


class RecordedSteps(FiguresTest):
    def recording(self, *events):
        """Each is a call, or so many microseconds of compute."""
        folder = self.scratch / "karsvik"
        folder.mkdir(exist_ok=True)
        (folder / "trace.toml").write_text('name = "x"\nranks = 1\nranks_per_node = 1\n')
        busy_us, rows = 0, ["busy_ns,call,bytes\n"]
        for event in events:
            if isinstance(event, int):
                busy_us += event
            else:
                rows.append(f"{busy_us * 1000},{event[0]},{event[1]}\n")
        (folder / "calls-0.csv").write_text("".join(rows))
        return folder

    def test_slow_steps_do_not_merge_the_others(self):
        for calls in [HALO, VECTOR], [SCALAR, VECTOR, 2, VECTOR]:
            figures = self.figures(self.recording(*calls, *([1000, *calls] * 7 + [30_000, *calls]) * 5))
            self.assertEqual((figures["steps"], figures["vector_bytes"]), (40, 80_000 * calls.count(VECTOR)))
            self.assertAlmostEqual(figures["run_hours"], 3.1, delta=0.1)

    def test_a_step_with_halos_around_its_compute_and_a_few_sums_has_hours(self):
        step = [HALO] * 3 + [900] + [HALO] * 3 + [SCALAR, SCALAR, VECTOR, 100]
        self.assertIn("run_hours", self.figures(self.recording(("other", 10**9), SCALAR, 10**6, *step * 10)))

    def test_a_step_in_doubt_has_a_cause_and_no_hours_at_any_size(self):
        for cause, events in (("equal groups", ([1000, VECTOR] * 7 + [30_000, VECTOR]) * 9),
                              ("equal groups", ([1, SCALAR] * 100 + [1000]) * 5),
                              ("other calls recur", ([1000, HALO] * 50 + [VECTOR]) * 4),
                              ("other calls recur", ([1000, SCALAR] * 2 + [VECTOR]) * 9),
                              ("small calls", ([SCALAR] * 100 + [VECTOR, 1000]) * 5),
                              ("set-up", [VECTOR, 1, VECTOR] + [1000, SCALAR] * 50),
                              ("set-up", [VECTOR, 1, VECTOR, 50_000, ("other", 10**6)])):
            recording = self.recording(*events)
            for workload in recording, self.workload(recording, "--ranks", 2):
                played = self.sim(workload, "--steps", 2)
                self.assertIn(cause, played.stderr)
                self.assertNotIn("run_hours", self.summary_of(played))

    def test_a_few_sends_that_are_nearly_all_traffic_are_played_as_the_halo_with_a_warning(self):
        sends = ("sends-12", 6_000_000)
        recording = self.recording(*[sends, 1000, VECTOR] * 5)
        for workload in recording, self.workload(recording, "--ranks", 2):
            played = self.sim(workload, "--steps", 2)
            self.assertIn("played as one halo exchange", played.stderr)
            self.assertEqual(self.summary_of(played)["halo_bytes"], 1_000_000)
            self.assertIn("run_hours", self.summary_of(played))
        for traffic in [("sends-53", 6_000_000)], [sends, ("other", 1_000_000)]:
            figures = self.figures(self.recording(*[*traffic, 1000, VECTOR] * 5))
            self.assertEqual(figures["halo_bytes"], 0)
            self.assertNotIn("run_hours", figures)

    def test_a_recording_wins_over_a_public_name(self):
        self.recording(*[VECTOR, 1000] * 3)
        self.output_of(run("env", "-C", self.scratch, LATECOMER, "workload", "karsvik", "big", "--ranks", 2))
        self.assertIn("vector_bytes = 80000", (self.scratch / "big/workload.toml").read_text())

    def test_uneven_nodes_are_played_as_they_were(self):
        trace = self.scratch / "trace"
        self.output_of(run("env", f"LATECOMER_TRACE={trace}", LATECOMER, "run", "-n", 5, "--", "sh", "-c",
                           f"LATECOMER_NODE=n$(((RANK + 1) / 2)) exec {BIN}/example-same-bits"))
        self.assertEqual([self.figures(workload)["nodes"]
                          for workload in (trace, self.workload(trace), self.workload(trace, "--ranks", 8))], [3, 3, 4])
        self.assertIn("node_ranks = [1, 2, 2]", (self.workload(trace) / "workload.toml").read_text())


if __name__ == "__main__":
    unittest.main()
