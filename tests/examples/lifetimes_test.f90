! No array is used after the call that was given it, however a request ends. For three ranks.
program lifetimes_test
  use checks
  implicit none
  type(c_ptr) :: world, gate
  integer :: rank, way

  call ok(lc_init(world))
  call ok(lc_comm_dup(world, gate))
  rank = lc_comm_rank(world)
  call ghost_cells()
  do way = 1, 9
    call ways_to_end(way, 2)
    call ways_to_end(way, 70000)
  end do
  call pending_names_nothing()
  call queued_inputs()
  call long_expression()
  call library_buffers()
  call outputs_over_open_inputs()
  call pending_keeps_a_shared_result()
  call failure()
  call ok(lc_comm_free(gate))
  call ok(lc_comm_free(world))

contains

  function to_right(count)
    integer, intent(in) :: count
    type(lc_block) :: to_right(1)
    to_right = lc_block(modulo(rank + 1, 3), 0, count)
  end function

  function from_left(count)
    integer, intent(in) :: count
    type(lc_block) :: from_left(1)
    from_left = lc_block(modulo(rank - 1, 3), 0, count)
  end function

  ! The optimiser must not go on with the values from before the call.
  subroutine ghost_cells()
    real(c_double) :: border(3), ghosts(3)
    border = 7
    ghosts = 0
    call ok(lc_halo(world, border, ghosts, to_right(3), from_left(3)))
    call expect(ghosts(1) + ghosts(2) + ghosts(3) == 21, "the ghost cells of lc_halo")
  end subroutine

  ! Each start gets a copy that is gone before the wait, which gets another.
  subroutine ways_to_end(way, n)
    integer, intent(in) :: way, n
    type atom
      real(c_double) :: force = 1, ghost = 5, mass = 100
    end type
    type(atom), allocatable :: atoms(:)
    type(lc_request) :: requests(3)
    allocate(atoms(n))
    call ok(lc_iallreduce(world, atoms%force, LC_SUM, requests(1)))
    call ok(lc_ihalo(world, atoms%ghost, to_right(n), from_left(n), requests(3)))
    atoms%force = 0
    atoms%ghost = 0
    if (way == 8) call ok(lc_comm_agree(world))
    if (way == 9) then
      call ok(lc_wait(requests(3), atoms%ghost))
      call ok(lc_wait_all(requests(::2), atoms%force))
    else
      call end_by(way, requests(1), atoms%force)
      call end_by(way, requests(3), atoms%ghost)
    end if
    call expect(all(atoms%force == 3 .and. atoms%ghost == 5 .and. atoms%mass == 100), "an output")
    atoms = atom()
    call ok(lc_wait_all(requests))
    call expect(all(atoms%force == 1 .and. atoms%ghost == 5), "an output was written again")
  end subroutine

  subroutine end_by(way, request, x)
    integer, intent(in) :: way
    type(lc_request), intent(inout) :: request
    real(c_double), intent(inout) :: x(:)
    integer :: done
    done = 0
    do while (done == 0)
      select case (way)
      case (1)
        call ok(lc_test(request, done, x))
      case (2)
        call ok(lc_wait_for(request, 1d-4, done, x))
      case (3)
        done = ready(lc_wait_local(request, x))
      case (4)
        done = ready(lc_test_local(request, x))
      case (5)
        done = ready(lc_wait_local_for(request, 1d-4, x))
      case (6)
        call ok(lc_wait(request, x(size(x):1:-1)))
        done = 1
      case default
        call ok(lc_wait(request, x))
        done = 1
      end select
    end do
  end subroutine

  integer function ready(status)
    integer, intent(in) :: status
    call expect(status == LC_READY .or. status == LC_PENDING, "local completion")
    ready = merge(1, 0, status == LC_READY)
  end function

  subroutine pending_names_nothing()
    real(c_double), volatile :: early(5000), late(5000)
    type(lc_request) :: request
    integer :: done(2)
    early = 1
    if (rank /= 0) call ok(lc_barrier(gate))
    call ok(lc_iallreduce(world, early, LC_SUM, request))
    if (rank == 0) then
      call ok(lc_test(request, done(1), early))
      call ok(lc_wait_for(request, 1d-3, done(2), early))
      call expect(all(done == 0), "done before the others have come")
      call expect(lc_test_local(request, early) == LC_PENDING, "test_local")
      call expect(lc_wait_local_for(request, 1d-3, early) == LC_PENDING, "wait_local_for")
      call ok(lc_barrier(gate))
    end if
    call ok(lc_wait(request, late))
    call expect(all(early == 1 .and. late == 3), "the array of a call that was not done")
  end subroutine

  ! The other ranks come late, so most of rank 0's inputs are still unread when they change.
  subroutine queued_inputs()
    integer, parameter :: steps = 40, n = 999
    real(c_double) :: x(3 * n), got(3 * n, 7)
    real(c_double), pointer :: shared(:)
    type(lc_request) :: requests(8, steps)
    type(c_ptr) :: result
    integer :: i
    if (rank /= 0) call ok(lc_barrier(gate))
    do i = 1, steps
      x = 3 * i
      call ok(lc_iallreduce(world, x / 3, LC_SUM, requests(1, i)))
      call ok(lc_ireduce(world, x, LC_MAX, 0, requests(2, i)))
      call ok(lc_ireduce_scatter(world, [x, x, x], LC_AVG, requests(3, i)))
      call ok(lc_iallgather(world, x(::3), requests(4, i)))
      call ok(lc_iallgatherv(world, x(:n), int([n, n, n], c_int64_t), requests(5, i)))
      call ok(lc_ibroadcast(world, x, 0, requests(6, i)))
      call ok(lc_ihalo(world, x, [to_right(n), to_right(2 * n)], &
          [from_left(n), from_left(2 * n)], requests(7, i)))
      call ok(lc_iallreduce_shared(world, x, LC_AVG, requests(8, i)))
      x = -1
    end do
    if (rank == 0) call ok(lc_barrier(gate))
    do i = 1, steps
      got = 0
      if (rank /= 0) got(:, 2) = 3 * i
      call ok(lc_wait_all(requests(:7, i), got(:, 1), got(:, 2), got(:, 3), got(:, 4), &
          got(:, 5), got(:, 6), got(:, 7)))
      call ok(lc_wait(requests(8, i), result))
      call c_f_pointer(result, shared, [3 * n])
      call expect(all(got == 3 * i) .and. all(shared == 3 * i), "the results of queued inputs")
      call ok(lc_release(world, result))
    end do
  end subroutine

  ! Its first part is read at once, and the rest when it has gone. Ranks that test it first have
  ! some of the output before they name its array.
  subroutine long_expression()
    real(c_double), allocatable :: in(:), out(:)
    type(lc_request) :: request
    integer :: i, done
    allocate(in(3000000), out(3000000))
    do i = 1, size(in)
      in(i) = i
    end do
    call ok(lc_iallreduce(world, 2 * in, LC_SUM, request))
    call ok(lc_wait_for(request, rank * 2d-2, done, out))
    if (done == 0) call ok(lc_wait(request, out))
    call expect(all(out == 6 * in), "the sum of a long expression")
  end subroutine

  subroutine library_buffers()
    integer, parameter :: n = 100000
    real(c_double), pointer :: grid(:, :)
    type(c_ptr) :: buffer
    type(lc_request) :: requests(21)
    integer :: i
    call ok(lc_alloc(world, 2 * n * 8, buffer))
    call c_f_pointer(buffer, grid, [n, 2])

    ! Even a request that is queued has the input of its start.
    grid = 1
    if (rank /= 0) call ok(lc_barrier(gate))
    do i = 2, 21
      call ok(lc_ibarrier(world, requests(i)))
    end do
    call ok(lc_iallreduce(world, grid, LC_SUM, requests(1)))
    if (rank == 0) grid = 5
    if (rank == 0) call ok(lc_barrier(gate))
    call ok(lc_wait_all(requests, grid))
    call expect(all(grid == 3), "a library buffer was read after its start")

    grid(:, 1) = 7
    grid(:, 2) = 1
    call ok(lc_iallreduce(world, grid(:, 1), LC_SUM, requests(1)))
    call ok(lc_iallreduce(world, grid(:, 2), LC_SUM, requests(2)))
    call ok(lc_wait_all(requests, grid(:, 2), grid(:, 1)))
    call expect(all(grid(:, 2) == 21 .and. grid(:, 1) == 3), "outputs over each other's inputs")

    call ok(lc_ibroadcast(world, grid, 0, requests(1)))
    call ok(lc_wait(requests(1), grid(:, 2:1:-1)))
    call expect(all(grid(:, 1) == 21 .and. grid(:, 2) == 3), "a root's output over its input")
    call ok(lc_free(world, buffer))
  end subroutine

  subroutine outputs_over_open_inputs()
    integer, parameter :: n = 100000
    real(c_double), pointer :: grid(:, :)
    type cell
      real(c_double) :: density, charge
    end type
    type(cell), pointer :: cells(:)
    type(c_ptr) :: buffer, of_c
    type(lc_request) :: requests(2)
    real(c_double) :: x
    interface
      integer(c_int) function iallreduce_of_c(comm, in, out, count, type, op, request) &
          bind(c, name="lc_iallreduce")
        import
        type(c_ptr), value :: comm, in, out
        integer(c_int64_t), value :: count
        integer(c_int), value :: type, op
        type(c_ptr) :: request
      end function
      integer(c_int) function wait_of_c(request) bind(c, name="lc_wait")
        import
        type(c_ptr) :: request
      end function
    end interface
    call ok(lc_alloc(world, 2 * n * 8, buffer))
    call c_f_pointer(buffer, grid, [n, 2])
    grid(:, 1) = 7
    grid(:, 2) = 1
    call ok(lc_iallreduce(world, grid(:, 1), LC_SUM, requests(1)))
    call ok(lc_iallreduce(gate, grid(:, 2), LC_SUM, requests(2)))
    call ok(lc_wait_all(requests, grid(:, 2), grid(:, 1)))
    call expect(all(grid(:, 2) == 21 .and. grid(:, 1) == 3), "inputs of two communicators")

    ! Rank 1 shares its node, so the input of its request of C is read in place.
    call ok(lc_iallreduce(world, 1d0, LC_SUM, requests(1)))
    if (rank /= 1) call ok(lc_barrier(gate))
    call ok(iallreduce_of_c(world, c_loc(grid(1, 2)), buffer, int(n, 8), LC_FLOAT64, LC_SUM, of_c))
    if (rank == 1) then
      call expect(lc_wait(requests(1), grid(n, 2)) == LC_ERR_ARGUMENT, "an input still in use")
      call ok(lc_barrier(gate))
    end if
    call ok(lc_wait(requests(1), x))
    call ok(wait_of_c(of_c))
    call expect(x == 3 .and. all(grid(:, 1) == 63), "the sums after a refused output")

    ! GFortran writes its copy of a component back after the wait, into the second sum's input.
    call c_f_pointer(buffer, cells, [n])
    grid = 1
    call ok(lc_iallreduce(world, cells%charge, LC_SUM, requests(1)))
    if (rank /= 1) call ok(lc_barrier(gate))
    call ok(lc_iallreduce(world, grid, LC_SUM, requests(2)))
    if (rank == 1) call ok(lc_wait(requests(1), cells%density))
    if (rank == 1) call ok(lc_barrier(gate))
    if (rank /= 1) call ok(lc_wait(requests(1), cells%density))
    call ok(lc_wait(requests(2), grid))
    call expect(all(grid == 3), "an input under an output that is a component")
    call ok(lc_free(world, buffer))
  end subroutine

  subroutine pending_keeps_a_shared_result()
    type(c_ptr) :: held, result
    type(lc_request) :: request
    integer :: done
    call ok(lc_allreduce_shared(world, 1d0, held, LC_SUM))
    result = held
    if (rank /= 0) call ok(lc_barrier(gate))
    call ok(lc_iallreduce_shared(world, 1d0, LC_SUM, request))
    if (rank == 0) then
      call ok(lc_test(request, done, result))
      call ok(lc_wait_for(request, 1d-3, done, result))
      call expect(lc_test_local(request, result) == LC_PENDING, "test_local")
      call expect(lc_wait_local_for(request, 1d-3, result) == LC_PENDING, "wait_local_for")
      call expect(c_associated(result, held), "a pending request changed the pointer")
      call ok(lc_barrier(gate))
    end if
    call ok(lc_wait(request, result))
    call ok(lc_release(world, held))
    call ok(lc_release(world, result))
  end subroutine

  ! A failure frees its request, named or not, and takes nothing from one that had succeeded.
  subroutine failure()
    type(c_ptr) :: comm
    type(lc_request) :: requests(3)
    real(c_double) :: x
    integer :: status
    call ok(lc_comm_dup(world, comm))
    call ok(lc_iallreduce(comm, 1d0, LC_SUM, requests(1)))
    call ok(lc_comm_agree(comm))
    call ok(lc_barrier(gate))
    call ok(lc_iallreduce(comm, 1d0, merge(LC_SUM, LC_MAX, rank == 0), requests(2)))
    call ok(lc_iallreduce(comm, 1d0, LC_SUM, requests(3)))
    call expect(lc_wait(requests(2), x) == LC_ERR_FAILED, "a mismatch")
    call expect(lc_wait_all(requests) == LC_ERR_FAILED, "the failure among several")
    call expect(.not. c_associated(requests(2)%handle), "a failed request was left open")
    call expect(.not. c_associated(requests(3)%handle), "an unnamed one was left open")
    call ok(lc_barrier(gate))
    status = lc_comm_free(comm)
    call ok(lc_wait(requests(1), x))
    call expect(x == 3, "the sum from before the failure")
  end subroutine

end program
