# The MPI shim

**Decision.** The shim defines the `PMPI_` names too, so each MPI's own Fortran bindings do the converting. Whether a call is taken is decided alike on all ranks.

Open MPI 4.1.4 and MPICH 4.0.2 from Debian 12, on a 32-core virtual machine (AMD EPYC, AVX-512).

## Reaching Fortran
Open MPI's three bindings call `PMPI_*`, and so do MPICH's `mpi_f08` calls that have no buffer
(`MPI_Init`, `MPI_Wait`, `MPI_Barrier`). The usual answer is a Fortran wrapper for each call, in four
spellings, with each MPI's sentinels and status conversions. Instead the shim defines the `PMPI_` names
too, and finds the real ones with `dlsym(RTLD_NEXT)`. Each MPI's own binding then does the converting,
and a profiler can sit on top. The risk was an MPI that calls these names itself: the relocation tables
showed ROMIO's collectives, and Open MPI's `Alloc_mem` and `Free_mem`. Those are ordinary calls, and there
is a test with a file. The price is that the shim cannot be used with a static MPI.

ROMIO found a bug at once: it broadcasts from `MPI_BOTTOM`, which MPICH's `MPI_Pack` refuses.

## One decision on all ranks
A reduction has the same datatype everywhere, so it can be declined by type. A broadcast need not, and
asking the other ranks would cost a collective. So data is always moved as bytes, and a rank with a
derived type packs. Only what MPI requires to be equal may decline a call. The settings are agreed at
start, since a launcher may forward a variable to some machines only.

## Setting communicators up
LAMMPS's balancer makes thousands of communicators, and `MPI_Comm_free` waits for nobody in practice,
while `lc_comm_free` is a barrier. Considered: taking calls only after a warm-up count (sums would
be exact only some of the time), and an `lc_init` for each (threads and sockets for each). Chosen:
`lc_comm_create`, collective over the members only, at the first blocking call. Freeing parks the
result, and the next communicator of the same ranks takes it over after a vote of 32 bytes.

Purely lazy set-up never takes a communicator that sees only nonblocking calls, since those may not
wait for anyone. That is exactly the overlapped MD step on a Cartesian communicator. So constructors set
up too, while the process has fewer than eight in use.

## Requests and progress
Requests are MPI's generalised ones, so Fortran handles and mixed arrays need nothing more. A failure is
raised by the shim and not through the request's query function, which knows no communicator.
A progress thread was written and deleted: the library already advances a backlog by itself.

Wrong guesses:
- That probing a copy of `MPI_COMM_SELF` keeps MPI moving. It does in Open MPI. MPICH answers without
  polling, and the test with a long send hung. The probe is now of a copy of the world.
- That an error code can be added to `MPI_ERR_OTHER`. MPICH then prints an unrelated message of its own.
- That the probe in the spin loop explained slow small allreduces. Limited to one in 20 us, 8 bytes took
  2.7, 2.2, 3.0 us against 2.9, 2.7, 2.3 (Open MPI), and 2.9, 2.2, 3.0 against 2.7, 2.7, 2.7 (MPICH). Not kept.

## Other people's tests
Run with the shim as first committed. Each case ran plain, with the shim on one node, and with it on
three emulated nodes. **Nothing that passed plain failed with the shim.**

| suite | MPI | cases | pass plain | pass with the shim, both ways |
|---|---|--:|--:|--:|
| MPICH 4.0.2 `test/mpi/coll` | MPICH | 200 | 199 | 199 |
| its `comm` and `topo` | MPICH | 63 | 63 | 63 |
| its `coll`, as far as it builds | Open MPI | 180 | 170 | 170 |
| Intel MPI Benchmarks, `-DCHECK`, to 1 MiB | each | 30 | 29 | 29 |
| OSU 7.4 collectives, `-c -T mpi_float`, to 1 MiB | each | 40 | 40 | 40 |
| mpi4py 3.1.4, 47 of its test files | Open MPI | 47 | 47 | 47 |

The plain failures: a large `bcast` that outran our 60 s limit on MPICH; on Open MPI mostly crashes in
`nonblocking2` and `nonblocking3`; and Intel's `Ireduce_scatter` check on both. They were not run with the
shim. OSU's default type is `MPI_CHAR`, which the shim passes on and which fails on plain Open MPI.

GROMACS (a 4 nm box of water, PME on two of six ranks, 200 steps, `-reprod`) wrote the same final
coordinates plain, on one node and on three. Both shims also ran a small program under `srun`.

**Again at d509a5e,** with allgatherv and the new paths for short and long vectors. Every case that passed plain ran four more times: with the default choice and with
`LATECOMER_MPI_CALLS=all`, each on one node and on three emulated ones. **All 1,444 runs passed.**

| suite | MPI | cases | pass plain | pass with the shim, all four ways |
|---|---|--:|--:|--:|
| MPICH 4.0.2 `test/mpi/coll` | MPICH | 192 | 192 | 192 |
| the same, as far as it builds | Open MPI | 173 | 161 | 161 |
| mpi4py 3.1.4, the eight files `test_cco_*` | Open MPI | 8 | 8 | 8 |

We left out the three cases that need over a gigabyte, and ran the generated `bcast` cases for two types and three counts. Eight of the plain failures are Open MPI's crashes in `nonblocking2` and
`nonblocking3`. The machine was overloaded, so MPICH was made to yield its core when idle, with the shim and without. In an earlier trial one file of mpi4py outran a limit of 90 s
on that machine; it took under 17 s on free cores, and the limit became 400 s.

**Again, beyond the collectives,** after [the fixes to waits, memory and callbacks](bugs/). Of MPICH 4.0.2's C tests of files, one-sided calls, point-to-point,
threads, attributes, communicators, collectives and errors, 693 cases passed plain within 5 s on MPICH, and 537 on Open MPI. Each ran twice with every call taken: on one
node, and on two with an error handler set. The cases that the suite's own build generates were left out. These differed:
- Six programs that are wrong on purpose, on MPICH. The shim accepts an input that is also the output, and a broadcast of unequal lengths fails the communicator.
- [A call on a freed communicator crashed](bugs/call-on-a-freed-communicator.md), and [buffered sends were refused](bugs/bsend-refused-after-a-barrier.md). Both are fixed.
- Five cases outran 20 s on crowded cores, and passed alone. Three fail now and then without the shim too.

Of mpi4py 3.1.4's files, without those that spawn or connect, all 50 passed on Open MPI, and 49 on MPICH, where `test_rma` also fails plain. It hung under the shim for
[another reason](bugs/probe-misses-after-a-barrier.md), and now passes. A second reading ran MPICH's Fortran tests too: all 121 runs that pass plain, on both MPIs, pass with the shim.

**mpi4py 4.1.2,** 64 files on two nodes with all calls taken: 62 passed on Open MPI 5.0 and 61 on MPICH 5.0. Of the rest:

- `test_ulfm` on Open MPI found [a bug](bugs/revocation-without-ulfm.md), and now passes. On MPICH, mpi4py imitates `Iagree` by `MPI_Iallreduce`, which its test then orders differently on the ranks. The shim rightly calls that a mismatch.
- `test_spawn` needs the shim in the spawned ranks. With it, the seven tests that we ran pass on both.
- `test_io` on MPICH outran a limit of 60 s once, beside a build on the same three cores. It then passed in 13 s, and plain in 8 s.

**Random programs that fail are failed by MPI.** A tester's 17 such jobs were not kept, so we played another tester's program: 24 jobs of 300 steps, on Open MPI 4 and 5 and MPICH 4 and 5. Ten failed, each also without the shim.
Eight crashed under Open MPI, and passed once no communicator was freed with a request open. In two, MPICH 4.0's waits reported an inactive persistent collective again, so the program read a result too early. They passed once it freed such requests at once.
Broadcasts from read-only memory passed on all four, with and without the shim. `RandomCalls` in `mpi.*_sums` is a seeded program of this kind.

## Speed
`benchmarks/compare.py shim --repeats 5` on a 32-core virtual machine (AMD EPYC) that ran nothing else, commit a285220: the MD step in plain
MPI on 16 ranks, against tuned MPIs. Exposed us, the median run and the range.

| lateness | Open MPI | with the shim | MPICH | with the shim | better MPI / each shim | goal |
|---|--:|--:|--:|--:|--:|---|
| none | 5,758 (5,603 - 6,061) | 4,634 (4,240 - 5,403) | 6,965 (6,333 - 7,513) | 4,429 (4,269 - 4,699) | 1.24, 1.30 | 1.8: **missed** |
| 400 us | 6,190 (5,726 - 6,292) | 3,811 (3,784 - 5,196) | 6,365 (6,007 - 6,880) | 3,761 (3,512 - 4,140) | 1.62, 1.65 | 2.3: **missed** |
| 3 ms | 5,929 (5,698 - 6,460) | 1,973 (1,793 - 2,291) | 4,504 (3,753 - 4,553) | 2,073 (1,805 - 2,213) | 2.28, 2.17 | 2.3: just missed |

We had expected 1.8 to 3.8, from single runs in the lulls of a shared machine, mostly of 8 ranks and against MPIs that were hardly tuned.
**Those ratios were wrong for this case.** The shim sees only private buffers, and gets what the library gets with them ([within a node](within-a-node.md)).

LAMMPS on the same machine, 16 ranks, Open MPI with its default algorithms and malloc keeping its memory; loop seconds of seven alternated runs.

| | plain | with the shim | |
|---|--:|--:|---|
| a 4 MB grid summed in every step (`tests/mpi/melt.lammps -var cells 12 -var bins 80 -var steps 150`) | 5.39 (4.97 - 5.93) | 4.12 (3.88 - 4.83) | 1.3 times faster |
| a plain Lennard-Jones melt of 32,000 atoms, 1,500 steps | 3.02 (2.95 - 3.08) | 2.99 (2.86 - 3.11) | within 2% |

### Single calls
**These are from a shared machine, with a load average of 80 to 260**, and for 8 ranks.
Separate runs differed a hundredfold. What gave repeatable figures for small calls was to alternate
batches of back-to-back calls, real and shim, in one process. 8 ranks, untuned MPIs, us a call, the best of
5 to 41 batches, with the median in brackets:

| | Open MPI | with the shim | MPICH | with the shim |
|---|--:|--:|--:|--:|
| allreduce, 8 B | 1.7 (1.8) | **2.7 (2.9)** | 2.2 (2.6) | **2.9 (3.4)** |
| 256 B | 2.0 (2.4) | **3.1 (3.8)** | 5.7 (6.0) | 3.2 (3.4) |
| 1 KiB | 3.7 (4.0) | **4.3 (5.1)** | 6.8 (7.7) | 4.7 (5.1) |
| 4 KiB | 25 (95) | 7.0 (8.5) | 9.2 (13) | 6.8 (8.9) |
| 256 KiB | 156 (227) | 52 (59) | 145 (345) | 61 (643) |
| 4 MiB | 7,416 (16,552) | 1,452 (5,904) | 3,472 (22,553) | 2,191 (8,089) |
| 64 MiB | 124,670 (128,626) | 34,048 (37,714) | 121,772 (196,742) | 29,427 (40,231) |
| broadcast, 8 B | 0.3 (0.5) | 2.9 (3.5) | disturbed | disturbed |
| reduce, 8 B | 0.4 (0.4) | 2.9 (3.1) | disturbed | disturbed |
| broadcast, 4 KiB | 9.1 (14) | 4.8 (5.3) | disturbed | disturbed |

The library was changing meanwhile, and the build behind this table and some of the runs below held a
small uncommitted experiment in the runtime. A later, clean build gave medians for 8 bytes of 3.5 and 4.0
against Open MPI's 1.7 and 2.0, and 2.7 and 3.7 against MPICH's 2.1 and 2.6.

**"No allreduce more than 10% slower" is missed** up to 2 KiB against Open MPI (1.2 to 2.1 times over all
runs) and at 8 bytes against MPICH (1.0 to 1.4). A profile puts the time in the library's spin loop and
its yields, and under a tenth in MPI's probe. `LATECOMER_MPI_CALLS=all,allreduce:4096` avoids the
loss, and gives up exact small sums. A small broadcast or reduce, now a barrier, costs seven times as much.
When another program wants the same core, a small call took 160 to 185 us where MPICH took 4 to 6,
presumably because we yield and it does not.
