# The simulator on several cores

**Decision.** Nodes are shared out among threads, and the fabric runs beside them, half a window behind. The output is the same on any number of threads, and 16 are 6.2 times faster than the first version.

A step at 8,192 ranks is four million events and took 2 s or more, so one answer took minutes. The aim was six times faster on 16 cores, with the
same output for any number of threads.

## The fabric runs beside the nodes, half a window behind

Nodes already ran in windows of one latency, with the fabric after them. Sharing out the nodes alone would not do: a profile gave the fabric
12% of the time, which bounds the gain at 5.7 on 16 cores. Nor can the fabric be split, since a train crosses three ports in one instant
and a full port pauses its feeder at once. There is no lookahead inside it.

So it runs at the same time as the nodes. A window becomes two rounds, and in each the fabric does the half window that the nodes did in the round
before. What it delivers is due a whole latency later, which is after the half that the nodes are in.

## The same output

- Of simultaneous events, those from another partition come first, by node and then by order of scheduling. That does not depend on where the
  partitions or the rounds end, so one thread can use a single partition and whole windows.
- Counters are kept for each partition and added up. The last rank of a step is chosen by time and then by rank. Records are sorted.
- A message owns its content. The pools that gave out numbers were shared between sender and receiver.
- The engine remembered its last packed piece by a weak pointer. Whether it had to pack again would have depended on how soon the
  receiver's thread let go. I found that by reading, not by a test.
- A timing wheel only knows a lower bound of its next event, and that depends on what else is in it. The empty windows that follow are hidden,
  or the moments at which a record samples the links would move.

`Simulation.ThreadsChangeNothing` compares one, two and five threads, with bursts, a victim, a record, local completion and faults.

## Threads of our own

OpenMP and TBB would do the sharing, but ThreadSanitizer cannot see through either as Debian builds them, and an OpenMP loop ends only when every
thread has come by, which on a busy machine can take a time slice. Neither was tried. `ThreadPool` is under a hundred lines: each thread starts with four partitions of
its own and then takes from the others, and a round ends when its tasks have. By default there is a thread for each 64 nodes, as far as cores are idle.

## Times

Real seconds for four steps of `karsvik` at 8,192 ranks with pieces of 16 KiB, start-up included, on 16 cores of a quiet 32-core virtual
machine. Three runs in turn; all of cf0506f's printed the same.

| | 1 thread | 4 | 8 | 16 |
|---|---|---|---|---|
| 2c9c718 | 8.6, 8.6, 9.0 | | | |
| cf0506f | 13.9, 13.2, 14.0 | 4.7, 4.8, 4.5 | 2.6, 2.4, 2.8 | 2.0, 2.0, 2.2 |

Sixteen threads are **6.8 times** faster than one, but only **4.2 times** faster than 2c9c718, because one thread has become 1.6 times slower.
I had hoped for 1.3. That is the shared engine's polling, the two allocations that a message now needs, and whatever the protocol itself gained between
those commits. The profile is flat, and nearly all cache misses. A sweep, which runs one thread for each point, pays that in full.

From 8 threads on the fabric's thread is the limit. Fetching the lines of its outgoing events ahead took a further sixth off its share of the
profile, which has not been timed on a quiet machine. To go further the fabric itself needs a lookahead, such as a delay on each trunk.

## Wrong guesses

My first version (3a6d94d) used half windows on one thread too. A trial with twice the window showed nothing (12.3 against 12.5 s), so I thought that they
were free. But times on a busy machine varied twofold. Cachegrind, on 1,024 ranks with a cache cut to match, does not:

| | instructions, billions | misses, millions |
|---|--:|--:|
| before the shared engine | 2.1 | 19.0 |
| with it | 3.0 | 21.8 |
| half windows | 3.3 | 32.0 |
| the same, after other changes to the protocol | 3.8 | 34.1 |
| **whole windows on one thread,** and ranks that look only where there may be work | 3.5 | 24.8 |

Prefetching the next node's objects lost again (12.4, 17.0 and 17.4 s against 15.7, 16.9 and 18.1 on one thread, and 2.0 against 2.0 on
sixteen), and so did prefetching a card's next message. Both were trials of a few lines.

## Fewer misses for each message

The aim was six times 2c9c718's speed. I timed each round. There are only 4,100 in four steps, of about 500 us each, so meeting at their ends costs nothing. Of 2.4 s, the fabric's thread was busy for 1.5 and the
mean node thread for 1.55, at different times. So both had to shrink. What was kept:

- The pacer's tables of peers are flat arrays, where each lookup had been three misses. They were 8% of the profile.
- A train points at its message, and the next message on a card is fetched a train ahead.
- Each node's state is fetched over the two turns before its own. Unlike the earlier trials, this follows the pointers. It gave about 7%.
- Messages, envelopes and payloads are recycled by the thread that drops them, instead of going back to the malloc arena of the thread that made them.
- The chain of causes is kept in chunks, so that it is never copied.

What gained nothing that showed above the noise, in trials of a few lines that were not committed: touching the heaps beforehand (worse, as a virtual machine must fetch each page from its host), another malloc,
fetching every card's next train at the start of a round, and fetching a message's envelope and payload before its node's turn.

I also went from four partitions for each thread to eight, which looked like a gain of 12% on a busy machine. On a quiet one it was a loss of 12% (1.92, 1.82 and 1.96 s against 1.73, 1.65 and 1.68), because the fabric
exchanges mail with every partition. Pausing instead of yielding between rounds, and keeping the fabric's thread from helping the others, each gained 3 to 5% alone, but nothing that held in combination. They were not kept.

Real seconds for the same four steps on 16 cores of a quiet 32-core virtual machine, alternated. Each pair of rows had a machine of its own, and those differ by a fifth:

| | 1 thread | 8 | 16 | times faster |
|---|---|---|---|--:|
| 2c9c718 | 12.3, 11.5, 11.1 | | | |
| eight partitions a thread (679fb79) | 14.9, 15.3, 15.4 | 2.4, 2.7, 2.5 | 2.05, 1.99, 1.93, 2.08, 2.03, 2.04 | 5.6 |
| 2c9c718 | 14.1, 13.2, 13.8 | | | |
| **four (7505c27)** | 16.6, 16.6, 15.5 | 3.1, 3.2, 3.1 | 2.25, 2.03, 2.26, 2.27, 2.22, 1.93 | **6.2** |

So the aim is met in the median, and narrowly: the worst pair of runs gives 5.8. One thread is 1.2 times slower than 2c9c718, where it had been 1.6. All runs of a commit printed the same, and the figures for `karsvik.toml` did not move.
The limit is still the fabric's one thread, which is busy for three quarters of the time, at about 450 ns a message.
