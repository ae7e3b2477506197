! The calls that need no typed array: blocking collectives with a count and a type as in C, the
! barrier's request, and waits that name no output, or a shared result.
module latecomer_untyped
  use latecomer_arguments
  implicit none
  private
  public :: lc_allreduce, lc_allreduce_shared, lc_reduce, lc_reduce_scatter, lc_broadcast, &
        lc_allgather, lc_allgatherv, lc_ibarrier, lc_wait, lc_test, lc_wait_for, lc_wait_local, &
        lc_test_local, lc_wait_local_for, lc_wait_all, lc_save, lc_irestore

  integer, parameter :: element(2) = [ANY_ELEMENT, 0], pointer(2) = [POINTER_ELEMENT, 8]

  interface lc_allreduce
    module procedure allreduce
  end interface
  interface lc_allreduce_shared
    module procedure allreduce_shared
  end interface
  interface lc_reduce
    module procedure reduce_to_root
  end interface
  interface lc_reduce_scatter
    module procedure reduce_scatter
  end interface
  interface lc_broadcast
    module procedure broadcast
  end interface
  interface lc_allgather
    module procedure allgather
  end interface
  interface lc_allgatherv
    module procedure allgatherv
  end interface
  interface lc_ibarrier
    module procedure ibarrier
  end interface
  interface lc_save
    module procedure save_part
  end interface
  interface lc_irestore
    module procedure irestore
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

  integer(c_int) function allreduce(comm, in, out, count, type, op)
    type(c_ptr), intent(in) :: comm
    type(*), intent(in), target :: in(..)
    type(*), intent(inout), target :: out(..)
    class(*), intent(in) :: count
    integer(c_int), intent(in) :: type, op
    allreduce = run(arguments(CALL_ALLREDUCE, element, comm, op, type=type, &
        count=count_of(count)), in, out)
  end function

  integer(c_int) function allreduce_shared(comm, in, result, count, type, op)
    type(c_ptr), intent(in) :: comm
    type(*), intent(in), target :: in(..)
    type(c_ptr), intent(out) :: result
    class(*), intent(in) :: count
    integer(c_int), intent(in) :: type, op
    allreduce_shared = run_shared(arguments(CALL_ALLREDUCE_SHARED, element, comm, op, type=type, &
        count=count_of(count)), in, result)
  end function

  integer(c_int) function reduce_to_root(comm, in, out, count, type, op, root)
    type(c_ptr), intent(in) :: comm
    type(*), intent(in), target :: in(..)
    type(*), intent(inout), target :: out(..)
    class(*), intent(in) :: count
    integer(c_int), intent(in) :: type, op, root
    reduce_to_root = run(arguments(CALL_REDUCE, element, comm, op, root, type=type, &
        count=count_of(count)), in, out)
  end function

  integer(c_int) function reduce_scatter(comm, in, out, count, type, op)
    type(c_ptr), intent(in) :: comm
    type(*), intent(in), target :: in(..)
    type(*), intent(inout), target :: out(..)
    class(*), intent(in) :: count
    integer(c_int), intent(in) :: type, op
    reduce_scatter = run(arguments(CALL_REDUCE_SCATTER, element, comm, op, type=type, &
        count=count_of(count)), in, out)
  end function

  integer(c_int) function broadcast(comm, data, count, type, root)
    type(c_ptr), intent(in) :: comm
    type(*), intent(inout), target :: data(..)
    class(*), intent(in) :: count
    integer(c_int), intent(in) :: type, root
    broadcast = run(arguments(CALL_BROADCAST, element, comm, root=root, type=type, &
        count=count_of(count)), data, data)
  end function

  integer(c_int) function allgather(comm, in, out, count, type)
    type(c_ptr), intent(in) :: comm
    type(*), intent(in), target :: in(..)
    type(*), intent(inout), target :: out(..)
    class(*), intent(in) :: count
    integer(c_int), intent(in) :: type
    allgather = run(arguments(CALL_ALLGATHER, element, comm, type=type, count=count_of(count)), &
        in, out)
  end function

  recursive integer(c_int) function allgatherv(comm, in, out, counts, type)
    type(c_ptr), intent(in) :: comm
    type(*), intent(in), target :: in(..)
    type(*), intent(inout), target :: out(..)
    integer(c_int64_t), intent(in) :: counts(*)
    integer(c_int), intent(in) :: type
    integer(c_int64_t), allocatable :: list(:)
    allocate(list, source=counts(:lc_comm_size(comm)))
    allgatherv = run(arguments(CALL_ALLGATHERV, element, comm, type=type), in, out, list)
  end function

  integer(c_int) function ibarrier(comm, request)
    type(c_ptr), intent(in) :: comm
    type(lc_request), intent(out) :: request
    ibarrier = start(arguments(CALL_BARRIER, element, comm), request)
  end function

  integer(c_int) function save_part(comm, in, bytes)
    type(c_ptr), intent(in) :: comm
    type(*), intent(in), target :: in(..)
    class(*), intent(in) :: bytes
    save_part = run(arguments(CALL_SAVE, element, comm, count=count_of(bytes)), in)
  end function

  integer(c_int) function irestore(comm, request)
    type(c_ptr), intent(in) :: comm
    type(lc_request), intent(out) :: request
    irestore = start(arguments(CALL_RESTORE, element, comm), request)
  end function

  integer(c_int) function wait(request, result)
    type(lc_request), intent(inout) :: request
    type(c_ptr), intent(inout), optional :: result
    wait = finish_shared(arguments(CALL_WAIT, pointer), request, result)
  end function

  integer(c_int) function test(request, done, result)
    type(lc_request), intent(inout) :: request
    integer(c_int), intent(out) :: done
    type(c_ptr), intent(inout), optional :: result
    test = finish_shared(arguments(CALL_TEST, pointer), request, result, done)
  end function

  integer(c_int) function wait_for(request, timeout_s, done, result)
    type(lc_request), intent(inout) :: request
    real(c_double), intent(in) :: timeout_s
    integer(c_int), intent(out) :: done
    type(c_ptr), intent(inout), optional :: result
    wait_for = finish_shared(arguments(CALL_WAIT_FOR, pointer, timeout_s=timeout_s), &
        request, result, done)
  end function

  integer(c_int) function wait_local(request, result)
    type(lc_request), intent(inout) :: request
    type(c_ptr), intent(inout), optional :: result
    wait_local = finish_shared(arguments(CALL_WAIT_LOCAL, pointer), request, result)
  end function

  integer(c_int) function test_local(request, result)
    type(lc_request), intent(inout) :: request
    type(c_ptr), intent(inout), optional :: result
    test_local = finish_shared(arguments(CALL_TEST_LOCAL, pointer), request, result)
  end function

  integer(c_int) function wait_local_for(request, timeout_s, result)
    type(lc_request), intent(inout) :: request
    real(c_double), intent(in) :: timeout_s
    type(c_ptr), intent(inout), optional :: result
    wait_local_for = finish_shared(arguments(CALL_WAIT_LOCAL_FOR, pointer, timeout_s=timeout_s), &
        request, result)
  end function

  integer(c_int) function wait_all(requests)
    type(lc_request), intent(inout) :: requests(:)
    wait_all = perform(arguments(CALL_WAIT_ALL, element), requests)
  end function

end module
