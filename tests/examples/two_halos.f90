! Two requests each fill one ghost cell of the same component, which GFortran copies twice.
program two_halos
  use checks
  implicit none
  type cell
    real(c_double) :: density = 0, energy = 0
  end type
  type(cell), target :: cells(2)
  type(c_ptr) :: world
  type(lc_request) :: requests(2)
  integer :: i
  call ok(lc_init(world))
  do i = 1, 2
    call ok(lc_ihalo(world, 7d0, [lc_block(0, 0, 1)], [lc_block(0, 0, 1, first=i)], requests(i)))
  end do
  call ok(lc_wait_all(requests, cells%density, cells%density))
  print *, nint(cells%density)
  call ok(lc_comm_free(world))
end program
