! For run.py: sums.c, through the Fortran module.
program sums
  use latecomer
  implicit none
  type(c_ptr) :: world
  integer :: rank, ranks, first

  call check(lc_init(world))
  rank = lc_comm_rank(world)
  ranks = lc_comm_size(world)
  do first = 1, command_argument_count(), 5
    call play(word(first), word(first + 1), word(first + 2), word(first + 3), word(first + 4))
  end do
  call check(lc_comm_free(world))

contains

  subroutine play(count, calls, pause_us, spread_us, seed)
    integer, intent(in) :: count, calls, pause_us, spread_us, seed
    real(c_double), allocatable :: in(:), out(:)
    real(c_double) :: own(2), times(2), due, border(500), ghosts(500), energy
    type(lc_request) :: requests(3)
    integer :: number, i, left, step_is_unset

    call get_environment_variable("WHOLE_STEP", status=step_is_unset)
    left = mod(rank + ranks - 1, ranks)
    allocate (in(count), out(count))
    times = 0
    do number = seed, seed + calls - 1
      do i = 1, count
        in(i) = i + number + rank
      end do
      border = number + rank
      energy = number
      due = times(2) + pause_us + mod((rank + 1d0) * number * 7919, dble(spread_us))
      do
        own(1) = now_us()
        if (own(1) >= due) exit
      end do
      if (step_is_unset /= 0) then
        call check(lc_allreduce(world, in, out, LC_SUM))
      else
        call check(lc_ihalo(world, border, [lc_block(mod(rank + 1, ranks), 0, 500)], &
            [lc_block(left, 0, 500)], requests(1)))
        call check(lc_iallreduce(world, energy, LC_SUM, requests(2)))
        call check(lc_iallreduce(world, in, LC_SUM, requests(3)))
        call check(lc_wait(requests(3), out))
        call check(lc_wait_all(requests(:2), ghosts, energy))
      end if
      own(2) = now_us()
      call check(lc_allreduce(world, own, times, LC_MAX))
      do i = 1, count
        if (out(i) /= ranks * (i + number + (ranks - 1) / 2d0)) error stop "a sum is wrong"
      end do
      if (step_is_unset == 0) then
        if (any(ghosts /= number + left) .or. energy /= ranks * number) error stop "a wrong step"
      end if
      if (rank == 0) print "(i0, f14.2)", count, times(2) - times(1)
    end do
  end subroutine

  real(c_double) function now_us()
    integer(c_int64_t) :: ticks, rate
    call system_clock(ticks, rate)
    now_us = ticks * (1d6 / rate)
  end function

  integer function word(place)
    integer, intent(in) :: place
    character(16) :: text
    call get_command_argument(place, text)
    read (text, *) word
  end function

  subroutine check(status)
    integer, intent(in) :: status
    if (status /= LC_OK) error stop lc_last_error()
  end subroutine

end program
