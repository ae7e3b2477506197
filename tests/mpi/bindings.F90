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
#else
#if !defined(USE_MODULE)
  include 'mpif.h'
#endif
  integer :: requests(2)
#endif
  double precision, parameter :: telltale(0:3) = [2d0**(-53), 1d0, 2d0**(-200), 0d0]
  double precision :: blocking(1)
  double precision, asynchronous :: waited(1), tested(1)
  integer, asynchronous :: word(1)
  integer :: rank, code
  logical :: done

  call MPI_Init(code)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, code)
  blocking = telltale(min(rank, 3))
  waited = blocking
  tested = blocking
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

  if (any([blocking, waited, tested] /= 1 + 2d0**(-52))) error stop 'a sum was not exact'
  if (word(1) /= 2) error stop 'the broadcast was wrong'
  call MPI_Finalize(code)
end program
