# Pushing over RDMA

**Decision.** Senders now write into memory that the receiver has granted beforehand, so a frame is one operation of the card and nothing answers
it. Addends land in *slots* and are summed there; an allreduce's results land in their final place. This replaces the pulls of
[the first transport](libfabric.md). **It has still not run on RDMA hardware,** only on Soft-RoCE, software providers and the rig.
Why a late write does no harm has [a page of its own](remote-writes.md).

## The problem
A pulled piece took an offer, a read and an acknowledgement, two registrations and six BLAKE2b hashes. A piece of 16 KiB was copied
three times, once byte by byte: GCC 12 does not turn `std::ranges::copy` from const bytes into `memmove`. With such costs charged,
the modelled `karsvik` step took 2,160 us and not 1,451. Commit 10e1f1d is the best that pulls got: `memcpy`, SipHash, and a pull for
anything over 4 KiB.

## What verbs allow
We asked `verbs;ofi_rxm` first. One write has **one** remote range, and hands the receiver **32 bits**. So a head can travel with its
body only if the two land side by side, and a result that lands in its final place can have no head at all.

| A frame | Travels as | Its 32 bits say |
|---|---|---|
| A head, or up to 4 KiB of body | a packet | |
| A body of up to 79.5 KiB | one write to a slot, with the head behind it | the slot, and the body's length |
| A finished piece of an allreduce | one write to the result, which is opened as a *window* | the sender and operation, the piece, and its duty |
| Anything else | an offer, a grant, and a write | the grant |

## The choices
**Results.** Three ways were considered, and the third was built.

| | Cost for each piece | Against |
|---|---|---|
| Into a slot, and copied by the engine | 2.3 us for 32 KiB | An earlier trial of the model gave 2,084 us against 1,621. |
| A write, and a packet for its head | 0.25 us more at each end, and our own cost of a packet | The engine's core is the step's limit. |
| **A write with no head** | none | A result can carry nothing else. |

That limit bit within the hour: a timing that had been put on each owner's last result turned it into an offer, on the critical path.
It now goes in three small messages of its own (538f91b).

**When nothing is granted.** We had meant to keep the pull for that. An offer, a grant and a write are as many operations and as many
hops, need no second mechanism, and open no memory for reading. The grant also brings slots for next time. The price is that the
sender's engine must take a turn in between.

**Who gets slots.** A ring for every peer would need 1,023 of them, nearly all idle. So a peer starts with none, and earns two for each
body that it had to offer. Used slots are replaced on whatever goes the other way. If nothing does, and over half are gone, an idle
poll sends a packet. Slots unused for 150 ms go back. No schedule needs to be known, with one exception: a late node sends straight
to roots that have seldom heard from it, so it asks them for slots while it waits.

**One size of slot,** 80 KiB ([later 96](plan-rule.md#later-shorter-pieces-on-slow-sockets-and-with-stripes)), holds the exact sum of a 64 KiB piece. Lines that are not written cost no cache, so sizes would only
save locked memory. Slots lie in the engine's own heap, which every communicator's ranks can read.

**Registration** is by the pages of each body, once, for as long as its mapping lives. Whole blocks would be simpler, but the room for
partial sums is sized for the worst case and mostly untouched, and registering allocates it.

**A long body is granted 512 KiB at a time.** With 4 MiB, a path that crawled showed no progress for so long that it was taken for dead.

**Frames with a body may now overtake each other,** as they already did over several TCP connections. Only packets are numbered.

**A password replaces the MAC.** Each pair of ranks derives 64 bits once. The MAC had covered only the header, so it stopped nobody who
could read the fabric either.

**Posts are not batched.** The model charges the provider for each message anyway, and a queue would cost more than it saves.
Completions are read 64 at a time, and what they will touch is fetched ahead.

## What it costs
Real code over the rig's stand-in for libfabric, the provider's time left out, on a shared Xeon at 2.8 GHz. Microseconds for each end of
a message, engine and transport together, from `benchmarks/rig/engine_costs.py`:

| | Runs |
|---|---|
| Pulls (10e1f1d) | 3.65, from 3.38 to 4.16 |
| Pushes (40f2bdc) | 1.44, from 1.42 to 1.48 |
| With the engine's changes until then | 1.67, 1.22, 1.27 |
| With fewer cache misses in the transport (2082bcf), in turn with the row above | 1.15, 1.10 |

The first two rows were not taken in turn, and the first on a busier machine. We had guessed that a path with no allocation, hash or
lock would take well under 0.1 us. It did not, because the guess counted instructions. Between two messages the engine's core sums
vectors, so nearly every line that the transport touches has left its cache, and each miss in a row costs 0.1 to 0.2 us. A slot's grant
went through six objects. It is now a number in a dense table. By probes that themselves serialise the misses, the transport's own
share was then at most 0.4 us an end, and so still several times its budget. About a fifth of the whole is misses in the TLB: with the
heap in huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1` and a large `top_pad`), runs gave 1.20, 1.13 and 1.18 against 1.48 and
1.47 in turn with them, on a busier machine. A heap of the engine's own is the next thing to try.

## The model
`tools/sim/network/sim_wire` plays slots and their running out, windows, offers, acknowledgements and copies. It shares the rules and the count
of each peer's slots (`net/fabric/flow_rules.hpp`), but not the links themselves, which need real addresses. A test sends the same
3,000 frames through both, and the numbers of operations must agree within 5%. The transport's own packets are charged as the engine's
control messages, which overstates them. Left out: making connections, registering memory the first time, and the credits that `rxm`
sends for every 16 messages.

## What libfabric did
| | |
|---|---|
| One receive queue for all peers (`FI_OFI_RXM_USE_SRX=1`; built as 5762c35) | It should have bounded locked memory and ended the crash below. But `verbs` then reports a write with data as an ordinary receive, and `rxm` parses whatever its buffer held before. The source is the same from 1.16 to 2.3. We forced it off, [until writes lost their data](bugs/verbs-crashes-as-a-connection-ends.md). |
| `fi_close` on verbs | `rxm` frees a connection, reads its last completions, and posts new receives on it. Emptying the queue first leaves a race, and at the end of a job everybody is sending acknowledgements. So a closing transport says goodbye, its peers answer and fall silent, and it waits for that for up to 200 ms. That was [not enough](closing-verbs.md). |
| `tcp;ofi_rxm`, `net;ofi_rxm` | They crash if a connection ends in the middle of a write with data. There the data follows in a packet, once the write has been delivered. |

## Locked memory
`VmPin` on Soft-RoCE, with 201 endpoints, after we had set `rxm`'s buffers to 1 KiB and its queues to 32 receives and 64 sends:

| | |
|---|--:|
| A rank that runs no engine, whose endpoint is never enabled | 0 |
| An engine with one peer | 3.9 MiB |
| Each further peer (2 MiB by default) | 45 KiB |
| What we register, slots included, before unused registrations are dropped | 150 MiB |
| **A node that has talked to all 1,023 others** | **199 MiB** |

Soft-RoCE keeps its queues in the kernel. A real card should add about 40 KiB a peer, by our estimate, and so 40 MiB. Three things
escape the bound: memory that is in use or that a lost peer may write to, the provider's own cache of registrations, and `rxm`'s
defaults if an MPI library has started it before us.
