! One program for all three of MPI's Fortran bindings. Its sums are exact only through the shim.
program bindings
#if defined(USE_F08)
  use mpi_f08
#elif defined(USE_MODULE)
  use mpi
#endif
  implicit none
#if defined(USE_F08)
  type(MPI_Request) :: requests(2)
  type(MPI_Comm) :: copy
#else
#if !defined(USE_MODULE)
  include 'mpif.h'
#endif
  integer :: requests(2), copy
#endif
  double precision, parameter :: telltale(0:3) = [2d0**(-53), 1d0, 2d0**(-200), 0d0]
  double precision :: blocking(1)
  double precision, asynchronous :: waited(1), tested(1), carried(1)
  integer, asynchronous :: word(1)
  integer :: rank, code
  logical :: done, flags(2)
  double precision :: wide(2)
  real :: narrow(2)
  integer :: whole(2)

  call MPI_Init(code)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, code)
  blocking = telltale(min(rank, 3))
  waited = blocking
  tested = blocking
  carried = blocking
  word = rank

  call MPI_Allreduce(MPI_IN_PLACE, blocking, 1, MPI_DOUBLE_PRECISION, MPI_SUM, MPI_COMM_WORLD, code)

  call MPI_Iallreduce(MPI_IN_PLACE, waited, 1, MPI_REAL8, MPI_SUM, MPI_COMM_WORLD, requests(1), code)
  call MPI_Ibcast(word, 1, MPI_INTEGER, 2, MPI_COMM_WORLD, requests(2), code)
  call MPI_Waitall(2, requests, MPI_STATUSES_IGNORE, code)

  call MPI_Iallreduce(MPI_IN_PLACE, tested, 1, MPI_REAL8, MPI_SUM, MPI_COMM_WORLD, requests(1), code)
  done = .false.
  do while (.not. done)
    call MPI_Test(requests(1), done, MPI_STATUS_IGNORE, code)
  end do

  call MPI_Comm_idup(MPI_COMM_WORLD, copy, requests(1), code)
  call MPI_Wait(requests(1), MPI_STATUS_IGNORE, code)
  call MPI_Iallreduce(MPI_IN_PLACE, carried, 1, MPI_REAL8, MPI_SUM, copy, requests(1), code)
  call MPI_Wait(requests(1), MPI_STATUS_IGNORE, code)

  flags = [.true., rank /= 1]
  wide = [dble(min(rank, 1)), 0.5d0 - rank]
  narrow = real(wide)
  whole = [min(rank, 1), -rank]
  call MPI_Allreduce(MPI_IN_PLACE, flags, 2, MPI_LOGICAL, MPI_LAND, MPI_COMM_WORLD, code)
  call MPI_Allreduce(MPI_IN_PLACE, wide, 1, MPI_2DOUBLE_PRECISION, MPI_MAXLOC, MPI_COMM_WORLD, code)
  call MPI_Allreduce(MPI_IN_PLACE, narrow, 1, MPI_2REAL, MPI_MINLOC, MPI_COMM_WORLD, code)
  call MPI_Allreduce(MPI_IN_PLACE, whole, 1, MPI_2INTEGER, MPI_MAXLOC, MPI_COMM_WORLD, code)

  if (.not. flags(1) .or. flags(2)) error stop 'the logicals were wrong'
  if (any(wide /= [1d0, -1.5d0]) .or. any(narrow /= [0., 0.5]) .or. any(whole /= [1, -2])) &
    error stop 'a pair was wrong'
  if (any([blocking, waited, tested, carried] /= 1 + 2d0**(-52))) error stop 'a sum was not exact'
  if (word(1) /= 2) error stop 'the broadcast was wrong'
  call MPI_Finalize(code)
end program
