"""No command destroys an earlier result before its own is complete, or overwrites its input."""

import os
import shutil
import subprocess
import unittest

from programs import BIN, LATECOMER, ProgramTest, run

SWEEP = "latecomer sweep calm --steps 2 --vector-bytes 8K --machine"
BENCH = "latecomer run -n 2 -- latecomer bench"
SHAPE = "--ranks 2 --vector-bytes 8K --compute-us 10"


class ShellTest(ProgramTest):
    def command(self, script):
        return "env", "-C", str(self.scratch), "sh", "-ec", f"PATH={BIN}:$PATH; {script}"

    def succeeds(self, script):
        return self.output_of(run(*self.command(script)))

    def files(self, folder=".", pattern="**/*"):
        top = self.scratch / folder
        return {str(path.relative_to(top)): path.read_bytes() for path in top.glob(pattern) if path.is_file()}

    def setUp(self):
        super().setUp()
        self.succeeds(f"latecomer workload one-late w {SHAPE} --steps 3")


class Outputs(ShellTest):
    def fails_and_changes_nothing(self, script, complaint=""):
        with self.subTest(script):
            before = self.files()
            finished = run(*self.command(script))
            self.assertNotEqual(finished.returncode, 0)
            self.assertIn(complaint, finished.stderr)
            self.assertEqual(self.files(), before)

    def test_a_command_that_fails_keeps_the_earlier_result(self):
        self.succeeds("echo precious >old")
        self.fails_and_changes_nothing(f"{SWEEP} karsvik --ranks 1000000000 -o old")
        self.fails_and_changes_nothing(f"{BENCH} w --times old --record missing/new", "write missing/new")

    @unittest.skipUnless(os.geteuid() == 0, "needs root")
    def test_a_file_that_is_mounted_is_overwritten(self):
        sweep = f"{SWEEP} karsvik --ranks 2"
        self.succeeds(f"touch real out; unshare --mount sh -ec 'mount --bind real out; {sweep} -o out'")
        self.assertEqual(self.succeeds("cat real"), self.succeeds(sweep))

    def test_a_write_that_fails_keeps_the_earlier_result(self):
        self.succeeds("echo precious >old; latecomer sim w --machine karsvik --record run.json")
        for command in (f"{SWEEP} karsvik --ranks 2 -o old", "latecomer sim w --machine karsvik --record old",
                        "latecomer report run.json --perfetto old", "latecomer workload diffuse w --ranks 64"):
            # TSan does without its own temporary file, but not with half of it.
            self.fails_and_changes_nothing(f"trap '' XFSZ; ulimit -f 1; TMPDIR=none {command}", "File too large")

    def test_an_input_or_another_output_is_not_overwritten(self):
        shutil.copy(LATECOMER.parent.parent / "share/latecomer/machines/karsvik.toml", self.scratch / "m.toml")
        self.succeeds("latecomer sim w --machine karsvik --record run.json; ln -s run.json link")
        for command in ("latecomer report run.json --perfetto link", "latecomer report run.json -o a --perfetto a",
                        "latecomer sim w --machine m.toml --record w/late.csv", f"{SWEEP} m.toml --ranks 2 -o m.toml",
                        "latecomer workload w ./w --ranks 1", f"{BENCH} w --times w/late.csv"):
            self.fails_and_changes_nothing(command, "choose another")

    def test_links_modes_pipes_and_descriptors_stay_what_they_are(self):
        sweep = f"{SWEEP} karsvik --ranks 2"
        table = self.succeeds(sweep)
        self.assertEqual(self.succeeds(f"ln -s w/new link; {sweep} -o link; test -L link; cat w/new"), table)
        self.assertEqual(self.succeeds(f"chmod 640 w/new; {sweep} -o link; stat -c %a w/new"), "640\n")
        self.assertEqual(self.succeeds(f"mkfifo pipe; cat pipe & {sweep} -o pipe; wait; test -p pipe"), table)
        self.assertEqual(self.succeeds(f"(echo a; {sweep} -o /dev/stdout; echo b) >>log; cat log"), f"a\n{table}b\n")


class Recordings(ShellTest):
    def vectors_in(self, folder):
        """By rank."""
        return [text.count(b",8192\n") for text in self.files(folder, "calls-*.csv").values()]

    def test_each_command_of_a_script_has_its_own_and_a_new_job_sets_them_aside(self):
        for first, second in (0, 1), (2, 3):
            self.succeeds("LATECOMER_TRACE=t latecomer run -n 2 -- "
                          f"sh -c 'latecomer bench w -w {first} && latecomer bench w -w {second}'")
            self.assertEqual((self.vectors_in("t"), self.vectors_in("t/init-2")), ([3 + first] * 2, [3 + second] * 2))
        self.assertEqual([self.vectors_in(folder) for folder in sorted(self.scratch.glob("t/**/earlier-*"))],
                         [[3, 3], [4, 4]])

    def test_that_of_a_larger_job_is_set_aside_whole(self):
        self.succeeds("LATECOMER_TRACE=t latecomer run -n 3 -- example-same-bits")
        recorded = self.files("t", "[!.]*")
        self.succeeds(f"LATECOMER_TRACE=t {BENCH} w")
        (aside,) = self.scratch.glob("t/earlier-*")
        self.assertEqual(self.files(aside), recorded)

    def test_so_are_the_files_on_a_nodes_own_disk_whose_ranks_are_now_elsewhere(self):
        for ranks in 2, 4:
            self.succeeds(f"latecomer run -n {ranks} --emulate-nodes 2 -- sh -c 'LATECOMER_TRACE=t$NODE_RANK exec example-same-bits'")
        self.assertCountEqual(self.files("t1", "calls-*"), ["calls-2.csv", "calls-3.csv"])
        self.assertEqual(len(self.files("t1", "earlier-*/calls-1.csv")), 1)

    def test_files_of_two_jobs_are_not_played_as_one(self):
        self.succeeds(f"LATECOMER_TRACE=old {BENCH} w; LATECOMER_TRACE=t {BENCH} w; latecomer workload t whole")
        self.assertIn("calls-1.csv is of another job", self.succeeds("cp old/calls-1.csv t; ! latecomer workload t mixed 2>&1"))

    def test_a_job_that_is_still_recording_keeps_its_place(self):
        """As when it has spawned the second. The first waits for its workload's table, after lc_init."""
        self.succeeds("cp -r w slow; rm slow/late.csv; mkfifo slow/late.csv; sed -i 's/^ranks =.*/ranks = 1/' slow/*.toml")
        first = self.enterContext(subprocess.Popen(self.command("LATECOMER_TRACE=t latecomer bench slow -w 0"),
                                                   stdout=subprocess.DEVNULL))
        with open(self.scratch / "slow/late.csv", "w") as table:
            self.succeeds(f"LATECOMER_TRACE=t {BENCH} w -w 1")
            table.write("step,rank,late_us\n")
        self.assertEqual(first.wait(), 0)
        self.assertEqual((self.vectors_in("t"), self.vectors_in("t/init-2")), ([3], [4, 4]))

    @unittest.skipUnless(os.geteuid() == 0, "needs root")
    def test_the_launcher_hears_of_a_full_disk_in_another_process_namespace(self):
        job = run(*self.command("mkdir t; LATECOMER_TRACE=t latecomer run -n 1 -- unshare --pid --fork --mount-proc sh -c "
                                "'mount -t tmpfs -o nr_blocks=2 none t && example-md --lattice 4 --steps 300; true'"))
        self.assertIn("is cut short", job.stderr)
        self.assertEqual(job.returncode, 1)

    def test_bench_does_not_record_over_what_it_plays(self):
        self.succeeds(f"LATECOMER_TRACE=t {BENCH} w")
        recorded = self.files("t", "*")
        self.succeeds(f"LATECOMER_TRACE=$PWD/t {BENCH} t")
        self.assertEqual(self.files("t", "*"), recorded)


if __name__ == "__main__":
    unittest.main()
