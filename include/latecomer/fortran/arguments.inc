! Describes a call and its arrays to the library, which checks, packs and unpacks them.
! src/runtime/fortran/arguments.hpp has the same layouts, and explains their fields.
!
! Every procedure with variables is `recursive`, or under -fno-automatic threads would share them.
module latecomer_arguments
  use, intrinsic :: iso_fortran_env, only: compiler_version
  use latecomer_c
  implicit none

  type, bind(c) :: lc_request
    type(c_ptr) :: handle = c_null_ptr  ! Null unless the request is open. It is none of C's.
  end type

  ! `count` elements of a halo's array. They start at element `first`, which counts from 1 through
  ! the whole array, or else where the previous block of the list ends.
  type, bind(c) :: lc_block
    integer(c_int) :: rank, tag
    integer(c_int64_t) :: count
    integer(c_int64_t) :: first = -huge(0_c_int64_t)
  end type

  enum, bind(c)
    enumerator :: CALL_ALLREDUCE, CALL_ALLREDUCE_SHARED, CALL_REDUCE, CALL_REDUCE_SCATTER
    enumerator :: CALL_BROADCAST, CALL_ALLGATHER, CALL_ALLGATHERV, CALL_BARRIER, CALL_HALO
    enumerator :: CALL_WAIT, CALL_WAIT_ALL, CALL_TEST, CALL_WAIT_FOR
    enumerator :: CALL_WAIT_LOCAL, CALL_TEST_LOCAL, CALL_WAIT_LOCAL_FOR
    enumerator :: CALL_SUM_TERMS, CALL_SAVE, CALL_RESTORE, CALL_ALLTOALL, CALL_ALLTOALLV
    enumerator :: CALL_GATHER, CALL_GATHERV, CALL_SCATTER, CALL_SCATTERV, CALL_HALO_BOUNDED
  end enum
  integer, parameter :: ANY_ELEMENT = 0, INTEGER_ELEMENT = 1, LOGICAL_ELEMENT = 2
  integer, parameter :: REAL_ELEMENT = 3, COMPLEX_ELEMENT = 4, POINTER_ELEMENT = 5

  type, bind(c) :: arguments
    integer(c_int) :: function
    integer(c_int) :: element(2)  ! Its category and its bytes.
    type(c_ptr) :: comm = c_null_ptr
    integer(c_int) :: op = LC_BIT_OR, root = 0, type = -1
    integer(c_int64_t) :: count = 0
    real(c_double) :: timeout_s = 0
    integer(c_int) :: done = 0
    integer(c_int64_t) :: request_count = 0
  end type
  logical, parameter :: is_padded = mod(storage_size(arguments(0, 0)), 64) == 0

  integer(c_int8_t), parameter :: PLAIN = 0, WITH_PARTS = 1, MAY_BE_EXTENDED = 2
  type, bind(c) :: view_axis
    integer(c_int64_t) :: extent, stride_bytes
  end type
  type, bind(c) :: array_view
    logical(c_bool) :: given, may_be_unsized
    integer(c_int8_t) :: elements
    integer(c_int) :: rank
    type(c_ptr) :: address
    integer(c_int64_t) :: count, element_bytes
    type(view_axis) :: axes(15)
  end type

  ! GFortran's description of an array, since version 8. Fortran itself does not show enough of it.
  logical, parameter :: is_gfortran = index(compiler_version(), "GCC") == 1
  ! Later versions leave the span unset in an array that is allocated by `x = matmul(a, b)`.
  logical, parameter :: sets_every_span = llt(compiler_version(), "GCC version 13")
  type, bind(c) :: descriptor_axis
    integer(c_intptr_t) :: stride, lower, upper
  end type
  type, bind(c) :: array_descriptor
    type(c_ptr) :: address
    integer(c_intptr_t) :: offset, element_bytes
    integer(c_int32_t) :: version
    integer(c_int8_t) :: rank, type
    integer(c_intptr_t) :: span_bytes  ! The unit of the strides.
    type(descriptor_axis) :: axes(15)
  end type

  ! LLVM flang's is its CFI_cdesc_t.
  logical, parameter :: is_flang = index(compiler_version(), "flang version") > 0
  type, bind(c) :: flang_axis
    integer(c_intptr_t) :: lower, extent, stride_bytes
  end type
  type, bind(c) :: flang_descriptor
    type(c_ptr) :: address
    integer(c_intptr_t) :: element_bytes, version_rank_and_type
    type(flang_axis) :: axes(15)
  end type

  interface
    ! No intent(in): GFortran would conclude that nothing is written where a view points.
    integer(c_int) function c_call(given, views, requests) bind(c, name="lc_fortran_call")
      import
      type(arguments), target :: given
      type(array_view), target :: views(*)
      type(lc_request), target :: requests(*)
    end function
    type(c_ptr) function c_memcpy(to, from, bytes) bind(c, name="memcpy")
      import
      type(c_ptr), value :: to, from
      integer(c_size_t), value :: bytes
    end function
    integer(c_int64_t) function c_span(view, span_bytes) bind(c, name="lc_fortran_span")
      import
      type(array_view), intent(in) :: view
      integer(c_int64_t), value :: span_bytes
    end function
  end interface

  ! Other compilers close an array's gaps themselves, for a `contiguous` argument. GFortran 16 does
  ! that wrongly, and a copy that is written back undoes what else has changed in the array.
  ! GFortran crashes on the other call even in a dead branch, so the kind of an argument chooses.
  integer, parameter :: kind_of_choice = merge(c_int64_t, c_int32_t, is_gfortran .or. is_flang)
  interface pass_arrays
    module procedure as_they_lie, without_gaps
  end interface

contains

  recursive integer(c_int) function run(given, in, out, list, receives, counts)
    type(arguments), intent(in) :: given
    type(*), intent(in), target :: in(..)
    type(*), intent(inout), target, optional :: out(..)
    type(*), intent(in), target, optional :: list(..), receives(..)
    type(*), intent(inout), target, optional :: counts(..)
    type(lc_request) :: none(0)
    run = perform(given, none, out, counts, in=in, list=list, receives=receives)
  end function

  recursive integer(c_int) function start(given, request, in, list, receives, type)
    type(arguments), intent(in) :: given
    type(lc_request), intent(out) :: request
    type(*), intent(in), target, optional :: in(..), list(..), receives(..)
    integer(c_int), intent(in), optional :: type
    type(arguments) :: with_type
    type(lc_request) :: started(1)
    with_type = given
    if (present(type)) with_type%type = type
    start = perform(with_type, started, in=in, list=list, receives=receives)
    request = started(1)
  end function

  recursive integer(c_int) function finish(given, request, out, done, counts)
    type(arguments), intent(in) :: given
    type(lc_request), intent(inout) :: request
    type(*), intent(inout), target, optional :: out(..), counts(..)
    integer(c_int), intent(out), optional :: done
    type(lc_request) :: one(1)
    one = request
    finish = perform(given, one, out, counts, done=done)
    request = one(1)
  end function

  ! These two pass the result as an array: GFortran may take a scalar c_ptr for its own address.
  recursive integer(c_int) function run_shared(given, in, result)
    type(arguments), intent(in) :: given
    type(*), intent(in), target :: in(..)
    type(c_ptr), intent(out) :: result
    type(c_ptr) :: results(1)
    results = c_null_ptr
    run_shared = run(given, in, results)
    result = results(1)
  end function

  recursive integer(c_int) function finish_shared(given, request, result, done)
    type(arguments), intent(in) :: given
    type(lc_request), intent(inout) :: request
    type(c_ptr), intent(inout), optional :: result
    integer(c_int), intent(out), optional :: done
    type(c_ptr) :: results(1)
    if (present(result)) then
      results = result
      finish_shared = finish(given, request, results, done)
      result = results(1)
    else
      finish_shared = finish(given, request, done=done)
    end if
  end function

  recursive integer(c_int) function perform(given, requests, out1, out2, out3, out4, out5, out6, &
      out7, out8, in, list, receives, done)
    type(arguments), intent(in) :: given
    type(lc_request), intent(inout) :: requests(:)
    type(*), intent(inout), target, optional, dimension(..) :: out1, out2, out3, out4, out5, &
        out6, out7, out8
    type(*), intent(in), target, optional :: in(..), list(..), receives(..)
    integer(c_int), intent(out), optional :: done
    type(arguments) :: whole
    whole = given
    if (given%function == CALL_WAIT_ALL) whole%count = sum([1, 2, 4, 8, 16, 32, 64, 128], &
        [is_copied(out1), is_copied(out2), is_copied(out3), is_copied(out4), is_copied(out5), &
        is_copied(out6), is_copied(out7), is_copied(out8)])
    perform = pass_arrays(size(requests, kind=kind_of_choice), whole, requests, &
        in, list, receives, out1, out2, out3, out4, out5, out6, out7, out8)
    if (present(done)) done = whole%done
  end function

  ! Whether the library may get a copy. GFortran numbers its copies from 0, and variables from 1.
  recursive logical function is_copied(array)
    type(*), intent(in), target, optional :: array(..)
    type(array_descriptor), target :: descriptor
    is_copied = .false.
    if (is_flang .or. .not. present(array)) return
    if (rank(array) == 0) return
    if (is_gfortran) then
      call copy_descriptor(array, c_loc(descriptor), c_sizeof(descriptor))
      is_copied = descriptor%axes(1)%lower == 0
    else
      is_copied = .not. is_contiguous(array)
    end if
  end function

  integer(c_int) function without_gaps(request_count, given, requests, &
      i1, i2, i3, o1, o2, o3, o4, o5, o6, o7, o8)
    integer(c_int32_t), intent(in) :: request_count
    type(arguments), intent(inout) :: given
    type(lc_request), intent(inout) :: requests(:)
    type(*), contiguous, target, optional, dimension(..) :: &
        i1, i2, i3, o1, o2, o3, o4, o5, o6, o7, o8
    intent(in) :: i1, i2, i3
    without_gaps = as_they_lie(int(request_count, c_int64_t), given, requests, &
        i1, i2, i3, o1, o2, o3, o4, o5, o6, o7, o8)
  end function

  recursive integer(c_int) function as_they_lie(request_count, given, requests, &
      i1, i2, i3, o1, o2, o3, o4, o5, o6, o7, o8)
    integer(c_int64_t), intent(in) :: request_count
    type(arguments), intent(inout) :: given
    type(lc_request), intent(inout) :: requests(:)
    type(*), target, optional, dimension(..) :: &
        i1, i2, i3, o1, o2, o3, o4, o5, o6, o7, o8
    intent(in) :: i1, i2, i3
    type(array_view) :: views(11)
    call describe(i1, views(1))
    call describe(i2, views(2))
    call describe(i3, views(3))
    call describe(o1, views(4))
    call describe(o2, views(5))
    call describe(o3, views(6))
    call describe(o4, views(7))
    call describe(o5, views(8))
    call describe(o6, views(9))
    call describe(o7, views(10))
    call describe(o8, views(11))
    given%request_count = request_count
    as_they_lie = c_call(given, views, requests)
  end function

  ! What is absent is described as empty, since GFortran 12 takes an empty constructor for absent.
  subroutine describe(array, view)
    type(*), intent(in), target, optional :: array(..)
    type(array_view), intent(out) :: view
    view%given = present(array)
    view%rank = 0
    view%address = c_null_ptr
    view%may_be_unsized = .false.
    view%count = 0
    if (.not. present(array)) return
    if (is_gfortran .and. rank(array) > 0) then
      call read_descriptor(array, view)
    else
      view%address = c_loc(array)
      view%may_be_unsized = size(array, kind=c_int64_t) < 0
      view%count = max(size(array, kind=c_int64_t), 0_c_int64_t)
      if (is_flang .and. rank(array) > 0 .and. .not. view%may_be_unsized) &
          call read_flangs_descriptor(array, view)
    end if
  end subroutine

  recursive subroutine read_flangs_descriptor(array, view)
    type(*), intent(in), target :: array(..)
    type(array_view), intent(inout) :: view
    type(flang_descriptor), target :: descriptor
    call copy_descriptor(array, c_loc(descriptor), c_sizeof(descriptor))
    view%rank = rank(array)
    view%element_bytes = descriptor%element_bytes
    view%elements = PLAIN
    view%axes(:view%rank)%extent = descriptor%axes(:view%rank)%extent
    view%axes(:view%rank)%stride_bytes = descriptor%axes(:view%rank)%stride_bytes
  end subroutine

  ! An array of assumed size ends at -1, as some empty ones do. So may a transposed one, which
  ! keeps its bounds, but its strides tell it apart.
  recursive subroutine read_descriptor(array, view)
    type(*), intent(in), target :: array(..)
    type(array_view), intent(inout) :: view
    type(array_descriptor), target :: descriptor
    integer(c_intptr_t) :: span_bytes
    integer :: i
    call copy_descriptor(array, c_loc(descriptor), c_sizeof(descriptor))
    view%rank = descriptor%rank
    view%address = descriptor%address
    view%element_bytes = descriptor%element_bytes
    do i = 1, view%rank
      associate (axis => descriptor%axes(i))
        view%axes(i) = view_axis(max(axis%upper - axis%lower + 1, 0_c_intptr_t), axis%stride)
      end associate
    end do
    call read_elements(descriptor, view, span_bytes)

    view%may_be_unsized = descriptor%axes(view%rank)%upper == -1
    view%count = 1
    do i = 1, view%rank
      view%axes(i)%stride_bytes = descriptor%axes(i)%stride * span_bytes
      if (view%axes(i)%stride_bytes /= view%count * view%element_bytes) &
          view%may_be_unsized = .false.
      view%count = view%count * view%axes(i)%extent
    end do
    if (view%may_be_unsized) view%count = 0
    if (span_bytes < 0) view%count = -1
    ! Whatever its size, one element that is no copy is as good as a scalar.
    if (view%elements == MAY_BE_EXTENDED .and. view%count == 1 .and. descriptor%axes(1)%lower /= 0) &
        view%rank = 0
  end subroutine

  ! A polymorphic array has the element size of its declared type, and the true one only as its
  ! span. With a derived type, it thus looks like a pointer to a component. Of a polymorphic
  ! pointer, the compiler may copy only the declared part, as it does a component.
  recursive subroutine read_elements(descriptor, view, span_bytes)
    type(array_descriptor), intent(in) :: descriptor
    type(array_view), intent(inout) :: view
    integer(c_intptr_t), intent(out) :: span_bytes
    ! GFortran's integer, logical and real come first.
    integer, parameter :: last_plain_type = 3, derived_type = 5, unlimited_type = 10
    span_bytes = descriptor%span_bytes
    view%elements = merge(WITH_PARTS, PLAIN, descriptor%type > last_plain_type)
    if (descriptor%type == unlimited_type) view%element_bytes = span_bytes
    if (span_bytes /= view%element_bytes .and. .not. sets_every_span) &
        span_bytes = c_span(view, span_bytes)
    if (descriptor%type /= derived_type .and. descriptor%type /= unlimited_type) return
    if (descriptor%axes(1)%lower == 0) view%elements = MAY_BE_EXTENDED
    if (descriptor%span_bytes <= view%element_bytes) return
    if (span_bytes == view%element_bytes .and. product(view%axes(:view%rank)%extent) /= 1) return
    view%elements = MAY_BE_EXTENDED
    span_bytes = descriptor%span_bytes
    view%element_bytes = span_bytes
  end subroutine

  ! An array is passed as the address of its descriptor, so that is what memcpy copies.
  recursive subroutine copy_descriptor(array, descriptor, bytes_with_15_axes)
    type(*), intent(in), target :: array(..)
    type(c_ptr), value :: descriptor
    integer(c_size_t), value :: bytes_with_15_axes
    integer, parameter :: axis_bytes = 24
    abstract interface
      type(c_ptr) function copy_of_descriptor(to, from, bytes)
        import
        type(c_ptr), value :: to
        type(*), intent(in), target :: from(..)
        integer(c_size_t), value :: bytes
      end function
    end interface
    procedure(copy_of_descriptor), pointer :: copy
    type(c_ptr) :: ignored
    call c_f_procpointer(c_funloc(c_memcpy), copy)
    ignored = copy(descriptor, array, bytes_with_15_axes - (15 - rank(array)) * axis_bytes)
  end subroutine

  ! What is no integer becomes a count that the library refuses.
  recursive integer(c_int64_t) function count_of(count)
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

end module
