! Buffers that the library uses out of the compiler's sight. For three ranks; prints what is wrong.
program lifetimes_test
  use own_wrappers
  implicit none
  type(c_ptr) :: world
  integer :: rank, way
  real(c_double), target, asynchronous :: pair(2) = [1, 2]

  if (lc_init(world) /= LC_OK) error stop lc_last_error()
  rank = lc_comm_rank(world)
  call ghost_cells()
  do way = 1, 5
    call ways_to_end(way)
  end do
  call expressions_as_inputs()
  call long_expression()
  call empty_and_unsized(pair)
  call refusal_on_one_rank()
  if (lc_comm_free(world) /= LC_OK) error stop lc_last_error()

contains

  subroutine ghost_cells()
    real(c_double), target :: border(2), blocking(2), wrapped(2)
    real(c_double), target, asynchronous :: started(2)
    type(lc_block) :: sends(1), receives(1)
    type(c_ptr) :: request
    integer :: left, status
    left = modulo(rank - 1, 3)
    border = 7
    sends(1) = lc_block(modulo(rank + 1, 3), 0, c_loc(border), 16)

    blocking = 0
    receives(1) = lc_block(left, 0, c_loc(blocking), 16)
    status = lc_halo(world, sends, receives)
    call expect(blocking(1) + blocking(2) == 14, "the ghost cells of lc_halo")

    started = 0
    status = lc_ihalo(world, sends, [lc_block(left, 0, c_loc(started), 16)], request)
    status = lc_wait(request)
    call expect(started(1) + started(2) == 14, "the ghost cells of lc_ihalo")

    wrapped = 0
    call exchange(world, plan(sends, [lc_block(left, 0, c_loc(wrapped), 16)]))
    call expect(wrapped(1) + wrapped(2) == 14, "the ghost cells of the program's own halo")
  end subroutine

  subroutine ways_to_end(way)
    integer, intent(in) :: way
    real(c_double), asynchronous :: scalar
    real(c_double), target, asynchronous :: in(2), out(2)
    type(c_ptr) :: requests(3)
    integer :: status, done
    scalar = 1
    in = 1
    out = 0
    requests(2) = c_null_ptr
    status = lc_iallreduce(world, scalar, scalar, 1, LC_FLOAT64, LC_SUM, requests(1))
    call start_sum(world, in, out, requests(3))
    done = 0
    if (way == 1) status = lc_wait_all(requests(::2))
    if (way == 2) status = lc_wait_local(requests(3))
    if (way == 3) status = lc_comm_agree(world)
    if (way == 4) status = lc_wait_for(requests(3), 600d0, done)
    do while (way == 5 .and. done == 0)
      status = lc_test(requests(3), done)
    end do
    call expect(scalar + out(1) + out(2) == 9, "the sums after the end of a request")
    call expect(lc_wait_all(requests) == LC_OK, "the end of all requests")
  end subroutine

  ! The other ranks come late, so most of rank 0's inputs are still unread when they vanish.
  subroutine expressions_as_inputs()
    integer, parameter :: steps = 40, n = 999
    real(c_double), allocatable, target, asynchronous :: ones(:), got(:, :, :)
    type(c_ptr), target, asynchronous :: results(steps)
    real(c_double), pointer :: shared(:)
    type(c_ptr) :: requests(7, steps), gate
    integer :: i, status(7)
    allocate(ones(3 * n), got(3 * n, 6, steps))
    ones = 1
    call expect(lc_comm_dup(world, gate) == LC_OK, "dup")
    if (rank /= 0) call expect(lc_barrier(gate) == LC_OK, "the gate")
    do i = 1, steps
      status(1) = lc_iallreduce(world, i * ones, got(:, 1, i), n, LC_FLOAT64, LC_SUM, requests(1, i))
      status(2) = lc_ireduce(world, i * ones, got(:, 2, i), n, LC_FLOAT64, LC_SUM, 0, requests(2, i))
      status(3) = lc_ireduce_scatter(world, i * ones, got(:, 3, i), n, LC_FLOAT64, LC_SUM, requests(3, i))
      status(4) = lc_iallgather(world, 3 * i * ones, got(:, 4, i), n, LC_FLOAT64, requests(4, i))
      status(5) = lc_iallgatherv(world, 3 * i * ones, got(:, 5, i), int([n, 1, 1], c_int64_t), &
          LC_FLOAT64, requests(5, i))
      status(6) = lc_iallreduce(world, i * 1d0, got(1, 6, i), 1, LC_FLOAT64, LC_SUM, requests(6, i))
      status(7) = lc_iallreduce_shared(world, i * ones, results(i), n, LC_FLOAT64, LC_SUM, requests(7, i))
      call expect(all(status == LC_OK), "the starts")
    end do
    if (rank == 0) call expect(lc_barrier(gate) == LC_OK, "the gate")
    do i = 1, steps
      call expect(lc_wait_all(requests(:, i)) == LC_OK, "the waits")
      call c_f_pointer(results(i), shared, [n])
      if (rank == 0) call expect(all(got(:n, :5, i) == 3 * i) .and. got(1, 6, i) == 3 * i .and. &
          all(shared == 3 * i), "the results of expressions")
    end do
    call expect(lc_comm_free(gate) == LC_OK, "free")
  end subroutine

  ! Its first part is read at once, and the rest when it has gone.
  subroutine long_expression()
    real(c_double), allocatable, target, asynchronous :: in(:), out(:)
    type(c_ptr) :: request
    integer :: i, status
    allocate(in(3000000), out(3000000))
    do i = 1, size(in)
      in(i) = i
    end do
    status = lc_iallreduce(world, 2 * in, out, size(in), LC_FLOAT64, LC_SUM, request)
    if (status == LC_OK) status = lc_wait(request)
    call expect(status == LC_OK .and. all(out == 6 * in), "the sum of a long expression")
  end subroutine

  subroutine empty_and_unsized(unsized)
    real(c_double), intent(inout), target, asynchronous :: unsized(0:0, 0:*)
    real(c_double), target, asynchronous :: out(2)
    real(c_double), allocatable, asynchronous :: none(:)
    type(c_ptr) :: request
    integer :: status
    allocate(none(0))
    call expect(lc_allreduce(world, none, out(2:1), 0, LC_FLOAT64, LC_SUM) == LC_OK, "no elements")
    status = lc_iallreduce(world, out(2:1:2), none, 0, LC_FLOAT64, LC_SUM, request)
    call expect(status == LC_OK, "a request of no elements")
    status = lc_wait(request)
    status = lc_iallreduce(world, unsized, unsized, 2, LC_FLOAT64, LC_SUM, request)
    status = lc_wait(request)
    call expect(all(unsized(0, 0:1) == [3, 6]), "a request on an assumed size")
    status = lc_iallreduce(world, out, out, 2.0, LC_FLOAT64, LC_SUM, request)
    call expect(status == LC_ERR_ARGUMENT, "a request with a real count")
  end subroutine

  ! Rank 0's next call must not meet the others' first.
  subroutine refusal_on_one_rank()
    complex(c_double), target, asynchronous :: waves(2)
    real(c_double), target, asynchronous :: plain(2)
    type(c_ptr) :: comm, request
    integer :: status
    call expect(lc_comm_dup(world, comm) == LC_OK, "dup")
    waves = 1
    plain = 1
    if (rank == 0) then
      status = lc_iallreduce(comm, waves%re, waves%re, 2, LC_FLOAT64, LC_SUM, request)
      call expect(status == LC_ERR_ARGUMENT, "the refusal")
    end if
    status = lc_allreduce(comm, plain, plain, 2, LC_FLOAT64, LC_SUM)
    if (status == LC_OK) error stop "WRONG: the calls are out of step"
    call expect(status == LC_ERR_FAILED, "the call after a refusal")
    call expect(lc_barrier(world) == LC_OK, "barrier")
    status = lc_comm_free(comm)
  end subroutine

end program
