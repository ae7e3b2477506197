! On three ranks, this sum is exact only through the shim.
program exact_sum
#if defined(USE_F08)
  use mpi_f08
#elif defined(USE_MODULE)
  use mpi
#else
  include 'mpif.h'
#endif
  double precision :: inputs(0:2) = [2d0**(-53), 1d0, 2d0**(-200)], total
  integer :: rank, code

  call MPI_Init(code)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, code)
  call MPI_Allreduce(inputs(rank), total, 1, MPI_DOUBLE_PRECISION, MPI_SUM, MPI_COMM_WORLD, code)
  call MPI_Finalize(code)
  if (total /= 1 + 2d0**(-52)) error stop 'the sum was not exact'
end program
