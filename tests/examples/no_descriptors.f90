! For one rank. A thread sums an intrinsic's result, whose span is unset, with all descriptors taken.
program no_descriptors
  use checks
  use omp_lib
  implicit none
  interface
    integer(c_int) function dup(descriptor) bind(c)
      import
      integer(c_int), value :: descriptor
    end function
  end interface
  type(c_ptr) :: world
  real(c_double) :: numbers(4) = [1, 2, 3, 4]
  call ok(lc_init(world))
  do while (dup(2) >= 0)
  end do
  !$omp parallel num_threads(2)
  if (omp_get_thread_num() == 1) then
    call fill_stack()
    call sum_a_result()
  end if
  !$omp end parallel
  call ok(lc_comm_free(world))

contains

  subroutine fill_stack()
    integer(c_int64_t), volatile :: stack(2000)
    stack = 16
  end subroutine

  subroutine sum_a_result()
    real(c_double), allocatable :: x(:)
    x = cshift(numbers, 1)
    call ok(lc_allreduce(world, x, x, LC_SUM))
    call expect(all(x == [2, 3, 4, 1]), "a result")
  end subroutine

end program
