! For one rank. A thread fills its first heap, and points at charges near the start of its second.
! The number before each looks like the size that malloc would keep before six plain charges.
program second_heap
  use checks
  use omp_lib
  implicit none
  type ion
    integer(c_int64_t) :: species = 0, number = 64
    real(c_double) :: charge = 1, spin = -1
  end type
  type cell
    type(ion), allocatable :: ions(:)
  end type
  type(c_ptr) :: world
  call ok(lc_init(world))
  !$omp parallel num_threads(2)
  if (omp_get_thread_num() == 1) call sum_cells()
  !$omp end parallel
  call ok(lc_comm_free(world))

contains

  subroutine sum_cells()
    type(cell), allocatable, target :: cells(:)
    real(c_double), pointer :: charges(:)
    real(c_double) :: totals(6)
    integer :: i
    allocate(cells(400000))
    do i = 1, size(cells)
      allocate(cells(i)%ions(size(totals)))
      if (modulo(loc(cells(i)%ions), 2_c_intptr_t**26) > 1024) cycle
      call point(charges, cells(i)%ions)
      if (lc_allreduce(world, charges, totals, LC_SUM) == LC_OK) &
          call expect(all(totals == 1), "the charges")
      print *, "tried"
    end do
  end subroutine

  subroutine point(charges, ions)
    real(c_double), pointer, intent(out) :: charges(:)
    type(ion), target :: ions(:)
    charges => ions%charge
  end subroutine

end program
