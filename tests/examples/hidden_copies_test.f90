! Outputs of requests where the module cannot tell the compiler's copy from a variable. For three
! ranks; prints what went wrong.
program hidden_copies_test
  use own_wrappers
  implicit none
  type atom
    real(c_double) :: mass = -1, charge = -1
  end type
  ! Short enough for the copy to be on the stack, where a late write to it harms nothing.
  type(atom), target, asynchronous :: atoms(2)
  real(c_double), target, asynchronous :: ones(2) = 1, plain(2) = -1
  complex(c_double) :: square(2, 2) = reshape([1, 2, 3, 4], [2, 2]), sums(2, 2)
  type(c_ptr) :: world, request
  integer :: status

  if (lc_init(world) /= LC_OK) error stop lc_last_error()
  call start_sum(world, ones, atoms%charge, request)
  status = lc_wait(request)
  if (status == LC_OK .and. any(atoms%charge /= 3)) print *, "lost through a wrapper"

  status = lc_iallreduce(world, ones, from_0(), 2, LC_FLOAT64, LC_SUM, request)
  if (status == LC_OK) status = lc_wait(request)
  if (status == LC_ERR_ARGUMENT) print *, "refused for its bounds"
  if (status == LC_OK .and. any(plain /= 3)) error stop "a wrong sum"

  status = lc_allreduce(world, transpose(square), sums, 8, LC_FLOAT64, LC_SUM)
  if (status == LC_ERR_ARGUMENT) print *, "refused for its order"
  if (status == LC_OK .and. any(sums /= 3 * transpose(square))) error stop "a wrong sum"
  if (lc_comm_free(world) /= LC_OK) error stop lc_last_error()

contains

  function from_0() result(view)
    real(c_double), pointer :: view(:)
    view(0:) => plain
  end function

end program
