# Scripts over remote writes

Over libfabric, a piece cost the engines about 3,250 instructions for its two ends ([one-record-a-write.md](one-record-a-write.md)), and those costs were nearly all
that kept the modelled step from 1.5 ms. Most went into finding out what a script knows beforehand: grants, acknowledgements, completions, and a hand-off to the rank that copies.

Now each expected message has a slot, and is one write that ends in a sealed trailer. [`src/slots`](../src/slots/README.md) has the parts without I/O,
`net/fabric/slot_endpoint` the card's side, and `runtime/scripts/slot_carrier` the library's. It runs under `LATECOMER_SCRIPTS=long`, on `net`, on Soft-RoCE and on the rig.
It is off by default because [real processes run slower with it](#against-the-engines). [replay.md](replay.md) has its measured costs.
The options below were weighed by reasoning, and only the chosen ones were built.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Which slot? | One for each row; or the next of a stream | The stream. Rows become ready in any order, so with one each a reader must watch about 500 trailers for 4 MiB on 1,024 nodes. With streams it watches two for each of about 30 neighbours. The price: a lost write holds up its stream. |
| What is in a trailer? | The whole head, in two lines; or what the script cannot know | All but the call, in 48 bytes, since a node that steps out changes senders and counts. The seal still covers the call. So nodes with different calls see no trailer, and learn of it from the frames that follow. |
| Does a seal name the nodes? | The design passed a result on with its root's seal | It names both, as SECURITY.md promises. That is one SipHash of 56 bytes for each write, in which a keyed digest stands for the call. |
| When is a slot free? | Grants; or the commit | The commit of the long operation before last, which needs no message. It holds across plans, since a set has one operation at a time. At first every operation took a set, so a step's halo held its vector back: [200 us in the model](scripts-in-the-simulator.md). |
| And an agreement's? | The same two sets; or a ring | A ring of 32 short sets, as for its boards. Its votes leave after their own commit, so their patience runs only while nothing commits. The last barrier goes as frames, which outlast the endpoint. |
| Are short values secret? | Plain writes; or encrypted | Encrypted, as packets are. On verbs a stranger can pose as a rank, and may get only parts of long vectors. |
| Who posts for a late first rank? | A second endpoint in another rank; or the engine's thread | The thread. A second endpoint doubles the connections and the provider's memory. The price: the thread shares a waiting rank's core, and looks every 100 us. |
| What is registered? | Each body's pages; or stretches of the file | Stretches of 512 KiB. Rooms move in every step, and the replay counted 170 new registrations a step, where now there are none. |
| And across communicators? | A pool of sets; or an endpoint for each | An endpoint. A key cannot be revoked, so only closing ends a failed communicator's writes. A process has eight at most, and only as many as `ulimit -l` leaves room for beside the frames. |
| What if a write is damaged or lost? | The receiver asks again; or the sender repeats | The sender, as a frame, if the operation has not committed after 50 ms. A receiver cannot tell a lost trailer from a late sender. One rule then covers damage, loss, a stranger and a dead link. The price: a rank that is later than that makes the others send twice, while they wait anyway. |
| What if a digest is wrong? | Wait for a completion; or look again | Look again, at doubling intervals, and hash in place before claiming again. Each claim takes a room, so retries by claiming would use memory without a bound. |
| How does a sender find a stream? | It builds the peer's script; or it asks | For pieces it asks, once for each plan, and sends frames meanwhile. Building took 1.1 ms a peer in the poster's turn, and so 0.3 s for a node that first stepped out. The price: the first call of each size has no slots. Agreements' scripts are small, and are still built. |
| Who gets a write after a reconnect? | | Only a peer that has answered a fresh nonce on the new connection, as in the old transport. |

## Bounds for 1,024 nodes

| For one communicator, in the process of a node's first rank | |
|---|--:|
| peers for pieces, with a grid of 16 x 8 x 8; for the agreement | 29; 1 to 99 |
| peers of a node that has stepped out; at most | about 350; 1,023 |
| connections to a peer: verbs; `net` and `tcp` | 1; 2 |
| locked: two long sets, and the short ones | 64 + 2 MiB |
| locked: sources, beyond which those not in use are forgotten | 37.5 MiB |
| locked: trailers | 128 KiB |
| locked: the provider's own, by the old transport's figure for verbs | 19 MiB |

That is 123 MiB for each communicator. These are sums of the code's limits, and were not measured. The old transport's endpoint comes on top while it carries the frames.
A set was 16 MiB, of which 4 MiB on the plain grid use 10. The spare streams of stepping out bring that to 20 on most nodes, and 30.5 on a root.

## Faults

`rdma.slots.Faults` deals a changed bit, a lost write, a reset, pauses, a kill and a shrink to real jobs on `net`. `tests/faults/drive.py` played its usual round with
`LATECOMER_SCRIPTS=long LATECOMER_TRANSPORT=libfabric:net`: 36 jobs with only pieces in slots, 36 of other seeds with the agreements too, and 36 with plans that let nodes step out.
Twelve more had damaged bytes, resets and brief cuts, with scripted halos. None broke a promise, and every error came within 1.82 s. Four jobs on Soft-RoCE kept them too, through a cut, a cut of RDMA alone, a kill and passing faults.

`runtime.late_writes_into_slots` lets a stopped poster write rubbish after a shrink. **The pause test does not see reads of these slots.** In 597403e0, which is not merged, it damages and stalls them, and caught two planted bugs in the reader.
Six seeds passed, with 306 damaged reads among 24,624. That was before halos had scripts by default.

## Against the engines

The scripts were made libfabric's default in f97623b9, which is not merged. The tests on Soft-RoCE passed with that, apart from three of the engines' own that were not run. **But they were slower than 90f3ae10 in nearly every case,** so the default stays.

Exposed ms of the step, with library buffers, on an idle virtual AMD EPYC of 32 cores: the median and range of three shuffled runs of 40 steps, with no wrong answer. The rig's links have 50 Gb/s, and a late rank is up to 3 ms late.
The middle columns each have one change. The window's is from 256 KiB to 1 MiB, with eight writes to a peer.

| | 90f3ae10 | scripts | no stepping out | pieces of 64 KiB | a larger window | all three |
|---|--:|--:|--:|--:|--:|--:|
| rig, 3 x 7, calm | 3.9 (3.8 to 3.9) | 4.4 (4.3 to 5.0) | 3.6 (3.6 to 3.8) | 5.2 (5.0 to 6.0) | 5.0 (4.4 to 5.7) | 3.7 (3.7 to 3.7) |
| rig, 3 x 7, late | 1.1 (1.0 to 1.2) | 1.9 (1.9 to 2.2) | 1.4 (1.3 to 1.4) | 1.7 (1.6 to 1.8) | 1.9 (1.8 to 2.0) | 1.3 (1.2 to 1.3) |
| rig, 6 x 4, calm | 4.9 (4.6 to 5.1) | 7.1 (6.4 to 7.2) | 6.2 (5.6 to 6.7) | 6.5 (5.7 to 6.7) | 6.9 (6.9 to 7.5) | 5.2 (4.9 to 5.3) |
| rig, 6 x 4, late | 2.4 (2.3 to 2.4) | 4.8 (4.2 to 5.0) | 3.5 (2.9 to 3.6) | 3.5 (3.5 to 3.9) | 4.3 (3.5 to 4.6) | 2.5 (2.1 to 2.5) |
| `net`, 4 x 8, calm | 7.9 (7.6 to 8.7) | 11.3 (11.3 to 12.0) | 10.8 (10.6 to 11.5) | 9.9 (9.9 to 10.0) | 11.3 (11.0 to 11.6) | 9.9 (9.5 to 10.2) |
| `net`, 4 x 8, late | 5.0 (4.7 to 5.1) | 8.8 (8.4 to 9.3) | 8.6 (8.0 to 9.2) | 7.4 (7.3 to 7.6) | 8.5 (8.0 to 8.9) | 6.6 (6.5 to 6.6) |
| `net`, 16 x 1, calm | 13.2 (13.2 to 13.3) | 19.6 (19.1 to 20.2) | 19.0 (18.9 to 19.5) | 17.7 (17.4 to 17.8) | 19.9 (18.4 to 20.3) | 17.2 (16.9 to 17.8) |
| `net`, 16 x 1, late | 11.9 (10.5 to 12.8) | 16.2 (16.2 to 17.5) | 16.5 (16.4 to 16.7) | 14.8 (14.4 to 15.5) | 16.3 (15.6 to 16.7) | 14.0 (14.0 to 14.2) |

- **Stepping out loses in a single row,** by an eighth to over a quarter on the rig. Even a calm step gains without it, so we infer that nodes step out when they are barely late. With few nodes, a stand-in's load is large.
- **Longer pieces gain a tenth or more in most rows,** and in all on `net`, which pays a system call for each.
- **The window alone gains little,** but with longer pieces it does.
- **With all three, the rig is nearly level,** apart from a sixth on three late nodes. `net` stays a sixth to a third slower, which is not traced. On 4 x 8 one poster does the kernel's copies that three engines share, but that cannot explain 16 x 1.

In an earlier set, wide data took as long as on the engines on the rig, and twice as long on `net` 4 x 8. Vectors of 256 KiB were level, except on 16 x 1, and those of 8 KiB and 32 MiB up to half slower.

**A wrong guess:** that the rig's loss came from the thread that it gave to every rank's idle endpoint. Without those threads it was as large.

### What else a default must mind

| | |
|---|---|
| Several rails | Stripes use a card each, and slots only one. |
| `ulimit -l` | At the documented 256 MiB there is no room for slots. |
| Wide data | Scripts do not truncate. Over TCP that also breaks the bound of three vectors and 8 MiB a rank, with 23.2 MB for 21.0. |
| Tests of the engines | Those of takes, stragglers, truncation, direct folds, folds by domain and `LATECOMER_PATHS` assert that the engine's mechanism was used. |

So none of the old path could be deleted. Takes and stripes also serve the baselines, which have no builders, and the simulator's figures for those.

## Still to do

1. **Frames over plain TCP.** The fall-back is still the old fabric transport, with its own endpoint and its detours.
2. **Halos** have no slots, and go as frames. A sender could ask for their streams too.
3. **Nothing wakes a sleeper when a write lands.** The engine's thread looks every 100 us while an operation is open.
4. **The window is fixed,** and knows nothing of the pacer or of other communicators.
5. **A node that first steps out must still connect** to its roots, twice. That has not been timed, and the model charges none of it.
6. **A communicator that got no endpoint never gets one,** even after another has been freed, and nodes may choose different ones. Every communicator with a long sum costs each of the engine's turns a look.
7. **Spare streams double a set.** A stand-in's could share the place of those that it replaces.
8. **A job over `libfabric:net` sometimes took a quarter of its timeout longer,** outside its sums: 3 of 32 runs. It did not show in 55 more, on four nodes of one and two ranks with a timeout of 40 s.
