"""The records of real runs, and their export to Perfetto."""

import unittest
from collections import Counter

from programs import LATECOMER, run, run_job
from runs import RunsTest, read, rows


class Records(RunsTest):
    def test_a_real_run_records_the_chosen_step_and_its_trees(self):
        record = read(self.measured("real", "--record-step", 1))
        steps = rows(record["steps"])
        self.assertEqual(record["ranks"]["node"], [0, 0, 1, 1, 2, 2])
        self.assertAlmostEqual(steps[-1]["end_us"] / 3, record["summary"]["mean_step_us"], delta=0.01)
        self.assertGreater(record["arrivals"]["arrival_us"][4], 500_000)

        messages = rows(record["messages"])
        self.assertEqual({row["call"] for row in messages}, {"halo", "scalar", "vector"})
        self.assertEqual({row["call"] for row in messages if row["topic"] == "halo"}, {"halo"})
        results = [row for row in messages if row["topic"].startswith("result")]
        # Each piece's result reaches the two nodes that did not make it, within the chosen step.
        self.assertEqual(set(Counter(row["piece"] for row in results).values()), {2})
        self.assertEqual(sum(row["bytes"] for row in results), 2 * 65536)
        for row in results:
            self.assertLess(steps[1]["last_arrival_us"], row["sent_us"])
            self.assertLess(row["received_us"], steps[1]["end_us"])

    def test_the_last_step_is_recorded_in_full_too(self):
        posts = [row["rank"] for row in rows(read(self.measured("real"))["work"]) if row["what"] == "post"]
        self.assertEqual(Counter(posts), dict.fromkeys(range(6), 3))

    def test_a_step_in_parts_is_recorded_in_full(self):
        for step in 0, 1:
            record = read(self.measured(f"step{step}", "--parts", 3, "--record-step", step))
            posts = [row["rank"] for row in rows(record["work"]) if row["what"] == "post"]
            self.assertEqual(Counter(posts), dict.fromkeys(range(6), 5))

    def test_mistakes_are_named_before_anything_runs(self):
        bench = [LATECOMER, "bench", self.workload("calm", "--ranks", 2, "--steps", 3), "--record"]
        not_a_record = self.scratch / "summary.json"
        not_a_record.write_text("{}")
        for finished, text in [
            (run_job(2, 1, *bench, self.scratch / "x", "--record-step", 3), "must be below 3"),
            (run_job(2, 1, *bench, "/nowhere/x"), "cannot write /nowhere/x"),
            (run(LATECOMER, "report", not_a_record), "summary.json is not a run record"),
            (run(LATECOMER, "report", "a", "b", "--perfetto", "x"), "takes one record"),
        ]:
            self.assertNotEqual(finished.returncode, 0)
            self.assertEqual(finished.stdout, "")
            self.assertIn(text, finished.stderr)


class Perfetto(RunsTest):
    def test_the_timeline_holds_every_row_of_the_step(self):
        for path in self.simulated("modelled"), self.measured("real"):
            trace = self.scratch / "trace.json"
            self.output_of(run(LATECOMER, "report", path, "--perfetto", trace))
            record, events = read(path), read(trace)["traceEvents"]
            size = {table: len(rows(record[table]))
                    for table in ("arrivals", "messages", "work", "path", "links")}
            phases = Counter(event["ph"] for event in events)
            self.assertEqual(phases["b"], size["arrivals"] + size["messages"])
            self.assertEqual(phases["X"], size["work"] + size["path"])
            self.assertEqual(phases["C"], size["links"])

            begun = {event["id"]: event["ts"] for event in events if event["ph"] == "b"}
            ended = {event["id"]: event["ts"] for event in events if event["ph"] == "e"}
            self.assertTrue(all(0 <= begun[span] <= ended[span] for span in begun | ended))
            named = {(event["pid"], event["tid"]) for event in events if event["ph"] == "M"}
            self.assertLessEqual({(e["pid"], e["tid"]) for e in events if e["ph"] == "X"}, named)
            self.assertEqual("node 0 (modelled)" in trace.read_text(), path.stem == "modelled")


if __name__ == "__main__":
    unittest.main()
