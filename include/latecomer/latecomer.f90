! The module `latecomer`: latecomer.h for Fortran 2018. That header says what each call does.
!
! Compile this file with your program, since a compiled module suits only one compiler.
!
! Names and arguments are those of C, with these differences:
!   - A communicator or a request is a type(c_ptr). Ranks count from 0.
!   - A buffer is any scalar or contiguous array, and a count any integer. An array with gaps is
!     refused as a null buffer would be. GFortran passes some, such as atoms%force, as a copy. That
!     works, except as the output of a request, where it is refused too.
!   - Declare the buffers of a request `target, asynchronous`, in every procedure that they pass
!     through, and an output `type(*) :: x(..)` too: a copy made for an x(:) of yours looks like a
!     variable here, and would swallow the result. An input may also be an expression.
!   - lc_init takes its optional config last. lc_wait_all and lc_halo take lists without their
!     lengths, and lc_halo is the tagged form.
!   - Texts are returned as strings.

! What needs no wrapper, and what the wrappers call.
module latecomer_c
  use, intrinsic :: iso_c_binding
  implicit none

  enum, bind(c)
    enumerator :: LC_OK, LC_ERR_ARGUMENT, LC_ERR_FAILED, LC_ERR_STARTUP, LC_ERR_RESOURCE
    enumerator :: LC_ERR_NO_QUORUM, LC_READY, LC_PENDING
  end enum
  enum, bind(c)
    enumerator :: LC_CAUSE_NONE, LC_CAUSE_LOST, LC_CAUSE_MISMATCH, LC_CAUSE_DEADLINE
    enumerator :: LC_CAUSE_ABORTED
  end enum
  enum, bind(c)
    enumerator :: LC_FLOAT64, LC_FLOAT32, LC_INT32, LC_UINT32, LC_INT64, LC_UINT64, LC_BYTE
    enumerator :: LC_FLOAT64_INDEX, LC_FLOAT32_INDEX, LC_INT32_INDEX, LC_INT64_INDEX
    enumerator :: LC_FLOAT64_PAIR, LC_FLOAT32_PAIR, LC_FLOAT16, LC_BFLOAT16
  end enum
  enum, bind(c)
    enumerator :: LC_SUM, LC_MIN, LC_MAX, LC_MINLOC, LC_MAXLOC, LC_BIT_AND, LC_BIT_OR, LC_BIT_XOR
    enumerator :: LC_LOGICAL_AND, LC_LOGICAL_OR, LC_LOGICAL_XOR, LC_AVG
  end enum
  enum, bind(c)
    enumerator :: LC_NO_RANK = -1
  end enum

  type, bind(c) :: lc_config
    integer(c_size_t) :: struct_bytes = 0  ! Set by lc_init.
    type(c_funptr) :: allgather = c_null_funptr
    type(c_ptr) :: allgather_context = c_null_ptr
    integer(c_int) :: rank = 0, size = 0
    type(c_ptr) :: interface = c_null_ptr, ports = c_null_ptr
    real(c_double) :: timeout_s = 0, deadline_s = 0
    type(c_funptr) :: idle = c_null_funptr
    type(c_ptr) :: idle_context = c_null_ptr
    integer(c_int) :: wait_for_stopped = 0
  end type

  type, bind(c) :: lc_failure
    integer(c_int) :: cause
    integer(c_int64_t) :: sequence
    integer(c_int) :: in_doubt, agreed
    type(c_ptr) :: ranks
    integer(c_size_t) :: rank_count
  end type

  type, bind(c) :: lc_suspicion
    integer(c_int) :: cause
    type(c_ptr) :: ranks
    integer(c_size_t) :: rank_count
  end type

  ! Both lc_tagged_send and lc_tagged_receive: lc_block(rank, tag, c_loc(x), c_sizeof(x)).
  type :: lc_block
    integer(c_int) :: rank, tag
    type(c_ptr) :: data
    integer(c_int64_t) :: bytes
    ! Without a pointer here, GFortran assumes that no procedure with an intent(in) list of blocks
    ! writes to their data: neither this module's nor the program's own.
    integer, pointer, private :: unused => null()
  end type

  type, bind(c) :: c_block
    integer(c_int) :: rank, tag
    type(c_ptr) :: data
    integer(c_int64_t) :: bytes
  end type

  interface
    integer(c_int) function lc_comm_free(comm) bind(c)
      import
      type(c_ptr), value :: comm
    end function
    integer(c_int) function lc_comm_rank(comm) bind(c)
      import
      type(c_ptr), value :: comm
    end function
    integer(c_int) function lc_comm_size(comm) bind(c)
      import
      type(c_ptr), value :: comm
    end function
    integer(c_int) function lc_comm_abort(comm) bind(c)
      import
      type(c_ptr), value :: comm
    end function
    integer(c_int) function lc_comm_agree(comm) bind(c)
      import
      type(c_ptr), value :: comm
    end function
    integer(c_int) function lc_barrier(comm) bind(c)
      import
      type(c_ptr), value :: comm
    end function
    integer(c_int64_t) function lc_comm_id(comm) bind(c)
      import
      type(c_ptr), value :: comm
    end function
    integer(c_int) function lc_comm_node(comm, rank) bind(c)
      import
      type(c_ptr), value :: comm
      integer(c_int), value :: rank
    end function
    integer(c_int) function lc_comm_split(comm, color, key, part) bind(c)
      import
      type(c_ptr), value :: comm
      integer(c_int), value :: color, key
      type(c_ptr), intent(out) :: part
    end function
    integer(c_int) function lc_comm_dup(comm, copy) bind(c)
      import
      type(c_ptr), value :: comm
      type(c_ptr), intent(out) :: copy
    end function
    integer(c_int) function lc_comm_create(comm, ranks, rank_count, allgather, context, part) &
        bind(c)
      import
      type(c_ptr), value :: comm, context
      integer(c_int), intent(in) :: ranks(*)
      integer(c_size_t), value :: rank_count
      type(c_funptr), value :: allgather
      type(c_ptr), intent(out) :: part
    end function
    integer(c_int) function lc_note_wait(comm, seconds) bind(c)
      import
      type(c_ptr), value :: comm
      real(c_double), value :: seconds
    end function
    integer(c_int) function lc_comm_failure(comm, failure) bind(c)
      import
      type(c_ptr), value :: comm
      type(lc_failure), intent(out) :: failure
    end function
    integer(c_int) function lc_comm_suspicion(comm, suspicion) bind(c)
      import
      type(c_ptr), value :: comm
      type(lc_suspicion), intent(out) :: suspicion
    end function
    integer(c_int) function lc_comm_on_failure(comm, notify, context) bind(c)
      import
      type(c_ptr), value :: comm, context
      type(c_funptr), value :: notify
    end function
    integer(c_int) function lc_comm_shrink(comm, survivors) bind(c)
      import
      type(c_ptr), value :: comm
      type(c_ptr), intent(out) :: survivors
    end function
    integer(c_int) function lc_comm_rejoin(comm, timeout_s, world) bind(c)
      import
      type(c_ptr), value :: comm
      real(c_double), value :: timeout_s
      type(c_ptr), intent(out) :: world
    end function
    integer(c_int) function lc_comm_missing(comm, ranks, rank_count) bind(c)
      import
      type(c_ptr), value :: comm
      type(c_ptr), intent(out) :: ranks
      integer(c_size_t), intent(out) :: rank_count
    end function
    integer(c_int) function lc_comm_dump(comm, fd) bind(c)
      import
      type(c_ptr), value :: comm
      integer(c_int), value :: fd
    end function
    integer(c_size_t) function lc_type_bytes(type) bind(c)
      import
      integer(c_int), value :: type
    end function
    integer(c_int) function lc_wait(request) bind(c)
      import
      type(c_ptr), intent(inout) :: request
    end function
    integer(c_int) function lc_test(request, done) bind(c)
      import
      type(c_ptr), intent(inout) :: request
      integer(c_int), intent(out) :: done
    end function
    integer(c_int) function lc_wait_for(request, timeout_s, done) bind(c)
      import
      type(c_ptr), intent(inout) :: request
      real(c_double), value :: timeout_s
      integer(c_int), intent(out) :: done
    end function
    integer(c_int) function lc_wait_local(request) bind(c)
      import
      type(c_ptr), value :: request
    end function
    integer(c_int) function lc_test_local(request) bind(c)
      import
      type(c_ptr), value :: request
    end function
    integer(c_int) function lc_wait_local_for(request, timeout_s) bind(c)
      import
      type(c_ptr), value :: request
      real(c_double), value :: timeout_s
    end function
    integer(c_int) function lc_ibarrier(comm, request) bind(c)
      import
      type(c_ptr), value :: comm
      type(c_ptr), intent(out) :: request
    end function
    integer(c_int) function lc_free(comm, buffer) bind(c)
      import
      type(c_ptr), value :: comm, buffer
    end function
    integer(c_int) function lc_release(comm, result) bind(c)
      import
      type(c_ptr), value :: comm, result
    end function
  end interface

  ! These are wrapped below.
  interface
    integer(c_int) function c_init(config, world) bind(c, name="lc_init")
      import
      type(lc_config), intent(in), target :: config
      type(c_ptr), intent(out) :: world
    end function
    type(c_ptr) function c_last_error() bind(c, name="lc_last_error")
      import
    end function
    type(c_ptr) function c_version() bind(c, name="lc_version")
      import
    end function
    type(c_ptr) function c_status_name(status) bind(c, name="lc_status_name")
      import
      integer(c_int), value :: status
    end function
    type(c_ptr) function c_comm_host(comm, rank) bind(c, name="lc_comm_host")
      import
      type(c_ptr), value :: comm
      integer(c_int), value :: rank
    end function
    type(c_ptr) function c_comm_transport(comm) bind(c, name="lc_comm_transport")
      import
      type(c_ptr), value :: comm
    end function
    integer(c_size_t) function c_strlen(text) bind(c, name="strlen")
      import
      type(c_ptr), value :: text
    end function
    type(c_ptr) function c_memcpy(to, from, bytes) bind(c, name="memcpy")
      import
      type(c_ptr), value :: to, from
      integer(c_size_t), value :: bytes
    end function
    subroutine c_keep_input(request) bind(c, name="lc_keep_input")
      import
      type(c_ptr), value :: request
    end subroutine
    integer(c_int) function c_alloc(comm, bytes, buffer) bind(c, name="lc_alloc")
      import
      type(c_ptr), value :: comm
      integer(c_int64_t), value :: bytes
      type(c_ptr), intent(out) :: buffer
    end function
    integer(c_int) function c_wait_all(count, requests) bind(c, name="lc_wait_all")
      import
      integer(c_size_t), value :: count
      type(c_ptr), intent(inout) :: requests(*)
    end function
    integer(c_int) function c_ihalo_tagged(comm, sends, send_count, receives, receive_count, &
        request) bind(c, name="lc_ihalo_tagged")
      import
      type(c_ptr), value :: comm
      type(c_block), intent(in), target :: sends(*), receives(*)
      integer(c_size_t), value :: send_count, receive_count
      type(c_ptr), intent(out) :: request
    end function
    integer(c_int) function c_iallreduce(comm, in, out, count, type, op, request) &
        bind(c, name="lc_iallreduce")
      import
      type(c_ptr), value :: comm, in, out
      integer(c_int64_t), value :: count
      integer(c_int), value :: type, op
      type(c_ptr), intent(out) :: request
    end function
    integer(c_int) function c_ireduce(comm, in, out, count, type, op, root, request) &
        bind(c, name="lc_ireduce")
      import
      type(c_ptr), value :: comm, in, out
      integer(c_int64_t), value :: count
      integer(c_int), value :: type, op, root
      type(c_ptr), intent(out) :: request
    end function
    integer(c_int) function c_ireduce_scatter(comm, in, out, count, type, op, request) &
        bind(c, name="lc_ireduce_scatter")
      import
      type(c_ptr), value :: comm, in, out
      integer(c_int64_t), value :: count
      integer(c_int), value :: type, op
      type(c_ptr), intent(out) :: request
    end function
    integer(c_int) function c_ibroadcast(comm, data, count, type, root, request) &
        bind(c, name="lc_ibroadcast")
      import
      type(c_ptr), value :: comm, data
      integer(c_int64_t), value :: count
      integer(c_int), value :: type, root
      type(c_ptr), intent(out) :: request
    end function
    integer(c_int) function c_iallgather(comm, in, out, count, type, request) &
        bind(c, name="lc_iallgather")
      import
      type(c_ptr), value :: comm, in, out
      integer(c_int64_t), value :: count
      integer(c_int), value :: type
      type(c_ptr), intent(out) :: request
    end function
    integer(c_int) function c_iallgatherv(comm, in, out, counts, type, request) &
        bind(c, name="lc_iallgatherv")
      import
      type(c_ptr), value :: comm, in, out
      integer(c_int64_t), intent(in) :: counts(*)
      integer(c_int), value :: type
      type(c_ptr), intent(out) :: request
    end function
    integer(c_int) function c_iallreduce_shared(comm, in, result, count, type, op, request) &
        bind(c, name="lc_iallreduce_shared")
      import
      type(c_ptr), value :: comm, in, result
      integer(c_int64_t), value :: count
      integer(c_int), value :: type, op
      type(c_ptr), intent(out) :: request
    end function
  end interface
end module

module latecomer
  use, intrinsic :: iso_fortran_env, only: compiler_version
  use latecomer_c
  implicit none
  private :: address_of, lasting_address_of, has_gaps, descriptor_of, count_of, in_c, string_at
  private :: input_address_of, may_be_transposed, own_count
  private :: compiler_version, c_block, c_memcpy, c_keep_input
  private :: c_init, c_last_error, c_version, c_status_name, c_comm_host, c_comm_transport, c_strlen
  private :: c_iallreduce, c_ireduce, c_ireduce_scatter, c_ibroadcast, c_iallgather
  private :: c_iallgatherv, c_iallreduce_shared, c_ihalo_tagged, c_alloc, c_wait_all

  ! GFortran's description of an array, since version 8. Fortran itself does not show enough of it.
  logical, parameter, private :: is_gfortran = index(compiler_version(), "GCC") == 1
  type, bind(c), private :: array_axis
    integer(c_intptr_t) :: stride, lower, upper
  end type
  type, bind(c), private :: array_descriptor
    integer(c_intptr_t) :: address, offset, element_bytes
    integer(c_int32_t) :: version, rank_and_type
    integer(c_intptr_t) :: span_bytes  ! The unit of the strides.
    type(array_axis) :: axes(15)
  end type

contains

  integer(c_int) function lc_init(world, config)
    type(c_ptr), intent(out) :: world
    type(lc_config), intent(in), optional, target :: config
    type(lc_config) :: given
    given = lc_config()
    if (present(config)) given = config
    given%struct_bytes = c_sizeof(given)
    lc_init = c_init(given, world)
  end function

  integer(c_int) function lc_alloc(comm, bytes, buffer)
    type(c_ptr), intent(in) :: comm
    class(*), intent(in) :: bytes
    type(c_ptr), intent(out) :: buffer
    lc_alloc = c_alloc(comm, count_of(bytes), buffer)
  end function

  integer(c_int) function lc_wait_all(requests)
    type(c_ptr), intent(inout) :: requests(:)
    lc_wait_all = c_wait_all(size(requests, kind=c_size_t), requests)
  end function

  integer(c_int) function lc_ihalo(comm, sends, receives, request)
    type(c_ptr), intent(in) :: comm
    type(lc_block), intent(in) :: sends(:), receives(:)
    type(c_ptr), intent(out) :: request
    lc_ihalo = c_ihalo_tagged(comm, in_c(sends), size(sends, kind=c_size_t), &
        in_c(receives), size(receives, kind=c_size_t), request)
  end function

  integer(c_int) function lc_halo(comm, sends, receives) result(status)
    type(c_ptr), intent(in) :: comm
    type(lc_block), intent(in) :: sends(:), receives(:)
    type(c_ptr) :: request
    status = lc_ihalo(comm, sends, receives, request)
    if (status == LC_OK) status = lc_wait(request)
  end function

  integer(c_int) function lc_iallreduce(comm, in, out, count, type, op, request)
    type(c_ptr), intent(in) :: comm
    type(*), intent(in), target, asynchronous :: in(..)
    type(*), intent(inout), target, asynchronous :: out(..)
    class(*), intent(in) :: count
    integer(c_int), intent(in) :: type, op
    type(c_ptr), intent(out) :: request
    integer(c_int8_t), allocatable, target :: copy(:)
    lc_iallreduce = c_iallreduce(comm, input_address_of(in, count_of(count), type, copy), &
        lasting_address_of(out), count_of(count), type, op, request)
    call c_keep_input(request)
  end function

  integer(c_int) function lc_allreduce(comm, in, out, count, type, op) result(status)
    type(c_ptr), intent(in) :: comm
    type(*), intent(in), target, asynchronous :: in(..)
    type(*), intent(inout), target, asynchronous :: out(..)
    class(*), intent(in) :: count
    integer(c_int), intent(in) :: type, op
    type(c_ptr) :: request
    integer(c_int8_t), allocatable, target :: copy(:)
    status = c_iallreduce(comm, input_address_of(in, count_of(count), type, copy), &
        address_of(out), count_of(count), type, op, request)
    if (status == LC_OK) status = lc_wait(request)
  end function

  integer(c_int) function lc_ireduce(comm, in, out, count, type, op, root, request)
    type(c_ptr), intent(in) :: comm
    type(*), intent(in), target, asynchronous :: in(..)
    type(*), intent(inout), target, asynchronous :: out(..)
    class(*), intent(in) :: count
    integer(c_int), intent(in) :: type, op, root
    type(c_ptr), intent(out) :: request
    integer(c_int8_t), allocatable, target :: copy(:)
    lc_ireduce = c_ireduce(comm, input_address_of(in, count_of(count), type, copy), &
        lasting_address_of(out), count_of(count), type, op, root, request)
    call c_keep_input(request)
  end function

  integer(c_int) function lc_reduce(comm, in, out, count, type, op, root) result(status)
    type(c_ptr), intent(in) :: comm
    type(*), intent(in), target, asynchronous :: in(..)
    type(*), intent(inout), target, asynchronous :: out(..)
    class(*), intent(in) :: count
    integer(c_int), intent(in) :: type, op, root
    type(c_ptr) :: request
    integer(c_int8_t), allocatable, target :: copy(:)
    status = c_ireduce(comm, input_address_of(in, count_of(count), type, copy), address_of(out), &
        count_of(count), type, op, root, request)
    if (status == LC_OK) status = lc_wait(request)
  end function

  integer(c_int) function lc_ireduce_scatter(comm, in, out, count, type, op, request)
    type(c_ptr), intent(in) :: comm
    type(*), intent(in), target, asynchronous :: in(..)
    type(*), intent(inout), target, asynchronous :: out(..)
    class(*), intent(in) :: count
    integer(c_int), intent(in) :: type, op
    type(c_ptr), intent(out) :: request
    integer(c_int8_t), allocatable, target :: copy(:)
    lc_ireduce_scatter = c_ireduce_scatter(comm, &
        input_address_of(in, count_of(count) * lc_comm_size(comm), type, copy), &
        lasting_address_of(out), count_of(count), type, op, request)
    call c_keep_input(request)
  end function

  integer(c_int) function lc_reduce_scatter(comm, in, out, count, type, op) result(status)
    type(c_ptr), intent(in) :: comm
    type(*), intent(in), target, asynchronous :: in(..)
    type(*), intent(inout), target, asynchronous :: out(..)
    class(*), intent(in) :: count
    integer(c_int), intent(in) :: type, op
    type(c_ptr) :: request
    integer(c_int8_t), allocatable, target :: copy(:)
    status = c_ireduce_scatter(comm, &
        input_address_of(in, count_of(count) * lc_comm_size(comm), type, copy), address_of(out), &
        count_of(count), type, op, request)
    if (status == LC_OK) status = lc_wait(request)
  end function

  integer(c_int) function lc_ibroadcast(comm, data, count, type, root, request)
    type(c_ptr), intent(in) :: comm
    type(*), intent(inout), target, asynchronous :: data(..)
    class(*), intent(in) :: count
    integer(c_int), intent(in) :: type, root
    type(c_ptr), intent(out) :: request
    lc_ibroadcast = c_ibroadcast(comm, lasting_address_of(data), count_of(count), type, root, &
        request)
  end function

  integer(c_int) function lc_broadcast(comm, data, count, type, root) result(status)
    type(c_ptr), intent(in) :: comm
    type(*), intent(inout), target, asynchronous :: data(..)
    class(*), intent(in) :: count
    integer(c_int), intent(in) :: type, root
    type(c_ptr) :: request
    status = c_ibroadcast(comm, address_of(data), count_of(count), type, root, request)
    if (status == LC_OK) status = lc_wait(request)
  end function

  integer(c_int) function lc_iallgather(comm, in, out, count, type, request)
    type(c_ptr), intent(in) :: comm
    type(*), intent(in), target, asynchronous :: in(..)
    type(*), intent(inout), target, asynchronous :: out(..)
    class(*), intent(in) :: count
    integer(c_int), intent(in) :: type
    type(c_ptr), intent(out) :: request
    integer(c_int8_t), allocatable, target :: copy(:)
    lc_iallgather = c_iallgather(comm, input_address_of(in, count_of(count), type, copy), &
        lasting_address_of(out), count_of(count), type, request)
    call c_keep_input(request)
  end function

  integer(c_int) function lc_allgather(comm, in, out, count, type) result(status)
    type(c_ptr), intent(in) :: comm
    type(*), intent(in), target, asynchronous :: in(..)
    type(*), intent(inout), target, asynchronous :: out(..)
    class(*), intent(in) :: count
    integer(c_int), intent(in) :: type
    type(c_ptr) :: request
    integer(c_int8_t), allocatable, target :: copy(:)
    status = c_iallgather(comm, input_address_of(in, count_of(count), type, copy), &
        address_of(out), count_of(count), type, request)
    if (status == LC_OK) status = lc_wait(request)
  end function

  integer(c_int) function lc_iallgatherv(comm, in, out, counts, type, request)
    type(c_ptr), intent(in) :: comm
    type(*), intent(in), target, asynchronous :: in(..)
    type(*), intent(inout), target, asynchronous :: out(..)
    integer(c_int64_t), intent(in) :: counts(*)
    integer(c_int), intent(in) :: type
    type(c_ptr), intent(out) :: request
    integer(c_int8_t), allocatable, target :: copy(:)
    lc_iallgatherv = c_iallgatherv(comm, &
        input_address_of(in, own_count(comm, counts), type, copy), lasting_address_of(out), &
        counts, type, request)
    call c_keep_input(request)
  end function

  integer(c_int) function lc_allgatherv(comm, in, out, counts, type) result(status)
    type(c_ptr), intent(in) :: comm
    type(*), intent(in), target, asynchronous :: in(..)
    type(*), intent(inout), target, asynchronous :: out(..)
    integer(c_int64_t), intent(in) :: counts(*)
    integer(c_int), intent(in) :: type
    type(c_ptr) :: request
    integer(c_int8_t), allocatable, target :: copy(:)
    status = c_iallgatherv(comm, input_address_of(in, own_count(comm, counts), type, copy), &
        address_of(out), counts, type, request)
    if (status == LC_OK) status = lc_wait(request)
  end function

  integer(c_int) function lc_iallreduce_shared(comm, in, result, count, type, op, request)
    type(c_ptr), intent(in) :: comm
    type(*), intent(in), target, asynchronous :: in(..)
    type(c_ptr), intent(out), target, asynchronous :: result
    class(*), intent(in) :: count
    integer(c_int), intent(in) :: type, op
    type(c_ptr), intent(out) :: request
    integer(c_int8_t), allocatable, target :: copy(:)
    lc_iallreduce_shared = c_iallreduce_shared(comm, &
        input_address_of(in, count_of(count), type, copy), c_loc(result), count_of(count), type, &
        op, request)
    call c_keep_input(request)
  end function

  integer(c_int) function lc_allreduce_shared(comm, in, result, count, type, op) result(status)
    type(c_ptr), intent(in) :: comm
    type(*), intent(in), target, asynchronous :: in(..)
    type(c_ptr), intent(out), target, asynchronous :: result
    class(*), intent(in) :: count
    integer(c_int), intent(in) :: type, op
    type(c_ptr) :: request
    integer(c_int8_t), allocatable, target :: copy(:)
    status = c_iallreduce_shared(comm, input_address_of(in, count_of(count), type, copy), &
        c_loc(result), count_of(count), type, op, request)
    if (status == LC_OK) status = lc_wait(request)
  end function

  function lc_last_error() result(text)
    character(:), allocatable :: text
    text = string_at(c_last_error())
  end function

  function lc_version() result(text)
    character(:), allocatable :: text
    text = string_at(c_version())
  end function

  function lc_status_name(status) result(text)
    integer(c_int), intent(in) :: status
    character(:), allocatable :: text
    text = string_at(c_status_name(status))
  end function

  function lc_comm_host(comm, rank) result(text)
    type(c_ptr), intent(in) :: comm
    integer(c_int), intent(in) :: rank
    character(:), allocatable :: text
    text = string_at(c_comm_host(comm, rank))
  end function

  function lc_comm_transport(comm) result(text)
    type(c_ptr), intent(in) :: comm
    character(:), allocatable :: text
    text = string_at(c_comm_transport(comm))
  end function

  type(c_block) elemental function in_c(block)
    type(lc_block), intent(in) :: block
    in_c = c_block(block%rank, block%tag, block%data, block%bytes)
  end function

  type(c_ptr) function address_of(buffer)
    type(*), intent(in), target, asynchronous :: buffer(..)
    address_of = c_null_ptr
    if (.not. has_gaps(buffer)) address_of = c_loc(buffer)
  end function

  ! GFortran passes transpose(a) as `a` itself, with its strides swapped. That is put in `copy`.
  ! But it passes all of `a` for transpose(a%re) or transpose(a%charge) too. Only the count tells
  ! those apart, so such types are refused unless the call reads all of `a`.
  type(c_ptr) function input_address_of(buffer, count, type, copy) result(address)
    type(*), intent(in), target, asynchronous :: buffer(..)
    integer(c_int64_t), intent(in) :: count
    integer(c_int), intent(in) :: type
    integer(c_int8_t), allocatable, intent(out), target :: copy(:)
    type(array_descriptor) :: array
    integer(c_intptr_t) :: extents(2), bytes, i, j, from
    integer, parameter :: last_plain_type = 3  ! GFortran's integer, logical and real come first.
    integer :: status
    type(c_ptr) :: ignored
    address = address_of(buffer)
    if (.not. is_gfortran .or. rank(buffer) /= 2 .or. count == 0) return
    array = descriptor_of(buffer)
    extents = array%axes(:2)%upper - array%axes(:2)%lower + 1
    if (.not. may_be_transposed(extents, abs(array%axes(:2)%stride))) return
    bytes = product(extents) * array%element_bytes
    if (ibits(array%rank_and_type, 8, 8) > last_plain_type .and. &
        count * lc_type_bytes(type) < bytes) then
      address = c_null_ptr
      return
    end if
    if (c_associated(address)) return
    allocate(copy(0:bytes - 1), stat=status)
    if (status /= 0) return
    do j = 0, extents(2) - 1
      do i = 0, extents(1) - 1
        from = array%address + array%span_bytes * sum([i, j] * array%axes(:2)%stride)
        ignored = c_memcpy(c_loc(copy((j * extents(1) + i) * array%element_bytes)), &
            transfer(from, c_null_ptr), int(array%element_bytes, c_size_t))
      end do
    end do
    address = c_loc(copy)
  end function

  ! A row lies within one step down a column, and not the other way round. 1 x 1 may be either.
  logical function may_be_transposed(extents, strides)
    integer(c_intptr_t), intent(in) :: extents(2), strides(2)
    may_be_transposed = all(extents > 0) .and. strides(2) * (extents(2) - 1) < strides(1) .and. &
        strides(2) <= strides(1) * max(extents(1) - 1, 1_c_intptr_t)
  end function

  ! The compiler's copy of an array is gone before the wait. GFortran numbers such a copy from 0,
  ! and every variable from 1, except for one of assumed size, which ends at -1.
  !
  ! A bind(c) procedure would get no copy, but GFortran 12 then damages an allocatable `atoms` in
  ! passing atoms%charge. With a class(*) buffer, it reads beyond the end of every descriptor.
  type(c_ptr) function lasting_address_of(buffer) result(address)
    type(*), intent(in), target, asynchronous :: buffer(..)
    type(array_descriptor) :: descriptor
    address = address_of(buffer)
    if (.not. is_gfortran .or. rank(buffer) == 0) return
    descriptor = descriptor_of(buffer)
    associate (last => descriptor%axes(rank(buffer)))
      if (last%lower == 0 .and. last%upper /= -1) address = c_null_ptr
    end associate
  end function

  ! GFortran's is_contiguous misses the gaps of a pointer to a component, and sees some in
  ! a(1:2, 2:2).
  logical function has_gaps(buffer)
    type(*), intent(in), target, asynchronous :: buffer(..)
    type(array_descriptor) :: descriptor
    integer(c_intptr_t) :: elements, extent
    integer :: i
    has_gaps = .not. is_contiguous(buffer)
    if (.not. is_gfortran .or. rank(buffer) == 0) return
    descriptor = descriptor_of(buffer)
    has_gaps = descriptor%span_bytes /= descriptor%element_bytes
    elements = 1
    do i = 1, rank(buffer)
      extent = descriptor%axes(i)%upper - descriptor%axes(i)%lower + 1
      if (extent /= 1 .and. descriptor%axes(i)%stride /= elements) has_gaps = .true.
      elements = elements * extent
    end do
  end function

  ! GFortran passes an array as the address of its descriptor, so that is what memcpy copies.
  type(array_descriptor) function descriptor_of(array) result(descriptor)
    type(*), intent(in), target, asynchronous :: array(..)
    abstract interface
      type(c_ptr) function copy_of_descriptor(to, from, bytes)
        import
        type(array_descriptor), intent(inout), target :: to
        type(*), intent(in), target, asynchronous :: from(..)
        integer(c_size_t), value :: bytes
      end function
    end interface
    procedure(copy_of_descriptor), pointer :: copy
    type(c_ptr) :: ignored
    call c_f_procpointer(c_funloc(c_memcpy), copy)
    ignored = copy(descriptor, array, c_sizeof(descriptor) - &
        (size(descriptor%axes) - rank(array)) * c_sizeof(descriptor%axes(1)))
  end function

  ! What is no integer becomes a count that the library refuses.
  integer(c_int64_t) function count_of(count)
    class(*), intent(in) :: count
    count_of = -1
    select type (count)
    type is (integer(c_int8_t))
      count_of = count
    type is (integer(c_int16_t))
      count_of = count
    type is (integer(c_int32_t))
      count_of = count
    type is (integer(c_int64_t))
      count_of = count
    end select
  end function

  integer(c_int64_t) function own_count(comm, counts)
    type(c_ptr), intent(in) :: comm
    integer(c_int64_t), intent(in) :: counts(0:*)
    own_count = 0
    if (c_associated(comm)) own_count = counts(lc_comm_rank(comm))
  end function

  function string_at(address) result(text)
    type(c_ptr), intent(in) :: address
    character(:), allocatable :: text
    character(kind=c_char), pointer :: letters(:)
    text = ""
    if (.not. c_associated(address)) return
    call c_f_pointer(address, letters, [c_strlen(address)])
    text = transfer(letters, repeat(" ", size(letters)))
  end function

end module
