! The end of an MD step in Fortran, as in move 3 of docs/md-loop.md. It prints what md_loop.c does.
!   gfortran PREFIX/include/latecomer/latecomer.f90 md_loop.f90 -llatecomer
program md_loop
  use latecomer
  implicit none
  integer, parameter :: steps = 5, ghost_count = 256, grid_count = 65536
  integer, parameter :: leftwards = 0, rightwards = 1

  ! Ranks form a ring. Column 1 is the left side, and 2 the right.
  real(c_double) :: border(ghost_count, 2), ghosts(ghost_count, 2)
  real(c_double) :: energy
  real(c_double), pointer :: grid(:), total(:)
  real(c_double) :: state  ! Stands in for the atoms.
  type(c_ptr) :: comm, buffer, result
  type(lc_request) :: requests(3)
  type(lc_block) :: sends(2), receives(2)
  integer :: rank, left, right, step

  call check(lc_init(comm))
  rank = lc_comm_rank(comm)
  left = modulo(rank - 1, lc_comm_size(comm))
  right = modulo(rank + 1, lc_comm_size(comm))
  sends = [lc_block(left, leftwards, ghost_count), lc_block(right, rightwards, ghost_count)]
  receives = [lc_block(left, rightwards, ghost_count), lc_block(right, leftwards, ghost_count)]
  call check(lc_alloc(comm, grid_count * c_sizeof(state), buffer))
  call c_f_pointer(buffer, grid, [grid_count])

  state = 1d0 / (rank + 3)
  do step = 1, steps
    call compute()
    call check(lc_ihalo(comm, border, sends, receives, requests(1)))
    call check(lc_iallreduce(comm, energy, LC_SUM, requests(2)))
    call check(lc_iallreduce_shared(comm, grid, LC_SUM, requests(3)))
    call check(lc_wait(requests(3), result))
    call check(lc_wait_all(requests(:2), ghosts, energy))
    call c_f_pointer(result, total, [grid_count])
    state = (((ghosts(2, 1) + 2 * ghosts(2, 2)) + total(1)) + total(grid_count)) / (1 + energy)
    call check(lc_release(comm, result))
  end do
  if (rank == 0) print "(a, es25.17)", "final state", state
  call check(lc_free(comm, buffer))
  call check(lc_comm_free(comm))

contains

  subroutine compute()
    integer :: i
    border(:, 1) = [(state + i, i = 0, ghost_count - 1)]
    border(:, 2) = [(state - i, i = 0, ghost_count - 1)]
    grid = [(state / i, i = 1, grid_count)]
    energy = state * state
  end subroutine

  subroutine check(status)
    integer, intent(in) :: status
    if (status /= LC_OK) error stop lc_last_error()
  end subroutine

end program
