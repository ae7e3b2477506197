"""A half-ported program that loads Open MPI after lc_init. Its argument is our library's path."""

import sys
from ctypes import CDLL, RTLD_GLOBAL, byref, c_char, c_double, c_int, c_void_p

lc, comm, barrier, done = CDLL(sys.argv[1]), c_void_p(), c_void_p(), c_int()
assert lc.lc_init(None, byref(comm)) == 0
mpi, receive, rank = CDLL("libmpi.so.40", RTLD_GLOBAL), c_void_p(), lc.lc_comm_rank(comm)
world, byte = (byref(c_char.in_dll(mpi, name)) for name in ("ompi_mpi_comm_world", "ompi_mpi_byte"))
mpi.MPI_Init(None, None)
if rank == 0:
    mpi.MPI_Irecv(None, 0, byte, 1, 0, world, byref(receive))
assert lc.lc_barrier(comm) == 0
if rank == 1:
    mpi.MPI_Ssend(None, 0, byte, 0, 0, world)
assert lc.lc_ibarrier(comm, byref(barrier)) == 0
assert lc.lc_wait_for(byref(barrier), c_double(30), byref(done)) == 0
assert done, "a send waited for a rank that waited in Latecomer"
if rank == 0:
    mpi.MPI_Wait(byref(receive), None)
assert lc.lc_wait(byref(barrier)) == 0 and lc.lc_comm_free(comm) == 0
mpi.MPI_Finalize()
