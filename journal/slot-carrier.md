# Scripts over remote writes

Over libfabric, a piece cost the engines about 3,250 instructions for its two ends ([one-record-a-write.md](one-record-a-write.md)), and those costs were nearly all
that kept the modelled step from 1.5 ms. Most went into finding out what a script knows beforehand: grants, acknowledgements, completions, and a hand-off to the rank that copies.

Now each expected message has a slot, and is one write that ends in a sealed trailer. [`src/slots`](../src/slots/README.md) has the parts without I/O,
`net/fabric/slot_endpoint` the card's side, and `runtime/scripts/slot_carrier` the library's. It runs under `LATECOMER_SCRIPTS=long`, on `net`, on Soft-RoCE and on the rig.
It is off by default because it has never been timed against the old path on a card, and locks more memory. [replay.md](replay.md) has its measured costs.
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
| And across communicators? | A pool of sets; or an endpoint for each | An endpoint. A key cannot be revoked, so only closing ends a failed communicator's writes. A process has two at most. |
| What if a write is damaged or lost? | The receiver asks again; or the sender repeats | The sender, as a frame, if the operation has not committed after 50 ms. A receiver cannot tell a lost trailer from a late sender. One rule then covers damage, loss, a stranger and a dead link. The price: a rank that is later than that makes the others send twice, while they wait anyway. |
| What if a digest is wrong? | Wait for a completion; or look again | Look again, at doubling intervals, and hash in place before claiming again. Each claim takes a room, so retries by claiming would use memory without a bound. |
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

That is 123 MiB, and 246 with a second communicator. These are sums of the code's limits, and were not measured. The old transport's endpoint comes on top while it carries the frames.
A set was 16 MiB, of which 4 MiB on the plain grid use 10. The spare streams of stepping out bring that to 20 on most nodes, and 30.5 on a root.

## Faults

`rdma.slots.Faults` deals a changed bit, a lost write, a reset, pauses, a kill and a shrink to real jobs on `net`. `tests/faults/drive.py` played its usual round with
`LATECOMER_SCRIPTS=long LATECOMER_TRANSPORT=libfabric:net`: 36 jobs with only pieces in slots, 36 of other seeds with the agreements too, and 36 with plans that let nodes step out.
Twelve more had damaged bytes, resets and brief cuts, with scripted halos. None broke a promise, and every error came within 1.82 s. Four jobs on Soft-RoCE kept them too, through a cut, a cut of RDMA alone, a kill and passing faults.

## Still to do

1. **Frames over plain TCP.** The fall-back is still the old fabric transport, with its own endpoint and its detours. Nothing of that can be deleted yet.
2. **Halos** have no slots, since no node can build another's script of parcels. They go as frames.
3. **Nothing wakes a sleeper when a write lands.** The engine's thread looks every 100 us while an operation is open.
4. **The window is fixed,** and knows nothing of the pacer or of other communicators.
5. **Damage is not reported.** A link that always damages costs each operation the whole patience, and `latecomer status` does not name it.
6. **A new plan builds each neighbour's whole script** in the poster's turn, at 0.4 ms each, or 1.1 ms if nodes may step out. So a node that steps out for the first time stops for about 0.3 s to build 256, and is not yet linked with those roots. **The model charges none of that.**
7. **A third communicator gets no endpoint,** even after another has been freed, and nodes may choose different ones. Every communicator with a long sum costs each of the engine's turns a look.
8. **Spare streams double a set.** A stand-in's could share the place of those that it replaces.
9. **A job over `libfabric:net` sometimes took a quarter of its timeout longer,** outside its sums: 3 of 32 runs. It did not show in 55 more, on four nodes of one and two ranks with a timeout of 40 s.
