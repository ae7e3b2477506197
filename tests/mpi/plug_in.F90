! As plug_in.c, through the module that -DBINDING names.
subroutine run() bind(c)
  use BINDING
  implicit none
  real(8), parameter :: values(5) = [1d100, 1d0, -1d100, 1d100, 1d0]
  real(8) :: own(3), sums(3)
  integer :: rank, code
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, code)
  own = values(rank + 1:rank + 3)
  call MPI_Allreduce(own, sums, 3, MPI_DOUBLE_PRECISION, MPI_SUM, MPI_COMM_WORLD, code)
  print '(a, l1)', 'exact ', all(sums == 1)
end subroutine
