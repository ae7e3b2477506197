! For three ranks. Polymorphic arrays in the calls that take a count, and arrays that look like them.
! Those that nothing tells apart may print "refused".
module polymorphic
  use checks
  implicit none
  type particle
    real(c_double) :: position = -1
  end type
  type, extends(particle) :: ion
    real(c_double) :: charge = -1, mass = -1
  end type
  type cell
    integer(c_int64_t) :: number = -1
    type(ion) :: inhabitant
  end type
  type(c_ptr) :: world
  integer :: me

contains

  logical function succeeded(status, what)
    integer, intent(in) :: status
    character(*), intent(in) :: what
    succeeded = status == LC_OK
    if (.not. succeeded) call refused(status, "Pass just the section")
    if (.not. succeeded) print "(2a)", "refused: ", what
  end function

  ! `total` has room for three times `x`, which has `count` numbers.
  subroutine use_every_call(x, total, count, type)
    class(*), intent(inout) :: x(:), total(:)
    integer, intent(in) :: count, type
    integer(c_int64_t) :: counts(3)
    counts = count
    call ok(lc_broadcast(world, x, count, type, 1))
    call ok(lc_allgather(world, x, total, count, type))
    call ok(lc_reduce_scatter(world, total, x, count, type, LC_SUM))
    call ok(lc_allgatherv(world, x, total, counts, type))
    call ok(lc_reduce(world, total, x, count, type, LC_SUM, 0))
    call ok(lc_broadcast(world, x, count, type, 0))
    call ok(lc_allreduce(world, x, x, count, type, LC_SUM))
  end subroutine

  subroutine sum_by_its_type(x)
    class(*), intent(inout) :: x(:)
    select type (x)
    type is (real(c_float))
      call ok(lc_allreduce(world, x, x, LC_SUM))
    type is (complex(c_double))
      call ok(lc_allreduce(world, x, x, LC_SUM))
    end select
  end subroutine

  subroutine of_numbers(step)
    integer, intent(in) :: step
    real(c_float) :: short(8), shorts(24), expected(8)
    complex(c_double) :: long(8), longs(24)
    integer :: i
    expected = [(i + me, i = 1, 8)]
    short = expected
    long = cmplx(expected, -expected, c_double)
    call use_every_call(short(::step), shorts(::step), 8 / step, LC_FLOAT32)
    call use_every_call(long(::step), longs(::step), 16 / step, LC_FLOAT64)
    call sum_by_its_type(short(::step))
    call sum_by_its_type(long(::step))
    expected(::step) = [(81 * (i + 1), i = 1, 8, step)]
    call expect(all(short == expected), "short numbers")
    call expect(all(long == cmplx(expected, -expected, c_double)), "long numbers")
  end subroutine

  integer function sum_of_a_class(atoms, used) result(status)
    class(particle), intent(inout) :: atoms(:)
    integer, intent(in) :: used
    status = lc_allreduce(world, atoms, atoms, used * storage_size(atoms) / 64, LC_FLOAT64, LC_SUM)
  end function

  ! GFortran crashes on such an output.
  integer function sum_of_a_pointer(atoms, sums, used) result(status)
    class(particle), pointer, intent(in) :: atoms(:)
    type(ion), intent(inout), target :: sums(:)
    integer, intent(in) :: used
    status = lc_allreduce(world, atoms, sums, 3 * used, LC_FLOAT64, LC_SUM)
  end function

  ! Only the first `used` of every `step` may have been tripled. It fills them again.
  subroutine judge(status, atoms, used, step, what)
    integer, intent(in) :: status, used, step
    type(ion), intent(inout) :: atoms(:)
    character(*), intent(in) :: what
    integer :: factors(size(atoms)), i
    factors = 1
    if (succeeded(status, what)) factors(:used * step:step) = 3
    factors = factors * [(i, i = 1, size(atoms))]
    call expect(all(atoms%position == factors .and. atoms%charge == 10 * factors .and. &
        atoms%mass == 100 * factors), what)
    call fill(atoms)
  end subroutine

  subroutine fill(atoms)
    type(ion), intent(inout) :: atoms(:)
    integer :: i
    atoms = [(ion(i, 10 * i, 100 * i), i = 1, size(atoms))]
  end subroutine

  subroutine of_ions(atoms)
    type(ion), intent(inout), target :: atoms(:)
    class(particle), pointer :: pointed(:)
    integer :: used
    call fill(atoms)
    do used = 0, 4
      call judge(sum_of_a_class(atoms(:used), used), atoms, used, 1, "a class")
      call judge(sum_of_a_class(atoms(:2 * used:2), used), atoms, used, 2, "a class with gaps")
      call judge(sum_of_a_class(atoms, used), atoms, used, 1, "the start of a class")
      pointed => atoms
      call judge(sum_of_a_pointer(pointed, atoms, used), atoms, used, 1, "a pointer")
      pointed => atoms(:used)
      call judge(sum_of_a_pointer(pointed, atoms, used), atoms, used, 1, "a pointer")
    end do
  end subroutine

  subroutine of_a_checkpoint(atoms)
    class(particle), intent(in) :: atoms(:)
    type(ion), pointer :: back(:)
    type(lc_checkpoint) :: restored
    type(lc_part), pointer :: parts(:)
    call ok(lc_save(world, atoms, 2 * storage_size(atoms) / 8))
    call ok(lc_restore(world))
    call ok(lc_restored(world, restored))
    call c_f_pointer(restored%parts, parts, [1])
    call c_f_pointer(parts(1)%data, back, [2])
    call expect(all(back%position == 1 .and. back%charge == 2 .and. back%mass == 3), "a checkpoint")
  end subroutine

  subroutine of_their_like()
    type(cell), target :: cells(8)
    type(ion) :: from_0(0:7)
    type(ion), allocatable :: allocated(:), shifted(:)
    real(c_float), target :: short(8)
    class(*), pointer :: pointed(:)
    call fill(from_0)
    call judge(lc_allreduce(world, from_0, from_0, 6, LC_FLOAT64, LC_SUM), from_0, 2, 1, "from 0")
    allocate(allocated(0:7), source=from_0)
    call judge(lc_allreduce(world, allocated, allocated, 6, LC_FLOAT64, LC_SUM), allocated, 2, 1, &
        "allocated from 0")
    shifted = cshift(from_0(:), 8)
    call judge(lc_allreduce(world, shifted, shifted, 6, LC_FLOAT64, LC_SUM), shifted, 2, 1, &
        "an intrinsic's result")
    cells%inhabitant = from_0
    call ok(lc_allreduce(world, from_0, cells%inhabitant, 24, LC_FLOAT64, LC_SUM))
    call expect(all(cells%inhabitant%mass == 3 * from_0%mass .and. cells%number == -1), "a component")
    call judge(lc_allreduce(world, cells%inhabitant, allocated, 0, LC_FLOAT64, LC_SUM), allocated, &
        0, 1, "none of a component")
    cells%inhabitant = from_0
    call judge(lc_allreduce(world, cells%inhabitant, allocated, 6, LC_FLOAT64, LC_SUM), allocated, &
        2, 1, "the start of a component")
    short = 1
    pointed => cells%number  ! From now on, GFortran copies whatever it points to.
    pointed => short
    if (succeeded(lc_allreduce(world, pointed, short, 8, LC_FLOAT32, LC_SUM), "an unlimited pointer")) &
        call expect(all(short == 3), "an unlimited pointer")
    call refused(lc_allreduce(world, short(:4), short(:4), 5, LC_FLOAT32, LC_SUM), "at least 20 bytes")
  end subroutine

end module

program polymorphic_test
  use polymorphic
  implicit none
  type(ion) :: fixed(8)
  type(ion), allocatable :: on_heap(:)
  call ok(lc_init(world))
  me = lc_comm_rank(world)
  call of_numbers(1)
  call of_numbers(2)
  call of_ions(fixed)
  allocate(on_heap(8))
  call of_ions(on_heap)
  fixed = ion(1, 2, 3)
  call of_a_checkpoint(fixed(:2))
  call of_their_like()
  call ok(lc_comm_free(world))
end program
