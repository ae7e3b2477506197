import re
import unittest
from pathlib import Path

from programs import BIN, ProgramTest, run, run_job

HERE = Path(__file__).parent
ROOT = HERE.parents[1]
MD = (BIN / "example-md", "--lattice", 8, "--steps", 60, "--report-every", 10)


def final_state(output):
    return re.search(r"final state (\w+)", output)[1]


class Allreduce(ProgramTest):
    def test_gives_every_rank_the_exact_sum(self):
        output = self.output_of(run_job(4, 2, BIN / "example-allreduce"))
        self.assertEqual(output.count("has the sum 2\n"), 4)


class Guides(ProgramTest):
    def test_the_loops_give_the_same_bits(self):
        states = self.output_of(run_job(5, 2, BIN / "example-md-loop")).splitlines()
        self.assertEqual(states, [states[0]] * 4)
        self.assertRegex(states[0], r"0x1\.\w+p")

    def test_all_their_code_comes_from_the_examples(self):
        def words(text):
            return " ".join(text.split())

        examples = words(" ".join(path.read_text() for path in (ROOT / "examples").rglob("*.*")))
        for guide, least_blocks in ("README.md", 1), ("docs/md-loop.md", 3), ("docs/api.md", 3), ("docs/fortran.md", 2):
            text = (ROOT / guide).read_text()
            blocks = re.findall(r"```(?:c|cpp|fortran|python)\n(.*?)```", text, re.S)
            self.assertGreaterEqual(len(blocks), least_blocks)
            for block in blocks:
                self.assertTrue(words(block) in examples, f"{guide} has:\n{block}")

    def test_local_completion_uses_nothing_after_an_error(self):
        blocks = re.findall(r"```c\n(.*?)```", (ROOT / "docs/md-loop.md").read_text(), re.S)
        (self.scratch / "step.inc").write_text(next(block for block in blocks if "lc_wait_local" in block))
        self.output_of(run("cc", "-I", ROOT / "include", "-I", self.scratch, HERE / "failing_step.c",
                           "-o", self.scratch / "program"))
        self.assertEqual(self.output_of(run(self.scratch / "program")), "rolled back\n" * 2)


class MolecularDynamics(ProgramTest):
    def test_conserves_the_energy_that_the_crystal_started_with(self):
        output = self.output_of(run_job(3, 1, *MD, "--thermostat-time", 0))
        energies = [float(energy) for energy in re.findall(r"energy (\S+)", output)]
        # The lattice sum with the cutoff's shift, and 3/2 of the temperature.
        self.assertAlmostEqual(energies[0], -6.3328 + 1.5 * 1.44, delta=0.1)
        self.assertLess(max(energies) - min(energies), 0.005)

    def test_lateness_and_placement_change_no_bit_of_the_state_or_the_density_map(self):
        punctual = self.output_of(run_job(7, 1, *MD))
        for nodes in (1, 3, 7):
            self.assertEqual(self.output_of(run_job(7, nodes, *MD, "--late-us", 5000)), punctual)

    def test_the_number_of_ranks_changes_no_bit_of_the_state(self):
        alone = final_state(self.output_of(run(*MD)))
        for ranks in (2, 11):
            self.assertEqual(final_state(self.output_of(run_job(ranks, 2, *MD))), alone)

    def test_resumes_from_its_checkpoint_each_time_that_it_loses_a_rank(self):
        finished = run_job(6, 3, *MD, "--checkpoint", self.scratch / "state",
                           "--checkpoint-every", 20, "--crash", "0@25", "--crash", "3@47")
        self.assertIn("on 5 ranks, from step 20", finished.stdout)
        self.assertIn("on 4 ranks, from step 40", finished.stdout)
        self.assertEqual(final_state(finished.stdout), final_state(self.output_of(run(*MD))))

    def test_finishes_on_all_its_ranks_if_they_are_restarted(self):
        finished = run_job(6, 3, *MD, "--rejoin", 60, "--checkpoint-every", 20, "--local-completion",
                           "--crash", "0@25", "--crash", "3@47", "--crash", "4@47", restarts=1)
        self.assertIn("on 6 ranks, from step 40", finished.stdout)
        # The density map's last bits would show another number of ranks.
        self.assertEqual(self.output_of(finished).splitlines()[-2:],
                         self.output_of(run_job(6, 3, *MD)).splitlines()[-2:])

    def test_goes_on_from_memory_after_losing_a_whole_node(self):
        finished = run_job(6, 3, *MD, "--checkpoint-every", 20, "--crash", "2@25", "--crash", "3@25")
        self.assertIn("on 4 ranks, from step 20", finished.stdout)
        self.assertEqual(final_state(finished.stdout), final_state(self.output_of(run(*MD))))

    def test_goes_on_where_no_place_is_left_for_a_second_copy(self):
        expected = final_state(self.output_of(run(*MD)))
        for nodes in 1, 2:
            finished = run_job(2, nodes, *MD, "--checkpoint-every", 20, "--crash", "1@25")
            self.assertIn("on 1 ranks, from step 20", finished.stdout)
            self.assertEqual(final_state(finished.stdout), expected)

    def test_frames_are_the_same_on_any_number_of_ranks_and_show_the_crystal(self):
        for ranks in (1, 7):
            self.output_of(run_job(ranks, min(ranks, 3), BIN / "example-md", "--lattice", 4, "--steps", 2,
                                   "--report-every", 1, "--frames", self.scratch / str(ranks)))
        frames = [(self.scratch / f"{ranks}-1.xyz").read_text().splitlines() for ranks in (1, 7)]
        self.assertEqual(frames[0], frames[1])
        self.assertEqual(len(frames[0]), 2 + 4 * 4**3)
        self.assertAlmostEqual(float(frames[0][1].split()[-1]), 1, delta=0.1)

    def test_local_completion_changes_no_bit_even_when_it_rolls_back(self):
        agreed = self.output_of(run_job(6, 3, *MD))
        local = (*MD, "--local-completion", "--late-us", 2000)
        self.assertEqual(self.output_of(run_job(6, 3, *local)), agreed)
        # Rank 2 runs its node's network side, and dies with its last step ready but unconfirmed.
        finished = run_job(6, 3, *local, "--checkpoint", self.scratch / "state",
                           "--checkpoint-every", 20, "--crash", "2@27")
        self.assertIn("on 5 ranks, from step 20", finished.stdout)
        self.assertEqual(final_state(finished.stdout), final_state(agreed))

    def test_refuses_the_checkpoint_of_another_model_without_hanging(self):
        checkpoint = ("--checkpoint", self.scratch / "state")
        self.output_of(run(*MD, *checkpoint))
        finished = run_job(3, 1, *MD, *checkpoint, "--thermostat-time", 0)
        self.assertNotEqual(finished.returncode, 0)
        self.assertIn("not a checkpoint of this model", finished.stderr)


if __name__ == "__main__":
    unittest.main()
