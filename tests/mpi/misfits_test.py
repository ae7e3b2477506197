"""A shim that does not fit the job, or that some rank lacks, ends the job before any sum returns."""

import re
import tempfile
import unittest
from pathlib import Path

from current_mpis_test import HERE, launch, mpicc, preload
from prefixes import prefix
from programs import ProgramTest, run

SOURCE = HERE / "first_sum.c"
SHORT_START = "LATECOMER_STARTUP_TIMEOUT=0.5s"


def on_rank(rank, setting):
    return "sh", "-c", f'[ ${{OMPI_COMM_WORLD_RANK:-$PMI_RANK}} = {rank} ] && export {setting}; exec "$@"', "sh"


def prterun():
    return prefix("openmpi") / "bin/prterun", "--allow-run-as-root", "--map-by", ":oversubscribe", "--bind-to", "none"


class Misfits(ProgramTest):
    def build(self, kind):
        self.output_of(mpicc(kind, SOURCE, "-o", self.scratch / kind))
        return self.scratch / kind

    def assert_refused(self, finished, words):
        self.assertNotIn("total", finished.stdout)
        self.assertNotEqual(finished.returncode, 0)
        self.assertIn(words, finished.stderr)

    def assert_totals(self, finished, totals):
        self.assertEqual(sorted(map(float, re.findall(r"total (\S+)", self.output_of(finished)))), totals)


class AnotherMpi(Misfits):
    def test_the_shims_mpi_may_not_stand_in_for_the_programs(self):
        for kind, words in ("openmpi", "a job of one rank"), ("mpich", "in its place"):
            with self.subTest(kind):
                library, program = self.scratch / f"{kind}.so", self.scratch / kind
                self.output_of(mpicc(kind, "-shared", "-fPIC", "-DLIBRARY", SOURCE, "-o", library))
                self.output_of(mpicc(kind, "-DCALLER", SOURCE, "-Wl,--as-needed", library, "-o", program))
                self.assert_refused(launch(kind, 2, 1, preload(kind), program), words)

    def test_ranks_do_not_run_alone_under_another_mpis_launcher(self):
        program = self.scratch / "program"
        self.output_of(run("mpicc.mpich", SOURCE, "-o", program))
        for way in "world", "session":
            with self.subTest(way):
                self.assert_refused(launch("openmpi", 2, 1, preload("mpich"), f"MEET={way}", program), "a job of one rank")

    def finish(self, launcher, ranks, script, *program):
        """Runs `script` on each rank, with the program's command as its arguments, until the launcher has ended."""
        folder = tempfile.mkdtemp(dir=self.scratch)
        # Two of Open MPI's lone processes that start at once can clash over one folder.
        apart = f"export TMPDIR=$(mktemp -d -p {folder}); cd $TMPDIR; "
        # Hydra can die of SIGPIPE if it forwards the end of its input to ranks that have ended.
        with_open_input = "sh", "-c", ': | "$@" 0<>/dev/stdin', "sh"
        return Path(folder), run("env", f"TMPDIR={folder}", *with_open_input, *launcher, "-n", ranks, "sh", "-c", apart + script,
                                 "sh", "env", "UCX_TLS=self,sm", *program)

    def reports_of(self, launcher, ranks, *program):
        """Each rank's output and exit code."""
        script = '"$@" >out 2>&1; code=$?; echo "code $code" >>out; mv out report'
        # The launcher may kill all ranks once one has ended.
        script += f"; while [ -e report ] && [ $(ls ../tmp.*/report | wc -l) -lt {ranks} ]; do sleep 0.05; done; exit $code"
        folder, job = self.finish(launcher, ranks, script, *program)
        reports = [report.read_text() for report in folder.glob("tmp.*/report")]
        self.assertEqual(len(reports), ranks)
        self.assertEqual(job.returncode == 0, "code 0" in reports[0])
        return reports

    def test_no_rank_fails_while_another_has_yet_to_reach_prterun(self):
        """That launcher would kill the other, and hangs if that is just connecting."""
        program = self.scratch / "program"
        self.output_of(run("mpicc.mpich", SOURCE, "-o", program))
        script = '[ $PMIX_RANK = 0 ] && sleep 2 && touch ../came; "$@" || { [ -e ../came ] || touch ../early; exit 1; }'
        folder, job = self.finish(prterun(), 2, script, preload("mpich"), program)
        self.assert_refused(job, "a job of one rank")
        self.assertFalse((folder / "early").exists())

    def test_nor_under_one_that_states_no_size_or_behind_a_script(self):
        by_port = "mpiexec.mpich", "-pmi-port"
        older = {kind: self.scratch / f"older_{kind}" for kind in ("openmpi", "mpich")}
        for kind, program in older.items():
            self.output_of(run(f"mpicc.{kind}", SOURCE, "-o", program))
        for kind, launcher in ("mpich", prterun()), ("openmpi", prterun()), ("openmpi", ["mpiexec.mpich"]), ("openmpi", by_port):
            with self.subTest(kind, launcher=launcher):
                for report in self.reports_of(launcher, 2, preload(kind), older[kind]):
                    self.assertNotIn("total", report)
                    self.assertRegex(report, "(?s)a job of one rank.*code [1-9]")
        for kind, launcher, program in ("openmpi", prterun(), self.build("openmpi")), ("mpich", by_port, older["mpich"]):
            self.assertRegex(*self.reports_of(launcher, 1, preload(kind), "SKIP_EXIT_HANDLERS=1", program), "(?s)total 1\n.*code 0")

    def test_a_job_of_one_may_run_by_itself_or_inside_a_larger_step(self):
        for kind in "openmpi", "mpich":
            with self.subTest(kind):
                program = self.build(kind)
                self.assert_totals(run("env", "UCX_TLS=self,sm", preload(kind), program), [1])
                step = "env", "SLURM_STEP_NUM_TASKS=4", f"MPIEXEC={prefix(kind)}/bin/mpiexec"
                self.assert_totals(run(*step, HERE / "launch", kind, 1, 1, preload(kind), program), [1])


class RankWithoutTheShim(Misfits):
    def test_whatever_it_calls_first_meets_no_call_of_the_shims(self):
        for kind in "openmpi", "mpich":
            program = self.build(kind)
            for rank, way in enumerate(["allreduce", "iallreduce", "dup", "any_message", "session", "alltoallw"]):
                with self.subTest(kind, way=way):
                    job = preload(kind), SHORT_START, f"MEET={way}", *on_rank(rank % 3, "LD_PRELOAD="), program
                    self.assert_refused(launch(kind, 3, 1, *job), "does not answer the shim")

    def test_ranks_of_sessions_must_choose_the_same_sums(self):
        for kind in "openmpi", "mpich", "abi":
            with self.subTest(kind):
                job = preload(kind), "MEET=session", *on_rank(1, "LATECOMER_MPI_CALLS=$OTHER"), self.build(kind)
                self.assert_refused(launch(kind, 3, 1, "OTHER=barrier", *job), "need the same LATECOMER_MPI_CALLS")
                self.assert_totals(launch(kind, 3, 1, "OTHER=all", *job), [3, 3, 3])

    def spawner(self, kind):
        """Runs a job with the variables of one parent and of its two children."""
        if kind != "openmpi":
            program = self.build(kind)
            return lambda parents, children: launch(kind, 1, 1, *parents, program, "env", "LATECOMER_INTERFACE=lo", *children, program)
        program = self.scratch / "program"
        self.output_of(run("mpicc.openmpi", SOURCE, "-o", program))
        return lambda parents, children: run(
            "mpiexec.openmpi", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "--mca", "btl",
            "self,tcp", "--mca", "btl_tcp_if_include", "lo", "--mca", "mpi_yield_when_idle", 1,
            "-x", "LATECOMER_INTERFACE=lo", "-n", 1, "env", *parents, program, "env", *children, program)

    def test_nor_does_the_first_call_of_one_that_is_spawned(self):
        for kind in "openmpi", "mpich":
            spawn = self.spawner(kind)
            for way in "alltoallw", "any_message", "merge", "dup":
                with self.subTest(kind, way=way):
                    self.assert_refused(spawn([preload(kind), SHORT_START], [f"MEET={way}"]), "does not answer the shim")

    def test_spawned_ranks_need_it_and_the_same_sums(self):
        spawn, shim = self.spawner("openmpi"), preload("openmpi")
        self.assert_totals(spawn([shim], [shim]), [1, 1, 2])
        self.assert_refused(spawn([shim, SHORT_START], []), "does not answer the shim")
        self.assert_refused(spawn([], [shim, SHORT_START]), "does not answer the shim")
        self.assert_refused(spawn([shim], [shim, "LATECOMER_MPI_CALLS=barrier"]), "need the same LATECOMER_MPI_CALLS")


if __name__ == "__main__":
    unittest.main()
