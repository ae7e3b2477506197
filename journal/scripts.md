# Ranks play scripts

**Decision.** A collective's messages are worked out once, as a table for each node, and any waiting rank plays its rows. There is one table type, one board and one
player for the agreement and for pieces, on every carrier and in the simulator. The code is in [`src/script`](../src/script/README.md).

## The problem

At 90f3ae10 every message passed through a general engine. A piece changed hands 13 times, and each end of a message cost about 3 us. Three rounds of tuning had missed
the goals, and the profile was flat. Three throwaway prototypes, which shared no code, all gained from one change:

| | 90f3ae10 | Prototype | Rival |
|---|--:|--:|--:|
| 8-byte sum, 4 nodes of 8, us | 70 | 15 | 31, the best MPI |
| 4 MiB over TCP, 16 nodes of 2, exposed ms | 14.6 | 11.1 | 14.6, MPICH 5 |
| Modelled `karsvik`, us | 1,846 | 1,568 by the costs alone | |

None had resending, recovery or sleeping, and each had a table of its own kind: a list of messages, lists of pieces and folders, and entries in streams.
The question here was what single table serves all three. **The options below were weighed by reasoning, and none was timed against another.**

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What is a row? | Anything with one outcome, an expected message too. The board is then an array of like lines. | Rows, and apart from them cells for their operands. That has two kinds of state, and a result that is only passed on needs both. |
| How does a row become ready? | Players read the stamps of the rows that it needs, and remember how far they got. | A counter for each row that its operands raise. It must be reset for each operation, and 32 ranks' inputs of 256 pieces would cost 8,192 atomic additions. |
| How is a ready row found? | The player that finished its last need looks at once. Every row also stands in a queue, which alone is enough. | Only the first: a player could then never leave with a ready row in hand, and rows that wait for inputs or the ledger would have nobody. A shared bitmap of ready rows: all players would write one line. |
| How does a message name its row? | By the label of the row that made it: origin, stage and piece. A result goes on with its root's head. | By the receiver's row number. Every builder would have to know the numbering of its peers, also for ragged nodes. |
| One script for an operation, or two? | Two: pieces, and the agreement. | One. But the two have different carriers, their memory is free at different times, and one agreement's script serves all calls. |
| Who sums a short value? | One player, and `kPass` rows let others share the sending. | Each sender for itself, as in the prototype. The others must fetch a line from the last arriver in either case, and the ledger would need several writers. |
| May a message open an operation? | No. Its carrier keeps it until the rank enters. | Yes, as the old agreement did. But no sum can end without this node's ranks, so nothing is lost by waiting, and no memory is lent on a peer's word. |
| How long does a claim last? | Until its player finishes. A failed digest releases it. | A time limit. A paused player may still write its place. |

A row takes three calls (claim, make, finish), since the simulator must let time pass between them. The random test of the player uses the same gaps for its pauses.

## When memory may serve again

A commit needs every piece to have arrived, so the board and the buffers of pieces are free once the operation has committed.
That is not so for the agreement. A node can commit while the vote that it passes on is lost, or while the player that should send it is paused.
Once a rank enters operation *k* + 32, its node has committed *k* + 16. So every node has acknowledged that, and has committed *k*. Hence `kAgreementsKept` is twice the window.

## Wrong guesses

- **Fewer voters than witnesses.** Two of three or four nodes meet every majority, so the first builder let only those vote, and checked that against the quorum.
  Its tests passed, because they play no recovery. But recovery takes *any* frozen witness's last vote as the limit of what has succeeded. A witness that never votes would have
  made a verdict deny a success. So a commit needs all of `Layout::witnesses`, and fewer must be had there.
- **The commit first told the ledger, and then stamped its row.** A player that was paused between the two could have stamped a line of a later operation. It now stamps first.
  That was found on paper.
- **`Ledger::acknowledge` took a failed exchange for a freeze.** That held for one engine. Two players can acknowledge one operation and vote for the one before at once, so both now try again.

## Where it stood at c78fb6c4

`LATECOMER_SCRIPTS=short,long` plays short calls and long allreduces, and is off. Such an operation never reaches the old `Participant`, unless it is slow. The two paths share only the ledger, in order.
The other way to bring scripts up was the stripes' seam, with the old agreement behind them. That needs code for each pairing of old and new parts, all of which would be deleted again.

Sockets belong to a process, and its rank and its engine's thread share one player under a mutex. So no descriptor is passed between processes, and a half-read body never changes hands. The price is that nobody else can read a late rank's connections.

| Part | State | Next | Page |
|---|---|---|---|
| Short sums | Half of the engine's time for scalars on 32 ranks, and about MPI's | Thin a call's entry and exit; several readers; AEGIS | [datagrams](agreement-over-datagrams.md), [agreement](agreement-script.md) |
| Long sums over TCP | 4 to 5% slower than the engine, or level | Thin the rank's turn; packing; one limit for fast links | [TCP](scripts-over-tcp.md) |
| Within a node | Up to a tenth slower | Find out why timed groups lost, where the prototype's gained a quarter | [folding](folding-in-scripts.md) |
| libfabric | The carrier is tested, but the library does not use it | Pick up 4424557f, which wires it in; a third set of slots | [slots](slot-carrier.md) |
| Simulator | Modelled `karsvik` takes 1,865 us, and 1,665 with a third set of slots | Measure the rows' costs; halos as rows; stepping out | [simulator](scripts-in-the-simulator.md) |
| 8 to 256 KiB | Plays the grid | Pick up 3bae3880, an untimed builder of the butterfly | |
| Faults | No wrong answer in the tests that were played | The list on its page | [faults](scripts-under-faults.md) |

4424557f, 3bae3880 and ed81d4a9 are in the history, but none of their changes is in the tree.

## Arrivals that shape the tree

A late node [steps out](stepping-out.md). [The modelled step](where-the-modelled-time-goes.md) then takes 1,648 us, with measured costs of rows.

## Where it stood at b9ca3f3d

Short calls between nodes and their agreement run from scripts by default. `LATECOMER_SCRIPTS` adds `long`, `halo` and `late`, which are off because each is slower than the engine somewhere. **Nothing of the old path can go yet.**

| Part | State | Next | Page |
|---|---|---|---|
| Short calls | Default. Half of 90f3ae10's time, and 0.87 to 1.66 of the best MPI's. But in a sweep, 2 x 4 and 8 x 1 are up to twice as slow as they were, and four to nine lone ranks take a third hop. | **Mend those losses first;** the plan's radix; several readers; AEGIS; first calls; sums in flight; cores that are shared unknowingly | [default](short-scripts-by-default.md) |
| Long calls over TCP, and within a node | Every long collective has a builder. 4 to 23% slower than 90f3ae10. | Sending while staging, from decd57f6; why capped links lose; buffers that communicators share | [slowest rank](long-sums-slowest-rank.md) |
| libfabric | Pieces and agreements go through slots. Taking a message costs two to four times its goal. | A node's first stepping out costs 0.3 s; slots for halos; the fall-back over plain TCP | [slots](slot-carrier.md), [costs](replay.md) |
| Stepping out | On with `long` over libfabric, and with `late` over TCP, where it has not been timed. Model-checked. | Nothing detects a slow link or a slow machine | [stepping out](stepping-out.md) |
| Halos | About half of the engine's time for short blocks, and still twice MPI's | Parcels by node; long parcels in parts; capacities, from a8789b9d | [halos](halo-script.md) |
| All-to-alls, gathers and scatters | Lists of a halo, so on the engine by default. Two to four times MPI's time. | Parcels by node | [all-to-alls](all-to-alls.md) |
| Simulator | Modelled `karsvik` takes 1,648 us, and 1,508 if rows cost nothing | The agreement's 121 us; the way up | [modelled time](where-the-modelled-time-goes.md) |
| 256 small machines | Seven times their limit, and the long scripts slower than the engine | Spare the slow machines | [real time](where-the-time-goes.md#what-stands-in-the-way) |

a8789b9d and decd57f6 are in the history, but none of their changes is in the tree.

## Where it stood at 53826e07

Short calls, the agreement and **all halos** run from scripts by default, and so do all-to-alls, gathers and scatters. The runtime's halo on the engine is deleted. `LATECOMER_SCRIPTS=long` and `late` stay off, so **the engine still sums every vector of over 4 KiB, and cannot go.**

| Part | State | Next | Page |
|---|---|---|---|
| Short calls | Quicker than 90f3ae10, but for 4 KiB on lone ranks in a sweep. 0.8 to 1.9 of MPI's time. | A current libsodium; 8 to 256 KiB as datagrams; cores that are shared unknowingly | [readers](short-calls-several-readers.md) |
| Halos | Half of 90f3ae10's time on 4 x 8, and twice MPI's. 16 KiB among lone ranks is 13% slower than it was. | **First: the step of 8,192 ranks, 32 to a core, [has become twice as slow](where-the-time-goes.md#the-third-answer).** Then that loss; several senders in one message; idle engine threads, which wake 336 times a second on a node; the simulators still play the engine's halo | [halos](halo-script.md) |
| Long calls over TCP, and within a node | Level with 90f3ae10. Slower in place, at 1 MiB on one node, and for wide data, which also breaks the bound on memory. | Any rank reads any socket; truncation; local completion; the baselines | [sending while staging](long-sums-sending-while-staging.md) |
| libfabric | 13 to 100% slower than 90f3ae10 on real processes, though quicker in the model | No stepping out in a single row; predict the rig; the flip is in f97623b9 | [slots](slot-carrier.md) |
| Simulator | Modelled `karsvik` takes 1,607 us. Since then, with 32 KiB and a dearer table, [1,637](where-the-modelled-time-goes.md#the-last-figures). | One stream for all notices; 65,536 ranks | [modelled time](where-the-modelled-time-goes.md) |

Since then, that doubling has proved to be [the order of the runs](where-the-time-goes.md#the-fourth-answer). The halo's waste on shared cores [is gone](halo-script.md#ranks-that-share-cores), and its loss among lone ranks [is not](halo-script.md#lone-ranks-again).

f97623b9, 597403e0, b56859c5, d8c67c9c and 2424d736 are in the history, but none of their changes is in the tree.

## Where it stood at d1c60efa

The default is as above: short calls, the agreement, halos, all-to-alls, gathers and scatters. **Long scripts stay off, and the engine stays.** Beside [peers that were tuned again](beside-tuned-peers.md), they are level with the engine over TCP, and lose on one node from 3 to 32 KiB.
The doubled step on 256 machines [was not the halo's doing](where-the-time-goes.md#the-fourth-answer), though what it wasted on shared cores is mended.

What is left to try, by what the measurements promise:

1. **Sums of 8 to 256 KiB as datagrams, or in one hop.** They take 1.3 to 2.7 times MPI's time between nodes, are 5 to 20% slower than at 90f3ae10, and are why LAMMPS's rigid bodies lose.
2. **Stepping out over TCP by default.** On 256 machines seven tenths of the step are spent waiting for a few, and Open MPI is quicker.
3. **The one step in a hundred that is 10 ms longer,** which decides our 99th percentile, and unbound ranks' short calls, which can be ten times as slow. Neither is traced.
4. **Halos of 16 KiB,** at three to four times MPI's time, and a current libsodium for 4 KiB.
5. [The model's own list](where-the-modelled-time-goes.md#not-done), and why libfabric's scripts are slow on real processes.
