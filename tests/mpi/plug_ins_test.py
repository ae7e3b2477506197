"""Sums from plug-ins that are opened with RTLD_DEEPBIND go through the shim."""

import re
import shutil
import sys
import tempfile
import unittest
from pathlib import Path

from programs import BIN, ProgramTest, run

HERE = Path(__file__).parent
LIB = BIN.parent / "lib"
UNREACHED = "wrapper.so' wraps "
SHARED_PAGE = "mmap(0, 1, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANON, -1, 0)"


class PlugIns:
    @classmethod
    def build(cls, compiler, source, output, *options):
        finished = run(f"{compiler}.{cls.mpi}", "-fPIC", HERE / source, "-o", cls.folder / output, *options)
        assert finished.returncode == 0, finished.stderr

    @classmethod
    def setUpClass(cls):
        """Only the opener's RUNPATH leads to the plug-ins."""
        if not shutil.which(f"mpif90.{cls.mpi}"):
            raise unittest.SkipTest("needs this MPI's compilers")
        cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        (cls.folder / "plug-ins").mkdir()
        cls.build("mpicc", "plug_in.c", "plug-ins/dependency.so", "-shared", "-DDEPENDENCY")
        cls.build("mpicc", "plug_in.c", "plug-ins/c.so", "-shared", cls.folder / "plug-ins/dependency.so")
        cls.build("mpicc", "plug_in_host.c", "opener.so", "-shared", "-DOPENER",
                  "-Wl,--enable-new-dtags,-rpath,$ORIGIN/plug-ins")
        cls.build("mpicc", "plug_in_host.c", "plain", cls.folder / "opener.so")
        cls.build("mpicc", "plug_in_host.c", "linked", f"-L{LIB}", f"-llatecomer-{cls.mpi}", f"-Wl,-rpath,{LIB}",
                  cls.folder / "opener.so")

    def launch(self, *settings, linked=False):
        preload = [] if linked else [f"LD_PRELOAD={LIB}/liblatecomer-{self.mpi}.so"]
        return run(HERE / "launch", self.mpi, 3, 2, "LATECOMER_MPI_SUMMARY=1", "PLUG_IN=c.so", *preload, *settings,
                   self.folder / ("linked" if linked else "plain"))

    def assert_exact(self, finished, in_constructor=1):
        output = self.output_of(finished)
        self.assertEqual(output.count(f"constructor {in_constructor}"), 3, output)
        self.assertEqual(output.count("exact 1 1 1, own symbol"), 3, output)
        self.assertRegex(finished.stderr, " allreduce +6 taken")
        self.assertRegex(finished.stderr, f"iallreduce +{6 if in_constructor == 1 else 3} taken")

    def test_with_a_preloaded_shim(self):
        self.assert_exact(self.launch())

    def test_with_lazy_binding_and_a_path_from_the_openers_folder(self):
        self.assert_exact(self.launch("LAZY=1", "PLUG_IN=$ORIGIN/plug-ins/c.so"))

    def test_beside_a_profiler_that_comes_behind_the_shim(self):
        for name in "MPI", "PMPI":
            self.build("mpicc", "profiler.c", f"{name}.so", "-shared", f"-DWRAPS_{name}")
            self.assert_exact(self.launch(f"LD_PRELOAD={LIB}/liblatecomer-{self.mpi}.so {self.folder}/{name}.so"))

    def wrapped_job(self, source, *options):
        self.build("mpicc", "profiler.c", "wrapper.so", "-shared", *options)
        self.build("mpicc", source, "wrapped", self.folder / "wrapper.so")
        return run(HERE / "launch", self.mpi, 3, 1, "LATECOMER_MPI_SUMMARY=1",
                   f"LD_PRELOAD={LIB}/liblatecomer-{self.mpi}.so", self.folder / "wrapped")

    def assert_wrapped_and_taken(self, *options):
        finished = self.wrapped_job("../packaging/with_shim/sum.c", *options)
        self.assertRegex(finished.stderr, " allreduce +3 taken")
        self.assertEqual(self.output_of(finished).count("wrapped"), 3)

    def test_a_linked_wrapper_keeps_the_calls_that_the_shim_takes(self):
        self.assert_wrapped_and_taken()
        self.assert_wrapped_and_taken("-DWRAPS_PMPI")

    def test_one_that_has_looked_mpi_up_takes_no_sum_past_the_shim(self):
        for place in "&variable", "&of_the_thread", "calloc(1, 1 << 20)", SHARED_PAGE:
            self.assert_wrapped_and_taken(f"-DKEEPS_IN={place}")
        self.assert_wrapped_and_taken("-DKEEPS_IN=malloc(8)", "-DWRAPS_PMPI")
        self.assert_wrapped_and_taken("-DKEEPS_IN=&variable", "-Wl,--section-start=.bss=0x100000,--section-start=.far=0x200000")
        self.assert_wrapped_and_taken("-DKEEPS_IN=(mprotect(guard, sizeof guard, PROT_NONE), &variable)")
        self.build("mpicc", "profiler.c", "helper.so", "-shared", "-DKEEPS_IN=&variable", "-DWRAPS_NOTHING")
        self.assert_wrapped_and_taken("-DHAS_A_HELPER", self.folder / "helper.so")

    def test_nor_does_one_that_has_made_its_table_read_only(self):
        for page in "(void*)guard", "(void*)initialised", "mmap(0, 1, PROT_WRITE | PROT_READ, MAP_PRIVATE | MAP_ANON, -1, 0)":
            self.assert_wrapped_and_taken(f"-DKEEPS_IN={page}", "-DSEALS")

    def test_nor_does_a_library_that_has_done_so_and_wraps_nothing(self):
        self.build("mpicc", "profiler.c", "adapter.so", "-shared", "-DKEEPS_IN=&variable", "-DWRAPS_NOTHING")
        self.build("mpicc", "first_sum.c", "adapted", "-DMPI_Allreduce=adapted_allreduce", self.folder / "adapter.so")
        finished = run(HERE / "launch", self.mpi, 3, 1, "LATECOMER_MPI_SUMMARY=1",
                       f"LD_PRELOAD={LIB}/liblatecomer-{self.mpi}.so", self.folder / "adapted")
        self.assertEqual(self.output_of(finished).count("wrapped"), 3)
        self.assertRegex(finished.stderr, " allreduce +3 taken")

    def library_of(self, name, code, *options):
        source = self.folder / f"{name}.c"
        source.write_text(code)
        self.output_of(run("cc", "-shared", "-fPIC", *options, source, "-o", self.folder / name))
        return "-Wl,--no-as-needed", self.folder / name

    def test_a_serial_librarys_stand_ins_for_mpi_are_no_wrapper(self):
        self.assert_wrapped_and_taken(*self.library_of("serial.so", "int MPI_Finalize(void) { return 0; }"))

    def test_another_library_that_asks_to_be_initialised_first_is_refused(self):
        looks_up = "#include <dlfcn.h>\nvoid* find(char* name) { return dlsym(0, name); }"
        finished = self.wrapped_job("first_sum.c", *self.library_of("first.so", looks_up, "-Wl,-z,initfirst"))
        self.assert_refused(finished, "first.so' is linked with -z initfirst")

    def test_but_not_one_without_a_use_for_mpi_as_valgrinds_or_an_old_libpthread(self):
        old_threads = self.library_of("libpthread.so.9", "", "-Wl,-z,initfirst")
        self.assert_wrapped_and_taken(f"-DKEEPS_IN={SHARED_PAGE}", *old_threads)
        self.build("mpicc", "first_sum.c", "profiled", "-pg", "-rdynamic", *old_threads)
        finished = run(HERE / "launch", self.mpi, 1, 1, f"LD_PRELOAD={LIB}/liblatecomer-{self.mpi}.so", self.folder / "profiled")
        self.assert_refused(finished, "without -pg")

    def test_the_c_library_keeps_the_programs_name_and_variables(self):
        script = "from ctypes import *; import os; print(c_char_p.in_dll(CDLL(None), 'program_invocation_name').value, os.getenv('A'))"
        finished = run("env", "A=b", f"LD_PRELOAD={LIB}/liblatecomer-{self.mpi}.so", sys.executable, "-c", script)
        self.assertEqual(self.output_of(finished), f"{sys.executable.encode()} b\n")

    def test_a_wrapper_of_pmpi_names_may_change_what_the_world_is(self):
        self.assertEqual(self.output_of(self.wrapped_job("first_sum.c", "-DWRAPS_PMPI", "-DALONE")).count("total 1\n"), 3)

    def mpi_library(self):
        return re.search(r"lib(mpi|mpich)\.so\S*", run("ldd", self.folder / "plain").stdout)[0]

    def build_wrapped_library(self, *options):
        self.build("mpicc", "profiler.c", "wrapper.so", "-shared", *options)
        self.build("mpicc", "first_sum.c", "library.so", "-shared", "-DLIBRARY", self.folder / "wrapper.so", *options)

    def job_behind(self, preloaded, *program):
        return run(HERE / "launch", self.mpi, 3, 1, "LATECOMER_MPI_SUMMARY=1",
                   f"LD_PRELOAD={preloaded} {LIB}/liblatecomer-{self.mpi}.so", *program)

    def job_of_a_wrapped_library(self, *options, program_options=("-Wl,--as-needed",), preloaded=""):
        self.build_wrapped_library(*options)
        self.build("mpicc", "first_sum.c", "caller", "-DCALLER", self.folder / "library.so", *program_options)
        return self.job_behind(preloaded, self.folder / "caller")

    def assert_refused(self, finished, reason=UNREACHED):
        self.assertNotEqual(finished.returncode, 0)
        self.assertIn(reason, finished.stderr)
        self.assertNotIn("total", finished.stdout)

    def test_a_wrapper_that_only_a_library_links_is_refused_unless_it_is_preloaded(self):
        wrapper = self.folder / "wrapper.so"
        for options in [], ["-DWRAPS_PMPI"], ["-DKEEPS_IN=&variable"]:
            self.assert_refused(self.job_of_a_wrapped_library("-DALONE", *options))
            self.assertEqual(self.output_of(self.job_behind(wrapper, self.folder / "caller")).count("total 1\n"), 3)
        finished = self.job_of_a_wrapped_library(preloaded=wrapper)
        self.assertEqual(self.output_of(finished).count("wrapped"), 3)
        self.assertRegex(finished.stderr, " allreduce +3 taken")

    def test_also_if_it_reaches_mpi_only_through_other_libraries(self):
        inner = self.library_of("inner.so", "int PMPI_Barrier(void*); int inner(void* comm) { return PMPI_Barrier(comm); }")
        middle = self.library_of("middle.so", "int inner(void*); int middle(void* comm) { return inner(comm); }", *inner)
        wrapper = self.library_of("thin.so", "int middle(void*); int MPI_Barrier(void* comm) { return middle(comm); }", *middle)
        self.build("mpicc", "first_sum.c", "library.so", "-shared", "-DLIBRARY", *wrapper)
        self.build("mpicc", "first_sum.c", "caller", "-DCALLER", self.folder / "library.so", "-Wl,--as-needed")
        self.assert_refused(self.job_behind("", self.folder / "caller"), "thin.so' wraps MPI_Barrier")

    def test_also_if_it_leaves_it_to_a_helper_to_look_mpi_up(self):
        helper = self.library_of("helper.so", "#include <dlfcn.h>\nvoid* find(char* name) { return dlsym(0, name); }")
        wrapper = self.library_of("thin.so", 'void* find(char*); int MPI_Finalize(void) { return ((int (*)(void))find("PMPI_Finalize"))(); }',
                                  *helper)
        self.build("mpicc", "first_sum.c", "library.so", "-shared", "-DLIBRARY", *wrapper)
        self.build("mpicc", "first_sum.c", "caller", "-DCALLER", self.folder / "library.so", "-Wl,--as-needed")
        self.assert_refused(self.job_behind("", self.folder / "caller"), "thin.so' wraps MPI_Finalize")

    def test_stand_ins_that_the_shim_would_displace_are_refused_unless_mpi_is_preloaded(self):
        self.library_of("serial.so", "int MPI_Finalize(void) { return 0; }")
        script = "CDLL(folder + 'serial.so'); mpi.MPI_Init(None, None); mpi.MPI_Finalize()"
        self.assert_refused(self.interpret(script), f"/{self.mpi_library()}")
        self.output_of(self.interpret(script, self.mpi_library()))

    def test_a_plug_ins_own_stand_in_for_fortrans_finalize_does_not_end_mpi(self):
        stand_in = self.library_of("stand_in.so", "void mpi_finalize_(int* code) { *code = 7; }")
        self.library_of("solver.so", "void mpi_finalize_(int*); int solve(void) { int code; mpi_finalize_(&code); return code; }",
                        *stand_in)
        script = "mpi.MPI_Init(None, None); print('code', CDLL(folder + 'solver.so').solve()); mpi.MPI_Finalize()"
        self.assertEqual(self.output_of(self.interpret(script)).count("7"), 3)

    def test_a_program_may_be_built_with_clangs_thread_sanitizer(self):
        clang = shutil.which("clang-16") or self.skipTest("needs clang-16")
        self.output_of(run("env", f"OMPI_CC={clang}", f"MPICH_CC={clang}", f"mpicc.{self.mpi}", "-fsanitize=thread",
                           HERE / "first_sum.c", "-o", self.folder / "sanitized"))
        finished = self.job_behind("", "env", "TSAN_OPTIONS=report_bugs=0", "UCX_MEM_EVENTS=no", self.folder / "sanitized")
        self.assertEqual(self.output_of(finished).count("total 3\n"), 3)

    def test_also_if_mpi_comes_first_without_the_shim(self):
        self.assert_refused(self.job_of_a_wrapped_library(program_options=["-Wl,--no-as-needed"]))

    def interpret(self, script, preloaded=""):
        start = f"from ctypes import *; import sys; mpi = CDLL(None); folder = '{self.folder}/'"
        return self.job_behind(preloaded, sys.executable, "-c", f"{start}; {script}")

    def test_a_wrapper_that_is_opened_later_is_refused_unless_it_is_preloaded(self):
        self.build_wrapped_library("-DALONE")
        script = "CDLL(folder + 'library.so', RTLD_GLOBAL).count_ranks((c_char_p * 2)())"
        self.assert_refused(self.interpret(script))
        self.assertEqual(self.output_of(self.interpret(script, self.folder / "wrapper.so")).count("total 1\n"), 3)

    def test_one_that_is_opened_after_mpi_has_started_is_refused_at_once(self):
        self.build_wrapped_library("-DALONE")
        others = "import _ctypes; _ctypes.dlclose(CDLL(folder + 'plug-ins/c.so')._handle); mpi.clearenv()"
        for mode in "RTLD_GLOBAL", "RTLD_LOCAL":
            script = f"mpi.MPI_Init(None, None); {others}; CDLL(folder + 'library.so', {mode}); print('total', flush=True)"
            self.assert_refused(self.interpret(script))

    def test_one_without_start_up_code_is_refused_in_mpi_finalize(self):
        self.build("mpicc", "profiler.c", "wrapper.so", "-shared", "-nostartfiles")
        self.assert_refused(self.interpret("mpi.MPI_Init(None, None); CDLL(folder + 'wrapper.so'); mpi.MPI_Finalize()"))

    def test_a_wrapper_may_be_opened_while_mpi_does_not_run(self):
        self.build_wrapped_library()
        for before in "pass", "mpi.MPI_Init(None, None); mpi.MPI_Finalize()":
            self.assertEqual(self.output_of(self.interpret(f"{before}; CDLL(folder + 'library.so'); print('on')")).count("on"), 3)

    def test_a_wrapper_gets_the_calls_of_its_own_library_if_those_are_bound_at_once(self):
        self.build("mpicc", "first_sum.c", "both.so", "-shared", "-DLIBRARY", "-DALONE", HERE / "profiler.c", "-Wl,-z,now")
        self.build("mpicc", "first_sum.c", "caller", "-DCALLER", self.folder / "both.so")
        finished = run(HERE / "launch", self.mpi, 3, 1, f"LD_PRELOAD={LIB}/liblatecomer-{self.mpi}.so", self.folder / "caller")
        self.assertEqual(self.output_of(finished).count("total 1\n"), 3)

    def test_a_wrapper_sees_a_constructor_start_mpi(self):
        linked = ["-Wl,--no-as-needed", self.folder / "wrapper.so"]
        finished = self.job_of_a_wrapped_library("-DSTARTS_EARLY", program_options=linked)
        self.assertEqual(self.output_of(finished).count("saw the start"), 3)
        self.assert_refused(self.job_of_a_wrapped_library("-DSTARTS_EARLY"))

    def test_if_mpi_comes_before_the_shim(self):
        self.assert_exact(self.launch(f"LD_PRELOAD={self.mpi_library()}", linked=True))

    def test_with_a_linked_shim(self):
        self.assert_exact(self.launch(linked=True))

    def test_if_a_constructor_opens_it(self):
        for binding in [], ["LAZY=1"]:
            self.assert_exact(self.launch("OPEN_EARLY=1", *binding), in_constructor=-1)

    def test_if_it_starts_mpi(self):
        self.assert_exact(self.launch("PLUG_IN_STARTS_MPI=1"))

    def test_if_a_constructor_opens_it_and_it_starts_mpi(self):
        self.assert_exact(self.launch("OPEN_EARLY=1", "PLUG_IN_STARTS_MPI=1"))

    def test_where_symbols_cannot_be_changed_a_program_starts_only_if_it_declares_no_plug_ins(self):
        for who_starts in [], ["PLUG_IN_STARTS_MPI=1"]:
            finished = self.launch("FORBID_WRITES=1", *who_starts)
            self.assertNotEqual(finished.returncode, 0, finished.stdout)
            self.assertNotIn("exact", finished.stdout)
            self.assertIn("LATECOMER_MPI_PLUG_INS=0", finished.stderr)
        self.output_of(self.launch("FORBID_WRITES=1", "LATECOMER_MPI_PLUG_INS=0"))

    def test_in_fortran(self):
        for binding in "mpi", "mpi_f08":
            self.build("mpif90", "plug_in.F90", f"plug-ins/{binding}.so", "-shared", f"-DBINDING={binding}")
            finished = self.launch(f"PLUG_IN={binding}.so")
            self.assertEqual(self.output_of(finished).count("exact T"), 3, finished.stdout)
            self.assertRegex(finished.stderr, "allreduce +3 taken")


class OpenMpiPlugIns(PlugIns, ProgramTest):
    mpi = "openmpi"

    def test_no_wrapper_gets_only_some_calls_behind_one_that_has_looked_mpi_up(self):
        # If it linked MPI, that would come before the other wrapper without the shim too.
        self.build("mpicc", "profiler.c", "first.o", "-c", "-DKEEPS_IN=&variable")
        self.output_of(run("cc", "-shared", self.folder / "first.o", "-o", self.folder / "first.so"))
        finished = self.job_of_a_wrapped_library(preloaded=self.folder / "first.so")
        self.assert_refused(finished)

    def test_beside_a_tracer_of_files_that_is_initialised_after_the_shim(self):
        self.output_of(run("cc", "-shared", "-fPIC", HERE / "tracer.c", "-o", self.folder / "tracer.so"))
        self.assert_exact(self.launch(f"LD_PRELOAD={self.folder}/tracer.so {LIB}/liblatecomer-openmpi.so"))


class MpichPlugIns(PlugIns, ProgramTest):
    mpi = "mpich"


if __name__ == "__main__":
    unittest.main()
