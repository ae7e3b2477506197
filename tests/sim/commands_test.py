"""latecomer sim and latecomer sweep, as a user runs them."""

import csv
import json
import sys
import unittest
from pathlib import Path

from open_bugs import expected_to_fail, promise
from programs import LATECOMER, ProgramTest, run

ROOT = Path(__file__).parents[2]
KARSVIK = ROOT / "machines/karsvik.toml"


class Sim(ProgramTest):
    def sim(self, *options, machine=KARSVIK, ranks=64):
        folder = self.workload("one-late", "--ranks", ranks, "--steps", 3)
        return run(LATECOMER, "sim", folder, "--machine", machine, "--json", *options)

    def assert_refused(self, finished, text):
        self.assertNotEqual(finished.returncode, 0)
        self.assertIn(text, finished.stderr)

    def test_every_shipped_machine_runs(self):
        for machine in KARSVIK.parent.glob("*.toml"):
            summary = self.summary_of(self.sim(machine=machine))
            self.assertEqual(summary["wrong"], 0)
            self.assertGreater(summary["run_hours"], summary["floor_hours"])

    def test_a_shipped_machine_goes_by_its_name(self):
        self.assertEqual(self.summary_of(self.sim(machine="karsvik")), self.summary_of(self.sim()))
        self.assertRegex(self.sim(machine="carsvik").stderr, "not one of: .*karsvik")

    def test_our_own_costs_are_charged_where_cards_move_the_bytes(self):
        def cpu_us(*options, machine="karsvik"):
            return self.summary_of(self.sim(*options, machine=machine))["node_message_cpu_us"]

        self.assertGreater(cpu_us(), cpu_us("--engine-cost-scale", 0.5))
        self.assertEqual(cpu_us("--engine-costs", "none"), cpu_us("--engine-cost-scale", 0))
        self.assertEqual(cpu_us(machine="tcp-10g"), cpu_us("--engine-costs", "none", machine="tcp-10g"))

    def test_a_cost_that_is_missing_is_not_taken_for_zero(self):
        table = self.scratch / "costs.toml"
        table.write_text((ROOT / "machines/costs/engine.toml").read_text().replace("post_task_us", "# ", 1))
        self.assert_refused(self.sim("--engine-costs", table), "'latecomer.post_task_us' is missing")
        table.write_text((ROOT / "machines/costs/engine.toml").read_text().replace("rank_seal_copies", "# ", 1))
        self.assert_refused(self.sim("--engine-costs", table), "'latecomer.rank_seal_copies' is missing")

    def test_scripts_give_the_same_sums_and_pay_their_own_table(self):
        scripts = ("--scripts", "short,long")
        old, new, free = (self.summary_of(self.sim(*options))
                          for options in ((), scripts, (*scripts, "--script-costs", "none")))
        self.assertEqual((new["wrong"], new["digest"]), (0, old["digest"]))
        self.assertLess(free["node_message_cpu_us"], new["node_message_cpu_us"])

        table = self.scratch / "rows.toml"
        table.write_text((ROOT / "machines/costs/scripts.toml").read_text().replace("reduce_us", "# ", 1))
        self.assert_refused(self.sim(*scripts, "--script-costs", table), "'reduce_us' is missing")
        self.assert_refused(self.sim("--scripts", "all"), "must list short, long")
        self.assert_refused(self.sim(*scripts, machine="tcp-10g"), "cannot play a machine whose cores")

    def test_mpi_pays_none_of_our_costs(self):
        usual, dearer = (self.summary_of(self.sim("--mpi", "--engine-cost-scale", scale)) for scale in (1, 9))
        self.assertEqual(usual, dearer)
        self.assertEqual((usual["schedule"], usual["buffers"], usual["wrong"]), ("mpi", "private", 0))

    def test_hours_are_what_sim_prints_for_each_alternative(self):
        command = (LATECOMER, "hours", self.workload("one-late", "--ranks", 64, "--steps", 3),
                   "--machine", KARSVIK, "--order", "blocking", "-w", 1)
        rows = self.summary_of(run(*command, "--json"))
        for key, options in {"mpi": ("--mpi", "--order", "blocking"), "ported": (), "scripts": ("--scripts", "long,halo"),
                             "shim": ("--order", "blocking", "--buffers", "private")}.items():
            self.assertEqual(rows[key], self.summary_of(self.sim("-w", 1, *options)))
        hours = {key: row["run_hours"] for key, row in rows.items()}
        self.assertGreater(min(hours["tcp"], hours["shim"]), hours["ported"])
        self.assertLess(max(hours["faster_links"], hours["nobody_late"]), hours["ported"])
        self.assertRegex(self.output_of(run(*command)), rf"under the shim +\d+ +{hours['shim']:.2f}\n")

    def test_only_tables_without_costs_of_bytes_pay_the_machines_checksum(self):
        slow = self.scratch / "slow-checksum.toml"
        slow.write_text((ROOT / "machines/karsvik.toml").read_text() + "checksum_gbyte = 1\n")

        def growth(table):
            usual, slowed = (self.summary_of(self.sim("--engine-costs", ROOT / "machines/costs" / table, machine=each))
                             for each in ("karsvik", slow))
            return slowed["node_message_cpu_us"] / usual["node_message_cpu_us"]

        for stored in ("engine-4f2490f.toml", "engine-b09f205.toml", "engine-epyc.toml"):
            self.assertGreater(growth(stored), 1.3, stored)
        self.assertAlmostEqual(growth("engine.toml"), 1, delta=0.05)

    def test_a_mistake_in_the_machine_file_names_its_key(self):
        for old, new, key in [
            ("link_gbit", "link_gbits", "unknown key 'fabric.link_gbits'"),
            ("[host]", "[hots]", "unknown key 'hots."),
            ("header_bytes", "# header_bytes", "'fabric.header_bytes' is missing"),
            ("link_gbit = 200", "link_gbit = 0", "fabric.link_gbit must be"),
            ("= 524288", "= 100", "fabric.port_buffer_bytes must be"),
            ("= 2.5", "= 1", "fabric.cross_leaf_latency_us must be"),
            ("= 2.5", "= 2.5\nuplink_load = 1", "fabric.uplink_load must be"),
            ("= 2.5", "= 2.5\nleaves_per_pod = 4", "fabric.cross_pod_latency_us"),
            ("[host]", '[placement]\norder = "any"\n[host]', "placement.order must be"),
            ("= 400", "= 4", "host.node_memory_gbyte must be"),
            ("= 0.25", '= "fast"', "host.message_cpu_us must be"),
        ]:
            machine = self.scratch / "machine.toml"
            machine.write_text(KARSVIK.read_text().replace(old, new))
            self.assert_refused(self.sim(machine=machine), key)

    def test_an_impossible_option_is_named(self):
        self.assert_refused(self.sim("--piece-bytes", "8"), "--piece-bytes")
        self.assert_refused(self.sim("--fault", "kill:64@0"), "the ranks are 0 to 63")
        self.assert_refused(self.sim("--fault", "pause:1@0"), "needs a length")
        self.assert_refused(self.sim("--record", "x", "--record-step", 3), "--record-step")

    def test_a_run_too_large_for_memory_is_refused(self):
        self.assert_refused(self.sim(ranks=2**30), "GiB")

    def test_nan_is_in_no_range(self):
        for option in "--engine-cost-scale", "--timeout-us", "--late-threshold-us":
            self.assert_refused(self.sim(option, "nan"), "nan is not a number")

    def test_the_record_repeats_the_summary(self):
        path = self.scratch / "run.json"
        summary = self.summary_of(self.sim("--record", path))
        record = json.loads(path.read_text())
        self.assertEqual(record["summary"], summary)
        self.assertEqual(record["chosen_step"], 2)
        self.assertIn("contribution", record["messages"]["topic"])


class Sweep(ProgramTest):
    def sweep(self, name, *options):
        self.output_of(run(LATECOMER, "sweep", "karsvik", "--machine", KARSVIK, "--steps", 2,
                           "--ranks", "16,40", "--late-us", "100,400", "--vector-bytes", "0,1M",
                           "--algorithm", "latecomer,grid", "-o", self.scratch / name, *options))
        return (self.scratch / name).read_text()

    def test_rows_do_not_depend_on_the_number_of_jobs(self):
        text = self.sweep("one.csv", "-j", 1)
        self.assertEqual(self.sweep("four.csv", "-j", 4), text)
        settings = {(row["ranks"], row["late_us"], row["vector_bytes"], row["schedule"])
                    for row in csv.DictReader(text.splitlines())}
        self.assertEqual(len(settings), 16)

    def test_a_row_is_what_sim_prints(self):
        row = json.loads(self.sweep("all.json"))[-1]
        folder = self.workload("karsvik", "--ranks", 40, "--steps", 2, "--vector-bytes", "1M")
        summary = self.summary_of(
            run(LATECOMER, "sim", folder, "--machine", KARSVIK, "--baseline", "grid", "--json"))
        self.assertEqual({key: row[key] for key in summary}, summary)


class ThreeFailures(ProgramTest):
    def test_the_failures_show_and_the_library_escapes_them(self):
        found = self.summary_of(run(sys.executable, ROOT / "scripts/three_failures.py", "--latecomer",
                                    LATECOMER, "--ranks", 256, "--steps", 4, "--jobs", 4, "--json"))
        late = found["late rank"]
        self.assertLess(late["latecomer"]["added_us"], late["binomial, blocking"]["added_us"])
        self.assertLess(late["latecomer"]["one_late_us"], late["grid"]["one_late_us"])
        self.assertGreater(found["bits"]["plain additions"]["distinct_results"], 1)
        self.assertEqual(found["bits"]["latecomer"]["distinct_results"], 1)
        pacing = found["pacing"]
        self.assertLess(pacing["32K"]["p99_victim_us"], pacing["2M"]["p99_victim_us"])
        self.assertLess(pacing["auto"]["mean_step_us"], pacing["32K"]["mean_step_us"])
        # So few nodes seldom meet a burst, and pacing then gains only for the victim.
        self.assertLess(pacing["auto"]["mean_step_us"], 1.02 * pacing["2M"]["mean_step_us"])
        self.assertLess(pacing["auto"]["p99_victim_us"], 0.9 * pacing["2M"]["p99_victim_us"])


class OpenBugs(ProgramTest):
    @expected_to_fail
    def test_pacing_shields_a_victim_from_stripes(self):
        """The pacing job of ThreeFailures, on as many engines as the library chooses."""
        folder = self.workload("karsvik", "--ranks", 256, "--steps", 4)
        paced_us, flooded_us = (
            self.summary_of(run(LATECOMER, "sim", folder, "--machine", KARSVIK, "--json",
                                "--engine-costs", "none", "--pacing", window, "--victim-us", 100,
                                "--warmup", 2, "--piece-bytes", "32K", "--row-nodes", 32))["p99_victim_us"]
            for window in ("auto", "2M"))
        promise(paced_us < 0.9 * flooded_us, f"it took {paced_us:.0f} us, against {flooded_us:.0f}")


if __name__ == "__main__":
    unittest.main()
