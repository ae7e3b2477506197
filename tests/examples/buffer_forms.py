"""Writes a program that uses every form of Fortran array in every way, for three ranks.

What the compiler passes depends on the very text of a call. The program prints a line for each use and rank:
its verdict, its group, its form and its text.
"""

# Each form has six elements, and comes with what declares it and what sets it up. The first of each
# list meets every collective.
CONTIGUOUS = [
    ("a(1:6, 2:2)", "real(8) :: a(9, 3)", ""),
    ("a", "real(8) :: a(0:5)", ""),
    ("a", "real(8), allocatable :: a(:, :)", "allocate(a(-1:0, 0:2))"),
    ("a", "real(8), allocatable :: a(:), b(:)", "b = 2 * six; call move_alloc(b, a)"),
    ("a", "real(8), allocatable, save :: a(:)", "a = pack(six + rank, six + rank > 0)"),
    ("a", "real(8), pointer :: a(:)", "a(0:) => table(:, 2)"),
    ("a", "real(8), pointer :: a(:, :)", "a(0:1, 0:2) => table(:, 2)"),
    ("a", "real(8), pointer :: a(:)",
     "status = lc_alloc(comm, 48, result); call c_f_pointer(result, a, [6])"),
    ("atoms(2)%history", "", ""),
    ("system%owned", "", "allocate(system%owned(0:5))"),
    ("shaped", "", ""),
    ("sized(:, 2)", "", ""),
    ("from_0(table)", "", ""),
]
COPIED = [
    ("atoms%charge", "", ""),
    ("atoms%history(2)", "", ""),
    ("waves%re", "", ""),
    ("a", "real(8), pointer :: a(:)", "a => atoms%charge"),
    ("a%charge", "type(atom), allocatable :: a(:)", "allocate(a(6))"),
    ("a%charge", "type(atom), pointer :: a(:)", "a => atoms"),
    ("a%charge", "class(atom), allocatable :: a(:)", "allocate(ion :: a(6))"),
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
    ("a", "real(8) :: a(2, 3)", ""),
    ("a", "real(8), allocatable :: a(:, :)", "allocate(a(-1:1, 0:1))"),
    ("table(5:1:-2, 2:3)", "", ""),
    ("table(:, 2:2)", "", ""),
    ("a(2:2, :)", "real(8) :: a(3, 6)", ""),
    ("a", "real(8), pointer :: a(:, :); type(atom), target :: b(2, 3)", "a => b%charge"),
]
TRANSPOSED_PARTS = [
    ("a%charge", "type(atom) :: a(2, 3)", ""),
    ("a%charge", "type(atom) :: a(6, 1)", ""),
    ("a%charge", "type(atom) :: a(1, 6)", ""),
    ("a%im", "complex(8) :: a(1, 6)", "a = 0"),
    ("a(1:1:2, :)%charge", "type(atom) :: a(1, 6)", ""),
    ("a(1:1:9, :)%charge", "type(atom) :: a(1, 6)", ""),
    ("a(1:1:6, :)%im", "complex(8) :: a(1, 6)", "a = 0"),
]

# A collective, and what follows its arrays; then its count and type; what it is given; and what it must give.
ALLREDUCE = ("allreduce", "LC_SUM", "6, LC_FLOAT64, LC_SUM", "six + rank", "3 * six + 3")
OTHERS = [
    ("reduce", "LC_SUM, 1", "6_8, LC_FLOAT64, LC_SUM, 1", "six + rank", "merge(3 * six + 3, untouched, rank == 1)"),
    ("halo", ("[lc_block(mod(rank + 2, 3), 0, 3, first=2), lc_block(rank, 1, 1)], &\n"
     "[lc_block(rank, 1, 1), lc_block(LC_NO_RANK, 0, 2), lc_block(mod(rank + 1, 3), 0, 3)]"), None,
     "six + rank", "[5d0 + rank, untouched(:2), six(2:4) + mod(rank + 1, 3)]"),
    ("reduce_scatter", None, "2, LC_FLOAT64, LC_SUM", "six", "[3 * six(2 * rank + 1:2 * rank + 2), untouched(3:)]"),
    ("allgather", None, "2, LC_FLOAT64", "six + 2 * rank", "six"),
    ("allgatherv", None, "[1_8, 2_8, 3_8], LC_FLOAT64", "six + rank * (rank + 1) / 2", "six"),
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
  real(8), pointer :: global(:)
  type(c_ptr) :: comm
  integer :: rank
  interface own_start
    module procedure start_1, start_2
  end interface
  interface own_wait
    module procedure wait_1, wait_2
  end interface
contains
  subroutine point(to, atoms)
    real(8), pointer :: to(:)
    type(atom), target :: atoms(:)
    to => atoms%charge
  end subroutine
  function from_0(table) result(view)
    real(8), target :: table(:, :)
    real(8), pointer :: view(:)
    view(0:) => table(:, 1)
  end function
  subroutine overwrite_dead_copies()
    real(8), allocatable, volatile :: heap(:)
    real(8), volatile :: stack(400)
    allocate(heap(6)); heap = -9; stack = -9
  end subroutine
  subroutine judge(status, got, expected, what)
    integer, intent(in) :: status
    real(8), intent(in) :: got(*), expected(6)
    character(*), intent(in) :: what
    character(11) :: verdict
    verdict = "wrong"
    if (status == LC_OK .and. all(got(:6) == expected)) verdict = "right"
    if (status == LC_ERR_ARGUMENT) verdict = "refused"
    if (status == -1) verdict = "miscompiled"
    print "(3a)", trim(verdict), "|", what
    flush (6)
  end subroutine
"""

# A program's own procedures. GFortran gives them the wrong numbers for some forms, before the module is called.
WRAPPERS = """  integer function start_{rank}(x, request) result(status)
    real(8), target, asynchronous :: x({shape})
    type(lc_request) :: request
    status = -1
    if (all([x] == six + rank)) status = lc_iallreduce(comm, x, LC_SUM, request)
  end function
  integer function wait_{rank}(request, x) result(status)
    real(8), target, asynchronous :: x({shape})
    type(lc_request) :: request
    status = lc_wait(request, x)
  end function
"""

FORM = """  subroutine form_{number}(shaped, strided, sized, pointed)
    real(8) :: shaped(:), strided(:), sized(6, *)
    real(8), pointer :: pointed(:)
    real(8), target :: table(6, 3), plain(6)
    complex(8) :: waves(6)
    type(atom), target :: atoms(6)
    type(holder) :: system
    type(c_ptr) :: result
    type(lc_request) :: request
    integer :: status, i
    {declaration}
    table = -1; waves = (-1, -1)
    {set_up}
{uses}
    {clear}
    if (any(table /= -1) .or. any(atoms%mass /= -1) .or. any(atoms%charge /= -1) .or. &
        any(waves /= (-1, -1))) error stop "what lies beside {form} has changed"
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


def fill(form, values, order=""):
    if form in ("waves%re", "global", "pointed", "system%seen"):  # GFortran would reshape into their gaps.
        return f"plain = {values}; do i = 1, 6; {form}(i) = plain(i); end do".replace("waves%re(i)", "waves(i)%re")
    if form.endswith("%im"):
        return f"a(1, :) = cmplx(-1, {values}, 8)"
    return f"{form.replace('from_0(table)', 'table(:, 1)')} = reshape({values}, shape({form}){order})"


def request(start, wait):
    return f"{start}; call overwrite_dead_copies(); if (status == LC_OK) status = {wait}"


def uses(form, transposed, collectives):
    """Yields a use's group, what comes before it, its text, what it got and what it should."""
    for name, typed, counted, given, expected in collectives:
        ways = [(f"{fill(form, given)}; plain = -1", form, "plain"),
                (f"{fill(form, 'untouched')}; plain = {given}", "plain", form)]
        if transposed:
            ways = [(f"{fill(form, given, ', order=[2, 1]')}; plain = -1", f"transpose({form})", "plain")]
        elif name == "allreduce":
            ways.append((fill(form, given), form, form))
            yield name, fill(form, given), request(f"own_start({form}, request)", f"own_wait(request, {form})"), form, expected
        for before, source, target in ways:
            if counted:
                yield "counted", before, f"lc_{name}(comm, {source}, {target}, {counted})", target, expected
            if typed:
                yield name, before, f"lc_{name}(comm, {source}, {target}, {typed})", target, expected
            if typed and source != target:
                yield (name, before, request(f"lc_i{name}(comm, {source}, {typed}, request)", f"lc_wait(request, {target})"),
                       target, expected)
    if len(collectives) > 1 and not transposed:
        for text in (f"lc_broadcast(comm, {form}, 2)", f"lc_broadcast(comm, {form}, 6, LC_FLOAT64, 2)",
                     request(f"lc_ibroadcast(comm, {form}, 2, request); {form} = 0", f"lc_wait(request, {form})")):
            yield "broadcast", fill(form, "six + rank"), text, form, "six + 2"


def program():
    kinds = {"contiguous": CONTIGUOUS, "copied": COPIED, "with gaps": WITH_GAPS, "transposed": TRANSPOSED,
             "transposed part": TRANSPOSED_PARTS}
    procedures = []
    for kind, forms in kinds.items():
        for index, (form, declaration, set_up) in enumerate(forms):
            statements = [f'{before}\nstatus = {text}\ncall judge(status, 1 * {got}, {expected}, &\n'
                          f'"{group}|{kind}|{set_up} {text.split("&")[0]}")'
                          for group, before, text, got, expected
                          in uses(form, kind.startswith("transposed"), [ALLREDUCE] + OTHERS * (index == 0))]
            procedures.append(FORM.format(number=len(procedures), form=form, declaration=declaration, set_up=set_up,
                                          uses="\n".join(statements), clear=fill(form, "untouched")))
    return (HEAD + WRAPPERS.format(rank=1, shape=":") + WRAPPERS.format(rank=2, shape=":, :") + "".join(procedures) +
            MAIN.format(calls="\n".join(f"call form_{number}(a, b(::2), c, p)" for number in range(len(procedures)))))
