! The calls that take count and type from their arrays. This is the body of one module for each
! type, whose `implicit` statement gives that type to the arguments `data`, `in` and `out`.
  private
  public :: lc_allreduce, lc_iallreduce, lc_allreduce_shared, lc_iallreduce_shared, lc_reduce, &
        lc_ireduce, lc_reduce_scatter, lc_ireduce_scatter, lc_broadcast, lc_ibroadcast, &
        lc_allgather, lc_iallgather, lc_allgatherv, lc_iallgatherv, lc_halo, lc_ihalo, lc_wait, &
        lc_test, lc_wait_for, lc_wait_local, lc_test_local, lc_wait_local_for, lc_wait_all, &
        lc_sum_terms, lc_isum_terms, lc_save, lc_isave, lc_alltoall, lc_ialltoall, &
        lc_alltoallv, lc_ialltoallv, lc_gather, lc_igather, lc_gatherv, lc_igatherv, &
        lc_scatter, lc_iscatter, lc_scatterv, lc_iscatterv, lc_halo_bounded, lc_ihalo_bounded

  interface lc_allreduce
    module procedure allreduce
  end interface
  interface lc_iallreduce
    module procedure iallreduce
  end interface
  interface lc_allreduce_shared
    module procedure allreduce_shared
  end interface
  interface lc_iallreduce_shared
    module procedure iallreduce_shared
  end interface
  interface lc_sum_terms
    module procedure sum_terms
  end interface
  interface lc_isum_terms
    module procedure isum_terms
  end interface
  interface lc_reduce
    module procedure reduce_to_root
  end interface
  interface lc_ireduce
    module procedure ireduce
  end interface
  interface lc_reduce_scatter
    module procedure reduce_scatter
  end interface
  interface lc_ireduce_scatter
    module procedure ireduce_scatter
  end interface
  interface lc_broadcast
    module procedure broadcast
  end interface
  interface lc_ibroadcast
    module procedure ibroadcast
  end interface
  interface lc_allgather
    module procedure allgather
  end interface
  interface lc_iallgather
    module procedure iallgather
  end interface
  interface lc_allgatherv
    module procedure allgatherv
  end interface
  interface lc_iallgatherv
    module procedure iallgatherv
  end interface
  interface lc_alltoall
    module procedure alltoall
  end interface
  interface lc_ialltoall
    module procedure ialltoall
  end interface
  interface lc_alltoallv
    module procedure alltoallv
  end interface
  interface lc_ialltoallv
    module procedure ialltoallv
  end interface
  interface lc_gather
    module procedure gather
  end interface
  interface lc_igather
    module procedure igather
  end interface
  interface lc_gatherv
    module procedure gatherv
  end interface
  interface lc_igatherv
    module procedure igatherv
  end interface
  interface lc_scatter
    module procedure scatter
  end interface
  interface lc_iscatter
    module procedure iscatter
  end interface
  interface lc_scatterv
    module procedure scatterv
  end interface
  interface lc_iscatterv
    module procedure iscatterv
  end interface
  interface lc_halo
    module procedure halo
  end interface
  interface lc_ihalo
    module procedure ihalo
  end interface
  interface lc_halo_bounded
    module procedure halo_bounded
  end interface
  interface lc_ihalo_bounded
    module procedure ihalo_bounded
  end interface
  interface lc_save
    module procedure save_part
  end interface
  interface lc_isave
    module procedure isave
  end interface
  interface lc_wait
    module procedure wait
  end interface
  interface lc_test
    module procedure test
  end interface
  interface lc_wait_for
    module procedure wait_for
  end interface
  interface lc_wait_local
    module procedure wait_local
  end interface
  interface lc_test_local
    module procedure test_local
  end interface
  interface lc_wait_local_for
    module procedure wait_local_for
  end interface
  interface lc_wait_all
    module procedure wait_all
  end interface

contains

  integer(c_int) function allreduce(comm, in, out, op)
    type(c_ptr), intent(in) :: comm
    target :: in(..); intent(in) :: in
    target :: out(..); intent(inout) :: out
    integer(c_int), intent(in) :: op
    allreduce = run(arguments(CALL_ALLREDUCE, element, comm, op), in, out)
  end function

  integer(c_int) function iallreduce(comm, in, op, request, type)
    type(c_ptr), intent(in) :: comm
    target :: in(..); intent(in) :: in
    integer(c_int), intent(in) :: op
    type(lc_request), intent(out) :: request
    integer(c_int), intent(in), optional :: type
    iallreduce = start(arguments(CALL_ALLREDUCE, element, comm, op), request, in, type=type)
  end function

  integer(c_int) function allreduce_shared(comm, in, result, op)
    type(c_ptr), intent(in) :: comm
    target :: in(..); intent(in) :: in
    type(c_ptr), intent(out) :: result
    integer(c_int), intent(in) :: op
    allreduce_shared = run_shared(arguments(CALL_ALLREDUCE_SHARED, element, comm, op), in, result)
  end function

  integer(c_int) function iallreduce_shared(comm, in, op, request, type)
    type(c_ptr), intent(in) :: comm
    target :: in(..); intent(in) :: in
    integer(c_int), intent(in) :: op
    type(lc_request), intent(out) :: request
    integer(c_int), intent(in), optional :: type
    iallreduce_shared = start(arguments(CALL_ALLREDUCE_SHARED, element, comm, op), request, in, &
        type=type)
  end function

  integer(c_int) function sum_terms(comm, in, out)
    type(c_ptr), intent(in) :: comm
    target :: in(..); intent(in) :: in
    target :: out(..); intent(inout) :: out
    sum_terms = run(arguments(CALL_SUM_TERMS, element, comm), in, out)
  end function

  integer(c_int) function isum_terms(comm, in, sum_count, request)
    type(c_ptr), intent(in) :: comm
    target :: in(..); intent(in) :: in
    integer(c_int), intent(in) :: sum_count
    type(lc_request), intent(out) :: request
    isum_terms = start(arguments(CALL_SUM_TERMS, element, comm, count=sum_count), request, in)
  end function

  integer(c_int) function reduce_to_root(comm, in, out, op, root)
    type(c_ptr), intent(in) :: comm
    target :: in(..); intent(in) :: in
    target :: out(..); intent(inout) :: out
    integer(c_int), intent(in) :: op, root
    reduce_to_root = run(arguments(CALL_REDUCE, element, comm, op, root), in, out)
  end function

  integer(c_int) function ireduce(comm, in, op, root, request, type)
    type(c_ptr), intent(in) :: comm
    target :: in(..); intent(in) :: in
    integer(c_int), intent(in) :: op, root
    type(lc_request), intent(out) :: request
    integer(c_int), intent(in), optional :: type
    ireduce = start(arguments(CALL_REDUCE, element, comm, op, root), request, in, type=type)
  end function

  integer(c_int) function reduce_scatter(comm, in, out, op)
    type(c_ptr), intent(in) :: comm
    target :: in(..); intent(in) :: in
    target :: out(..); intent(inout) :: out
    integer(c_int), intent(in) :: op
    reduce_scatter = run(arguments(CALL_REDUCE_SCATTER, element, comm, op), in, out)
  end function

  integer(c_int) function ireduce_scatter(comm, in, op, request, type)
    type(c_ptr), intent(in) :: comm
    target :: in(..); intent(in) :: in
    integer(c_int), intent(in) :: op
    type(lc_request), intent(out) :: request
    integer(c_int), intent(in), optional :: type
    ireduce_scatter = start(arguments(CALL_REDUCE_SCATTER, element, comm, op), request, in, &
        type=type)
  end function

  integer(c_int) function broadcast(comm, data, root)
    type(c_ptr), intent(in) :: comm
    target :: data(..); intent(inout) :: data
    integer(c_int), intent(in) :: root
    broadcast = run(arguments(CALL_BROADCAST, element, comm, root=root), data, data)
  end function

  integer(c_int) function ibroadcast(comm, data, root, request)
    type(c_ptr), intent(in) :: comm
    target :: data(..); intent(in) :: data
    integer(c_int), intent(in) :: root
    type(lc_request), intent(out) :: request
    ibroadcast = start(arguments(CALL_BROADCAST, element, comm, root=root), request, data)
  end function

  integer(c_int) function allgather(comm, in, out)
    type(c_ptr), intent(in) :: comm
    target :: in(..); intent(in) :: in
    target :: out(..); intent(inout) :: out
    allgather = run(arguments(CALL_ALLGATHER, element, comm), in, out)
  end function

  integer(c_int) function iallgather(comm, in, request)
    type(c_ptr), intent(in) :: comm
    target :: in(..); intent(in) :: in
    type(lc_request), intent(out) :: request
    iallgather = start(arguments(CALL_ALLGATHER, element, comm), request, in)
  end function

  integer(c_int) function allgatherv(comm, in, out, counts)
    type(c_ptr), intent(in) :: comm
    target :: in(..); intent(in) :: in
    target :: out(..); intent(inout) :: out
    integer(c_int64_t), intent(in) :: counts(:)
    allgatherv = run(arguments(CALL_ALLGATHERV, element, comm), in, out, counts)
  end function

  integer(c_int) function iallgatherv(comm, in, counts, request)
    type(c_ptr), intent(in) :: comm
    target :: in(..); intent(in) :: in
    integer(c_int64_t), intent(in) :: counts(:)
    type(lc_request), intent(out) :: request
    iallgatherv = start(arguments(CALL_ALLGATHERV, element, comm), request, in, counts)
  end function

  integer(c_int) function alltoall(comm, in, out)
    type(c_ptr), intent(in) :: comm
    target :: in(..); intent(in) :: in
    target :: out(..); intent(inout) :: out
    alltoall = run(arguments(CALL_ALLTOALL, element, comm), in, out)
  end function

  integer(c_int) function ialltoall(comm, in, request)
    type(c_ptr), intent(in) :: comm
    target :: in(..); intent(in) :: in
    type(lc_request), intent(out) :: request
    ialltoall = start(arguments(CALL_ALLTOALL, element, comm), request, in)
  end function

  integer(c_int) function alltoallv(comm, in, in_counts, out, out_counts)
    type(c_ptr), intent(in) :: comm
    target :: in(..); intent(in) :: in
    target :: out(..); intent(inout) :: out
    integer(c_int64_t), intent(in) :: in_counts(:), out_counts(:)
    alltoallv = run(arguments(CALL_ALLTOALLV, element, comm), &
        in, out, list=in_counts, receives=out_counts)
  end function

  integer(c_int) function ialltoallv(comm, in, in_counts, out_counts, request)
    type(c_ptr), intent(in) :: comm
    target :: in(..); intent(in) :: in
    integer(c_int64_t), intent(in) :: in_counts(:), out_counts(:)
    type(lc_request), intent(out) :: request
    ialltoallv = start(arguments(CALL_ALLTOALLV, element, comm), &
        request, in, list=in_counts, receives=out_counts)
  end function

  integer(c_int) function gather(comm, in, out, root)
    type(c_ptr), intent(in) :: comm
    target :: in(..); intent(in) :: in
    target :: out(..); intent(inout) :: out
    integer(c_int), intent(in) :: root
    gather = run(arguments(CALL_GATHER, element, comm, root=root), in, out)
  end function

  integer(c_int) function igather(comm, in, root, request)
    type(c_ptr), intent(in) :: comm
    target :: in(..); intent(in) :: in
    integer(c_int), intent(in) :: root
    type(lc_request), intent(out) :: request
    igather = start(arguments(CALL_GATHER, element, comm, root=root), request, in)
  end function

  integer(c_int) function gatherv(comm, in, out, out_counts, root)
    type(c_ptr), intent(in) :: comm
    target :: in(..); intent(in) :: in
    target :: out(..); intent(inout) :: out
    integer(c_int64_t), intent(in) :: out_counts(:)
    integer(c_int), intent(in) :: root
    gatherv = run(arguments(CALL_GATHERV, element, comm, root=root), in, out, receives=out_counts)
  end function

  integer(c_int) function igatherv(comm, in, out_counts, root, request)
    type(c_ptr), intent(in) :: comm
    target :: in(..); intent(in) :: in
    integer(c_int64_t), intent(in) :: out_counts(:)
    integer(c_int), intent(in) :: root
    type(lc_request), intent(out) :: request
    igatherv = start(arguments(CALL_GATHERV, element, comm, root=root), &
        request, in, receives=out_counts)
  end function

  integer(c_int) function scatter(comm, in, out, root)
    type(c_ptr), intent(in) :: comm
    target :: in(..); intent(in) :: in
    target :: out(..); intent(inout) :: out
    integer(c_int), intent(in) :: root
    scatter = run(arguments(CALL_SCATTER, element, comm, root=root), in, out)
  end function

  integer(c_int) function iscatter(comm, in, count, root, request)
    type(c_ptr), intent(in) :: comm
    target :: in(..); intent(in) :: in
    integer(c_int), intent(in) :: count, root
    type(lc_request), intent(out) :: request
    iscatter = start(arguments(CALL_SCATTER, element, comm, root=root, count=count), request, in)
  end function

  integer(c_int) function scatterv(comm, in, in_counts, out, root)
    type(c_ptr), intent(in) :: comm
    target :: in(..); intent(in) :: in
    target :: out(..); intent(inout) :: out
    integer(c_int64_t), intent(in) :: in_counts(:)
    integer(c_int), intent(in) :: root
    scatterv = run(arguments(CALL_SCATTERV, element, comm, root=root), in, out, list=in_counts)
  end function

  integer(c_int) function iscatterv(comm, in, in_counts, count, root, request)
    type(c_ptr), intent(in) :: comm
    target :: in(..); intent(in) :: in
    integer(c_int64_t), intent(in) :: in_counts(:)
    integer(c_int), intent(in) :: count, root
    type(lc_request), intent(out) :: request
    iscatterv = start(arguments(CALL_SCATTERV, element, comm, root=root, count=count), &
        request, in, list=in_counts)
  end function

  integer(c_int) function halo(comm, in, out, sends, receives)
    type(c_ptr), intent(in) :: comm
    target :: in(..); intent(in) :: in
    target :: out(..); intent(inout) :: out
    type(lc_block), intent(in) :: sends(:), receives(:)
    halo = run(arguments(CALL_HALO, element, comm), in, out, sends, receives)
  end function

  integer(c_int) function ihalo(comm, in, sends, receives, request)
    type(c_ptr), intent(in) :: comm
    target :: in(..); intent(in) :: in
    type(lc_block), intent(in) :: sends(:), receives(:)
    type(lc_request), intent(out) :: request
    ihalo = start(arguments(CALL_HALO, element, comm), request, in, sends, receives)
  end function

  integer(c_int) function halo_bounded(comm, in, out, sends, receives, counts)
    type(c_ptr), intent(in) :: comm
    target :: in(..); intent(in) :: in
    target :: out(..); intent(inout) :: out
    type(lc_block), intent(in) :: sends(:), receives(:)
    integer(c_int64_t), intent(inout), target :: counts(:)
    halo_bounded = run(arguments(CALL_HALO_BOUNDED, element, comm), in, out, sends, receives, &
        counts)
  end function

  integer(c_int) function ihalo_bounded(comm, in, sends, receives, request)
    type(c_ptr), intent(in) :: comm
    target :: in(..); intent(in) :: in
    type(lc_block), intent(in) :: sends(:), receives(:)
    type(lc_request), intent(out) :: request
    ihalo_bounded = start(arguments(CALL_HALO_BOUNDED, element, comm), request, in, sends, receives)
  end function

  integer(c_int) function save_part(comm, in)
    type(c_ptr), intent(in) :: comm
    target :: in(..); intent(in) :: in
    save_part = run(arguments(CALL_SAVE, element, comm), in)
  end function

  integer(c_int) function isave(comm, in, request)
    type(c_ptr), intent(in) :: comm
    target :: in(..); intent(in) :: in
    type(lc_request), intent(out) :: request
    isave = start(arguments(CALL_SAVE, element, comm), request, in)
  end function

  integer(c_int) function wait(request, out, counts)
    type(lc_request), intent(inout) :: request
    target :: out(..); intent(inout) :: out
    integer(c_int64_t), intent(inout), target, optional :: counts(..)
    wait = finish(arguments(CALL_WAIT, element), request, out, counts=counts)
  end function

  integer(c_int) function test(request, done, out, counts)
    type(lc_request), intent(inout) :: request
    integer(c_int), intent(out) :: done
    target :: out(..); intent(inout) :: out
    integer(c_int64_t), intent(inout), target, optional :: counts(..)
    test = finish(arguments(CALL_TEST, element), request, out, done, counts=counts)
  end function

  integer(c_int) function wait_for(request, timeout_s, done, out, counts)
    type(lc_request), intent(inout) :: request
    real(c_double), intent(in) :: timeout_s
    integer(c_int), intent(out) :: done
    target :: out(..); intent(inout) :: out
    integer(c_int64_t), intent(inout), target, optional :: counts(..)
    wait_for = finish(arguments(CALL_WAIT_FOR, element, timeout_s=timeout_s), &
        request, out, done, counts=counts)
  end function

  integer(c_int) function wait_local(request, out, counts)
    type(lc_request), intent(inout) :: request
    target :: out(..); intent(inout) :: out
    integer(c_int64_t), intent(inout), target, optional :: counts(..)
    wait_local = finish(arguments(CALL_WAIT_LOCAL, element), request, out, counts=counts)
  end function

  integer(c_int) function test_local(request, out, counts)
    type(lc_request), intent(inout) :: request
    target :: out(..); intent(inout) :: out
    integer(c_int64_t), intent(inout), target, optional :: counts(..)
    test_local = finish(arguments(CALL_TEST_LOCAL, element), request, out, counts=counts)
  end function

  integer(c_int) function wait_local_for(request, timeout_s, out, counts)
    type(lc_request), intent(inout) :: request
    real(c_double), intent(in) :: timeout_s
    target :: out(..); intent(inout) :: out
    integer(c_int64_t), intent(inout), target, optional :: counts(..)
    wait_local_for = finish(arguments(CALL_WAIT_LOCAL_FOR, element, timeout_s=timeout_s), &
        request, out, counts=counts)
  end function

  integer(c_int) function wait_all(requests, out1, out2, out3, out4, out5, out6, out7, out8)
    type(lc_request), intent(inout) :: requests(:)
    target :: out1(..), out2(..), out3(..), out4(..), out5(..), out6(..), out7(..), out8(..)
    intent(inout) :: out1, out2, out3, out4, out5, out6, out7, out8
    optional :: out2, out3, out4, out5, out6, out7, out8
    wait_all = perform(arguments(CALL_WAIT_ALL, element), requests, out1, out2, out3, out4, &
        out5, out6, out7, out8)
  end function
