# Scripts over remote writes

Over libfabric, a piece cost the engines about 3,250 instructions for its two ends ([one-record-a-write.md](one-record-a-write.md)), and those costs were nearly all
that kept the modelled step from 1.5 ms. Most went into finding out what a script knows beforehand: grants, acknowledgements, completions, and a hand-off to the rank that copies.

Now each expected message has a slot, and is one write that ends in a sealed trailer. [`src/slots`](../src/slots/README.md) has the parts without I/O,
and `net/fabric/slot_endpoint` the card's side. **The library does not use them yet.** Its side, `runtime/scripts/slot_carrier`, is written but not merged.
With that, long sums ran on `net` and on Soft-RoCE, and the counts and limits below are of that build. **Nothing here has been timed.** The options below were weighed by reasoning, and only the chosen ones were built.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Which slot? | One for each row; or the next of a stream | The stream. Rows become ready in any order, so with one each a reader must watch about 500 trailers for 4 MiB on 1,024 nodes. With streams it watches two for each of about 30 neighbours. The price: a lost write holds up its stream. |
| What is in a trailer? | The whole head, in two lines; or what the script cannot know | The second, in 40 bytes. The seal still covers the whole head. So nodes with different calls see no trailer, and learn of it from the frames that follow. |
| Does a seal name the nodes? | The design passed a result on with its root's seal | It names both, as SECURITY.md promises. That is one short digest for each write. |
| When is a slot free? | Grants; or the commit | The commit of the operation before last, which needs no message. It holds across plans, since a set has one operation at a time. |
| And across communicators? | A pool of sets; or an endpoint for each | An endpoint. A key cannot be revoked, so only closing ends a failed communicator's writes. A process has two at most. |
| What if a write is damaged or lost? | The receiver asks again; or the sender repeats | The sender, as a frame, if the operation has not committed after 50 ms. A receiver cannot tell a lost trailer from a late sender. One rule then covers damage, loss, a stranger and a dead link. The price: a rank that is later than that makes the others send twice, while they wait anyway. |
| What if a digest is wrong? | Wait for a completion; or look again | Look again, at doubling intervals, and hash in place before claiming again. Each claim takes a room, so retries by claiming would use memory without a bound. |
| Who gets a write after a reconnect? | | Only a peer that has answered a fresh nonce on the new connection, as in the old transport. |

## Instructions for a message

Callgrind counted one rank of four nodes on `libfabric:net`: 60 sums of 1 MiB in pieces of 16 KiB, with about 3,860 writes each way. It has no AVX-512, and sees neither the kernel nor a cache miss.

| To send | | To receive | |
|---|--:|---|--:|
| the order | 105 | finding the trailer | 300 |
| the poster's queues and window | 580 | its row, and the seal | 740 |
| the seal | 454 | `Player::admit`, with the room | 546 |
| the endpoint and the port | 215 | `Player::finish`, with the orders that follow | 158 |
| the completion | 99 | the rest | 37 |
| **ours** | **1,450** | **ours** | **1,780** |
| the provider's `fi_writemsg` | 815 | copying and hashing the body | 7,470 |

Building the neighbours' scripts for two plans took another 1.1 million in all. **So the count has not yet fallen:** 3,230, against the old 3,257, which was counted in another job and included the schedule.
What has changed is who spends it. The receiving half is spread over all waiting ranks, with no hand-off, and the poster is left with about 1,350. The two seals are 28% of the sum, and each label is looked up twice.

## Bounds for 1,024 nodes

| For one communicator, in the process of a node's first rank | |
|---|--:|
| peers, with a grid of 16 x 8 x 8 | 29 |
| peers at most, over all plans | 1,023 |
| connections to a peer: verbs; `net` and `tcp` | 1; 2 |
| locked: the two sets | 32 MiB |
| locked: sources, beyond which those not in use are forgotten | 37.5 MiB |
| locked: trailers | 64 KiB |
| locked: the provider's own, by the old transport's figure for verbs | 19 MiB |

That is 89 MiB, and 178 with a second communicator. These are sums of the code's limits, and were not measured. The old transport's endpoint comes on top while it carries the frames, so 256 MiB may then be too little.
If an endpoint cannot be opened, its process warns and sends frames.

## Still to do

1. **Merge the library's side,** which builds on the datagram carrier. Then time it, trim the counts above, and give the simulator these classes and their measured costs.
2. **Frames over plain TCP.** The fall-back is still the old fabric transport, with its own endpoint and its detours.
3. **The poster is always the first rank's process,** and takes turns only while that rank has an operation in flight. Stepping out needs it to post for a late first rank, and `Row::from` to allow a stand-in.
4. **Nothing wakes a sleeper when a write lands.** The engine's thread looks every 100 us while pieces are in flight.
5. **Halos, the scalar and the agreement** have no slots yet.
6. **The window is fixed,** and knows nothing of the pacer or of other communicators.
7. **Damage is not reported.** A link that always damages costs each operation the whole patience, and `latecomer status` does not name it.
8. **A new plan builds each neighbour's whole script** in the poster's turn. Sources are registered body by body, which is slow on verbs while rooms move; whole blocks would be better.
9. **A third communicator gets no endpoint,** even after another has been freed, and nodes may choose different ones.
10. **Fault tests.** By hand, on `net` with three nodes of two, 15 pauses of 0.3 s changed no sum, and a kill ended the job in 0.3 s with the right rank named.
    The fault suites and cuts have not been played over slots, nor has a model been checked.
11. **A job over `libfabric:net` sometimes takes a quarter of its timeout longer,** outside its sums: 1 of 16 runs with scripts, and 2 of 16 without, on four nodes with a timeout of 40 s. The cause was not found.
