! What the tests of the Fortran module share.
module checks
  use latecomer
  implicit none

contains

  subroutine expect(holds, what)
    logical, intent(in) :: holds
    character(*), intent(in) :: what
    if (.not. holds) error stop "WRONG: " // what // "; the last error is: " // lc_last_error()
  end subroutine

  subroutine ok(status)
    integer, intent(in) :: status
    call expect(status == LC_OK, "a call returned " // lc_status_name(status))
  end subroutine

  subroutine refused(status, saying)
    integer, intent(in) :: status
    character(*), intent(in) :: saying
    call expect(status == LC_ERR_ARGUMENT, lc_status_name(status) // " for: " // saying)
    call expect(index(lc_last_error(), saying) > 0, "an error without: " // saying)
  end subroutine

end module
