! Two requests each fill one ghost cell, and one wait names both outputs. It prints "refused" for
! each wait that must be made again, since the compiler has copied one component twice.
program two_halos
  use checks
  implicit none
  type cell
    real(c_double) :: density = 0, energy = 0
  end type
  type(cell), target :: cells(3)
  real(c_double), target :: rows(2, 3) = 0
  type(c_ptr) :: world
  type(lc_request) :: requests(2)
  call ok(lc_init(world))

  call start(7, 1, 8, 3)
  call ok(lc_wait_all(requests, rows(1, :), rows(1, :)))
  call expect(all(rows(1, :) == [7, 0, 8]) .and. all(rows(2, :) == 0), "one row")
  call start(5, 3, 6, 1)
  call ok(lc_wait_all(requests, rows(2, :), rows(:, 3)))
  call expect(all(rows(:, 3) == [6, 5]), "a row and a column")

  call start(7, 1, 8, 3)
  if (was_refused(lc_wait_all(requests, cells%density, cells%density))) call wait_for_each()
  call expect(all(cells%density == [7, 0, 8]), "one component")
  call start(5, 2, 6, 2)
  if (was_refused(lc_wait_all(requests(2:1:-1), cells%density, cells%density))) call wait_for_each()
  call expect(all(cells%density == [7, 6, 8]), "the order of issue")

  call start(1, 1, 2, 3)
  call ok(lc_wait_all(requests, cells%density, cells%energy))
  call expect(all(cells%density == [1, 6, 8] .and. cells%energy == [0, 0, 2]), "two components")
  cells = cell()
  call start(3, 1, 4, 1)
  call ok(lc_wait_all(requests, cells%density, cells%energy))
  call expect(all(cells%density == [3, 0, 0] .and. cells%energy == [4, 0, 0]), "two equal ones")

  call start(5, 1, 6, 3)
  if (lc_wait_all(requests, cells(1)%energy, cells%energy) == LC_OK) then
    if (cells(1)%energy /= 5) print *, "a part was undone"
  end if
  call ok(lc_comm_free(world))

contains

  subroutine start(value_1, place_1, value_2, place_2)
    integer, intent(in) :: value_1, place_1, value_2, place_2
    type(lc_block) :: own
    own = lc_block(lc_comm_rank(world), 0, 1)
    call ok(lc_ihalo(world, dble(value_1), [own], [lc_block(own%rank, 0, 1, place_1)], requests(1)))
    call ok(lc_ihalo(world, dble(value_2), [own], [lc_block(own%rank, 0, 1, place_2)], requests(2)))
  end subroutine

  logical function was_refused(status)
    integer, intent(in) :: status
    was_refused = status /= LC_OK
    if (was_refused) call refused(status, "an lc_wait of its own")
  end function

  subroutine wait_for_each()
    print *, "refused"
    call ok(lc_wait(requests(1), cells%density))
    call ok(lc_wait(requests(2), cells%density))
  end subroutine

end program
