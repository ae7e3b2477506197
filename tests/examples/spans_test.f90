! For three ranks. GFortran leaves the span of some arrays as it finds it on the stack, where they
! then look like pointers to a component. Those that nothing tells apart may print "refused".
module spans
  use checks
  implicit none
  type atom
    real(c_double) :: mass = -1, charge = 1, force(3) = -1
  end type
  type pair
    real(c_float) :: first = 1, second = 100
  end type
  type ion
    integer(c_int64_t) :: species = 0, number
    real(c_double) :: charge = 1
  end type
  type(c_ptr) :: world
  type(atom), target :: saved(4)

contains

  subroutine fill_stack(word)
    integer(c_int64_t), intent(in) :: word
    integer(c_int64_t), volatile :: stack(2000)
    stack = word
  end subroutine

  logical function succeeded(status, what)
    integer, intent(in) :: status
    character(*), intent(in) :: what
    succeeded = status == LC_OK
    if (.not. succeeded) call refused(status, "Pass the component itself")
    if (.not. succeeded) print *, "refused: ", what
  end function

  subroutine of_an_intrinsic(numbers)
    real(c_double), intent(in), target :: numbers(:)
    real(c_double), allocatable :: x(:)
    x = cshift(numbers, 1)
    call ok(lc_allreduce(world, x, x, LC_SUM))
    call expect(all(x == 3 * cshift(numbers, 1)), "an intrinsic's result")
    if (succeeded(lc_allreduce(world, x(2:), x(2:), LC_SUM), "a section")) &
        call expect(x(2) == 9 * numbers(3) .and. x(size(x)) == 9 * numbers(1), "a section of one")
  end subroutine

  ! Its blocks are from another heap.
  subroutine on_another_thread()
    integer(c_long) :: thread
    interface
      integer(c_int) function pthread_create(thread, attributes, start, argument) bind(c)
        import
        integer(c_long) :: thread
        type(c_ptr), value :: attributes, argument
        type(c_funptr), value :: start
      end function
      integer(c_int) function pthread_join(thread, result) bind(c)
        import
        integer(c_long), value :: thread
        type(c_ptr), value :: result
      end function
    end interface
    call expect(pthread_create(thread, c_null_ptr, c_funloc(of_a_thread), c_null_ptr) == 0, "a thread")
    call expect(pthread_join(thread, c_null_ptr) == 0, "its end")
  end subroutine

  subroutine of_a_thread() bind(c)
    real(c_double), save :: numbers(4) = [1, 2, 3, 4]
    call fill_stack(16_8)
    call of_an_intrinsic(numbers)
  end subroutine

  subroutine of_any_rank(numbers)
    real(c_double), intent(in), target :: numbers(:)
    call without_gaps(numbers)
  end subroutine

  subroutine without_gaps(x)
    real(c_double), intent(in), contiguous, target :: x(..)
    real(c_double) :: total(size(x))
    if (succeeded(lc_allreduce(world, x, total, LC_SUM), "any rank")) &
        call expect(all(total(:3) == [3, 6, 9]), "an argument of any rank")
  end subroutine

  integer function sum_through_a_pointer(atoms) result(status)
    type(atom), target :: atoms(:)
    real(c_double), pointer :: charges(:)
    call point(charges, atoms)
    status = lc_allreduce(world, charges, charges, LC_SUM)
    call expect(all(atoms%charge == merge(3, 1, status == LC_OK) .and. atoms%mass == -1), "a pointer")
  end function

  ! Its address is that of a block, and a few pairs need no larger one than their first halves.
  subroutine of_a_first_component(count)
    integer, intent(in) :: count
    type(pair), allocatable, target :: pairs(:)
    real(c_float), pointer :: firsts(:)
    allocate(pairs(count))
    call point_at_firsts(firsts, pairs)
    if (succeeded(lc_allreduce(world, firsts, firsts, LC_SUM), "a first component")) &
        call expect(all(pairs%first == 3 .and. pairs%second == 100), "a first component")
  end subroutine

  ! Some number looks like the size that malloc would keep before six plain charges.
  subroutine behind_a_number(number)
    integer, intent(in) :: number
    type(ion), allocatable, target :: ions(:)
    real(c_double), pointer :: charges(:)
    allocate(ions(6), source=ion(number=number))
    call point_at_charges(charges, ions)
    if (succeeded(lc_allreduce(world, charges, charges, LC_SUM), "behind a number")) &
        call expect(all(ions%charge == 3 .and. ions%number == number), "behind a number")
  end subroutine

  subroutine point_at_charges(charges, ions)
    real(c_double), pointer, intent(out) :: charges(:)
    type(ion), target :: ions(:)
    charges => ions%charge
  end subroutine

  subroutine point_at_firsts(firsts, pairs)
    real(c_float), pointer, intent(out) :: firsts(:)
    type(pair), target :: pairs(:)
    firsts => pairs%first
  end subroutine

  subroutine point(charges, atoms)
    real(c_double), pointer, intent(out) :: charges(:)
    type(atom), target :: atoms(:)
    charges => atoms%charge
  end subroutine

end module

program spans_test
  use spans
  implicit none
  integer(c_int64_t), parameter :: words(*) = [0_8, 1_8, 16_8, 40_8, -8_8, 2_8**46]
  integer, parameter :: counts(*) = [3, 4, 6, 7, 100, 50000]
  procedure(fill_stack), pointer :: fill
  procedure(of_any_rank), pointer :: use
  real(c_double), target :: numbers(50000)
  type(atom), allocatable, target :: on_heap(:)
  integer :: i, j
  call ok(lc_init(world))
  do i = 1, size(numbers)
    numbers(i) = i
  end do
  fill => fill_stack
  do i = 1, size(words)
    use => of_an_intrinsic
    do j = 1, size(counts)
      call fill(words(i))
      call use(numbers(:counts(j)))
    end do
    use => of_any_rank
    call fill(words(i))
    call use(numbers(:3))
  end do

  call ok(sum_through_a_pointer(saved))
  call on_the_stack()
  call on_another_thread()
  allocate(on_heap(4))
  if (succeeded(sum_through_a_pointer(on_heap), "a pointer into the heap")) continue
  do i = 1, 20
    call of_a_first_component(i)
  end do
  do i = 1, 100
    call behind_a_number(i)
  end do
  call ok(lc_comm_free(world))

contains

  subroutine on_the_stack()
    type(atom), target :: atoms(4)
    call ok(sum_through_a_pointer(atoms))
  end subroutine

end program
