# With many ranks on a core, a free took seconds

**Found by** a developer (a model), in the largest run.

**Showed.** In [all runs of 8,192 ranks](../the-largest-run.md), freeing a failed communicator took over 2 s. That also put off the ranks' next calls, and so their next errors.

**Cause.** Any rank may fold any piece, so each mapped all inputs of its node. 128 ranks with vectors of 4 MiB had 58 GiB mapped, or 15 million entries of page tables.
`munmap` took 80% of their core during the free, nearly all of it in clearing those entries. No wait mattered.

**Fix.** Where eight ranks or more share a core, they together map at most 8 GiB of an allreduce's inputs. The others are read with `pread`, by the code that copies private inputs slice by slice.
With vectors of 4 MiB, that begins once a node's ranks times a core's exceed 2,048.

| one run each, all ranks on one core | before | after |
|---|--:|--:|
| Shared memory mapped by 128 ranks, GiB | 58 | 9.7 |
| Their slowest free after a kill, s | 3.06 | 0.57 |
| Nodes of 1, 1, 1 and 128, with a cut during a free: the slowest free | 4.54 | 1.05 |
| The last error, from the cut | 4.40 | 1.32 |

We expected the copies to slow the sums, and saw no such cost. `latecomer bench --sweep` at 4 MiB on four cores, in turn, with every answer checked; mean ms in the call:

| | before | after |
|---|--:|--:|
| One node of 128, private buffers | 154, 169, 179 | 143, 127, 132 |
| The library's buffers | 158, 171, 199 | 126, 127, 169 |
| Two nodes of 96, private buffers | 210, 234, 392 | 196, **274**, 321 |

A compiler shared the cores during some of the later runs. A run had only eleven steps, in which the old code may still have been mapping, so we claim no gain.

On another machine, whose other cores were busy, the same 9.6 GiB took 1.6 to 2.2 s to free. The bound is now 4 GiB, which took 0.9 s there. So copies begin above 1,024, and 32 ranks on one core still make none.
Copies [do cost](../faults-on-machines-that-stall.md#what-stands-in-the-way): reading three quarters of the inputs so made a sum 35% slower or more. Jobs between the two bounds, which copy up to half, were not timed.

**Not built.** Mapping only the pieces that a rank meets comes to the same in a long job. If only a few ranks of each core folded, a waiting rank would depend on others that may be computing.

**What remains.** The bound is for one operation. A program that sums many different library buffers, or has several long sums in flight, maps that much for each. The run of 8,192 ranks was not repeated.

**Tests.** `faults.many_ranks_on_a_core_free_a_failed_communicator_in_time` and `faults.many_ranks_on_a_core_sum_the_inputs_that_they_do_not_map`.
