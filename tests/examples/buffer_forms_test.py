"""Every collective of the Fortran module, on every form of buffer, at every level of optimisation.

What the compiler passes depends on the very text of a call, so the program is written out here.
"""

import shutil
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from open_bugs import expected_to_fail, promise
from programs import BIN, ProgramTest, run, run_job

HERE = Path(__file__).parent
MODULE = HERE.parents[1] / "include/latecomer/latecomer.f90"
LEVELS = ["-O0", "-O2", "-O3 -flto"]

# Each form has six elements, and comes with what declares it and what sets it up. The first of each
# list meets every collective.
CONTIGUOUS = [
    ("a(1:6, 2:2)", "real(8), asynchronous :: a(9, 3)", ""),
    ("a", "real(8), asynchronous :: a(0:5)", ""),
    ("a", "real(8), allocatable, asynchronous :: a(:, :)", "allocate(a(-1:0, 0:2))"),
    ("a", "real(8), allocatable, asynchronous :: a(:), b(:)", "b = 2 * six; call move_alloc(b, a)"),
    ("a", "real(8), pointer, asynchronous :: a(:)", "a(0:) => table(:, 2)"),
    ("a", "real(8), pointer, asynchronous :: a(:, :)", "a(0:1, 0:2) => table(:, 2)"),
    ("a", "real(8), pointer, asynchronous :: a(:)",
     "status = lc_alloc(comm, 48, result); call c_f_pointer(result, a, [6])"),
    ("atoms(2)%history", "", ""),
    ("system%owned", "", "allocate(system%owned(0:5))"),
    ("shaped", "", ""),
    ("sized(:, 2)", "", ""),
]
COPIED = [
    ("atoms%charge", "", ""),
    ("atoms%history(2)", "", ""),
    ("waves%re", "", ""),
    ("a", "real(8), pointer, asynchronous :: a(:)", "a => atoms%charge"),
    ("a%charge", "type(atom), allocatable, asynchronous :: a(:)", "allocate(a(6))"),
    ("a%charge", "type(atom), pointer, asynchronous :: a(:)", "a => atoms"),
    ("a%charge", "class(atom), allocatable, asynchronous :: a(:)", "allocate(ion :: a(6))"),
    ("system%seen", "", "system%seen => atoms%charge"),
]
WITH_GAPS = [
    ("global", "", "call point(global, atoms)"),
    ("table(2:3, :)", "", ""),
    ("table(6:1:-1, 1)", "", ""),
    ("strided", "", ""),
    ("pointed", "", "pointed => null(); call point(pointed, atoms)"),
    ("system%seen", "", "call point(system%seen, atoms)"),
]
# Each is given as transpose(form).
TRANSPOSED = [
    ("a", "real(8), asynchronous :: a(2, 3)", ""),
    ("a", "real(8), allocatable, asynchronous :: a(:, :)", "allocate(a(-1:1, 0:1))"),
    ("table(5:1:-2, 2:3)", "", ""),
    ("table(:, 2:2)", "", ""),
    ("a(2:2, :)", "real(8), asynchronous :: a(3, 6)", ""),
    ("a", "real(8), pointer, asynchronous :: a(:, :); type(atom), target :: b(2, 3)", "a => b%charge"),
]
TRANSPOSED_PARTS = [
    ("a%charge", "type(atom), asynchronous :: a(2, 3)", ""),
    ("a%charge", "type(atom), asynchronous :: a(6, 1)", ""),
    ("a%charge", "type(atom), asynchronous :: a(1, 6)", ""),
    ("a%im", "complex(8), asynchronous :: a(1, 6)", "a = 0"),
    ("a(1:1:2, :)%charge", "type(atom), asynchronous :: a(1, 6)", ""),
]

# The call, for three ranks; what is given; and what is then to be got.
CALLS = [
    ("allreduce(comm, {input}, {output}, 6, LC_FLOAT64, LC_SUM", "six + rank", "3 * six + 3"),
    ("reduce(comm, {input}, {output}, 6_8, LC_FLOAT64, LC_SUM, 1", "six + rank", "merge(3 * six + 3, untouched, rank == 1)"),
    ("reduce_scatter(comm, {input}, {output}, 2, LC_FLOAT64, LC_SUM", "six", "[3 * six(2 * rank + 1:2 * rank + 2), untouched(3:)]"),
    ("allgather(comm, {input}, {output}, 2, LC_FLOAT64", "six + 2 * rank", "six"),
    ("allgatherv(comm, {input}, {output}, [1_8, 2_8, 3_8], LC_FLOAT64", "six + rank * (rank + 1) / 2", "six"),
]

HEAD = """module forms
  use latecomer
  implicit none
  type atom
    real(8) :: mass = -1, charge = -1, history(6) = -1
  end type
  type, extends(atom) :: ion
    real(8) :: radius = -1
  end type
  type holder
    real(8), allocatable :: owned(:)
    real(8), pointer :: seen(:)
  end type
  real(8), parameter :: six(6) = [1, 2, 3, 4, 5, 6], untouched(6) = -1
  real(8), pointer, asynchronous :: global(:)
  type(c_ptr) :: comm
  integer :: rank
contains
  subroutine point(to, atoms)
    real(8), pointer :: to(:)
    type(atom), target :: atoms(:)
    to => atoms%charge
  end subroutine
  subroutine judge(status, must_work, got, expected, what)
    integer, intent(in) :: status
    logical, intent(in) :: must_work
    real(8), intent(in) :: got(*), expected(6)
    character(*), intent(in) :: what
    if (status == LC_OK .and. all(got(:6) == expected)) return
    if (status == LC_ERR_ARGUMENT .and. .not. must_work) return
    print *, "WRONG: ", what, status, real(got(:6))
  end subroutine
"""

FORM = """  subroutine form_{number}(shaped, strided, sized, pointed)
    real(8), asynchronous :: shaped(:), strided(:), sized(6, *)
    real(8), pointer, asynchronous :: pointed(:)
    real(8), target, asynchronous :: table(6, 3), plain(6)
    real(8), pointer :: shared(:)
    complex(8), asynchronous :: waves(6)
    type(atom), target, asynchronous :: atoms(6)
    type(holder), asynchronous :: system
    type(c_ptr), target, asynchronous :: result
    type(c_ptr) :: request
    integer :: status
    {declaration}
    table = -1; waves = (-1, -1)
    {set_up}
{calls}
    {form} = -1
    if (any(table /= -1) .or. any(atoms%mass /= -1) .or. any(atoms%charge /= -1) .or. &
        any(waves /= (-1, -1))) print *, "WRONG: what lies beside {form}"
  end subroutine
"""

MAIN = """end module
program main
  use forms
  real(8), target :: a(6), b(12), c(6, 2)
  real(8), pointer :: p(:)
  if (lc_init(comm) /= LC_OK) error stop lc_last_error()
  rank = lc_comm_rank(comm)
{calls}
  if (lc_comm_free(comm) /= LC_OK) error stop lc_last_error()
end program
"""


def trials(form, calls):
    """Yields what comes before a call, the call, what comes after it, what it got and what it should."""
    def fill(values):
        # GFortran 12 would reshape into waves%re as if it had no gaps.
        return f"{form} = {values}" if form == "waves%re" else f"{form} = reshape({values}, shape({form}))"

    for call, given, expected in calls:
        yield f"plain = {given}; {form} = -1", call.format(input="plain", output=form), "", form, expected
        yield f"plain = -1; {fill(given)}", call.format(input=form, output="plain"), "", "plain", expected
    yield fill("six + rank"), calls[0][0].format(input=form, output=form), "", form, "3 * six + 3"
    if calls is CALLS:
        yield fill("six + rank"), f"broadcast(comm, {form}, 6, LC_FLOAT64, 2", "", form, "six + 2"
        yield (fill("six + rank"), f"allreduce_shared(comm, {form}, result, 6, LC_FLOAT64, LC_SUM",
               "if (status == LC_OK) then; call c_f_pointer(result, shared, [6]); plain = shared; end if",
               "plain", "3 * six + 3")


def statements(kind, form, calls):
    for before, call, after, got, expected in trials(form, calls):
        request = f"lc_i{call}, request); if (status == LC_OK) status = lc_wait(request)"
        for statement, works in [(f"lc_{call})", kind is not WITH_GAPS),
                                 (request, kind is CONTIGUOUS or (kind is COPIED and got == "plain"))]:
            # Only the root would be refused, which fails the communicator.
            if works or not call.startswith("reduce(comm, plain"):
                yield from (before, f"status = {statement}", after,
                            f'call judge(status, .{works}., 1 * {got}, {expected}, "{statement}")')


def transposed_statements(kind, form, calls):
    for call, given, expected in calls:
        call = call.format(input=f"transpose({form})", output="plain")
        for statement in f"lc_{call})", f"lc_i{call}, request); if (status == LC_OK) status = lc_wait(request)":
            yield from (f"plain = -1; {form} = reshape({given}, shape({form}), order=[2, 1])", f"status = {statement}",
                        f'call judge(status, .{kind is TRANSPOSED}., plain, {expected}, "{statement}")')


def program():
    forms = [(kind, *form, CALLS if form is kind[0] else CALLS[:1])
             for kind in (CONTIGUOUS, COPIED, WITH_GAPS, TRANSPOSED, TRANSPOSED_PARTS) for form in kind]
    return (HEAD + "".join(FORM.format(number=number, form=form, declaration=declaration, set_up=set_up,
                                       calls="\n".join(transposed_statements(kind, form, calls)
                                                       if kind in (TRANSPOSED, TRANSPOSED_PARTS)
                                                       else statements(kind, form, calls)))
                           for number, (kind, form, declaration, set_up, calls) in enumerate(forms)) +
            MAIN.format(calls="\n".join(f"call form_{number}(a, b(::2), c, p)" for number in range(len(forms)))))


@unittest.skipUnless(shutil.which("gfortran"), "needs gfortran")
class FortranTest(ProgramTest):
    def build(self, level, *sources):
        folder, lib = self.scratch / level, BIN.parent / "lib"
        folder.mkdir()
        self.output_of(run("gfortran", *level.split(), "-ffree-line-length-none", "-J", folder, MODULE, *sources,
                           f"-L{lib}", f"-Wl,-rpath,{lib}", "-llatecomer", "-o", folder / "program"))
        return folder / "program"


class FortranBuffers(FortranTest):
    def check_at_every_level(self, *sources):
        with ThreadPoolExecutor() as pool:
            for level, built in zip(LEVELS, list(pool.map(lambda level: self.build(level, *sources), LEVELS))):
                with self.subTest(level=level):
                    self.assertEqual(self.output_of(run_job(3, 2, built)), "")

    def test_each_form_is_right_or_refused(self):
        source = self.scratch / "forms.f90"
        source.write_text(program())
        self.check_at_every_level(source)

    def test_the_optimiser_loses_no_buffer(self):
        self.check_at_every_level(HERE / "own_wrappers.f90", HERE / "lifetimes_test.f90")

    def test_a_part_of_a_matrix_is_told_from_the_whole(self):
        self.output_of(run_job(3, 2, self.build("-O2", HERE / "parts_test.f90")))

    def test_every_wrapper_works(self):
        self.check_at_every_level(HERE / "module_test.f90")


class FortranOpenBugs(FortranTest):
    def setUp(self):
        super().setUp()
        built = self.build("-O0", HERE / "own_wrappers.f90", HERE / "hidden_copies_test.f90")
        self.printed = self.output_of(run_job(3, 2, built))

    @expected_to_fail
    def test_a_component_passed_through_a_wrapper_gets_its_result(self):
        promise("lost through a wrapper" not in self.printed, "the sum went to the compiler's copy")

    @expected_to_fail
    def test_a_transposed_part_of_a_row_with_a_step_beyond_its_array_is_right_or_refused(self):
        promise("summed the wrong part" not in self.printed, "it was taken for a plain column")

    @expected_to_fail
    def test_a_function_result_numbered_from_0_is_accepted(self):
        promise("refused for its bounds" not in self.printed, "it was taken for the compiler's copy")


if __name__ == "__main__":
    unittest.main()
