"""mpi4py over the shim, which loads MPI late, asks for threads and frees communicators at will."""

import math

import numpy as np
from mpi4py import MPI


def values_of(rank):
    random = np.random.default_rng(rank)
    return random.normal(size=5000) * 10.0 ** random.integers(-12, 12, size=5000)


for comm in MPI.COMM_WORLD, MPI.COMM_WORLD.Split(0, -MPI.COMM_WORLD.rank):
    inputs = np.array([values_of(rank) for rank in range(comm.size)])
    exact = np.array([math.fsum(column) for column in inputs.T])

    total = np.empty_like(exact)
    comm.Allreduce(inputs[comm.rank], total)
    assert (total == exact).all()

    shared = np.frombuffer(memory := MPI.Alloc_mem(exact.nbytes))
    shared[:] = inputs[comm.rank]
    gathered = np.empty_like(inputs)
    MPI.Request.Waitall(
        [comm.Iallreduce(MPI.IN_PLACE, shared), comm.Iallgather(inputs[comm.rank], gathered)]
    )
    assert (shared == exact).all() and (gathered == inputs).all()
    MPI.Free_mem(memory)

    assert comm.bcast({"from": comm.rank}, root=1) == {"from": 1}
    assert comm.allgather(str(comm.rank)) == [str(rank) for rank in range(comm.size)]
