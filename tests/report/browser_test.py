"""The page of `latecomer report`, in headless Chromium."""

import itertools
import shutil
import unittest

from programs import LATECOMER, run
from runs import RunsTest, read, rows

try:
    from selenium import webdriver
    from selenium.webdriver.chrome.service import Service
    from selenium.webdriver.support.select import Select
except ImportError:
    webdriver = None

COLOURED_PIXELS = """
    const canvas = document.getElementById(arguments[0]);
    const {left, top, width, height} = Chart.getChart(canvas).chartArea;
    const {data} = canvas.getContext("2d").getImageData(left, top, width, height);
    return data.filter((red, i) => i % 4 == 0 && Math.abs(red - data[i + 2]) > 60).length;"""


@unittest.skipUnless(webdriver and shutil.which("chromedriver"), "needs Chromium and Selenium")
class Browser(RunsTest):
    @classmethod
    def setUpClass(cls):
        options = webdriver.ChromeOptions()
        for argument in ("--headless", "--no-sandbox", "--disable-dev-shm-usage",
                         "--window-size=1100,900", "--host-resolver-rules=MAP * ~NOTFOUND"):
            options.add_argument(argument)
        options.set_capability("goog:loggingPrefs", {"browser": "WARNING"})
        cls.browser = webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options)
        cls.addClassCleanup(cls.browser.quit)

    def tearDown(self):
        # This would show a script's errors, and any attempt to fetch something.
        self.assertEqual(self.browser.get_log("browser"), [])

    def open(self, *arguments):
        page = self.scratch / "report.html"
        self.output_of(run(LATECOMER, "report", *arguments, "-o", page))
        self.browser.get(page.as_uri())

    def find(self, selector):
        return self.browser.find_element("css selector", selector)

    def chart(self, name, expression):
        return self.browser.execute_script(f"return Chart.getChart('{name}-chart').data.{expression}")

    def assert_drawn(self, *names):
        for name in names:
            self.assertGreater(self.browser.execute_script(COLOURED_PIXELS, f"{name}-chart"), 20, name)

    def test_a_recording_that_leaves_out_most_traffic_has_no_hours(self):
        workload, record = self.workload("calm", "--ranks", 16, "--steps", 2), self.scratch / "partial.json"
        with open(workload / "workload.toml", "a") as keys:
            keys.write("left_out_share = 0.9\n")
        self.output_of(run(LATECOMER, "sim", workload, "--machine", "karsvik", "--record", record))
        self.open(record)
        self.assertEqual(self.chart("hours", "labels"), [])
        self.assertRegex(self.find("#left-out").text, r"leaves out 90(\.00)?% ")

    def test_hours_stand_beside_the_baseline_and_the_floor(self):
        paths = self.simulated("ours"), self.simulated("tree", "--baseline", "binomial")
        self.open(*paths)
        ours, tree = (read(path)["summary"] for path in paths)
        expected = ours["run_hours"], tree["run_hours"], ours["floor_hours"]
        stacks = zip(*self.chart("hours", "datasets.map(set => set.data)"))
        for hours, stack in zip(expected, stacks, strict=True):
            self.assertAlmostEqual(sum(stack), hours)
        self.assertTrue(all("(modelled)" in label for label in self.chart("hours", "labels")))
        self.assertEqual({badge.text for badge in self.browser.find_elements("css selector", ".origin")},
                         {"modelled"})
        self.assertAlmostEqual(self.chart("steps", "datasets[1].data.at(-1).x"), tree["max_step_us"],
                               delta=0.1)
        self.assert_drawn("hours", "steps", "late", "tree", "queue", "pace")

    def test_a_recording_shows_who_was_late_in_each_step(self):
        folder = self.scratch / "trace"
        folder.mkdir()
        (folder / "trace.toml").write_text('name = "md"\nranks = 3\nranks_per_node = 1\n')
        late_us = {(2, 1): 500, (4, 2): 900}  # By step and rank.
        for rank in range(3):
            clock = itertools.accumulate((1000 + late_us.get((step, rank), 0) for step in range(6)), initial=0)
            (folder / f"calls-{rank}.csv").write_text(
                "busy_ns,call,bytes\n" + "".join(f"{1000 * us},allreduce,8\n" for us in clock))
        self.open(folder)
        points = self.chart("history", "datasets.flatMap(set => set.data)")
        self.assertEqual(len(points), 6)
        self.assertEqual({(point["x"], point["rank"]): point["y"] for point in points if point["y"]}, late_us)
        self.assert_drawn("late", "history")
        self.assertFalse(self.find("#hours").is_displayed())
        self.open(folder, self.simulated("ours"))
        self.assert_drawn("hours", "history")

    def test_a_slow_link_is_named(self):
        workload = self.workload("slow-link", "--ranks", 128, "--steps", 2)
        node = (workload / "bursts.csv").read_text().split()[1].split(",")[2]
        path = self.scratch / "slow.json"
        self.output_of(run(LATECOMER, "sim", workload, "--machine", "karsvik", "--record", path,
                           "--engine-costs", "none"))
        self.open(path)
        self.assertIn(f"node {node} slow link", self.find("#relieved").text)

    def test_the_floor_has_a_colour_that_no_run_has(self):
        self.open(*[self.simulated("ours")] * 7)
        floor = self.chart("hours", "datasets[2].backgroundColor.at(-1)")
        self.assertNotIn(floor, self.chart("steps", "datasets.map(set => set.borderColor)"))

    def test_every_choice_draws_the_messages_of_its_piece(self):
        path = self.simulated("ours")
        self.open(path)
        contributions = [row for row in rows(read(path)["messages"]) if row["topic"] == "contribution"]
        pieces = Select(self.find("#piece"))
        self.assertEqual(pieces.options[-1].text, "8-byte value")
        for option in pieces.options[:-1]:
            option.click()
            piece = int(option.text.split()[-1])
            drawn = self.chart("tree", "datasets.slice(1, 3).flatMap(set => set.data).length") / 3
            self.assertEqual(drawn, sum(row["piece"] == piece for row in contributions))
        pieces.options[-1].click()
        self.assertGreater(self.chart("tree", "datasets[3].data.length"), 0)
        self.find("#results").click()
        self.assertEqual(self.chart("tree", "datasets[3].data.length"), 0)
        self.assertIn("burst", Select(self.find("#node")).first_selected_option.text)

    def test_a_real_run_is_told_from_a_modelled_one_and_says_what_it_lacks(self):
        self.open(self.measured("with", "--record-step", 1), self.measured("without", paths=False),
                  self.simulated("modelled"))
        self.assertEqual(self.find("#hours .origin").text, "measured and modelled")
        self.assertEqual(self.find("#tree .origin").text, "measured")
        self.assertIn("In step 1, rank 4 on node 2 came last", self.find("#tree .note").text)
        self.assert_drawn("late", "tree")
        self.assertFalse(self.find("#queue-chart").is_displayed())
        Select(self.find("#run")).select_by_index(1)
        self.assertIn("LATECOMER_PATHS", self.find("#tree .note").text)
        Select(self.find("#run")).select_by_index(2)
        self.assertTrue(self.find("#queue-chart").is_displayed())

    def test_a_hostile_name_stays_text_and_wrong_results_are_shown(self):
        name = "</script><img src=x>"
        path = self.simulated("ours")
        path.write_text(path.read_text().replace('"karsvik"', f'"{name}"').replace('"wrong":0', '"wrong":3'))
        self.open(path)
        self.assertIn(name, self.find("#subject").text)
        self.assertIn("3 wrong results", self.find("#wrong").text)


if __name__ == "__main__":
    unittest.main()
