# Private inputs, read directly

**Decision.** With `LATECOMER_DIRECT_READS=1`, and [not by default](#why-it-is-off), folds fetch long private inputs with `process_vm_readv`, where a node finds that cheaper than staging them (ebdcf2e9). With every core at work, that takes a fifth off the calm step on 4 nodes of 8,
and a tenth on 16 nodes of 2. On one node it gains nothing that we could measure. **The leads that we aimed at stay missed on 1 and 4 nodes.**

Figures are real exposed ms: 32 ranks on a virtual 32-core Zen 3, network namespaces, private buffers, agreed, every answer checked. A cell has all three runs, taken in turn with its neighbours.
There were three series, on different hosts, and only figures within one compare. In the last two the host's other tenants disturbed some runs badly.

## The problem

We recorded every copy, fold, sum, read and write of every core. On 4 nodes of 8 a core was busy for 6.5 of 8.3 ms: staging 1.9, folds 1.3, copying out 1.3, sockets 1.6, sums 0.3.
So there was little left to overlap. A bare program showed that this machine moves about 100 GB/s, whatever the cores do with the bytes. Counting them, with the reads that plain stores cause, explains most of the step:

| nodes x ranks | MB through memory | of that for staging | ms at 100 GB/s | measured |
|---|--:|--:|--:|--:|
| 1 x 32 | 512 | 256 | 5.1 | 5.0 |
| 4 x 8 | 650 | 224 | 6.5 | 8.1 |
| 16 x 2 | 1,040 | 128 | 10.4 | 14.5 |

That is also why [copying out and the transport add up](claiming-the-root.md#what-is-left): they do run side by side, but share one limit.

## Options

| | |
|---|---|
| Each rank adds its own piece to a running sum | Not built. It reads and writes a partial where staging writes and reads an input, so it moves no fewer bytes. |
| Mapping shared pages over the program's buffer | Not built. It would change what `fork`, `free` and a card's registration mean. |
| **Folds read the inputs through the kernel, into their cache** | Kept, though [we had dropped it once](within-a-node.md#private-buffers-read-directly-dropped). |

That earlier try had 16 ranks on 32 cores, and concluded that a direct read is a copy like any other. It is, but it is not a copy *to memory*. Bare processes with plain additions, ms to stage and fold, or to read and fold:

| | staged | slices of 32 KiB | 64 | 128 | 32, from huge pages |
|---|--:|--:|--:|--:|--:|
| 1 x 32 | 4.6 | 3.1 | 3.2 | 3.3 | 2.2 |
| 4 x 8 | 4.8 | 3.0 | 3.1 | 3.5 | 2.5 |
| 16 x 2 | 5.0 | 2.9 | 2.7 | 2.5 | |
| 1 x 4, on a Zen 4 | 1.6 | 2.5 | 2.6 | 2.1 | 1.2 |

## Each change by itself

Here the way is forced. *Streamed* is the copy out past the cache, which nodes of two ranks now make if their input was read directly.

| | series | staged | direct | direct and streamed |
|---|--:|---|---|---|
| 4 x 8, calm | 2 | 7.8, 8.1, 8.1 | | 6.3, 6.4, 6.7 |
| | 3 | 8.2, 8.9, 9.5 | | 6.6, 7.0, 7.8 |
| 4 x 8, one late | 2 | 3.9, 4.1, 4.2 | | 3.5, 4.9, 5.6 |
| | 3 | 3.7, 4.0, 4.0 | | 3.5, 3.6, 3.7 |
| 16 x 2, calm | 2 | 15.0, 15.9, 16.0 | | 13.3, 13.5, 33.1 |
| | 3 | 12.8, 12.9, 13.0 | 12.3, 12.4, 13.6 | 11.7, 11.8, 12.6 |
| 16 x 2, one late | 2 | 10.1, 10.4, 11.0 | | 9.2, 9.9, 11.6 |
| | 3 | 9.0, 11.8, 12.7 | 8.5, 18.5, 19.4 | 8.3, 11.2, 24.8 |
| 1 x 32, calm | 2 | 4.7, 6.0, 10.6 | | 4.6, 4.6, 4.9 |
| | 3 | 6.6, 6.6, 6.7 | | 6.4, 6.7, 6.8 |
| 1 x 32, one late | 2 | 1.9, 2.2, 2.4 | | 2.1, 2.2, 2.3 |
| | 3 | 2.4, 2.8, 3.8 | | 3.0, 3.8, 4.1 |
| 1 x 8, calm, the other cores idle | 2 | 1.7, 1.9, 2.1 | 2.5, 2.6, 3.4 | |

Inputs from `lc_alloc` are the bound: in the second series they gave 3.8 on one node, and 6.0 and 3.4 on four. Huge pages under the program's buffers gave 6.1 for 6.4, and 12.5 for 13.5.

## Choosing

The last row shows that no fixed rule will do. So ranks time their staging and folds, and a node keeps to the cheaper way.

- **The first rule made one trial at the start, and chose wrongly nearly everywhere.** In those steps ranks came one by one, so memory was idle: staging cost 1.8 ms a rank, and 3.1 later.
  The first two direct reads of a buffer took up to six times as long as later ones. We suppose that the kernel is moving its pages between lists. A program with fresh pages in every step would pay that each time.
- The second times every operation, so the cost of the way in use is always fresh. Between nodes it weighed staging by 1.25, and kept about half of the gain: 7.7, 7.8 and 8.6 on 4 x 8 in the third series,
  where the code from before had 7.8, 8.3 and 8.5. With a rank late it had 4.0, 4.9 and 5.5, against 3.9, 4.0 and 6.4. A node that stages alone finds it cheap, but all others wait for it.
- So the weight is 1.6. Where direct reads won, their first round had cost 1.3 to 1.56 times staging's, and on the node of 8 where they lost, 1.67 and 1.83.
  **That is a fit to few cases, and it has not been timed since.** Several nodes with idle memory may lose by it.

The call's whole time would be the honest measure. But it varies by as much as the two ways differ, and the plan is changing in the same first calls.

Capped links were timed with the second rule, before and after, with all else that had changed meanwhile. On shared cores no input is read directly.

| | before | after |
|---|---|---|
| 8 x 2 at 2 Gb/s, calm | 30.7, 30.8, 30.8 | 30.3, 30.5, 30.5 |
| the same, one late | 28.7, 28.9, 28.9 | 28.6, 28.7, 28.8 |
| 8 x 2 at 500 Mb/s, one late | 113, 113, 113 | 113, 114, 117 |
| 4 x 8 at 10 Gb/s, one late | 13.5, 17.0, 18.5 | 14.4, 15.3, 16.1 |
| 1 x 32 on 8 cores, one late | 9.2, 10.4, 14.4 | 10.7, 11.1, 14.1 |
| 4 x 8 on 8 cores, one late | 13.4, 13.9, 13.9 | 12.6, 13.2, 14.8 |

## Why it is safe

A private input is treated as a library buffer is. No link reads it, and a rank that has every piece of its result knows that no fold or refetch will. What is new:

| | |
|---|---|
| The owner has had an error, and unmaps the buffer | Its node is frozen by then, and readers look at that first. One that was paused in between gets an error code or garbage, which a frozen node never uses. The engine's thread reads even its own process through the kernel. |
| The owner dies | The fold stays unfinished, and the watchdogs name the owner. |
| Its number is given to another process | The last read of each fold includes a random word, from a page that a fork wipes. |
| The kernel refuses a read, as when one reader has dropped privileges | At first that failed the job. Now the reader waits while a thread of each owner stages what it has lent, and the node stages from then on. |
| Its first thread ends | It is named by the watchdog's thread. |
| Fortran, whose requests read their input at the start | Those are staged. |
| The owner calls `exit` with the request in flight | **The first version gave the others a wrong sum,** if a destructor wrote to the input. We found that by reading. Our exit handler is now registered anew with each input, so that it runs first, and copies the inputs. |

## Who can meet the wrong sum

**No program that keeps to the manual did.** One that frees an input in flight can meet it without direct reads too, since only 8 MiB are staged within the call, and a library buffer never is.

In throwaway jobs, a rank overwrote its input as soon as it had it back, or as it freed it. They ran with 4 ranks on one node and 6 on three, with direct reads forced and without, and 1.5 MiB unless said.
A rank that exited lingered for 0.4 s, and the others came meanwhile. Python and PyTorch had 3 ranks on one node, and `MALLOC_PERTURB_`.

| The input | staged | direct |
|---|---|---|
| is overwritten at `LC_READY`, also of a shared result (300 steps each) | right | right |
| after an abort and the wait or `lc_comm_free`, or after an exception has dropped a C++ request (136) | right, or an error | right, or an error |
| stays allocated through `exit`, at 12 MiB too; or is static | right | right |
| is Python's or PyTorch's, and its request is collected, or left at the program's end | not run | right |
| the same, at `sys.exit(1)` or an uncaught exception | not run | an error |
| *Against the manual:* is a local of `main`, or `thread_local`, and is destroyed in flight | right | **wrong** |
| is a local or static, has 12 MiB, and is destroyed in flight | **wrong** | **wrong** |
| is written to in flight | right | **wrong** |
| the same at 12 MiB, or in a library buffer | **wrong** | **wrong** |

Where `free` unmapped the input, its owner crashed instead, and the others had an error. In the last two rows, all ranks had the same bits in each of 480 steps.
So direct reads lower the length from which breaking the rule shows, from 8 MiB to 1, and add no other kind of harm. Fortran and the MPI shim were not run.

| A cure | Why not |
|---|---|
| Lend only in blocking calls | The step, for which direct reads are meant, uses requests. Long inputs and library buffers would be as exposed. |
| Copy the whole input within the call | Memory without a bound, and one more copy for every correct program. |
| Commit only once each owner has waited | A rank that computes would hold up all others. |

## Why it is off

It was the default for forty minutes. In that time, testing found two ways to a wrong sum when a rank exits with a request in flight, a forked child that hung in `exit`, and jobs that failed after `setuid`, under a late seccomp filter, or on a protected page.
Staging has none of those. Each can be mended, but that rate of finds says that there are more, and the mending rests on the order of exit handlers. A paused rank's late read also bends the rule that a buffer which was given back is left alone.
Against that stands a gain only with nobody late, of which the one rule that we timed kept half. It may become the default once it has had a full check of the promises, and its rule has been timed.

## What else was tried

Medians, on 4 x 8 and 16 x 2 with nobody late. The switches are in f9692bdc, 13d1e7a1 and 61609418.

| | without | with | |
|---|---|---|---|
| Socket buffers of 4 MiB; Reno as well | 8.1, 14.6 | 8.2, 14.5; 7.9, 14.1 | within the noise, as are the next three |
| Prefetching in the copies | 8.1, 14.6 | 8.7, 13.8 | |
| Lent cores finish all reads and writes first | 8.1, 14.6 | 7.9, 13.8 | |
| Receiving into the cache, and streaming from there | 8.1, 14.6 | 8.3, 14.2 | |
| Early folds only after 500 us | 6.5, 13.5 | 7.0, 13.5 | |
| The driver folds too | 7.0 | 7.7 | |
| A late rank stages (one late) | 4.9, 9.9 | 4.5, 10.1 | |
| Shared memory in huge pages | 7.0, 11.8 | 7.6, 11.2 | A collapse took 13 to 50 ms on a virtual machine. Our first two tries did nothing at all, since the mapping was not aligned, and still seemed to gain a tenth. |
| Not asking the kernel what has left | 11.8 on 16 x 2 | 10.9 | The pacer needs that on a real link. We did not find out whether the system calls cost this, or the pacer's waits. **Try this next.** |

A node of one rank still stages, [for the old reason](fast-tcp.md#what-was-not-built), and copies its result out.

## The kernels

Microseconds for 32 KiB on the Zen 3, the median of three runs in turn.

| | before | after |
|---|--:|--:|
| **Carry-less products of 256 bits:** a hash in cache | 1.43 | 0.81 |
| a seal; a take | 2.8; 3.4 | 2.3; 3.2 |
| **Sections of one word in the one pass:** 8 partials of two ranks, warm; cold | 23.1; 30.4 | 19.5; 26.4 |
| 8 partials of eight ranks | 18.7; 25.6 | 19.3; 27.2 |

Because of the last row, blocks without such sections have their own copy of the loop again. That was not timed there.
The simulator's model of the kernels has still not been fitted anew, [for the same reason](one-pass.md#the-simulators-model-of-the-kernels-stays).
