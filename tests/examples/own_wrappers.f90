! What a program puts around the module. In a file of its own, so that callers see only the interfaces.
module own_wrappers
  use latecomer
  implicit none
  type plan
    type(lc_block) :: sends(1), receives(1)
  end type

contains

  subroutine expect(holds, what)
    logical, intent(in) :: holds
    character(*), intent(in) :: what
    if (.not. holds) print *, "WRONG: ", what
  end subroutine

  subroutine exchange(comm, halo)
    type(c_ptr), intent(in) :: comm
    type(plan), intent(in) :: halo
    call expect(lc_halo(comm, halo%sends, halo%receives) == LC_OK, "the program's halo")
  end subroutine

  subroutine start_sum(comm, in, out, request)
    type(c_ptr), intent(in) :: comm
    real(c_double), intent(in), target, asynchronous :: in(:)
    real(c_double), intent(inout), target, asynchronous :: out(:)
    type(c_ptr), intent(out) :: request
    call expect(lc_iallreduce(comm, in, out, size(in), LC_FLOAT64, LC_SUM, request) == LC_OK, &
        "the program's start")
  end subroutine

end module
