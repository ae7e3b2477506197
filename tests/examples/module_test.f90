! The calls that are as in C, and every layout that they share with it. For three ranks.
program module_test
  use checks
  implicit none
  real(c_double) :: x, many(6), own(2)
  integer :: numbers(6), done, rank
  type(c_ptr) :: world, comm, result
  type(lc_request) :: request
  type(lc_failure) :: failure
  type(lc_checkpoint) :: checkpoint
  type(lc_part), pointer :: parts(:)
  integer(c_int), pointer :: blamed(:), saved(:)
  real(c_double), pointer :: shared

  call expect(lc_init(world, lc_config(deadline_s=600)) == LC_OK, "init")
  call expect(lc_comm_dup(world, comm) == LC_OK, "dup")
  rank = lc_comm_rank(comm)
  call expect(lc_status_name(LC_PENDING) == "LC_PENDING", "status_name")
  call expect(len(lc_version()) > 0, "version")
  call expect(len(lc_comm_transport(comm)) > 0, "transport")
  call expect(lc_comm_job_rank(comm, 2) == 2, "job rank")
  call expect(lc_comm_job_rank(comm, 3) == -1, "no job rank")
  call expect(len(lc_comm_host(comm, 2)) > 0, "host")
  call expect(len(lc_comm_host(comm, 3)) == 0, "no host")

  many(1:3) = [1d100, 1d0, -1d100]
  x = many(rank + 1)
  call expect(lc_allreduce_shared(comm, x, result, 1, LC_FLOAT64, LC_SUM) == LC_OK, "shared")
  call c_f_pointer(result, shared)
  call expect(lc_allreduce(comm, x, x, 1_c_int64_t, LC_FLOAT64, LC_SUM) == LC_OK, "allreduce")
  call expect(x == 1 .and. shared == 1, "the exact sum")

  many = [1d100, 1d0, -1d100, 1d0, 2d0, 3d0]
  call expect(lc_sum_terms(comm, many(:3 * min(rank, 1)), x) == LC_OK, "sum_terms")
  call expect(x == 2, "the exact sum of the terms")
  call expect(lc_isum_terms(comm, many(6:1:-1), 2, request) == LC_OK, "isum_terms")
  call expect(lc_wait(request, own) == LC_OK, "its wait")
  call expect(all(own == [18, 3]), "its two sums")
  call refused(lc_sum_terms(comm, many(:5), own), "must be a multiple")
  call expect(lc_sum_terms(comm, reshape(many(:6), [3, 2]), own) == LC_OK, "a sum of each column")
  call expect(lc_sum_terms(comm, reshape(many(:6), [2, 3]), x) == LC_OK, "a sum of a matrix")
  call refused(lc_sum_terms(comm, reshape(many(:6), [2, 3]), own), "in(n, k) gives out(k)")
  call refused(lc_isum_terms(comm, reshape(many(:6), [2, 1, 3]), 2, request), "in(n, k) gives out(k)")
  call refused(lc_sum_terms(comm, [1, 2], done), "must be real")

  many = [1, 2, 3, 4, 5, 6]
  call expect(lc_reduce_scatter(comm, many, own, 2, LC_FLOAT64, LC_SUM) == LC_OK, "reduce_scatter")
  call expect(all(own == 3 * many(2 * rank + 1:2 * rank + 2)), "its block")
  call expect(lc_reduce(comm, rank, done, 1, LC_INT32, LC_MAX, 1) == LC_OK, "reduce")
  call expect(rank /= 1 .or. done == 2, "its maximum")
  call expect(lc_allgather(comm, [rank, 7], numbers, 2, LC_INT32) == LC_OK, "allgather")
  call expect(all(numbers == [0, 7, 1, 7, 2, 7]), "its blocks")
  call expect(lc_allgatherv(comm, [rank, rank, rank], numbers, int([1, 2, 3], c_int64_t), LC_INT32) &
      == LC_OK, "allgatherv")
  call expect(all(numbers == [0, 1, 1, 2, 2, 2]), "its unequal blocks")
  call move_blocks()
  call check_bounded_halos()
  call ok(lc_save(comm, many))
  call ok(lc_save(comm, failure, c_sizeof(failure)))
  call refused(lc_save(comm, x, 9.0), "no integer")
  call ok(lc_isave(comm, numbers(rank + 1::2), request))
  call ok(lc_wait(request))
  call ok(lc_restore(comm))
  call ok(lc_irestore(comm, request))
  call ok(lc_wait(request))
  call ok(lc_restored(comm, checkpoint))
  call c_f_pointer(checkpoint%parts, parts, [checkpoint%part_count])
  call expect(checkpoint%ranks == 3 .and. size(parts) == 1 .and. parts(1)%rank == rank, "its part")
  call c_f_pointer(parts(1)%data, saved, [parts(1)%bytes / 4])
  call expect(size(saved) == size(numbers(rank + 1::2)), "its size")
  call expect(all(saved == numbers(rank + 1::2)), "its numbers")
  call expect(lc_status_name(LC_ERR_CHECKPOINT_LOST) == "LC_ERR_CHECKPOINT_LOST", "the last status")
  block
    type(c_ptr) :: alone
    type(lc_request) :: both(2)
    integer(c_int16_t) :: short
    logical :: told
    call ok(lc_comm_split(comm, rank, 0, alone))
    call ok(lc_iallreduce(alone, x, LC_SUM, both(1)))
    call ok(lc_irestore(alone, both(2)))
    call ok(lc_allreduce(comm, lc_wait_all(both) == LC_ERR_CHECKPOINT_LOST, told, LC_LOGICAL_OR))
    call expect(told, "a loss beside an output that is not named, on a rank that lacks a part")
    call ok(lc_wait_all(both, x))
    call ok(lc_comm_free(alone))
    short = int(rank, c_int16_t)
    if (rank == 1) call ok(lc_broadcast(comm, short, 1))
    if (rank /= 1) call ok(lc_broadcast(comm, short, 1, LC_INT16, 1))
    call expect(short == 1, "a short integer, as C names it")
  end block
  x = rank
  call expect(lc_broadcast(comm, x, 1, LC_FLOAT64, 2) == LC_OK, "broadcast")
  call expect(x == 2, "its value")
  call expect(lc_ibarrier(comm, request) == LC_OK, "ibarrier")
  call expect(lc_wait_for(request, 600d0, done) == LC_OK, "wait_for")
  call expect(done == 1 .and. .not. c_associated(request%handle), "its end")

  call expect(lc_allreduce(comm, many(3), own(1), 2, LC_FLOAT64, LC_SUM) == LC_OK, "first elements")
  call expect(all(own == [9, 12]), "the sums from there on")
  call expect(lc_allreduce(comm, x, x, 1.0, LC_FLOAT64, LC_SUM) == LC_ERR_ARGUMENT, "a real count")
  call expect(lc_barrier(comm) == LC_OK, "barrier")
  call expect(lc_barrier(world) == LC_OK, "barrier")
  if (rank == 2) call expect(lc_comm_abort(comm) == LC_OK, "abort")
  call expect(lc_barrier(comm) == LC_ERR_FAILED, "the failure")
  call expect(index(lc_last_error(), "aborted by rank 2") > 0, "its text")
  call expect(lc_comm_failure(comm, failure) == LC_OK, "comm_failure")
  call c_f_pointer(failure%ranks, blamed, [failure%rank_count])
  call expect(failure%cause == LC_CAUSE_ABORTED .and. all(blamed == [2]), "its fields")
  call expect(lc_comm_free(comm) == LC_OK, "free")
  call expect(lc_comm_free(world) == LC_OK, "free")

contains

  ! Complex numbers travel as two of C's elements.
  subroutine move_blocks()
    integer(c_int64_t), parameter :: counts(3) = [0, 1, 2]
    complex(c_double_complex) :: in(3), out(6), none(0)
    integer :: form
    in = cmplx(rank, [0, 1, 2], c_double_complex)
    do form = 1, 2
      if (form == 1) call ok(lc_alltoall(comm, in, out(::2)))
      if (form == 2) call ok(lc_ialltoall(comm, in, request))
      if (form == 2) call ok(lc_wait(request, out(::2)))
      call expect(all(out(::2) == cmplx([0, 1, 2], rank)), "alltoall")
      if (form == 1) call ok(lc_alltoallv(comm, in, counts, out(:3 * rank), 0 * counts + rank))
      if (form == 2) call ok(lc_ialltoallv(comm, in, counts, 0 * counts + rank, request))
      if (form == 2) call ok(lc_wait(request, out(:3 * rank)))
      call expect(rank /= 2 .or. all(out == cmplx([0, 0, 1, 1, 2, 2], [1, 2, 1, 2, 1, 2])), &
          "alltoallv")
      if (form == 1) call ok(lc_gather(comm, in(2:), out, 1))
      if (form == 2) call ok(lc_igather(comm, in(:2), 1, request))
      if (form == 2) call ok(lc_wait(request, out))
      call expect(rank /= 1 .or. all(out(::2) == cmplx([0, 1, 2], 2 - form)), "gather")
      if (form == 1) call ok(lc_gatherv(comm, in(:rank), out(:3), counts, 0))
      if (form == 2) call ok(lc_igatherv(comm, in(:rank), counts, 0, request))
      if (form == 2) call ok(lc_wait(request, out(:3)))
      call expect(rank /= 0 .or. all(out(:3) == cmplx([1, 2, 2], [0, 0, 1])), "gatherv")
      if (form == 1) call ok(lc_scatter(comm, in, out(1), 2))
      if (form == 2) call ok(lc_iscatter(comm, in, 1, 2, request))
      if (form == 2) call ok(lc_wait(request, out(1)))
      call expect(out(1) == cmplx(2, rank), "scatter")
      if (form == 1) call ok(lc_scatterv(comm, in, counts, out(:rank), 1))
      if (form == 2) call ok(lc_iscatterv(comm, in, counts, rank, 1, request))
      if (form == 2) call ok(lc_wait(request, out(:rank)))
      call expect(rank /= 2 .or. all(out(:2) == cmplx(1, [1, 2])), "scatterv")
      out = 0
    end do
    call refused(lc_alltoall(comm, in(:2), none), "the input must have")
    call refused(lc_alltoallv(comm, in, counts(:2), out, counts), "one count for each rank")
    call refuse_unknown_sizes(out, in, [1d0, 2d0], own)
  end subroutine

  subroutine refuse_unknown_sizes(a, b, terms, sums)
    complex(c_double_complex) :: a(*), b(*)
    real(c_double) :: terms(*), sums(*)
    integer(c_int64_t), parameter :: ones(3) = 1
    call refused(lc_scatter(comm, a, b, 0), "is not known")
    call refused(lc_scatterv(comm, a, 0 * ones, b, 0), "is not known")
    call refused(lc_gather(comm, b, a, 0), "is not known")
    call refused(lc_gatherv(comm, b, a, ones, 0), "is not known")
    call refused(lc_alltoall(comm, b, a), "is not known")
    call refused(lc_alltoallv(comm, b, ones, a, ones), "must have")
    call refused(lc_sum_terms(comm, terms, sums(:1)), "is not known")
    call refused(lc_sum_terms(comm, terms(:2), sums), "must be known")
    call refused(lc_save(comm, b), "is not known")
  end subroutine

  ! Each rank sends the next 200 times its number of elements, and itself one.
  subroutine check_bounded_halos()
    real(c_double) :: in(401), out(2, 505), expected(505)
    integer(c_int64_t) :: counts(3)
    type(lc_block) :: sends(2), receives(3)
    type(lc_request) :: one(1)
    integer :: form, i, left
    left = mod(rank + 2, 3)
    in = [(1000 * rank + i, i = 1, 401)]
    sends = [lc_block(mod(rank + 1, 3), 0, 200 * rank, 1), lc_block(rank, 1, 1, 401)]
    receives = [lc_block(left, 0, 500), lc_block(LC_NO_RANK, 0, 2), lc_block(rank, 1, 3)]
    expected = -1
    expected(:200 * left) = [(1000 * left + i, i = 1, 200 * left)]
    expected(503) = in(401)
    do form = 1, 6
      out = -1
      counts = -1
      if (form > 2) call ok(lc_ihalo_bounded(comm, in, sends, receives, request))
      select case (form)
      case (1)
        call ok(lc_halo_bounded(comm, in, out(1, :), sends, receives, counts))
      case (2, 3)
        block
          real(c_double) :: plain(505)
          plain = -1
          if (form == 2) call ok(lc_halo_bounded(comm, in, plain, sends, receives, counts))
          if (form == 3) call ok(lc_wait(request, plain, counts))
          out(1, :) = plain
        end block
      case (4)
        one = request
        call refused(lc_wait(request, out(1, :)), "also gives its counts")
        call refused(lc_wait_all(one, out(1, :)), "also gives its counts")
        call refused(lc_wait(request, out(1, :), counts(:2)), "the counts must have")
        call refused(lc_wait(request), "also gives its counts")
        call ok(lc_wait(request, out(1, :), counts))
      case (5)
        call expect(lc_wait_local(request, out(1, :), counts) == LC_READY, "ready")
        call ok(lc_wait(request))
      case (6)
        done = 0
        do while (done == 0)
          call ok(lc_test(request, done, out(1, :), counts))
        end do
      end select
      call expect(all(counts == [200 * left, 0, 1]), "the counts of a bounded halo")
      call expect(all(out(1, :) == expected) .and. all(out(2, :) == -1), "a bounded halo")
    end do
    call ok(lc_iallreduce(comm, 1d0, LC_SUM, request))
    call refused(lc_wait(request, x, counts), "no counts to give")
    call ok(lc_wait(request, x))
  end subroutine

end program
