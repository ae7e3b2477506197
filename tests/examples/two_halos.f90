! Two requests each fill one ghost cell, and one wait names both outputs. It prints "refused" for
! each wait that must be made again, since the compiler has copied a component.
program two_halos
  use checks
  implicit none
  type cell
    real(c_double) :: density = 0, energy = 0
  end type
  type(cell), target :: cells(3)
  real(c_double), target :: rows(2, 3) = 0
  real(c_double), target :: from_zero(0:2) = 0
  real(c_double), allocatable :: allocated_from_zero(:)
  real(c_double), pointer :: pointed_from_zero(:)
  type(c_ptr) :: world
  type(lc_request) :: requests(2)
  call ok(lc_init(world))

  call start(7, 1, 8, 3)
  call ok(lc_wait_all(requests, rows(1, :), rows(1, :)))
  call expect(all(rows(1, :) == [7, 0, 8]) .and. all(rows(2, :) == 0), "one row")
  call start(5, 3, 6, 1)
  call ok(lc_wait_all(requests, rows(2, :), rows(:, 3)))
  call expect(all(rows(:, 3) == [6, 5]), "a row and a column")

  ! GFortran numbers its copies from 0 too.
  allocate(allocated_from_zero(0:2), source=0d0)
  pointed_from_zero(0:) => from_zero
  call start(7, 1, 8, 3)
  call ok(lc_wait_all(requests, from_zero, allocated_from_zero))
  call start(5, 2, 6, 2)
  call ok(lc_wait_all(requests, pointed_from_zero, allocated_from_zero(0:2)))
  call expect(all(from_zero == [7, 5, 0] .and. allocated_from_zero == [0, 6, 8]), "arrays from 0")

  call start(7, 1, 8, 3)
  if (was_refused(lc_wait_all(requests, cells%density, cells%density))) call wait_for_each()
  call expect(all(cells%density == [7, 0, 8]), "one component")
  call start(5, 2, 6, 2)
  if (was_refused(lc_wait_all(requests(2:1:-1), cells%density, cells%density))) call wait_for_each()
  call expect(all(cells%density == [7, 6, 8]), "the order of issue")

  call start(1, 1, 2, 3)
  if (was_refused(lc_wait_all(requests, cells%density, cells%energy))) then
    call ok(lc_wait(requests(1), cells%density))
    call ok(lc_wait(requests(2), cells%energy))
  end if
  call expect(all(cells%density == [1, 6, 8] .and. cells%energy == [0, 0, 2]), "two components")

  call start(5, 1, 6, 3)
  if (was_refused(lc_wait_all(requests, cells(1)%energy, cells%energy))) then
    call ok(lc_wait(requests(1), cells(1)%energy))
    call ok(lc_wait(requests(2), cells%energy))
  end if
  call expect(all(cells%energy == [5, 0, 6]), "a part of a component")

  call start(3, 2, 4, 2)
  if (was_refused(lc_wait_all(requests, cells(:2)%energy, cells(2:)%energy))) then
    call ok(lc_wait(requests(1), cells(:2)%energy))
    call ok(lc_wait(requests(2), cells(2:)%energy))
  end if
  call expect(all(cells%energy == [5, 3, 4]), "overlapping sections")

  call ok(lc_iallreduce(world, [1d0, 1d0, 1d0], LC_MAX, requests(1)))
  call ok(lc_iallreduce(world, 9d0, LC_MAX, requests(2)))
  if (was_refused(lc_wait_all(requests, cells%energy, cells(1)%energy))) then
    call ok(lc_wait(requests(1), cells%energy))
    call ok(lc_wait(requests(2), cells(1)%energy))
  end if
  call expect(all(cells%energy == [9, 1, 1]), "two reductions")

  call start(2, 1, 3, 1)
  call ok(lc_wait_all(requests, cells(1)%density, cells(1)%energy))
  call expect(cells(1)%density == 2 .and. cells(1)%energy == 3, "components of one element")

  call ok(lc_iallreduce(world, [4d0, 5d0, 6d0], LC_MAX, requests(1)))
  call ok(lc_ibarrier(world, requests(2)))
  call ok(lc_wait_all(requests, cells%density))
  call expect(all(cells%density == [4, 5, 6]), "a component as the only output")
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
    if (.not. was_refused) return
    call refused(status, "an lc_wait of its own")
    print *, "refused"
  end function

  subroutine wait_for_each()
    call ok(lc_wait(requests(1), cells%density))
    call ok(lc_wait(requests(2), cells%density))
  end subroutine

end program
