# Parcels by first ranks and relays

**Decision.** What a node dials for its ranks' short blocks is bounded for the node, and a delay adds no connection to any rank but its first. [`exchange_script.hpp`](../src/script/exchange_script.hpp) has the routes, `Exchange::choose_route` the rule, and [`relays.hpp`](../src/script/relays.hpp) the way.

## The problem

[Short blocks ended healthy jobs](bugs/short-blocks-ended-a-healthy-job.md). A slow call made every rank send its datagrams again over new connections, which made the call slower. And a gather's root was sent a datagram by every rank, of which it dropped over 100,000 on 8,192 ranks.

## Options

The first three were tried by the tester who found the bug, on 1,024 and 1,280 local ranks and in part on 256 machines. The others were weighed by reasoning.

| | Outcome |
|---|---|
| Send again later, with a back-off | The halo crawled, with 28,000 dials against 34,000. The gather failed. |
| Survey only from first ranks | Both passed, but the halo still dialled 16,000 times. |
| Short parcels straight between first ranks, padded to 4 KiB | The halo passed with 1,500 dials, also on the machines. The gather there had not ended after 35 s: its root read a message from every rank. |
| Repeat blindly, but by first ranks | It bounds the dials. But one late rank makes the whole job send everything twice, where only its neighbours lack anything. |
| One crate for a node's ranks together | A new format, and a copy by the first rank. Frames that leave in one write share their packets anyway. |
| **First ranks, relays, and a repeat on request** | Chosen. |

## How it works

- **Relays.** Each hop sets one hexadecimal digit of the node's number. A relay passes a frame on as it comes, whether or not its ranks have entered, so no script, count or schedule knows of it. A ring of distances was the other candidate, but there the node before one's own is two hops away.
- **Merging.** In a wide gather, scatter or all-to-all, a node's ranks tell their first of their letters only when the last has entered, or after two looks for losses. A scatter's root and a halo never wait, for the sake of local completion.
- **Requests.** A rank that has had no parcel between two looks asks once for those that it lacks, in one message for each node. A late sender gets the request too, and then sends its parcel both ways.
- **Who asks.** A receiver cannot know whether a peer uses datagrams, since no rank knows another machine's cores. If all asked, a slow all-to-all on crowded nodes would double its messages. So a rank asks only peers to which it has sent directly, and a parcel that was planned by first ranks counts as its sender's request. Where crowded nodes meet others, the others' short parcels therefore go twice.
- **Datagrams rest** for up to 1,024 operations when their sender learns of a sure loss, as before. The parcels then take the relays, where each rank used to dial.

## Counts

One machine, with a network namespace for each node and all on four cores. Dials include the start and the agreement. The failed jobs' figures are the tester's.

| Job | Before | Now |
|---|---|---|
| 1,024 ranks on 64 nodes, five halos of 26 blocks up to 1 KiB | fails, 34,000 dials | 1,873 |
| 1,280 ranks, five gathers of 64 bytes | fails, 34,000 | 634 |
| 1,024 ranks on 32 nodes, two all-to-alls of 8 bytes | fails | 2,411 |
| 192 ranks, gathers of 100 kB: the root's descriptors | over 200 | 88 |

On six cores of a busy machine, an all-to-all of 8 bytes took 0.3 to 0.4 s among 1,024 ranks and 1.5 to 2.5 s among 1,536 on 96 nodes, after a first of 1.9 and 4.8 s. The profile of the second was flat.

**The cost.** These are a ring's halos of 1,000 bytes, back to back on a very busy machine, so they are rough: the median us of three runs in turn with f3f81d39.

| | Before | Now |
|---|--:|--:|
| 2 nodes of 2, a core each | 31, 29, 23 | 80, 21, 28 |
| 3 nodes of 4 on two cores | 508, 667, 578 | 855, 630, 920 |

## Wrong guesses

- **That a look could simply offer a stray crate's head to the player,** to find a peer in another call. Admitting a head first joins what has been posted, and so could claim the row of a parcel that was wanted after all. One job in twenty hung.
- **That copying out was cheap.** It passed all peers to copy one, which is quadratic. A pass now copies 64 KiB.
- **That a dock had to know a second copy.** That search was quadratic too, and a row takes only one copy anyway.

## What is left

- A rank with its own core still takes a connection from each peer that sends it a halo block of over 4 KiB, since such a sender cannot know that it is one of many. A gather that a program builds from `lc_halo` is such a case.
- An all-to-all with over 64 KiB from a rank for a node takes a connection for each node: from each rank with its own core, or else from the first.
- A stopped relay holds up the local completion of ranks that have no peer on its node.
