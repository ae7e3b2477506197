# Python's ranks read each other's bytes as their own dtype

**Showed.** `comm.broadcast(0.005 if rank == 0 else 0)` gave 4572414629676717179. So did `allgather` and `halo`, every call of PyTorch's
that moves data, and reductions of types that the library is told as others, such as complex numbers.

**Cause.** They were sent as plain bytes, so only the length was compared.

**Fix.** A type that the library has is passed as such. Any other is a label: its hash goes into the tags of three empty halo blocks, round
a ring, before the call. The library then finds the mismatch, and all ranks get one verdict. A halo carries a label for each neighbour in
its own lists, unless all those blocks are `float64`. PyTorch's `send` puts the type in front of the data.

**Test.** `Types` in `tests/python/on_every_rank.py` and in `tests/torch/order_on_every_rank.py`.

**Cost.** With 4 ranks, an allreduce of one complex number went from 8-11 to 25-32 us on one node, and from 31-45 to 57-89 us on two
emulated ones. `send` and `recv` copy the tensor. A C rank must name the same type as its Python peers, and cannot match a call of theirs
that carries a label.

**What failed.** At first a list of over 131,072 halo blocks was refused unless all were `float64`, because so long a list could have no
tags. Now it may have a few high ones, and labels use only those.
