# Measuring on many machines

The machines that we can borrow run one command at a time, all at once but up to 30 s apart, and may not have a remote shell or any agent
that takes commands. A minute on 1,000 of them is dear, so nothing may wait for a person, and a peer that hangs must cost little.

**Every machine works out the same list of runs.** The rendezvous alone would keep them in step, but a late machine would then eat into a run's time
limit, and nothing would carry each machine's memory and sockets to machine 0. So a roll call precedes each run.

**The search has no feedback.** On one machine `compare.py` moves to a better setting as soon as it finds one. Here that would have machine 0 telling the
others what to run. So a pass tries every neighbour of one point and prints the best of each axis; two passes, algorithms first, come to about as many runs.

**Sockets are counted from `/proc/net/sockstat`.** `/proc/net/tcp` would name the peers, but walks the kernel's whole table, and with 1,000 one-core machines
sampling, some sampler would disturb every step. Neither cost was measured.

**Machines deal their own faults, by the clock.** A partition from outside takes up to half a minute to reach 1,000 machines, which is no way to test a
promise of 2 s. Rehearsed on 12 namespaces, a split that spread over 3.6 s gave four shrinks in a row, and a last error 4.9 s after its start with no promise
broken. The same split by routes, on 16, was in effect within 16 ms and the last error came after 1.57 s. The machines have no packet filter, and a `blackhole` route would tell the
sender at once, so the routes lead to a tun device that nobody reads. Removing it takes about 0.15 s, which is why the brief cut is planned so short.

**The checker's `identity` is too kind to a sequence of faults**: a cut has ranks at both ends, so one anywhere in the log excuses any blame. `check_machines.py`
adds `blame`, which counts only the faults behind that error. It also counts times from the fault, not from the failed call: when a roll call lets the stalled collective
succeed, the next one fails at once, and a pause of a witness showed as 0.0 s where the program had waited 1.04.

**We trusted the clocks, and the first real run broke `entry`** ([record](../docs/results/machines/faults-with-uncorrected-clocks.jsonl)): ranks seemed to succeed up to 58 ms before
the last had started, where 50 were allowed. By when their votes returned, two of the 32 machines were 98 ms apart, and one constant offset for each machine
satisfies every recorded call with no allowance at all. But that evidence comes from the library under test. So the machines now measure their clocks themselves (`clocks.py`), and
the allowance is what the measurement leaves open: 2 ms in a rehearsal with clocks 280 ms apart.

**The soak found memory that was never given back.** In 30 minutes on 32 machines (d9129cb) the fullest machine's ranks went from 171 to 237 MB, mostly in jumps that came at the same moment on
many machines. The engine's arena keeps free blocks for each size, and the selector tries other piece sizes and rows whenever the network's speed drifts, so every plan ever tried kept its
pages. The test of a million steps had one small vector, and so one plan. Now blocks that lie unused for 10 to 20 s are given back. Side by side for seven minutes on 16 namespaces of two ranks, the mean
machine's shared memory rose steadily from 65 to 124 MiB before, and moved between 45 and 87 after, with no trend; private memory was 9 to 13 in both. The two made 5,081 and 4,951 calls on the same
three cores. Under libfabric nothing is given back, since a card may go on using a page that it has registered.

**Rehearsal.** 8,000 ranks under 1,000 launchers played `latecomer bench` with a 64 KiB vector on three cores of a shared machine: ready after 113 s, which is 0.34 core-seconds
for each launcher and its ranks, and 0.9 for the whole run with its checking. A history of nine ranks packs into 2.6 KB for each communicator.
