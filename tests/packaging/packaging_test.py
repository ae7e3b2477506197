"""Latecomer as a user gets it: installed by CMake or by pip, and away from its build folder."""

import importlib.util
import json
import re
import shlex
import shutil
import sys
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from manual_test import dead_links
from programs import BIN, LATECOMER, ProgramTest, run

HERE = Path(__file__).parent
ROOT = HERE.parents[1]
LOADED = "import latecomer; print(latecomer.init().allreduce(2.5), open('/proc/self/maps').read())"


def needs(*modules):
    return unittest.skipUnless(all(map(importlib.util.find_spec, modules)), f"needs {modules}")


class PackageTest(ProgramTest):
    def assert_nothing_searches_the_current_folder(self, *folders):
        """The loader starts there for an entry that is empty or relative."""
        def is_elf(path):
            with path.open("rb") as file:
                return file.read(4) == b"\x7fELF"

        files = [path for folder in folders for path in folder.rglob("*")
                 if path.is_file() and path.suffix != ".o" and is_elf(path)]
        self.assertTrue(files)
        for path in files:
            dynamic = self.output_of(run("env", "LC_ALL=C", "readelf", "-d", path))
            for entries in re.findall(r"\((?:RPATH|RUNPATH)\).*?\[(.*)\]", dynamic):
                for entry in entries.split(":"):
                    self.assertRegex(entry, r"^(/|\$ORIGIN(/|$))", f"{path} searches {entries}")
            self.assertNotRegex(dynamic, r"\(NEEDED\).*\[[^/\n]+/", path)

    def assert_python_uses(self, site, prefix):
        output = self.output_of(run("env", f"PYTHONPATH={site}", sys.executable, "-c", LOADED))
        self.assertRegex(output, rf"(?s)^2\.5 .*{re.escape(str(prefix))}/\S*liblatecomer")
        self.output_of(run("env", f"PYTHONPATH={site}", sys.executable, "-c", "import latecomer._quick"))


class Installed(PackageTest):
    @classmethod
    def setUpClass(cls):
        """The prefix is moved afterwards, as a module system or a container might."""
        folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory())).resolve()
        run("cmake", "--install", BIN.parent, "--prefix", folder / "first").check_returncode()
        cls.prefix = (folder / "first").rename(folder / "moved")
        cls.latecomer = cls.prefix / "bin/latecomer"
        cls.lib = next(cls.prefix.rglob("liblatecomer.so.0")).parent

    def assert_sums(self, *program):
        output = self.output_of(run(self.latecomer, "run", "-n", 4, "--emulate-nodes", 2, "--", *program))
        self.assertEqual(output.count("has the sum 2\n"), 4)

    def test_an_outside_project_builds_with_cmake(self):
        self.output_of(run("cmake", "-S", HERE / "outside", "-B", self.scratch,
                           f"-DCMAKE_PREFIX_PATH={self.prefix}"))
        self.output_of(run("cmake", "--build", self.scratch))
        self.assert_sums(self.scratch / "outside")

    @unittest.skipUnless(shutil.which("gfortran"), "needs gfortran")
    def test_a_fortran_program_builds_with_the_installed_module(self):
        self.output_of(run("gfortran", "-J", self.scratch, self.prefix / "include/latecomer/latecomer.f90",
                           ROOT / "examples/md_loop.f90", f"-L{self.lib}", f"-Wl,-rpath,{self.lib}", "-llatecomer",
                           "-o", self.scratch / "program"))
        self.assertIn("final state", self.output_of(run(self.latecomer, "run", "-n", 2, "--", self.scratch / "program")))

    def test_a_c_program_builds_with_pkg_config(self):
        flags = self.output_of(run("env", f"PKG_CONFIG_PATH={self.lib / 'pkgconfig'}", "pkg-config",
                                   "--cflags", "--libs", "latecomer"))
        self.output_of(run("cc", "-std=c99", "-Wall", "-Werror", "-pedantic", ROOT / "examples/allreduce.c",
                           *shlex.split(flags), "-o", self.scratch / "program"))
        self.assert_sums(self.scratch / "program")

    def mpis(self):
        found = [mpi for mpi in ("openmpi", "mpich")
                 if (self.lib / f"liblatecomer-{mpi}.so").exists() and shutil.which(f"mpif90.{mpi}")]
        return found or self.skipTest("needs an MPI with Fortran")

    def assert_exact(self, mpi, program):
        with self.subTest(mpi=mpi, program=program.name):
            self.output_of(run(ROOT / "tests/mpi/launch", mpi, 3, 1, program))

    def test_a_shim_stays_linked_from_every_language(self):
        for mpi in self.mpis():
            for compiler, source, *flags in [("mpicc", "sum.c"), ("mpicxx", "sum.c"), ("mpif90", "sum.F90"),
                                             ("mpif90", "sum.F90", "-DUSE_MODULE"), ("mpif90", "sum.F90", "-DUSE_F08")]:
                program = self.scratch / "".join([compiler, *flags])
                self.output_of(run(f"{compiler}.{mpi}", *flags, "-Wl,--as-needed", HERE / "with_shim" / source,
                                   f"-L{self.lib}", f"-Wl,-rpath,{self.lib}", f"-llatecomer-{mpi}", "-o", program))
                self.assert_exact(mpi, program)

    def test_a_shim_stays_linked_by_cmake(self):
        for mpi in self.mpis():
            build = self.scratch / mpi
            self.output_of(run("cmake", "-S", HERE / "with_shim", "-B", build, f"-DCMAKE_PREFIX_PATH={self.prefix}",
                               f"-DMPI_EXECUTABLE_SUFFIX=.{mpi}", f"-DSHIM={mpi}"))
            self.output_of(run("cmake", "--build", build))
            for program in "in_c", "in_fortran", "in_a_library":
                self.assert_exact(mpi, build / program)

    def test_no_built_or_installed_file_loads_from_the_current_folder(self):
        self.assert_nothing_searches_the_current_folder(self.prefix, BIN, BIN.parent / "lib", BIN.parent / "python")

    def test_the_manual_has_no_dead_link(self):
        manual = self.prefix / "share/doc/latecomer"
        self.assertEqual(dead_links(manual.rglob("*.md")), [])
        page = (manual / "docs/fortran.md").read_text()
        self.assertIn("](../examples/md_loop.f90)", page)
        self.assertIn("(`include/latecomer/latecomer.f90` in the sources)", page)

    def test_the_prefix_is_small(self):
        files = [path for path in self.prefix.rglob("*") if not path.is_symlink()]
        self.assertLess(sum(path.stat().st_size for path in files), 60e6)

    def test_the_library_exports_what_its_headers_declare_and_nothing_else(self):
        headers = "".join(path.read_text() for path in (self.prefix / "include/latecomer").glob("*.h"))
        symbols = self.output_of(run("nm", "-D", "--defined-only", "-j", self.lib / "liblatecomer.so"))
        self.assertCountEqual(symbols.split(), re.findall(r"^LC_API .*?(lc_\w+)\(", headers, re.M))
        self.assertIn("soname: [liblatecomer.so.0]", run("readelf", "-d", self.lib / "liblatecomer.so").stdout)

    def test_every_library_is_there_and_finds_the_installed_one(self):
        built = {path.name for path in (BIN.parent / "lib").glob("liblatecomer-*.so")}
        self.assertEqual({path.name for path in self.lib.glob("liblatecomer-*.so")}, built)
        for path in self.latecomer, *(self.lib / name for name in built - {"liblatecomer-pmi.so", "liblatecomer-srun.so"}):
            self.assertIn(f"liblatecomer.so.0 => {self.prefix}", self.output_of(run("ldd", path)))
        environment = self.output_of(run(self.latecomer, "run", "-n", 1, "--", "env"))
        self.assertIn(f"FLUX_PMI_LIBRARY_PATH={self.prefix}", environment)

    @needs("numpy")
    def test_python_finds_the_installed_library(self):
        self.assert_python_uses(next(self.prefix.rglob("py.typed")).parents[1], self.prefix)

    def test_the_simulator_finds_the_installed_machines(self):
        workload = self.workload("calm", "--ranks", 16, "--steps", 1)
        self.output_of(run(self.latecomer, "sim", workload, "--machine", "karsvik", "-w", 0))

    def test_the_shell_completes_commands_options_and_values(self):
        script = self.prefix / "share/bash-completion/completions/latecomer"
        complete = ('source "$0"; COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1)); _latecomer;'
                    'echo "${COMPREPLY[@]}"')
        for words, expected in [(["rep"], ["report"]), (["bench", "--rec"], ["--record", "--record-step"]),
                                (["report", "--ou"], ["--output"]), (["sim", "--baseline", "h"], ["halving"]),
                                (["run", "--", "program", "--"], [])]:
            output = self.output_of(run("bash", "-c", complete, script, self.latecomer, *words))
            self.assertEqual(output.split(), expected)


class LibraryAlone(PackageTest):
    def test_configures_without_the_tools_or_their_dependencies(self):
        source, build, known = (self.scratch / name for name in ("source", "build", "known"))
        source.mkdir()
        for name in ("CHANGELOG.md CMakeLists.txt LICENSE README.md SECURITY.md "
                     "cmake docs examples include packaging python src").split():
            (source / name).symlink_to(ROOT / name)
        known.mkdir()
        for name in "hwloc", "libhwy", "libsodium", "libxxhash":
            shutil.copy(self.output_of(run("pkg-config", "--path", name)).strip(), known)
        # Installed headers cannot be hidden, but broken ones can stand in front of them.
        for name in "CLI/CLI.hpp", "mpfr.h", "nlohmann/json.hpp", "toml++/toml.h":
            (known / name).parent.mkdir(exist_ok=True)
            (known / name).write_text("#error only the tools may need this\n")

        self.output_of(run("env", "-u", "PKG_CONFIG_PATH", f"PKG_CONFIG_LIBDIR={known}",
                           "cmake", "-S", source, "-B", build, "-G", "Ninja",
                           "-DLATECOMER_BUILD_TOOLS=OFF", "-DBUILD_TESTING=OFF",
                           f"-DCMAKE_CXX_FLAGS=-I{known}",
                           *(f"-DCMAKE_DISABLE_FIND_PACKAGE_{name}=ON" for name in ("CLI11", "GTest", "nlohmann_json"))))
        self.output_of(run("cmake", "--build", build, "--", "-n", "install"))

        # The main build compiles the same files, so here they need only find their headers.
        def find_headers(entry):
            words = shlex.split(entry["command"])
            return run(*words[:words.index("-o")], "-M", "-MF", "/dev/null", entry["file"])

        entries = json.loads((build / "compile_commands.json").read_text())
        self.assertIn("api_collectives.cpp", [Path(entry["file"]).name for entry in entries])
        with ThreadPoolExecutor(4) as pool:
            for finished in pool.map(find_headers, entries):
                self.output_of(finished)


class Pip(PackageTest):
    @needs("numpy", "pip", "setuptools", "wheel")
    def test_installs_a_package_that_holds_its_own_library(self):
        source, site = self.scratch / "source", self.scratch.resolve() / "site"
        for name in "python", "include":
            shutil.copytree(ROOT / name, source / name)
        for name in "CMakeLists.txt", "pyproject.toml", "setup.py":
            shutil.copy(ROOT / name, source)
        self.output_of(run("env", f"PREBUILT_LIBLATECOMER={BIN.parent / 'lib/liblatecomer.so'}",
                           sys.executable, "-m", "pip", "install", "--no-index", "--no-deps",
                           "--no-build-isolation", "--target", site, source))
        self.assertTrue((site / "latecomer/py.typed").exists())
        self.assert_python_uses(site, site)
        self.assert_python_uses_a_copy_that_is_loaded_already(site)
        self.assert_nothing_searches_the_current_folder(site)

    def assert_python_uses_a_copy_that_is_loaded_already(self, site):
        script = f"import ctypes; ctypes.CDLL('{BIN.parent / 'lib/liblatecomer.so'}'); {LOADED}"
        command = "env", "-C", self.scratch, f"PYTHONPATH={site}", sys.executable, "-c", script
        output = self.output_of(run(*command))
        self.assertRegex(output, r"^2\.5 ")
        self.assertEqual(len(set(re.findall(r"\S*liblatecomer\.so\S*", output))), 1)
        (note := site / "latecomer/version.txt").write_text(note.read_text() + "1")
        self.assertIn("install both of one version", run(*command).stderr)


class Info(ProgramTest):
    def test_prints_the_machine_and_every_documented_setting_but_no_secret(self):
        output = self.output_of(run("env", "LATECOMER_TIMEOUT=500ms", "LATECOMER_SECRET=hunter2",
                                    "LATECOMER_INTERFACE=lo", LATECOMER, "info"))
        for pattern in (r"topology .*cores [1-9]", r"kernels +\w+", r"transport +tcp",
                        r"lo 127.0.0.1 \(first choice", r"LATECOMER_TIMEOUT=0.5s"):
            self.assertRegex(output, pattern)
        self.assertNotIn("hunter2", output)
        self.assertCountEqual(re.findall(r"^(LATECOMER_\w+)=", output, re.M),
                              re.findall(r"^\| `(\w+)`", (ROOT / "docs/settings.md").read_text(), re.M))

    def test_fails_as_a_job_would(self):
        finished = run("env", "LATECOMER_TRANSPORT=pigeon", LATECOMER, "info")
        self.assertNotEqual(finished.returncode, 0)
        self.assertIn("LATECOMER_TRANSPORT is 'pigeon'", finished.stderr)


if __name__ == "__main__":
    unittest.main()
