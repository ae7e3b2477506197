# What changed for users from c4d0b85 to c2d6a585

[The journal](bugs) has a page for each bug, and the README lists [those that are left](../docs/known-issues.md).

**What you may have to change**

- All ranks need the same build: start-up, the control datagrams, TCP's frames and libfabric's packets have new formats. Your own allgather moves longer records.
- A cut or a paused node is reported after about 1.4 s, not 0.8 s. An agreed error may name no rank, if most links are broken.
- A wrong MTU, or a cut of RDMA alone, is no longer an error: the job goes on more slowly, with a warning. TCP then uses packets of 1,280 bytes.
- Start machines that replace lost ones with `latecomer run --replacement`. They then never found a second job.
- A replacement must run the same program and arguments as the lost machine. It gets the place only once the old launcher has been silent for 1.7 s, so end the launcher of a machine that hangs.
- A frozen launcher keeps its place for much of the rejoin's time limit, so kill one that will not thaw. A restarted script must go straight to [the stage](../docs/launching.md#restarts-and-replacements) that the others are at, or all get an error. Survivors must meet it in `lc_comm_rejoin`, not in a new `lc_init`.
- A launcher and its ranks need the same build too. Launchers of two Slurm allocations, or of two steps that are each large enough, form no job together: to spread one job over them, unset `SLURM_JOB_ID`.
- Jobs that run at once cannot share a rendezvous port. Separate launchers whose ranks meet by their own allgather need the same `LATECOMER_SECRET`. A launcher whose output or recording cannot be written exits with an error.
- Over libfabric every message is checksummed and copied. [A modelled step takes twice as long](what-the-fixes-cost.md). Over verbs, the card needs shared receive queues.
- The MD example's checkpoints have a checksum, so older ones cannot be read. What follows a rejoin, or a second `lc_init`, is recorded in a folder of its own.
- A rank that is alone on its node copies its library buffers. `lc_free` keeps the pages for the next `lc_alloc`.
- C++: a request takes no temporary input. One that an exception drops fails its communicator unless it ends within 0.25 s.
- Fortran: a component such as `atoms%force` is refused as a request's output. `lc_block` is no longer `bind(c)`.
- Python and PyTorch: ranks whose dtypes differ get a mismatch, and a nonzero exit aborts. Beside ranks in C, halo blocks must be `float64`.
- Python and PyTorch: Ctrl-C while a call prepares its input aborts the communicator. PyTorch refuses quantized tensors.

**Wrong answers and lost data**

- Survivors of an agreed verdict agree on which call failed. A call that throws takes its place in the order, or fails the communicator.
- Over libfabric, no result is changed by damage, a stranger, a stale registration or another rank's mismatched call. UCX keeps its `munmap` hook.
- The MPI shim no longer corrupts MPI's own messages over RDMA, collective writes on MPICH, or the padding of pairs. Sums of `MPI_Type_create_f90_real` are exact,
  derived datatypes arrive whole under MPICH, `MPI_MINLOC` takes -0 and +0 as equal, and collectives work in delete callbacks.
- Fortran: no stale ghost cells under optimization. Components, pointers to them and expressions are right or refused, and contiguous sections work.
- Fortran: `transpose(a)` works as an input, and transposed components are refused, but for [one form](../docs/known-issues.md).
- C++: a request keeps its error, and `reduce` checks the root's sizes.
- Python: Ctrl-C and other threads lose no result, and `minloc` breaks ties by the index.
- PyTorch: collectives are issued and end in program order, callbacks included, which mends PowerSGD. Callbacks that make collectives change places are an error on every rank, apart from [the known issues](../docs/known-issues.md). Inputs and outputs may overlap.
- Open MPI jobs share no window, leftover variables split no job, the launcher loses no output, and prints to a closed stream do not land in shared memory.
- `lc_free` in a forked child leaves the child's files alone. The MD example's checkpoint is synced, never goes back, and is refused if it is damaged.
- A launcher with another command takes no place in a running job. What outlives the ranks or their script gets `--grace`, so checkpoints and output filters finish.
- A recording survives a rejoin, an early crash and a full disk.
- A filter of a rank's output that a signal ends fails the job. A spare takes no place because node 0 was cut off. Under the shim, persistent buffered sends are not lost.
- A restarted script's first program does not join the others' second, and a restart lets the rank's output filters finish. `bench --record` has all of the last step, also in parts.
- A script that SIGUSR1 or SIGUSR2 has ended is not restarted while its program still saves. A restarted rank's output begins on a new line, and rank 0 reads its input file afresh.
- Under the shim, a floating-point sum on a communicator that could not be set up is an error, not MPI's rounded sum.
- Python and PyTorch: Ctrl-C lets no call take another's place, and `work.result()` waits for the collective.
- `lc_comm_free`, and Python's `free`, report a failure that no call has told of, also if a request had already failed as it started.

**Security**

- Nothing loads libraries from the current folder.
- The records of start-up and of `lc_comm_create` are signed, and the rendezvous keeps its port. A stranger's idle connections or long packets fail no job.
- A PyTorch job on one machine opens no port for its store.
- Traces follow no links, `latecomer status` ignores other users' files, and no memory is open to remote reads.

**Crashes, hangs and false alarms**

- No call springs floating-point traps, or changes the program's flags.
- A failed allocation in a sum, `lc_init`, create or free is a clean error. A rank that runs out of address space still completes what the others have agreed on.
- A rank that exits with an error, or by an exception, ends the others' waits. Nothing outlives a killed launcher.
- Reusing a buffer after an error loses no rank, and failed communicators keep no memory locked.
- `LATECOMER_TRANSPORT=auto` can rejoin, and is planned as TCP if it falls back. A fixed `LATECOMER_PACING` survives a shrink.
- Halo mismatches within a node are reported, very long halo lists take seconds, released results leave the pool, and `lc_wait_for` keeps its limit.
- A job that is paused again and again completes collectives in between, and a few lost heartbeats evict no starved rank.
- Under the shim, `MPI_Alloc_mem` memory outlasts `MPI_Finalize`, `MPI_Waitall` advances file requests, and `MPI_Bsend` works after a barrier. With an error handler, a loss reaches
  test and probe loops, intercommunicators, spawning, one-sided calls and MPI-IO. Probes find what was sent before a barrier, and transfers move on the rank that comes last.
- A rank that runs out of memory or descriptors takes the blame itself, and an `lc_init` that fails on one rank leaves nobody waiting in your allgather.
- `MPI_Init` may follow `lc_init` under `srun --mpi=pmi2`, and an MPI that is loaded late is kept moving.
- A killed launcher ends an MPI job on all machines, Ctrl-C reaches ranks under `timeout`, and `ulimit -f` kills nobody for a recording. `latecomer status` finds a job that has shrunk.
- A rank's first thread may end before `lc_init`. A loss reaches `MPI_Parrived`. `sys.exit(0)` in a `with` block fails nobody.
- Python's communicators are safe against threads, signals and exit. DDP's built-in FP16 hook works.
- PyTorch: `new_group` ends on a lost rank, and its timeout is alike on all ranks. An MPI job survives a reset between its launchers, and a replacement gets in although the tries to rejoin are short.
- Communicators that are created from created ones get ids of their own. Ranks in Python and in C can end together.

**Late errors**

- Brief pauses, other traffic, second faults and slow networks no longer put off an error. `lc_comm_split`, `lc_comm_dup` and `lc_comm_create` fail within 2 s.
- Verdicts get through a link whose MTU has fallen. With thousands of communicators they come in time, and a resumed rank gets the same one.
- A rank that dies or fails during `lc_init` is an error on the others within 2 s.
- `LATECOMER_DEADLINE` ends the wait for any stopped rank, and a cut is seen however many of a node's ranks are stopped.
- The deadline, and so a PyTorch group's timeout for collectives, does not count a pause of the whole job. It blames no punctual rank if the late one has many requests open.
- A stuck proxy, or a cut of TCP at round trips of up to 0.2 s, is an error within 2 s, also with `LATECOMER_PATH_SETUP`.
- A stalled disk or standard error, also at exit, or the copy of a huge halo, no longer delays errors. A reset during a brief pause, and a cut of TCP under a short timeout or with thousands of communicators, are reported in time.
- Under the shim, further losses are reported too, and so are those after a mismatch or beside other threads' calls.

**Evictions of healthy ranks**

- A sudden queue of 1.2 s in any direction, or a slowly growing one of any length, evicts nobody. A job's own vectors do not keep a slow link's queue full. Congestion is not taken for a wrong MTU, and long blocks get through rare damage.
- A verdict blames the fewest nodes that explain the broken links, and nobody if no majority would be left. If TCP splits the job, only the side without a majority is blamed. A shrunk communicator dials again.
- A node behind a queue takes no ballot from the others, and on slow networks dead links are probed round sooner.
- No node is evicted for a queue just after `lc_init` or a rejoin, or for a brief cut while a firewall blocks new connections. Most gaps that a shrink leaves are safe under `LATECOMER_PATH_SETUP`.
- Real-time ranks, also those that turn so after `lc_init`, clocks that stop in brief pauses, and a thread that is held up inside the library cause no eviction.

**Faults over libfabric**

- Damage, resets and congestion cost only time: what the fabric does not deliver goes over TCP. Blame follows TCP's rules.
- Over verbs, a paused or closing rank no longer crashes or hangs, and closing no longer takes 0.2 s. Over `net`, a shrink blames no healthy rank, and under `ofi_rxm` a rank that leaves packets unread does not crash.
