"""From the sources to an MD step in a prefix, by the commands of docs/installing.md."""

import os
import shutil
import unittest
from pathlib import Path

from prefixes import prefix as environment
from programs import BIN, ProgramTest, run

ROOT = Path(__file__).resolve().parents[2]


class InstallingTest(ProgramTest):
    def package(self, configuration):
        """Makes that archive as `make package` does, and returns the folder that it unpacks to."""
        made, unpacked = self.scratch / "made", self.scratch / "unpacked"
        self.output_of(run("cpack", "--config", BIN.parent / configuration, "-B", made))
        unpacked.mkdir()
        self.output_of(run("tar", "-xf", next(made.glob("*.tar.gz")), "-C", unpacked))
        return next(unpacked.iterdir())

    def assert_runs_the_md_step(self, prefix):
        latecomer, program = prefix / "bin/latecomer", self.scratch / "md_loop"
        lib = next(prefix.glob("lib*/**/liblatecomer.so.0")).parent
        self.output_of(run("cc", ROOT / "examples/md_loop.c", f"-I{prefix}/include", f"-L{lib}",
                           f"-Wl,-rpath,{lib}", "-llatecomer", "-o", program))
        job = "run", "-n", 4, "--emulate-nodes", 2, "--"
        states = [self.output_of(run(command, *job, loop)).partition("final state")[2]
                  for command, loop in [(latecomer, program), (BIN / "latecomer", BIN / "example-md-loop")]]
        self.assertTrue(states[0])
        self.assertEqual(*states)
        workload = self.workload("calm", "--ranks", 4, "--ranks-per-node", 2, "--steps", 3)
        self.assertEqual(self.summary_of(run(latecomer, *job, latecomer, "bench", workload, "--json"))["wrong"], 0)


class Packages(InstallingTest):
    def test_the_archive_of_the_prefix_runs_the_md_step(self):
        self.assert_runs_the_md_step(self.package("CPackConfig.cmake"))


@unittest.skipUnless(all(map(shutil.which, ["micromamba", "ccache", "git"])), "needs micromamba, ccache and git")
class WithoutRoot(InstallingTest):
    def install(self, source, prefix, mpi):
        """Deletes the sources afterwards. Wherever they lie, ccache serves the second build."""
        moved = source.rename(self.scratch / "source")
        output = self.output_of(run("env", f"PATH={mpi}/bin:{os.environ['PATH']}", f"TMPDIR={self.scratch}",
                                    f"CCACHE_BASEDIR={self.scratch}", "CCACHE_NOHASHDIR=1",
                                    "CMAKE_BUILD_PARALLEL_LEVEL=8", moved / "scripts/install", prefix,
                                    "-DLATECOMER_MPICC=mpicc", timeout_s=3000))
        shutil.rmtree(moved)
        return output

    def assert_shim_is_exact(self, prefix, kind, mpi):
        shim, program = prefix / f"lib/liblatecomer-{kind}.so", self.scratch / "sum"
        self.assertIn(f"=> {mpi}/lib/libmpi.so", self.output_of(run("ldd", shim)))
        self.output_of(run("env", "OMPI_CC=cc", "MPICH_CC=cc", mpi / "bin/mpicc", f"-Wl,-rpath,{mpi}/lib",
                           Path(__file__).with_name("with_shim") / "sum.c", "-Wl,--allow-shlib-undefined", "-o", program))
        self.output_of(run("env", f"MPIEXEC={mpi}/bin/mpiexec", ROOT / "tests/mpi/launch", kind, 3, 2,
                           f"LD_PRELOAD={shim}", program))

    def assert_loads_beside_the_systems_runtime(self, library):
        """A program may have brought these, which are older than those of the environment."""
        runtime = [self.output_of(run("c++", f"-print-file-name={name}")).strip()
                   for name in ("libstdc++.so.6", "libgcc_s.so.1")]
        self.assertEqual(run("env", "LD_BIND_NOW=1", f"LD_PRELOAD={':'.join(runtime)}:{library}", "true").stderr, "")

    def test_from_a_git_url_and_from_the_archive_of_the_sources(self):
        mpis = {kind: environment(kind) for kind in ("openmpi", "mpich")}
        archived = self.package("CPackSourceConfig.cmake")
        origin, clone, prefix = shutil.copytree(archived, self.scratch / "origin"), self.scratch / "clone", self.scratch / "prefix"
        for command in ["init"], ["add", "."], ["commit", "-m", "all"], ["clone", origin.as_uri(), clone]:
            self.output_of(run("git", "-C", origin, "-c", "user.name=test", "-c", "user.email=test@example.com", *command))
        for source, (kind, mpi) in zip([clone, archived], mpis.items(), strict=True):
            output = self.install(source, prefix, mpi)
            self.assertRegex(output.rpartition("Left out:")[2], "(?s)Tests: .*The shim for .*Benchmarks and examples: ")
            self.assert_runs_the_md_step(prefix)
            self.assert_shim_is_exact(prefix, kind, mpi)
            self.assert_loads_beside_the_systems_runtime(prefix / "lib/liblatecomer.so")
            shutil.rmtree(prefix)


if __name__ == "__main__":
    unittest.main()
