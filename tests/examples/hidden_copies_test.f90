! Buffers where the module cannot tell what the compiler has passed from a variable. For three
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
  complex(c_double) :: row(1, 2) = (1, 2)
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

  status = lc_allreduce(world, transpose(row(1:1:2, :)%im), plain, 2, LC_FLOAT64, LC_SUM)
  if (status == LC_OK .and. any(plain /= 6)) print *, "summed the wrong part"
  if (lc_comm_free(world) /= LC_OK) error stop lc_last_error()

contains

  function from_0() result(view)
    real(c_double), pointer :: view(:)
    view(0:) => plain
  end function

end program
