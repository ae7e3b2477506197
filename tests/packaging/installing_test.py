"""From the sources to an MD step in a prefix, by the commands of docs/installing.md."""

import os
import pwd
import shutil
import unittest
from pathlib import Path

from prefixes import prefix as environment
from programs import BIN, ProgramTest, run

ROOT = Path(__file__).resolve().parents[2]
JOB = "run", "-n", 4, "--emulate-nodes", 2, "--"
# Root installs as `nobody`, whose downloads and compiler cache are kept here. Each test has a home of its own,
# because two micromambas that fetch the same package at once spoil it.
NOBODYS_HOMES = Path("/var/cache/latecomer-tests")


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
        states = [self.output_of(run(command, *JOB, loop)).partition("final state")[2]
                  for command, loop in [(latecomer, program), (BIN / "latecomer", BIN / "example-md-loop")]]
        self.assertTrue(states[0])
        self.assertEqual(*states)
        workload = self.workload("calm", "--ranks", 4, "--ranks-per-node", 2, "--steps", 3)
        self.assertEqual(self.summary_of(run(latecomer, *JOB, latecomer, "bench", workload, "--json"))["wrong"], 0)


class Packages(InstallingTest):
    def test_the_archive_of_the_prefix_runs_the_md_step(self):
        self.assert_runs_the_md_step(self.package("CPackConfig.cmake"))


class Upgrade(ProgramTest):
    def install(self, *options, network):
        """With a stand-in for micromamba, which empties its prefix first as the real one does. The build then fails."""
        for name, script in ("micromamba", f'rm -rf "$4"; mkdir -p "$4"; {network} && touch "$4/library"'), ("cmake", "false"):
            (self.scratch / name).write_text(f"#!/bin/sh\n{script}\n")
            (self.scratch / name).chmod(0o755)
        finished = run("env", f"PATH={self.scratch}:{os.environ['PATH']}", ROOT / "scripts/install", *options, self.scratch)
        self.assertNotEqual(finished.returncode, 0)
        return {folder.name: (folder / "library").exists() for folder in self.scratch.glob("libexec/latecomer/*")}

    def test_one_that_fails_leaves_the_environment_as_it_was(self):
        self.assertEqual(self.install(network="true"), {"environment": True})
        self.assertEqual(self.install(network="false"), {"environment": True})
        self.assertEqual(self.install("--clang", network="false"), {"environment": True})
        self.assertEqual(self.install("--clang", network="true"), {"environment": True, "environment-2": True})


@unittest.skipUnless(all(map(shutil.which, ["micromamba", "ccache", "git"])), "needs micromamba, ccache and git")
class FromTheSources(InstallingTest):
    def setUp(self):
        super().setUp()
        self.change_of_user = []
        if os.geteuid() == 0:
            home = NOBODYS_HOMES / type(self).__name__
            home.mkdir(parents=True, exist_ok=True)
            shutil.chown(home, "nobody")
            roots_own = [f"--unset={name}" for name in os.environ
                         if name.startswith(("XDG_", "CCACHE_", "LC_PREFIXES", "MAMBA_ROOT_PREFIX"))]
            self.change_of_user = ["setpriv", "--reuid=nobody", f"--regid={pwd.getpwnam('nobody').pw_gid}",
                                   "--clear-groups", "env", *roots_own, f"HOME={home}"]

    def as_the_user(self, *command):
        return self.output_of(run(*self.change_of_user, "env", "-C", self.scratch, f"TMPDIR={self.scratch}",
                                  *command, timeout_s=3000))

    def assert_installs(self, source, kind, *options):
        """With that kind of MPI. The sources are gone before anything runs."""
        environment(kind)
        if self.change_of_user:
            self.output_of(run("chown", "-R", "nobody", self.scratch))
        self.as_the_user(source / "scripts/prefix", "--install", kind)
        mpi, prefix = Path(self.as_the_user(source / "scripts/prefix", kind).strip()), self.scratch / "prefix"
        # ccache serves the next run, although its folder and its compiler's date will differ.
        output = self.as_the_user(f"PATH={mpi}/bin:{os.environ['PATH']}", f"CCACHE_BASEDIR={self.scratch}",
                                  "CCACHE_NOHASHDIR=1", "CCACHE_COMPILERCHECK=%compiler% -dumpversion",
                                  "CMAKE_BUILD_PARALLEL_LEVEL=8", source / "scripts/install", *options, prefix,
                                  "-DLATECOMER_MPICC=mpicc")
        shutil.rmtree(source)
        self.assertRegex(output.rpartition("Left out:")[2], "(?s)Tests: .*The shim for .*Benchmarks and examples: ")
        self.assertNotEqual((prefix / "bin/latecomer").stat().st_uid, 0)
        self.assert_runs_the_md_step(prefix)
        self.assertIn("final state", self.as_the_user(prefix / "bin/latecomer", *JOB, self.scratch / "md_loop"))
        self.assert_shim_is_exact(prefix, kind, mpi)
        self.assert_loads_beside_the_systems_runtime(prefix / "lib/liblatecomer.so")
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


class WithoutRoot(FromTheSources):
    def test_from_a_git_url_with_gcc(self):
        origin, clone = self.package("CPackSourceConfig.cmake"), self.scratch / "clone"
        for command in ["init"], ["add", "."], ["commit", "-m", "all"], ["clone", origin.as_uri(), clone]:
            self.output_of(run("git", "-C", origin, "-c", "user.name=test", "-c", "user.email=test@example.com", *command))
        self.assertIn("The CXX compiler identification is GNU", self.assert_installs(clone, "openmpi"))


class WithoutRootByClang(FromTheSources):
    def test_from_the_archive_of_the_sources(self):
        output = self.assert_installs(self.package("CPackSourceConfig.cmake"), "mpich", "--clang")
        self.assertIn("The CXX compiler identification is Clang", output)


if __name__ == "__main__":
    unittest.main()
