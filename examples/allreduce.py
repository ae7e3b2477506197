# PYTHONPATH=build/python latecomer run -n 4 -- python3 examples/allreduce.py
import latecomer

comm = latecomer.init()
grid = comm.empty(65536)  # A library buffer.
grid[:] = comm.rank

energy = comm.iallreduce(0.1)
total = comm.allreduce_shared(grid)
print(f"rank {comm.rank} has {energy.wait()} and {total[0]}")
