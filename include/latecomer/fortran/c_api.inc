! The constants and types of latecomer.h, and its functions that take neither buffer nor request.
module latecomer_c
  use, intrinsic :: iso_c_binding
  implicit none

  enum, bind(c)
    enumerator :: LC_OK, LC_ERR_ARGUMENT, LC_ERR_FAILED, LC_ERR_STARTUP, LC_ERR_RESOURCE
    enumerator :: LC_ERR_NO_QUORUM, LC_READY, LC_PENDING, LC_ERR_CHECKPOINT_LOST
  end enum
  enum, bind(c)
    enumerator :: LC_CAUSE_NONE, LC_CAUSE_LOST, LC_CAUSE_MISMATCH, LC_CAUSE_DEADLINE
    enumerator :: LC_CAUSE_ABORTED
  end enum
  enum, bind(c)
    enumerator :: LC_FLOAT64, LC_FLOAT32, LC_INT32, LC_UINT32, LC_INT64, LC_UINT64, LC_BYTE
    enumerator :: LC_FLOAT64_INDEX, LC_FLOAT32_INDEX, LC_INT32_INDEX, LC_INT64_INDEX
    enumerator :: LC_FLOAT64_PAIR, LC_FLOAT32_PAIR, LC_FLOAT16, LC_BFLOAT16
    enumerator :: LC_INT8, LC_INT16, LC_UINT16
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
    integer(c_size_t) :: allgather_is_public = 0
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

  type, bind(c) :: lc_part
    integer(c_int) :: rank
    type(c_ptr) :: data
    integer(c_int64_t) :: bytes
  end type

  type, bind(c) :: lc_checkpoint
    integer(c_int) :: ranks
    type(c_ptr) :: parts
    integer(c_size_t) :: part_count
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
    integer(c_int) function lc_comm_await_verdict(comm) bind(c)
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
    integer(c_int) function lc_restore(comm) bind(c)
      import
      type(c_ptr), value :: comm
    end function
    integer(c_int) function lc_restored(comm, checkpoint) bind(c)
      import
      type(c_ptr), value :: comm
      type(lc_checkpoint), intent(out) :: checkpoint
    end function
    integer(c_int64_t) function lc_comm_id(comm) bind(c)
      import
      type(c_ptr), value :: comm
    end function
    integer(c_int) function lc_comm_job_rank(comm, rank) bind(c)
      import
      type(c_ptr), value :: comm
      integer(c_int), value :: rank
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
    pure type(c_ptr) function c_last_error() bind(c, name="lc_last_error")
      import
    end function
    pure type(c_ptr) function c_version() bind(c, name="lc_version")
      import
    end function
    pure type(c_ptr) function c_status_name(status) bind(c, name="lc_status_name")
      import
      integer(c_int), value :: status
    end function
    pure type(c_ptr) function c_comm_host(comm, rank) bind(c, name="lc_comm_host")
      import
      type(c_ptr), value :: comm
      integer(c_int), value :: rank
    end function
    pure type(c_ptr) function c_comm_transport(comm) bind(c, name="lc_comm_transport")
      import
      type(c_ptr), value :: comm
    end function
    pure integer(c_size_t) function c_strlen(text) bind(c, name="strlen")
      import
      type(c_ptr), value :: text
    end function
    integer(c_int) function c_alloc(comm, bytes, buffer) bind(c, name="lc_alloc")
      import
      type(c_ptr), value :: comm
      integer(c_int64_t), value :: bytes
      type(c_ptr), intent(out) :: buffer
    end function
  end interface
end module
