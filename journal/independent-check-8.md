# The promises, once makers seal and ranks verify

Whoever played [the check](independent-check-4.md) had written none of the code. No result was wrong, and no job broke a promise. No limit was changed, and no job was played twice.

| | Commit | Seed | Jobs | Faults | Results | Jobs seen to use `rank-takes` | Broken |
|---|---|--:|--:|--:|--:|--:|--:|
| mostly replacements and rejoins, on busy cores | ea0b2de3 | 10300000 | 15 | 90 | 581,187 | not built yet | 0 |
| quick | f739b155 | 10100000 | 206 | 401 | 2,344,294 | **0** | 0 |
| libfabric, with a core for each rank | 1ca460bd | 10200000 | 36 | 109 | 1,020,243 | 36 | 0 |
| the same and two over TCP, after the verifying sums were removed | bdcb8ec0 | 10400000 | 15 | 46 | 355,779 | 13 | 0 |

The quick check caught all 13 planted lies. By promise:

| Promise | Played | Broken |
|---|--:|--:|
| A success is the reference, the same on all, in order, and whole. Nothing hangs or crashes | 206 | 0 |
| A crash is an error within 2 s | 97 | 0 |
| So is a cut; one of TCP, UDP or long packets alone | 32; 11 | 0 |
| So is a lasting pause, and a resumed rank succeeds or shares the error | 43 | 0 |
| A second fault does not delay the error | 16 | 0 |
| Survivors fail alike, only ranks that were hit are blamed, and two sides never both go on | 146 | 0 |
| Congestion only slows | 18 | 0 |
| No error without a fault, or for one under 0.4 s | 171 | 0 |
| Resets, damage, loss and replays only cost time | 17 | 0 |
| Survivors can shrink; all can rejoin | 121; 25 | 0 |
| A ready value is exact; a buffer that was given back is left alone | 57; 75 | 0 |
| A mismatch or an abort fails everyone; special values | 2; 1 | 0 |
| All this over libfabric; with stripes; on five other special paths | 37; 33; 2 to 4 each | 0 |
| Failed allocations; forks and signals | 6; 4 | 0 |

## The usual check misses the ranks' takes

Ranks take bodies out of slots only over libfabric, on nodes of several ranks, and if each rank has a core. The check gives a job at most four cores, and its jobs with stripes have nine ranks or more.
So the quick check played the new hash, the makers' seals and the engines' own takes, but no rank was seen to take.

The last two rows close that gap. One job at a time had eight cores, and the check's `LAYOUT` set the ranks of each node: 3 3 2, 2 2 2 2, 4 2 2 or 2 2 2. Of those 51 jobs, 13 rejoined and 13 shrank after kills, pauses or cuts,
13 had damage or resets, 4 had hundreds of short pauses, 3 a second fault in the recovery, 3 failed allocations, 1 faults of under 0.4 s, and 1 congestion. Later checks need such jobs too.

## Has a promise become weaker?

We compared `docs/guarantees.md`, `docs/failures.md` and `SECURITY.md` with those of c2d6a585. The four promises, the eight details and the limits on errors have the same words.

- **One case is weaker.** Under the MPI shim, a floating-point sum on a communicator that could not be set up, for want of descriptors or memory, was an error on every rank. It is now [carried by MPI](carried-sums.md):
  exact, but after a loss it may succeed on some ranks only. The other carried sums were passed on and rounded, so they gain.
- **A replacement can wait longer:** up to 90 s by default, if the old machine may be alive. That costs time, and keeps what only that machine holds.
- **Stronger:** a job that meets at a rendezvous always has a secret and a name, only `--replacement` takes a machine's place, and the keyed checksum has a stated bound. We did not check its proof.

## Not covered

- The full check, and so ulimits, Ctrl-Z and other FPU modes. The quick check was not repeated after f739b155, though the sums' code changed again.
- Rare faults. [The last full check](independent-check-7.md) broke one job of 1,297, by congestion, and that bug is still open.
- A kill or pause aimed at a rank that holds a take. Faults struck at random moments, and the record does not show whether one did.
- Providers other than `net` and `tcp;ofi_rxm`, so verbs, RDMA hardware and writes with one source. Several machines, and a GPU.
- The MPI shim, PyTorch, Python, Fortran, strangers, the secret's file, and jobs whose names or stages differ.

## Once more, after the last change to the data path

The quick check at 989cd1c2, with seed 10500000 and other cores busy: 206 jobs, 405 faults, 1,818,400 results, and no broken promise. It was not started by the independent checker.
