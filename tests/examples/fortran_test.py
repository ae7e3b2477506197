"""The Fortran module, with each compiler and at several levels of optimisation."""

import re
import shutil
import tempfile
import unittest
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import buffer_forms
from open_bugs import expected_to_fail, promise
from prefixes import prefix
from programs import BIN, ProgramTest, run, run_job

HERE = Path(__file__).parent
ROOT = HERE.parents[1]
INCLUDE = ROOT / "include/latecomer"

PROGRAM = """use latecomer
implicit none
real(8), target :: x(2), y(2)
type(c_ptr), target :: comm, result
type({request}) :: request
type(lc_block) :: blocks(1)
print *, {call}
end
"""
HALF_OF_A_POINTER = """use latecomer
type particle; real(8) :: position; end type
type, extends(particle) :: ion; real(8) :: charge; end type
type(ion), target :: ions(2) = [ion(1, -1), ion(2, -2)]
class(particle), pointer :: atoms(:)
type(c_ptr) :: comm
if (lc_init(comm) /= LC_OK) error stop
atoms => ions
call sum_the_first(atoms)
if (lc_comm_free(comm) /= LC_OK) error stop
contains
  subroutine sum_the_first(x)
    class(particle), pointer, intent(in) :: x(:)
    real(8) :: sums(2)
    if (lc_allreduce(comm, x, sums, 2, LC_FLOAT64, LC_SUM) /= LC_OK) return
    if (any(sums /= [1, -1])) print *, "misread", sums
  end subroutine
end
"""
# Each would keep an address beyond the call that was given it.
UNSAFE_CALLS = [
    "lc_iallreduce(comm, x, y, 2, LC_FLOAT64, LC_SUM, request)",
    "lc_iallreduce_shared(comm, x, result, 2, LC_FLOAT64, LC_SUM, request)",
    "lc_ireduce(comm, x, y, 2, LC_FLOAT64, LC_SUM, 0, request)",
    "lc_ireduce_scatter(comm, x, y, 2, LC_FLOAT64, LC_SUM, request)",
    "lc_ibroadcast(comm, x, 2, LC_FLOAT64, 0, request)",
    "lc_iallgather(comm, x, y, 2, LC_FLOAT64, request)",
    "lc_iallgatherv(comm, x, y, [2_8], LC_FLOAT64, request)",
    "lc_ihalo(comm, blocks, blocks, request)",
    "lc_halo(comm, blocks, blocks)",
]


class Fortran(unittest.TestCase):
    def test_the_module_has_all_of_the_header(self):
        header = (INCLUDE / "latecomer.h").read_text()
        module = "".join(path.read_text() for path in [INCLUDE / "latecomer.f90", *INCLUDE.glob("fortran/*")])
        functions = {name.removesuffix("_tagged") for name in re.findall(r"^LC_API .*?(lc_\w+)\(", header, re.MULTILINE)}
        self.assertEqual(set(re.findall(r"(?:function|interface) (lc_\w+)", module)), functions)

        def enums(pattern, text):
            return [re.findall(r"LC_\w+", body) for body in re.findall(pattern, text, re.DOTALL)]

        self.assertEqual(enums(r"enum, bind(.*?)end enum", (INCLUDE / "fortran/c_api.inc").read_text()),
                         enums(r"enum \w* ?{(.*?)}", re.sub(r"/\*.*?\*/", "", header, flags=re.DOTALL)))


class WithCompiler:
    """The tests of one compiler. The first level is that of the tests which need only one."""

    flags = ("-ffree-line-length-none", "-ffp-contract=off")
    strict = ("-std=f2018", "-Wall", "-Werror")
    verdicts = (("right", 171), ("refused", 14), ("miscompiled", 3))
    copies_components = True
    ambiguous = frozenset({"the start of a class", "a pointer", "an unlimited pointer", "the start of a component"})

    @classmethod
    def setUpClass(cls):
        if not shutil.which(cls.compiler):
            raise unittest.SkipTest(f"needs {cls.compiler}")
        cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        cls.at_every_level(lambda level: cls.compile(level, "module.o", *cls.strict, "-c", INCLUDE / "latecomer.f90"))

    @classmethod
    def at_every_level(cls, action):
        with ThreadPoolExecutor() as pool:
            return list(pool.map(action, cls.levels))

    @classmethod
    def compile(cls, level, product, *arguments):
        folder = cls.folder / level
        folder.mkdir(exist_ok=True)
        finished = run(cls.compiler, *cls.flags, *level.split(), f"-J{folder}", *arguments, "-o", folder / product)
        if finished.returncode:
            raise SyntaxError(finished.stderr)
        return folder / product

    def build(self, level, *arguments):
        lib = BIN.parent / "lib"
        # The compiler's own C library may be older than the one that ours was linked with.
        return self.compile(level, "program", *arguments, self.folder / level / "module.o",
                            f"-L{lib}", f"-Wl,-rpath,{lib},--allow-shlib-undefined", "-llatecomer")

    def play(self, *sources):
        return [self.output_of(run_job(3, 2, program))
                for program in self.at_every_level(lambda level: self.build(level, *sources))]

    def test_each_form_is_right_or_refused(self):
        source = self.scratch / "forms.f90"
        source.write_text(buffer_forms.program())
        for output in self.play(source):
            uses = re.findall(r"(\w+)\|(\w+)\|(.*?)\|(.*)", output)
            excused = [("refused", "transposed part"), ("miscompiled", "with gaps")]
            self.assertEqual({use for use in uses if use[0] != "right" and (use[0], use[2]) not in excused}, set())
            self.assertEqual(Counter(verdict for verdict, group, _, _ in uses if group == "allreduce"),
                             {verdict: 3 * count for verdict, count in self.verdicts})

    def test_no_array_is_used_after_its_call(self):
        self.play(HERE / "checks.f90", HERE / "lifetimes_test.f90")

    def test_counts_and_types_come_from_the_arrays(self):
        self.play(HERE / "checks.f90", HERE / "types_test.f90")

    def test_the_calls_of_c_work(self):
        self.play(HERE / "checks.f90", HERE / "module_test.f90")

    def test_a_part_of_a_matrix_is_told_from_the_whole(self):
        self.output_of(run_job(3, 2, self.build(self.levels[0], HERE / "parts_test.f90")))

    def test_a_polymorphic_array_is_read_as_the_program_sees_it(self):
        for output in self.play(HERE / "checks.f90", HERE / "polymorphic_test.f90"):
            self.assertEqual(set(re.findall("refused: (.*)", output)), self.ambiguous)

    def test_one_wait_loses_no_halo_of_a_field(self):
        for output in self.play(HERE / "checks.f90", HERE / "two_halos.f90"):
            self.assertEqual(output.count("refused"), 18 * self.copies_components)

    def test_an_array_is_right_whatever_the_stack_has_left_in_its_descriptor(self):
        self.play(HERE / "checks.f90", HERE / "spans_test.f90")

    def test_the_md_step_gives_the_bits_that_it_does_in_c(self):
        program = self.build(self.levels[0], *self.strict, ROOT / "examples/md_loop.f90")
        for ranks, nodes in (2, 2), (5, 2), (8, 4):  # Of two, both neighbours are the same rank.
            in_c = self.output_of(run_job(ranks, nodes, BIN / "example-md-loop")).split()[-1]
            self.assertEqual(float(self.output_of(run_job(ranks, nodes, program)).split()[-1]), float.fromhex(in_c))

    def test_a_call_that_would_keep_an_address_does_not_compile(self):
        def compile_call(call, request):
            source = self.scratch / "call.f90"
            source.write_text(PROGRAM.format(call=call, request=request))
            self.compile(self.levels[0], "nothing", "-fsyntax-only", source)

        compile_call("lc_iallreduce(comm, x, LC_SUM, request)", "lc_request")
        for call in UNSAFE_CALLS:
            for request in "c_ptr", "lc_request":
                with self.assertRaisesRegex(SyntaxError, call.split("(")[0]):
                    compile_call(call, request)


class GFortran(WithCompiler, ProgramTest):
    compiler = "gfortran"
    levels = ("-O2", "-O0 -fcheck=bounds,pointer", "-O3 -flto")

    def test_the_module_does_not_compile_with_packed_types(self):
        with self.assertRaisesRegex(SyntaxError, "without_fpack_derived"):
            self.compile("-fpack-derived", "nothing", "-fsyntax-only", INCLUDE / "latecomer.f90")

    @expected_to_fail
    def test_half_of_a_polymorphic_pointer_is_not_misread(self):
        source = self.scratch / "half.f90"
        source.write_text(HALF_OF_A_POINTER)
        output = self.output_of(run_job(1, 1, self.build(self.levels[0], source)))
        promise("misread" not in output, output)

    def test_under_fno_automatic_the_module_has_no_static_variables(self):
        level = "-O0 -fno-automatic"
        module = self.compile(level, "module.o", "-c", INCLUDE / "latecomer.f90")
        self.assertEqual(re.findall(r" b .*", self.output_of(run("nm", module))), [])
        self.output_of(run_job(3, 2, self.build(level, HERE / "checks.f90", HERE / "types_test.f90")))


class CurrentGFortran(WithCompiler, ProgramTest):
    levels = ("-O2", "-O0")

    @classmethod
    def setUpClass(cls):
        cls.compiler = prefix("gfortran") / "bin/gfortran"
        super().setUpClass()

    def play_with_threads(self, source):
        return self.output_of(run_job(1, 1, self.build("-O0", "-fopenmp", HERE / "checks.f90", HERE / source)))

    def test_an_unset_span_is_mended_while_another_thread_frees_memory(self):
        self.play_with_threads("beside_a_thread.f90")

    def test_and_in_a_process_that_has_no_descriptors_left(self):
        program = self.build("-O0", "-fopenmp", HERE / "checks.f90", HERE / "no_descriptors.f90")
        self.output_of(run_job(1, 1, "prlimit", "--nofile=256", program))

    def test_no_number_is_taken_for_a_size_in_a_threads_second_heap(self):
        self.assertIn("tried", self.play_with_threads("second_heap.f90"))

    @expected_to_fail
    def test_no_pointer_to_a_component_is_refused(self):
        output = self.output_of(run_job(3, 2, self.build("-O0", HERE / "checks.f90", HERE / "spans_test.f90")))
        promise("refused" not in output, sorted(set(output.splitlines())))


class Flang(WithCompiler, ProgramTest):
    compiler = "flang-22"
    levels = ("-O2",)
    flags = ("-ffp-contract=off",)
    strict = ("-std=f2018", "-Werror")
    verdicts = (("right", 188),)
    copies_components = False
    ambiguous = frozenset()


if __name__ == "__main__":
    unittest.main()
