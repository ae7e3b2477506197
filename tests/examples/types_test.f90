! Counts and types that come from the arrays, and what is refused. For three ranks.
program types_test
  use checks
  implicit none
  type(c_ptr) :: world
  type(lc_request) :: request
  integer :: rank
  real(c_double) :: pair(2) = [1, 2]

  call ok(lc_init(world))
  rank = lc_comm_rank(world)
  call each_type()
  call each_collective()
  call wrong_outputs()
  call wrong_blocks()
  call empty_and_unsized(pair)
  call refusal_on_one_rank()
  call ok(lc_comm_free(world))

contains

  subroutine each_type()
    real(c_float) :: single
    complex(c_double_complex) :: wave
    complex(c_float_complex) :: short_wave
    integer(c_int64_t) :: long
    integer(c_int16_t) :: shorts(3)
    integer(c_int8_t) :: byte
    integer :: located(2), number
    real(c_double) :: least(2)
    logical :: flags(2)
    call ok(lc_allreduce(world, 1.5, single, LC_SUM))
    call ok(lc_allreduce(world, (1d0, 2d0), wave, LC_SUM))
    call ok(lc_allreduce(world, cmplx(rank, -1), short_wave, LC_AVG))
    call expect(single == 4.5 .and. wave == (3, 6) .and. short_wave == (1, -1), "floats")
    call ok(lc_allreduce(world, 2_c_int64_t**31, long, LC_SUM))
    call ok(lc_allgather(world, int(-rank, c_int16_t), shorts))
    call ok(lc_allreduce(world, -1_c_int8_t, byte, LC_SUM))
    call expect(long == 3 * 2_c_int64_t**31 .and. all(shorts == [0, -1, -2]) .and. byte == -3, "integers")
    call ok(lc_allreduce(world, [rank == 1, .true.], flags, LC_LOGICAL_AND))
    call ok(lc_allreduce(world, [-abs(rank - 1), rank], located, LC_MAXLOC))
    call ok(lc_allreduce(world, [5d0 - rank, 1d0 * rank], least, LC_MINLOC))
    call expect(all(flags .eqv. [.false., .true.]), "logicals")
    call expect(all(located == [0, 1]) .and. all(least == [3, 2]), "pairs")
    call ok(lc_iallreduce(world, rank - 1, LC_MAX, request, type=LC_UINT32))
    call ok(lc_wait(request, number))
    call expect(number == -1, "a type that Fortran lacks")

    call refused(lc_allreduce(world, wave, wave, LC_MAX), "not defined on complex(8)")
    call refused(lc_allreduce(world, byte, byte, LC_MIN), "not defined on integer(1)")
    call refused(lc_allreduce(world, shorts, shorts, LC_SUM), "not defined on integer(2)")
    call refused(lc_allreduce(world, flags, flags, LC_SUM), "not defined on logical(4)")
    call refused(lc_allreduce(world, single, single, LC_MINLOC), "a multiple of 2 elements")
    call refused(lc_iallreduce(world, 1, LC_SUM, request, type=99), "the type is unknown")
  end subroutine

  subroutine each_collective()
    integer :: numbers(6), i
    integer, pointer :: shared(:)
    type(c_ptr) :: result
    call ok(lc_reduce_scatter(world, [(i, i = 1, 6)], numbers(:2), LC_SUM))
    call expect(all(numbers(:2) == 6 * rank + [3, 6]), "reduce_scatter")
    call ok(lc_allgatherv(world, [(rank, i = 0, rank)], numbers, int([1, 2, 3], c_int64_t)))
    call expect(all(numbers == [0, 1, 1, 2, 2, 2]), "allgatherv")
    block
      integer(c_int64_t), parameter :: counts(3) = [1, 2, 3]
      complex(c_double) :: waves(6)
      integer(c_int16_t) :: shorts(6)
      call ok(lc_iallgatherv(world, [(cmplx(rank, -1, c_double), i = 0, rank)], counts, request))
      call ok(lc_wait(request, waves))
      call ok(lc_allgatherv(world, [(int(rank, c_int16_t), i = 0, rank)], shorts, counts))
      call expect(all(waves == cmplx(numbers, -1)) .and. all(shorts == numbers), "types that C lacks")
      do i = 1, 2
        call ok(lc_allgatherv(world, [rank, rank, rank], numbers, counts, LC_INT32))
      end do
    end block
    call ok(lc_allreduce_shared(world, numbers, result, LC_SUM))
    call c_f_pointer(result, shared, [6])
    call expect(all(shared == 3 * numbers), "allreduce_shared")
    call ok(lc_ireduce(world, rank, LC_SUM, 1, request))
    if (rank == 1) call ok(lc_wait(request, i))
    call ok(lc_wait(request))
    call expect(rank /= 1 .or. i == 3, "reduce")

    call refused(lc_allreduce(world, numbers(:2), numbers(4:), LC_SUM), "must have 2 elements, but has 3")
    call refused(lc_reduce_scatter(world, numbers(:4), i, LC_SUM), "a multiple of 3 elements")
    call refused(lc_allgatherv(world, i, numbers, int([2, 2, 2], c_int64_t)), "the input must have 2")
    call refused(lc_allgatherv(world, i, numbers, int([1, 1], c_int64_t)), "one count for each rank")
  end subroutine

  ! None of these loses the result, or writes anything.
  subroutine wrong_outputs()
    type(lc_request) :: requests(2)
    real(c_double) :: x(3)
    integer(c_int64_t) :: longs(2)
    type(c_ptr) :: result
    integer :: done
    x = 0
    longs = 0
    call ok(lc_iallreduce(world, pair, LC_SUM, requests(1)))
    call ok(lc_ibarrier(world, requests(2)))
    call refused(lc_wait(requests(1), x), "lc_wait: the output must have 2 elements, but has 3")
    call refused(lc_wait_local(requests(1), x(1)), "must have 2 elements, but has 1")
    call refused(lc_test(requests(1), done, longs), "must be real(8), but is integer(8)")
    call refused(lc_wait(requests(1), result), "must be real(8), but is type(c_ptr)")
    call refused(lc_wait_all(requests, x(:2), x(3)), "request 2: a barrier has no output")
    call refused(lc_wait_all(requests(:1), x(:2), x(3)), "more outputs than requests")
    call refused(lc_wait_local(requests(1)), "lc_wait(request, x)")
    call refused(lc_wait_for(requests(1), 600d0, done), "lc_wait(request, x)")
    call refused(lc_wait_all(requests), "lc_wait(request, x)")
    call expect(all(x == 0) .and. all(longs == 0) .and. done == 0, "a refused wait wrote")
    call expect(lc_wait_local(requests(1), x(:2)) == LC_READY, "the wait after the refusals")
    call expect(all(x == [3, 6, 0]), "the result after the refusals")
    call refused(lc_wait(requests(1), x(:2)), "end it with lc_wait(request)")
    call ok(lc_wait(requests(1)))
    call refused(lc_wait(requests(1), x(:2)), "has ended or was never started")
    call ok(lc_wait_all(requests))
  end subroutine

  subroutine wrong_blocks()
    call refused(send(lc_block(rank, 0, 1)), "the input must have 1 elements, but has 2")
    call refused(send(lc_block(rank, 0, 2, first=2)), "at least 3 elements, but has 2")
    call refused(send(lc_block(rank, 0, 1, first=0)), "counts from 1")
    call refused(send(lc_block(rank, 0, -1)), "is negative")
    call refused(send(lc_block(rank, 0, 1, first=huge(0_c_int64_t))), "too large")
  end subroutine

  integer function send(block)
    type(lc_block), intent(in) :: block
    send = lc_ihalo(world, pair, [block], [lc_block ::], request)
  end function

  subroutine empty_and_unsized(unsized)
    real(c_double), intent(inout) :: unsized(0:0, 0:*)
    real(c_double), allocatable :: none(:)
    real(c_double) :: out(2)
    allocate(none(0))
    call ok(lc_allreduce(world, none, out(2:1), LC_SUM))
    call ok(lc_allreduce(world, 2 * none, none, LC_SUM))
    call ok(lc_allgather(world, out(2:size(none)), none))
    call ok(lc_iallgatherv(world, [real(c_double) ::], int([0, 0, 0], c_int64_t), request))
    call ok(lc_wait(request, none))
    call ok(lc_iallreduce(world, none, LC_SUM, request))
    call ok(lc_wait(request, out(2:0)))
    call ok(lc_allgatherv(world, 2 * unsized(0, :rank / 2 * 2 - 1), out, int([0, 0, 2], c_int64_t)))
    call expect(all(out == [2, 4]), "empty expressions among the blocks")
    call ok(lc_halo(world, 2 * none, none, [lc_block(rank, 0, 0)], [lc_block(rank, 0, 0)]))
    call refused(lc_allreduce(world, unsized, unsized, LC_SUM), "pass a section")
    call ok(lc_allreduce(world, unsized, unsized, 2, LC_FLOAT64, LC_SUM))
    call expect(all(unsized(0, 0:1) == [3, 6]), "an assumed size with a count")
  end subroutine

  ! Rank 0's next call must not meet the others' first.
  subroutine refusal_on_one_rank()
    type(c_ptr) :: comm
    integer :: status
    call ok(lc_comm_dup(world, comm))
    if (rank == 0) call refused(lc_allreduce(comm, [1d0], pair, LC_SUM), "the output must have 1")
    call expect(lc_allreduce(comm, pair, pair, LC_SUM) == LC_ERR_FAILED, "the call after a refusal")
    call ok(lc_barrier(world))
    status = lc_comm_free(comm)
  end subroutine

end program
