! For one rank. An intrinsic's result has an unset span, while another thread maps and unmaps the
! memory just below it.
program beside_a_thread
  use checks
  use omp_lib
  implicit none
  integer, parameter :: length = 9000000  ! Too long for a gap between two heaps.
  type(c_ptr) :: world
  real(c_double), allocatable :: numbers(:)
  logical, volatile :: has_begun = .false., has_ended = .false.
  call ok(lc_init(world))
  !$omp parallel num_threads(2)
  call use_memory(1)  ! Each thread now has its heap.
  !$omp barrier
  if (omp_get_thread_num() == 0) then
    allocate(numbers(2 * length), source=7.0_c_double)
    call fill_stack()
    call sum_a_result()
    has_ended = .true.
  else
    do while (.not. has_ended)
      if (has_begun) call use_memory(2 * length)
    end do
  end if
  !$omp end parallel
  call ok(lc_comm_free(world))

contains

  ! It has a number where a heap would keep its size.
  subroutine use_memory(count)
    integer, intent(in) :: count
    integer(c_int64_t), parameter :: heap_bytes = 2**26
    integer(c_int64_t), allocatable, volatile :: scratch(:)
    allocate(scratch(count))
    scratch(modulo(16 - loc(scratch), heap_bytes) / 8 + 1::heap_bytes / 8) = heap_bytes
  end subroutine

  subroutine fill_stack()
    integer(c_int64_t), volatile :: stack(2000)
    stack = 16
  end subroutine

  subroutine sum_a_result()
    real(c_double), allocatable :: x(:)
    real(c_double) :: total(2)
    integer :: i
    x = cshift(numbers(:length), 1)
    x(2) = 8
    has_begun = .true.
    do i = 1, 20000
      call ok(lc_allreduce(world, x, total, 2, LC_FLOAT64, LC_SUM))
      call expect(all(total == [7, 8]), "the first two of a result")
    end do
  end subroutine

end program
