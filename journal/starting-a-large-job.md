# Why did 8,192 ranks take 12 to 19 s to start?

**Decision.** A round's table holds only what neighbouring ranks do not share, and a rank reads it in one pass without unpacking it. Launchers send their ranks' records up together.

## The problem

[On 256 machines](where-the-time-goes.md#what-stands-in-the-way) of one core, the first machines each sent 41 MB, and the median one was busy for a quarter of the start: 3 to 5 s. Every round waits for the slowest machine, which was several times slower.

A start has four rounds, and a rejoin repeats them. They came to 300 bytes for each rank, of which 56 were signatures on empty records. Every rank copied each table into a vector for each record, decoded that into another, and checked 3 × 8,192 keyed BLAKE2b hashes.
So for each rank of the job, each process took 8 us and touched 1.5 KB for the first time. At 8,192 ranks that is 2.1 s and 400 MB on a machine of 32. And the root got each record in a packet of its own.

## What changed

| Change | What it removes |
|---|---|
| [A table](../src/bootstrap/table.hpp) is each record's difference from the one before | Three quarters of the bytes, and the copies |
| Ranks that introduce themselves alike are one *run* | The first round's decoding, for all but a node's first rank |
| In the trial of addresses, ranks with nothing to say all sign the same | Two of three rounds of signatures |
| Records are signed with SipHash, as datagrams are | Four fifths of the third |
| Records go up when a launcher has all, or after 50 ms | Up to 31 of 32 packets at the root |

They were measured only together.

## Numbers

64 launchers of 32 ranks, each in a network namespace, on an idle machine of 32 cores. The program makes one checked sum. Five runs each, in turn, with the scripts in `xp/` of 2424d736.

| | Slowest rank's start and sum, s | Node 0 sent | A rank's processor time, ms | Its page faults |
|---|--:|--:|--:|--:|
| 90f3ae10 | 1.63 (1.60 to 2.01) | 9.4 MB | 21.4 (20.4 to 24.2) | 1,075 |
| 07ab1680 | 1.24 (1.16 to 1.73) | 2.5 MB | 16.1 (15.3 to 19.3) | 664 |

About 14 ms of that do not depend on the job's size. The slope of 8 us above was measured under `perf` on busy cores, between 256 and 2,048 ranks, and these runs suggest only about 4.
So the processor explains less of the 12 to 19 s than we first reckoned. These runs do not show whether 8,192 ranks now start in 5 s, and no rejoin was timed.

## Not built

- **One table in shared memory for each machine.** Only then would a machine's work be linear in its own ranks. But the cards, the layout and the members are vectors in every process too, and what is left of the table is less than a process's own start.
- **A general compressor.** The library has few dependencies, and a compressed table must be unpacked in each process before it is read.
- **No signatures under `latecomer run`,** whose links are sealed. A launcher may lack the ranks' secret.

## What is left

Most of a rank's time is now its own start: the loader, and 4 ms in which Debian's `libhwy` calibrates a timer that we never use. Debian has no static build of it. The cards still take 1.8 MB in each process at 8,192 ranks.

## A waiting machine

Wake-ups a second on a node of 32 ranks that wait for a late one, over 4 s, with the processor time that they took:

| | The ranks | Their watchdogs | The engine |
|---|--:|--:|--:|
| Before | 323, 16 ms | 338, 16 ms | 23, 2 ms |
| A rank sleeps for four times as long as it has waited, up to 1 s | 41, 3 ms | 340, 15 ms | 22, 2 ms |
| At 07ab1680, where halos from scripts give every rank an engine's thread | 41, 3 ms | 343, 19 ms | 336, 22 ms |

The watchdogs' pulses [cannot come more rarely](watchdogs-in-step.md#what-remains). **So a waiting machine now wakes as often as before.** An idle engine's thread still looks every 100 ms, and should sleep as the ranks do. One run each, on busy cores.
