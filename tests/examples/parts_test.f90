! Matrices that GFortran passes just as it does their transposed parts. For three ranks.
program parts_test
  use latecomer
  use latecomer_arguments, only: is_gfortran
  implicit none
  type atom
    real(c_double) :: mass = 1, charge = 2
  end type
  type(atom) :: one_atom(1, 1)
  complex(c_double) :: one(1, 1) = (1, 2), row(1, 3) = (1, 2), wide(2, 3), sums(3, 2)
  real(c_double) :: got(6)
  integer(c_int64_t) :: counts(3) = [2, 0, 2]
  type(c_ptr) :: world
  integer :: i

  if (lc_init(world) /= LC_OK) error stop lc_last_error()
  if (is_gfortran) then
    call refused(lc_allreduce(world, transpose(one_atom%charge), got, 1, LC_FLOAT64, LC_SUM))
    call refused(lc_allreduce(world, transpose(one%im), got, 1, LC_FLOAT64, LC_SUM))
    call refused(lc_allreduce(world, transpose(one%im), got(:1), LC_SUM))
    call refused(lc_allgather(world, transpose(one%im), got, 1, LC_FLOAT64))
    call refused(lc_allgatherv(world, transpose(one%im), got, [1_8, 1_8, 1_8], LC_FLOAT64))
  end if

  call gives([3, 6], lc_allreduce(world, one_atom, got, 2, LC_FLOAT64, LC_SUM))
  call gives([3, 6], lc_allreduce(world, one, got, 2, LC_FLOAT64, LC_SUM))
  call gives([6], lc_allreduce(world, one_atom%charge, got, 1, LC_FLOAT64, LC_SUM))
  call gives([1, 2, 1, 2], lc_allgatherv(world, one, got, counts, LC_FLOAT64))
  call gives([3, 6, 3, 6, 3, 6], lc_allreduce(world, row(1:1:2, :), got, 6, LC_FLOAT64, LC_SUM))
  call gives([3, 6], lc_allreduce(world, row(1, :), got, 2, LC_FLOAT64, LC_SUM))
  call gives([3, 6], lc_reduce_scatter(world, transpose(row), got, 2, LC_FLOAT64, LC_SUM))

  wide = reshape([(cmplx(i, -i, c_double), i = 1, 6)], shape(wide))
  if (lc_allreduce(world, transpose(wide), sums, 12, LC_FLOAT64, LC_SUM) /= LC_OK) &
      error stop lc_last_error()
  if (any(sums /= 3 * transpose(wide))) error stop "a wrong order"
  call with_a_bound_of_minus_1()
  if (lc_comm_free(world) /= LC_OK) error stop lc_last_error()

contains

  ! An array of assumed size ends at -1 too.
  subroutine with_a_bound_of_minus_1()
    real(c_double) :: ghosts(-2:-1, 3)
    type(atom), target :: atoms(-2:-1, 3)
    complex(c_double) :: edge(-1:-1, 3) = (1, 2)
    ghosts = reshape([1, 2, 3, 4, 5, 6], shape(ghosts))
    call gives([1, 3, 5, 2], lc_allreduce(world, transpose(ghosts), got, 4, LC_FLOAT64, LC_MAX))
    call gives([1, 3, 5, 2, 4, 6], lc_allreduce(world, transpose(ghosts), got, LC_MAX))
    call of_assumed_size(ghosts)
    call gives([2, 2], lc_allreduce(world, charges_of(atoms(:, 1)), got, 2, LC_FLOAT64, LC_MAX))
    if (.not. is_gfortran) return
    call refused(lc_allreduce(world, transpose(atoms%charge), got, 6, LC_FLOAT64, LC_SUM))
    call refused(lc_allreduce(world, transpose(edge%im), got, 3, LC_FLOAT64, LC_SUM))
  end subroutine

  function charges_of(atoms) result(charges)
    type(atom), intent(in), target :: atoms(:)
    real(c_double), pointer :: charges(:)
    charges(-2:) => atoms%charge
  end function

  subroutine of_assumed_size(x)
    real(c_double), intent(in) :: x(2, -2:*)
    call gives([1, 2, 3, 4, 5, 6], lc_allreduce(world, x, got, 6, LC_FLOAT64, LC_MAX))
  end subroutine

  subroutine refused(status)
    integer, intent(in) :: status
    if (status /= LC_ERR_ARGUMENT) error stop "the whole was taken for its part"
  end subroutine

  subroutine gives(expected, status)
    integer, intent(in) :: expected(:), status
    if (status /= LC_OK) error stop lc_last_error()
    if (any(got(:size(expected)) /= expected)) error stop "a wrong result"
    got = 0
  end subroutine

end program
