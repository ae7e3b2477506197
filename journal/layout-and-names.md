# Folders and names that a newcomer can guess

**Decision.** The library is in `src/` and its tools are in `tools/`, so that it builds alone. Names are the field's own words, and this page lists the old ones.

## The problem

Somebody read the code cold. They found the design sound and the names riddles. Nobody from MPI or NCCL could guess what a `vigil`, a `poster`
or a `crew` was, and *tally* meant five things. `src/` had 19 folders in which the library and its tools looked alike, and `src/protocol` had 85
files side by side. The library could not be configured without MPFR, CLI11, a JSON parser and hwloc, none of which it uses. An install took 257 MB.

## The layout

The library is in `src/` and the command in `tools/`. The tools' headers are not on the library's include path, so a wrong dependency does not
compile. The protocol has two entry points at its top, `participant` and `supervisor`, and eight folders below them.

The reader had sketched `detect/` and `recover/` as equals. They are not: the detector needs recovery's membership, timers and datagrams, and the
supervisor needs both. With the supervisor lifted to the top, no two folders include each other. Namespaces did not follow the new folders. That
would have put a prefix on most lines of the protocol, and told a reader nothing that the include does not.

## The names

The rule was to take the word that the field has, and to put what is left into [the glossary](../docs/glossary.md). Older journal pages use the
old names:

| Was | Is | Was | Is |
|---|---|---|---|
| `node/` | `shm/` | `Host`, `Channel` | `NodeIo`, `OpContext` |
| `Engine` (two) | `ProgressEngine`, `SimEngine` | `Job` | `ReduceTask` |
| `Poster`, `Collector` | `InputStager`, `ResultCopier` | `Parcel`, `Shipment` | `Envelope`, `SendCompletion` |
| `Workbench` (two) | `LocalReducer`, `SimMemory` | `Grantor` | `GrantScheduler` |
| `Site` (two) | `OpState`, `SimOp` | `Patience` | `LateThreshold` |
| `Crew` | `SimRanks` | `RollCall` | `AbsenceQuery` |
| `Vigil` | `FailureMonitor` | `Knowledge`, `News` | `RecoveryState`, `StateGossip` |
| `Bell` | `WaitQueue` | `Detours`, `StandIns` | `IndirectProbes`, `ProxyHeartbeats` |
| `Meeting`, `Hub` | `Discovery`, `AllgatherTree` | speaker, last word | representative, final state |
| `Tally` | `CommStats`, `CallCounts`, `CheckCounts` | dear | expensive |

The worst were the ordinary words with a second meaning. A *job* was the user's job and also one sum, and a *host* was a machine and also the
protocol's callbacks. Many comments described a known technique without naming it, and now do: two-phase commit, a CRDT, a seqlock, SWIM's
indirect ping, rendezvous hashing, Byte Queue Limits.

Other work was under way in the same files, so the renaming was a script, with a scope for each name, and it treated code, comments and strings
apart. Each branch put its own commits through the script, instead of merging by hand. Twenty simulated runs (four workloads; agreed, local,
blocking, a baseline and a kill) gave the same digests and times before and after. The script's mistakes were the ones to expect: two names became
one in a scope, which the compiler caught, and recovery's `patience`, a ballot's timeout, became a "late threshold", which only reading caught.

## The library alone, and the install

Nearly all of the 257 MB was debugging information.

| | Prefix |
|---|--:|
| `-g` | 257 MB |
| `-g1`: line tables only | 70 MB |
| and compressed (kept) | 33 MB |

Stripping would be smaller still, but a crash inside somebody's program would then have no backtrace.

My first test built and installed the library alone, and ran a program against it. It passed, but took six core-minutes. The test that was
kept configures with the tools' packages hidden, and preprocesses every file behind headers that are `#error`s. That takes 15 core-seconds.

## What was not merged

**The wrappings of a piece.** The reader counted five, and I had expected to fold them into two. None copies a byte, and each belongs to a layer
that must not know the next: the simulator has no `Body`, and the transport knows no `Message`. `SendCompletion` could go if the transport
reported written bodies itself, but then both transports would have to report those that they drop, which its destructor does for nothing. What
did go is a layer of seven forwarding methods between the progress engine and `NodeEngine`. [The architecture page](../docs/architecture.md) says what each wrapping adds.

**The turn loop** is still written twice, for the reason in [one engine](one-engine.md). The runtime's is straight code that blocks in the
transport. The simulator's has to stop after every message, to let its cost pass. Sharing it would turn the real hot path into a state machine of
five phases, to save some thirty lines.

**A slow link** was judged in three expressions in `NodeEngine`, and the choices that follow are now in `engine/link_rules.hpp`. Choices that all
nodes must share stay in the protocol, since they may depend only on what a commit carries. The pacer still turns itself off in a tunnel.

A search for repeated runs of six lines found 54 pairs. Fifty were alike only in shape, mostly lists of constants. The other four are the two
implementations of one interface, the public and the internal error class, and a few lines of set-up in two benchmarks and in two tests. I left them.
