! The module `latecomer`: latecomer.h for Fortran 2018. That header says what each call does, and
! docs/fortran.md how the calls differ here.
!
! Compile this file with your program, since a compiled module suits only one compiler. It includes
! the folder `fortran` beside it.

include "fortran/c_api.inc"
include "fortran/arguments.inc"
include "fortran/untyped.inc"

! Fortran has no templates. Each of these modules gives the arrays of typed.inc their type.

module latecomer_real64
  use latecomer_arguments
  implicit real(c_double) (d, i, o)
  integer, parameter :: element(2) = [REAL_ELEMENT, 8]
  include "fortran/typed.inc"
end module

module latecomer_real32
  use latecomer_arguments
  implicit real(c_float) (d, i, o)
  integer, parameter :: element(2) = [REAL_ELEMENT, 4]
  include "fortran/typed.inc"
end module

module latecomer_complex64
  use latecomer_arguments
  implicit complex(c_double_complex) (d, i, o)
  integer, parameter :: element(2) = [COMPLEX_ELEMENT, 16]
  include "fortran/typed.inc"
end module

module latecomer_complex32
  use latecomer_arguments
  implicit complex(c_float_complex) (d, i, o)
  integer, parameter :: element(2) = [COMPLEX_ELEMENT, 8]
  include "fortran/typed.inc"
end module

module latecomer_int64
  use latecomer_arguments
  implicit integer(c_int64_t) (d, i, o)
  integer, parameter :: element(2) = [INTEGER_ELEMENT, 8]
  include "fortran/typed.inc"
end module

module latecomer_int32
  use latecomer_arguments
  implicit integer(c_int32_t) (d, i, o)
  integer, parameter :: element(2) = [INTEGER_ELEMENT, 4]
  include "fortran/typed.inc"
end module

module latecomer_int16
  use latecomer_arguments
  implicit integer(c_int16_t) (d, i, o)
  integer, parameter :: element(2) = [INTEGER_ELEMENT, 2]
  include "fortran/typed.inc"
end module

module latecomer_int8
  use latecomer_arguments
  implicit integer(c_int8_t) (d, i, o)
  integer, parameter :: element(2) = [INTEGER_ELEMENT, 1]
  include "fortran/typed.inc"
end module

module latecomer_logical
  use latecomer_arguments
  implicit logical (d, i, o)
  integer, parameter :: element(2) = [LOGICAL_ELEMENT, storage_size(.true.) / 8]
  include "fortran/typed.inc"
end module

module latecomer
  use latecomer_c
  use latecomer_arguments, only: lc_block, lc_request, count_of, c_span, is_padded
  use latecomer_untyped
  use latecomer_real64
  use latecomer_real32
  use latecomer_complex64
  use latecomer_complex32
  use latecomer_int64
  use latecomer_int32
  use latecomer_int16
  use latecomer_int8
  use latecomer_logical
  implicit none
  private :: count_of, read_string, c_alloc, c_strlen, c_span, length_at, is_padded
  private :: c_init, c_last_error, c_version, c_status_name, c_comm_host, c_comm_transport

  ! That option would change the layouts that the library reads, so it gets a division by zero.
  integer, parameter, private :: compile_without_fpack_derived = 1 / merge(1, 0, is_padded)

contains

  recursive integer(c_int) function lc_init(world, config)
    type(c_ptr), intent(out) :: world
    type(lc_config), intent(in), optional, target :: config
    type(lc_config) :: given
    type(c_funptr), volatile :: newest_call
    newest_call = c_funloc(c_span)  ! So the program does not start with an older library.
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

  function lc_last_error() result(text)
    character(length_at(c_last_error())) :: text
    call read_string(c_last_error(), text)
  end function

  function lc_version() result(text)
    character(length_at(c_version())) :: text
    call read_string(c_version(), text)
  end function

  function lc_status_name(status) result(text)
    integer(c_int), intent(in) :: status
    character(length_at(c_status_name(status))) :: text
    call read_string(c_status_name(status), text)
  end function

  function lc_comm_host(comm, rank) result(text)
    type(c_ptr), intent(in) :: comm
    integer(c_int), intent(in) :: rank
    character(length_at(c_comm_host(comm, rank))) :: text
    call read_string(c_comm_host(comm, rank), text)
  end function

  function lc_comm_transport(comm) result(text)
    type(c_ptr), intent(in) :: comm
    character(length_at(c_comm_transport(comm))) :: text
    call read_string(c_comm_transport(comm), text)
  end function

  ! Under -fno-automatic, GFortran 12 loses the length of a result that is allocatable.
  pure integer function length_at(address)
    type(c_ptr), intent(in) :: address
    length_at = 0
    if (c_associated(address)) length_at = int(c_strlen(address))
  end function

  recursive subroutine read_string(address, text)
    type(c_ptr), intent(in) :: address
    character(*), intent(out) :: text
    character(kind=c_char), pointer :: letters(:)
    if (len(text) == 0) return
    call c_f_pointer(address, letters, [len(text)])
    text = transfer(letters, text)
  end subroutine

end module
