"""What a new user types before reading the help."""

import unittest

from programs import LATECOMER, ProgramTest, run


class CommandLine(ProgramTest):
    def complaint_of(self, *words):
        finished = run(LATECOMER, *words)
        self.assertNotEqual(finished.returncode, 0)
        return finished.stderr

    def test_a_misspelt_command_gets_a_suggestion(self):
        for words, meant in (["stauts"], "status"), (["benhc", "-w", 1], "bench"), (["help", "rn"], "run"):
            self.assertIn(f"is not a command. Did you mean '{meant}'?", self.complaint_of(*words))
        self.assertIn("`latecomer help` lists them", self.complaint_of("allreduce"))

    def test_no_command_lists_the_commands(self):
        self.assertIn("Subcommands:", self.complaint_of())

    def test_help_is_also_a_command(self):
        for topic in [], ["run"], ["sim"]:
            self.assertEqual(self.output_of(run(LATECOMER, "help", *topic)),
                             self.output_of(run(LATECOMER, *topic, "--help")))

    def test_run_takes_np_as_mpirun_does_and_leaves_the_program_its_own(self):
        for separator in [], ["--"]:
            output = self.output_of(run(LATECOMER, "run", "--label", "none", "-np", 2, *separator,
                                        "echo", "got", "-np", 3))
            self.assertEqual(output, "got -np 3\n" * 2)

    def test_a_leading_zero_does_not_mean_octal(self):
        self.assertEqual(self.output_of(run(LATECOMER, "run", "--label", "none", "-n", "010", "echo")), "\n" * 10)
        rows = self.summary_of(run(LATECOMER, "sweep", "calm", "--machine", "karsvik", "--json", "--ranks", "008,010",
                                   "--steps", "010", "--vector-bytes", "010K", "--halo-bytes", "00"))
        self.assertEqual([(row["ranks"], row["steps"], row["vector_bytes"], row["halo_bytes"]) for row in rows],
                         [(8, 10, 10240, 0), (10, 10, 10240, 0)])


if __name__ == "__main__":
    unittest.main()
