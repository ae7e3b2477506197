# The journal

One page for each decision: the problem, the options with their numbers, and what went wrong. Pages are written when the
decision is made and keep the names and figures of that day. [The documents](../README.md#read-on) say what is true now.
The code and these pages were written by language models. So were the checks: a *reviewer* or *tester* here is a model that did not write the code in question.

Start with [exact sums](exact-sums.md), [large vectors](large-vectors.md), [a late rank](joining-at-the-root.md) and
[recovery](recovery.md).

## Bugs

[bugs/](bugs) has a page for each bug that was fixed after c4d0b85: how it showed, its cause, the fix, its test and its cost. See also
[their list](fixed-before-the-release.md), [what they cost together](what-the-fixes-cost.md), [what the later ones cost](what-the-bug-round-costs.md), and [the check of the promises after them](independent-check-5.md).

## Exact sums

| Question | Outcome |
|---|---|
| [How to sum exactly, and fast?](exact-sums.md) | Blocks of 256 elements are added as integers on a guessed scale. Out of cache, that costs what a plain sum does. |
| [A sum that does not depend on the decomposition?](sums-of-terms.md) | Each rank adds its terms into one wide integer, in less time than a plain loop takes, and an allreduce adds those. |
| [Would one pass be quicker?](one-pass.md) | Out of cache, by a tenth to a half. In cache the separate passes were already lean. |
| [Averages, and 16-bit floats?](averages.md) | They use the same exact sum. An average is divided before the only rounding. |
| [How does a partial sum travel?](wire-format.md) | Each block as integers of one width, or as the operands if those are shorter. |
| [What about data of a wide range?](wide-data.md) | Send the top 88 bits with a bound. If the rounding is then in doubt, sum the piece again in full. |
| [What about zeros?](zeros.md) | A block of zeros takes four bytes. A list of entries was built and dropped. |
| [How to verify addends while they are summed?](verified-sums.md) | In tiles that are copied and hashed from one load. That adds half to a sum of eight, where the goal was 12%. It was removed. |
| [When to shorten doubles?](packing.md) | Only on slow links, and for zeros. A late rank's input and its results once travelled in 7 bytes an element too. |

## Scripts

| Question | Outcome |
|---|---|
| [What replaces the engine?](scripts.md) | A table for each node, worked out once, which any waiting rank plays. |
| [How do scripts agree?](agreement-script.md) | Flat, in thirds or as a tree, by one rule. Fewer witnesses in small jobs hid a late rank, and were undone. |
| [How does a node fold under scripts?](folding-in-scripts.md) | Through presums of its early ranks, which take a third off a late step. Timed groups with rings lost a tenth. |
| [How does the agreement travel?](agreement-over-datagrams.md) | As datagrams that the waiting ranks send and read themselves. What is lost goes again from the boards. |
| [What do scripts gain in the model?](scripts-in-the-simulator.md) | A sixth of a calm step, and nothing yet on `karsvik`, with a prototype's costs. Two sets of slots are too few. |
| [How do scripts get round a late node?](stepping-out.md) | It steps out: its sum goes straight to the roots, and its row takes its duties. |
| [Where does the modelled step's time go?](where-the-modelled-time-goes.md) | 1,843 us by default and 1,637 from scripts, for a floor of 1,393. Shorter pieces would help, but their rows cost too much. |
| [Why was a long sum's agreement slow?](the-closing-agreement.md) | One rank made all the sends, and its code was cold. It now takes half as long. |
| [What would a run take on MPI?](hours-and-mpi.md) | `latecomer hours` says. Its MPI is from 38% too quick to 17% too slow. |
| [What does an idle communicator cost?](idle-communicators.md) | About 100 KiB a rank, once it has given its pages back. Those in use do not share theirs. |
| [How do remote writes carry a script?](slot-carrier.md) | A slot for each message, a sealed trailer, and one rule for all that goes wrong. |
| [What do scripts cost over slots?](replay.md) | About twice what the prototype did, by a replay of one real node. Most of it is cache lines that other cores hold. |
| [Where does a scripted long sum's time go?](long-sums-slowest-rank.md) | Into the slowest rank's own work. |
| [What made it as quick as the engine?](long-sums-sending-while-staging.md) | Keeping the engine's thread away, and short pieces on slow links. Timed rings lose on a busy host. It still misses its goals. |
| [How does TCP carry a script?](scripts-over-tcp.md) | Rank i writes to rank i, and on slow links the first rank sends for all. Level with the old path so far. |
| [What did short scripts need to be the default?](short-scripts-by-default.md) | Frames from the first rank only, and ten repairs. A scalar takes about MPI's time on 32 ranks, and one reader is the largest cost left. |
| [Who reads the datagrams of a short call?](short-calls-several-readers.md) | Several ranks of a node. Requests had woken the engine for every call. Cores that are shared unknowingly stay slow. |
| [Do the promises hold under scripts?](scripts-under-faults.md) | In every fault test that was played. Reading found a hang. |
| [How does a script exchange halos?](halo-script.md) | One parcel each way for every pair of peers, so that a mismatch needs no clock and no balance between nodes. |
| [All-to-alls, gathers and scatters?](all-to-alls.md) | They are lists for a halo exchange, in which a rank sends one crate to each node. |
| [How do short blocks cross a large job?](parcels-by-relays.md) | Through first ranks and a tree of relays. They are sent again only on request. |

## Schedules

| Question | Outcome |
|---|---|
| [One protocol for seven collectives?](protocol-core.md) | Yes: one kind of operation, in a core that never touches a vector, a socket or a clock. |
| [How are large vectors summed?](large-vectors.md) | In pieces, over a grid of nodes. Neighbours take over a late node's duties. |
| [And if one node is slow?](shares.md) | It declines its share by a lease, without agreement. The same substitutes serve late nodes and stragglers. |
| [How does a node know that it is slow?](finding-slow-nodes.md) | Owners time it, and the commit carries the mean. Three simpler signals failed. |
| [Where does a late rank's input go?](joining-at-the-root.md) | Straight to the root of each piece, instead of three hops. |
| [Who takes it there?](relaying.md) | Its row's owners, since the late node has no time to ask every root for a slot. |
| [And if the same rank is always late?](straggler-as-root.md) | With local completion, it is sent the others' sum beforehand and finishes the sum itself. |
| [And if another is late in each step?](claiming-the-root.md) | On a few nodes over TCP, it claims that part while it waits. The real gain is small, as the late node was not the limit. Waking sleepers gained more. |
| [What does the schedule itself cost?](what-the-schedule-costs.md) | A burst and the pipeline bound `karsvik` at about 1,490 us. Only making folds before takes gained. |
| [And with what our code really costs?](a-plan-for-real-costs.md) | Longer pieces and drivers that take gain a tenth or more, and the fixed grid may still be ahead. A dozen other changes, and ranks that do the engines' work, gain little. |
| [How are 8 bytes summed?](small-values.md) | On the agreement's own messages. |
| [And a few kilobytes?](short-vectors.md) | Up to 1 KiB, or 4 KiB with large packets, rides on the agreement too, which saves a round. |
| [And a few dozen?](butterfly.md) | Over TCP, a butterfly on exact partial sums. It gains up to a third, and MPI is still well ahead. |
| [What do short sums cost a real program?](short-sums-in-programs.md) | Up to an eighth on four nodes. Slices gain a quarter at some sizes, and sums on the engine's core nothing. |
| [Where does a short sum spend its time?](short-sums-call-by-call.md) | In the kernel's sends. Copying in place of splicing gains up to a quarter on nodes of one rank, and little on larger ones. |
| [And over loopback, where sending is the cost?](expensive-sends.md) | It had a mode of its own, which paid nowhere else and was deleted. |
| [Can the agreement be shorter?](commit-trees.md) | A little, with a lopsided tree down and a wider one up. |
| [How quick can a short sum be?](agreement-in-datagrams.md) | Frequent messages go as datagrams, and the radix follows the cost of a send. On a card no other tree is quicker. |
| [And once its messages cost 1.8 us?](one-tree.md) | One lopsided tree both ways, as wide as the network wants. The last node of a branch finishes its sum. |
| [Must each halo block be a message?](halo-bundles.md) | No. Ranks put those for one node side by side, with the copy that they make anyway. |
| [May a rank go on before the agreement?](local-completion.md) | If it asks to. Each rank judges its own readiness, which is never called success. |
| [What does that cost the compute?](background-work.md) | The network thread must win a core. The benchmark gained a kind of compute that cannot hide this. |
| [Who chooses piece size and grid shape?](online-selection.md) | At first a search, with trials. The next page replaced that. |
| [Is a rule enough?](plan-rule.md) | Yes: rows of 8, and pieces that follow the throughput and the lateness that the job sees. |
| [How few messages on a card?](fewer-messages.md) | Pieces of 64 KiB, results that are not packed, and no shortcut that needs a request. |
| [Must those trials cost memory?](memory-and-plans.md) | No: slabs of 1 MiB pass from one piece size to another. |
| [What limits thousands of slow nodes?](hot-spots.md) | Two hot spots, at the witnesses and at one delegate. Both were found in the simulator and removed. |

## Nodes and networks

| Question | Outcome |
|---|---|
| [How do a node's ranks share the work?](within-a-node.md) | Whoever waits sums what has arrived. Small values take one cache-line transfer. |
| [What if ranks do not follow the switches?](scattered-nodes.md) | Nodes are numbered switch by switch. Halos still follow the ranks. |
| [What if another program wants the core?](busy-neighbour.md) | After one long yield, a waiting rank sleeps instead. |
| [Who drives the network?](who-drives-the-network.md) | The node's lowest rank while it waits, and a thread otherwise. |
| [How cheap can the engine be?](cheap-engine.md) | Its time is cache misses. It costs half as much as it did, and the step still misses 1.5 ms. |
| [What need a step not build again?](reusing-a-step.md) | Whatever depends only on the plan. A steady step allocates nothing, which took a tenth off the engines' time. |
| [Can several cores share a node's messages?](stripes.md) | Over RDMA, two more ranks run engines of their own, each for half of a vector's pieces. |
| [What is left of the engine's cost?](what-is-left-of-the-cost.md) | 2,900 instructions an end, none of them dominant. Huge pages and prefetching were within the noise; a profile-guided build gained 15%. |
| [Can several cores share a fast link?](several-cores-at-the-link.md) | Waiting ranks lend theirs to threads of the engine. Ranks with connections of their own were slower. |
| [Why do copies and sums cost more in a job?](streaming-stores.md) | Other cores hold their lines, and their pages are new. Payloads now go past the cache. One node of 32 is at the floor of its memory. |
| [What does a node of 128 ranks need?](large-nodes.md) | Bundles for each team, 32 folds at once, and sums within each memory first. Contention is smaller than feared. Modelled beyond 32 ranks. |
| [Should a large node have a third stripe?](a-third-stripe.md) | It gains 1 to 3% in the model, but one run with a slow link lost 20%. No choice that we tried helps nodes of eight. |
| [Why was the step slow over fast TCP?](fast-tcp.md) | The pacer took busy cores for congestion, pieces were too short, and the kernel copied. Huge pages and unstaged inputs lost. |
| [Must a private input be copied?](direct-folds.md) | All but the share that its rank folds itself. That saves 1% of a modelled step, short of the goal. |
| [Must private inputs be staged at all?](direct-reads.md) | Not where memory is the limit. Folds can read them through the kernel, but only if asked, since an input that is freed in flight then spoils the sum. |
| [What does the real step over TCP still waste?](waste-in-the-real-step.md) | Stores into a library buffer that is summed in place, and short pieces with a late node. With 32 ranks on private buffers, nothing that we tried gained. |
| [And programs with their own buffers, or a vector in parts?](ordinary-programs.md) | Pieces are copied out as they come, also in place. Blocking calls and parts miss their goals. One copy had been 28 times too slow. |
| [Does one engine serve runtime and simulator?](one-engine.md) | It does now. The two had drifted, and the model had been up to 27 us too kind. |
| [And the loop around it?](shared-turn.md) | That too, as a state machine of six steps. Only TCP's I/O threads are not modelled. |
| [How is TCP used?](transport.md) | One connection serves both directions, BBR is replaced, and a lost packet is resent after 20 ms. |
| [And libfabric?](libfabric.md) | Receivers pull, so no memory is open to remote writes. Overturned by the next. |
| [How does a piece cross RDMA?](pushing.md) | As one write, to a slot granted beforehand or to its final place. It has not run on RDMA hardware. |
| [Who verifies a body that has landed?](landed-bodies.md) | Over a fabric, the receiver may keep it in its slot for another core. Over TCP, the core that has read it is quicker. |
| [Can a late write spoil an answer?](remote-writes.md) | No: nothing is revoked, and what was granted waits for its write. |
| [How fast to send?](pacing.md) | Always keep the backlog short. The next two pages replaced its grants. |
| [Why did capped links lose so much?](dropping-queues.md) | Each node overflowed its own, hidden queue. It now sends at its link's rate, which halves the time. |
| [Grants, or gaps?](grants-or-gaps.md) | Senders leave gaps for a slow receiver, by their own delays. The goal for a bystander's latency is still missed. |
| [How long a piece in a tunnel?](pieces-in-a-tunnel.md) | No more than a node's share, and longer where many ranks share a node. Both halved real times. |
| [What if the network is made of processor time?](slow-networks.md) | Send fewer and larger messages. Following arrivals gains little there. |
| [What limits the step on real machines?](what-limits-the-real-step.md) | The tunnel, and one slow machine. Five changes were weighed, and none was worth making. |
| [How do 8,192 ranks meet?](startup.md) | Through a tree of launchers, with 75 bytes a rank. |
| [What does start-up do about ordinary clusters?](ordinary-clusters.md) | It tries the addresses before it uses them, and passes files by socket between rootless containers. |
| [How does one command start a job, and keep it whole?](one-command.md) | Ordinary launchers behind a remote shell's streams. Spares follow what the launchers report, so node 0 can be replaced too. |

## Faults

| Question | Outcome |
|---|---|
| [Can recovery serve a million ranks?](a-million-ranks.md) | Sets are runs, and gossip starts with the nearest. Simulated up to 262,144 ranks. |
| [Why was a node's restart slow?](restarting-a-node.md) | The launcher read all of `/proc` three times for each rank. What is left is the wait for the verdict, and start-up itself. |
| [Which inputs allow a restart?](safe-restarts.md) | Only those that are known to be safe. Named pipes that a rank opens by itself are still a guess. |
| [Which scripts go just as wrong without our launcher?](wrong-without-our-launcher.md) | Seven, under MPI's launchers or `torchrun`. They stay rules of use. |
| [What if the verdict is too late for the error?](overtime.md) | A call of its own takes the ballot up again. Survivors go on if their successes are the same. |
| [Why did 8,192 ranks take so long to start?](starting-a-large-job.md) | Each rank unpacked and hashed every record. Tables now hold only what neighbours do not share. |
| [Do 8,192 ranks keep the promises through faults on small machines?](faults-on-machines-that-stall.md) | One loss costs one shrink, and no value is wrong. Up to 4% of the errors are late. |
| [What if healthy machines stall for a second?](machines-that-stall.md) | Those who saw a rank after the loss answer the roll call for it. No stall of 1.3 s evicts anybody on a quick network. |
| [Why did 8,192 healthy ranks fail?](bounded-answers-to-delay.md) | Dials and appeals in answer to a delay made busy machines busier. Those are now bounded, but 5 of 18 jobs with a pause still lost healthy ranks. |
| [How is a loss noticed?](failure-detector.md) | By heartbeats between processes. Any running rank answers for starved ones on its node. |
| [Why does a queue of 1 s evict a node?](an-eviction-traced.md) | In the job that was traced, TCP filled the queue a second time just as it had drained, with packets too far apart to be taken for one. With that mended, 1 job in 2,100 still fails. |
| [Does the watchdog make ranks late?](watchdogs-in-step.md) | In every step of a large job, it did. All now wake at the same moments. |
| [How to keep checkpoints in other nodes' memory?](checkpoints-in-memory.md) | By the public collectives. A restore takes the newest save that no rank has left unsealed. |
| [Which checkpoint is the newest?](which-checkpoint-is-newest.md) | One rule decides, by marks that outlast a restart. The page says what cannot be known. |
| [How do survivors agree?](recovery.md) | A committee decides one verdict: the last success, and whom to blame. |
| [How does a job get all its ranks back?](full-size-again.md) | It starts up again, through the launchers. A majority rule keeps a replaced machine from going on too. |
| [Do all get the same error?](the-same-error.md) | Yes. An error without a verdict names nobody, and a resumed rank shares it. |
| [Which hash guards a body?](keyed-hash.md) | Carry-less NH, a polynomial and SipHash, with a proof. It is nearly as quick as XXH3, and libraries took 5 to 27 times as long. |
| [Can keys be private without a shared secret?](keys-without-a-secret.md) | Yes, by X25519 around a ring. Frames over TCP also got a MAC. |
| [Is TCP's checksum enough?](checksums.md) | No: one changed byte gave a wrong sum. Every frame now has a 64-bit checksum, which costs 2 to 3%. |
| [What if a path stalls?](bypass.md) | At first, copies went through a third node. The next page replaced that. |
| [What if a connection breaks?](reconnecting.md) | It is made again, through a third node if need be. Dropping the copies saved a fifth of a step. |
| [How does a node use several cards?](several-cards.md) | Streams move between them by dialling again, and heartbeats go on all. Two slow links take about half the time of one. |
| [What if a link slows behind a long queue?](own-queues.md) | Arriving data counts as a sign of life, and senders drain the queue. Evictions fell from 7 jobs in 8 to none. |
| [How are faults told from congestion?](telling-faults-from-congestion.md) | Each dial is compared with a ping like it, and a node behind a queue speaks for itself. |
| [What if paths take seconds to open?](cold-paths.md) | All paths get more time, except a line of neighbours that still notices a loss in 2 s. |
| [Why was a healthy rank blamed in a split?](opening-a-dead-ranks-file.md) | It could not open a dead rank's file. Now it blames that rank, and checks which file it has opened. |
| [Must a stopped rank end an MPI job?](waiting-for-stopped-ranks.md) | No. Whoever misses it asks the other processes of its node, and waits. |
| [What about `ulimit` and `fork`?](limits-and-forks.md) | Shared memory fits itself to the limits, and a child cannot harm its parent's job. |
| [What if recovery runs out of memory?](recovery-without-memory.md) | Every step of it is safe to repeat. |
| [What if a rank is paused at the worst instruction?](pauses.md) | It once gave a wrong sum. A test now pauses the real library at every access to shared memory. |
| [Do the seeded faults strike the real engine?](seeded-faults-on-the-engine.md) | Yes, with its tasks, folds and pacer, and on integers or doubles. Eight bugs are planted in it. |
| [Does it work over real verbs, and when are they chosen?](soft-roce-and-auto.md) | CI runs it on Soft-RoCE, which found a wrong sum and a late error. `auto` chooses RDMA after a checked trial. |
| [Why did a job over verbs crash as it ended?](closing-verbs.md) | The provider answered our goodbye with a credit. A closing transport now lingers for 0.2 s. |
| [Do the promises hold, judged from outside?](independent-check.md) | Every check by a reader who had not seen the code, with what it found and what was fixed. |
| [Do they still hold, after pushing, pacing and relief?](independent-check-2.md) | No wrong result in 732 jobs. One lost message, and three limits that the documents had left out. |
| [And after stripes, relays and one tree?](independent-check-3.md) | No wrong result in 751 jobs. A healthy rank was blamed in two ways, both over libfabric. |
| [And after the fixes?](independent-check-4.md) | No wrong result in 412 jobs. Late errors, and evictions under congestion, remain. |
| [And after the fixes of detection?](independent-check-5.md) | No broken promise in 480 jobs. Testers found wrong data under MPICH, and bugs in the fixes. |
| [And after the last changes to the protocols?](independent-check-6.md) | Congestion ended one job of 412. Testers found bugs in most fixes, and several fixes were undone. |
| [And at the end?](independent-check-7.md) | Congestion ended one job of 1,503. Testers still found wrong answers around the core. |
| [And once makers seal and ranks verify?](independent-check-8.md) | No broken promise in 272 jobs. The usual jobs have too few cores for ranks to take bodies, so others were added. |
| [And with claims, splices and datagrams?](independent-check-9.md) | No broken promise in 247 jobs. Reading the changed tests showed four narrower promises, and nine weaker tests. |
| [And once a shrink waits for its verdict?](independent-check-10.md) | A client written for 0.1.0 went on with the wrong members in 8 jobs of 240. Nothing else broke a promise. Two weaker tests were mended. |
| [And with every new mechanism under faults?](independent-check-11.md) | No wrong result in 1,425 jobs. The check still failed: it flagged two, whose records showed no bug of the library. |
| [And after the last fixes?](independent-check-12.md) | No broken promise in two runs of 206 jobs. The first still failed: with its seed, one planted lie is never told. |
| [What has become looser since the release?](reading-since-the-release.md) | Four tests still are. The changelog hid its upgrade steps, and eight bugs had become rules of use. |
| [And once ranks play scripts?](independent-check-13.md) | No broken promise in 703 jobs, with the new calls. Of 254 cases of earlier bugs six fail, none with a wrong result. Unbound ranks can be slower than they were. |
| [Are the tests that later fixes changed as strict as before?](second-reading-of-the-bug-round.md) | Most are. One had been deleted, and a few tests and promises are looser. |
| [Do all fault scenarios pass on new seeds?](all-scenarios-again.md) | No result was wrong. Four jobs of 466, the soak and 16 simulated runs failed, by known issues or the tests' own faults. |
| [Were whole kinds of fault fixed, or only the listed cases?](both-lists-of-cases.md) | 133 cases of 138 pass. Variations of them found three more bugs, which were fixed. |
| [Do the fixes of start-up hold?](breaking-the-start-up-fixes.md) | Seven gaps were found and closed, three of them wrong results with exit code 0. |
| [And those of the shim, Fortran, forks and graphs?](breaking-the-library-fixes.md) | Five bugs were found and fixed, four of them wrong or rounded results. |
| [Do sealing and takes hold?](breaking-the-data-path.md) | Yes, through damaged slots and paused or dead ranks. The sums that verified their addends overran a small stack. |
| [And the final code, under random use?](breaking-the-final-code.md) | No wrong answer in 809 random jobs, of which 153 had faults of rails. Three bugs were fixed. |
| [Are errors still in time among 8,192 ranks?](the-largest-run.md) | On 32 machines they are, after a fix. On 16 they are not. |
| [Where does the real step's time go?](where-the-time-goes.md) | On 256 small machines, into waiting for a slow tenth of them, whose one reader starves. The step takes six or seven times its limit. |

## Other languages and libraries

| Question | Outcome |
|---|---|
| [How can Fortran's requests be safe?](fortran-outputs-at-the-wait.md) | The output is named at the wait, so no address outlives its call. A step takes about as long as from C. |
| [How does the MPI shim reach Fortran?](mpi-shim.md) | It defines the `PMPI_` names too, so each MPI's own bindings do the work. |
| [And if it is linked, not preloaded?](linking-the-shim.md) | Linkers dropped it. It now defines one Fortran procedure, so that they keep it. |
| [What about ranks that are blocked in MPI?](blocked-in-mpi.md) | After a loss a thread ends the job, or polled calls return the error. Time in MPI is not lateness. |
| [What do current MPIs need of it?](current-mpis.md) | A third shim, and under ULFM a silent alarm and a revocation that reaches the library. |
| [How is it installed without root?](installing.md) | By one script, in an environment inside the prefix, against the site's MPI. |
| [Does it work for a new user?](a-new-user.md) | On a plain Debian it does, also without root, once a test and three lines of the manual were mended. The page also traces three tests that failed by chance. |
| [Can a newcomer follow the README, LAMMPS and pip?](a-newcomers-trial.md) | Yes. The manual did not say what pip needs, nor that four ranks show no speed-up. |
| [How does a user learn what there is to gain?](what-would-i-gain.md) | From the shim's shares of time and bytes. A recording says what it leaves out. |
| [Which MPI calls should it take?](shim-default-choice.md) | Floating-point sums always, and others only where MPI is no faster. |
| [And the sums that it cannot take?](carried-sums.md) | MPI reduces exact partial sums, in rounds. A persistent sum gets an order of its own. |
| [What may the shim start in MPI, and when?](shim-order-in-mpi.md) | It knows the open copies, and holds still beside them. A carried sum ends with MPI's barrier, and then ours. |
| [How is Python bound?](python.md) | With ctypes, and a compiled module for the usual calls. Waits are made in short turns, so that Ctrl-C gets through. |
| [How did PyTorch first use it?](pytorch.md) | Through a process group written in Python, with one thread that waits while the program computes. |
| [And PyTorch 2?](pytorch-native.md) | Through a native back end, whose gate holds collectives behind callbacks. The wrappers of futures could not go. |
| [How are PyTorch's groups freed, and what of send, sparse and GPU tensors?](pytorch-groups.md) | A thread frees each group, Gloo carries `send`, and sparse sums are our own. No GPU could be had. |

## Tools and measurements

| Question | Outcome |
|---|---|
| [How does the benchmark time and check?](benchmark-method.md) | One player drives every library, and checks results inside the compute time. |
| [What do we compare with?](baselines.md) | Fixed textbook schedules on our own transport, with their message counts checked. |
| [Can those survive a broken connection?](baselines-and-reconnection.md) | Now they do: their memory waits for acknowledgements that ride on other traffic. |
| [Can anything touch an operation's memory after its end?](work-after-the-commit.md) | No: a commit needs every payload and every task. Only the stripes of a baseline could. |
| [Where did we start?](baseline.md) | The first commit that did the whole step, and its times. |
| [How to measure on many machines?](many-machines.md) | Each works out the same list of runs. 272 could be had, and 1,000 could not. |
| [What do pacing and relief do on real machines?](capped-links-measured.md) | Every run on 32, 128 and 270 machines, against an Open MPI that sleeps while it waits. |
| [Does the new path hold between machines?](the-new-path-on-machines.md) | The promises do. On 32 machines it gains nothing, and had lost 15% by no longer packing. |
| [What did earlier versions measure?](earlier-figures.md) | Every run and goal up to ea5763c, with the only figures on 256 machines and more. |
| [Which goals were missed?](missed-goals.md) | Every numeric goal of the new data path, with its result, and those that were missed before it. |
| [What does the final code measure?](the-final-figures.md) | It leads on 1 and 4 nodes, but not on 16, where we had left out the best peer. Slow links and shared cores have lost nothing. |
| [And with scripts, beside peers that were tuned again?](beside-tuned-peers.md) | Short sums and halos take as little as half of 0.2.0's time. The step is level with it, and nearly every target is missed. |
| [What does the simulator model?](simulator.md) | Only cores, memory, cards and switches. The protocol is the real one. |
| [What does our own code cost?](engine-costs.md) | Each turn of the running engine is timed, and the model charges what is fitted to its counts. |
| [And its bytes, and the ranks?](costs-of-bytes-and-ranks.md) | Timers in the running job measure them against memcpy, and whoever does the work pays. |
| [What does slow motion add to that?](stale-turns.md) | A third, since idle cores lose their caches. Such turns are left out. |
| [How cheap can a message be made?](cheap-messages.md) | A third fewer instructions gained little time. Ranks do not receive, and stripes stay. |
| [Where does a message's time go?](one-record-a-write.md) | Into cache misses on data, one after another. A write now has one record, and GCC had dropped our prefetches. |
| [What did the cheaper data path gain, all told?](the-step-measured-again.md) | 9% of the modelled step, or 17% by the harsher fit. Over TCP, nothing on one node and up to half on 16. |
| [And longer pieces, with cheaper messages?](the-step-with-longer-pieces.md) | Another 9% of the modelled step, which now takes 1.8 ms. Over TCP, little or nothing. |
| [Who hashes what is sent?](makers-seal.md) | The rank that has just written it. An engine joins the parts of a halo message, and still packs. |
| [How may ranks verify what lands in a slot?](a-slots-life.md) | Acknowledge only what a whole task found sound. A Spin model has the rules. |
| [What do sealing and takes gain, each alone?](what-sealing-and-takes-gain.md) | About 200 and 850 us of the modelled step. The real step over TCP is level. |
| [Who copies a body out of its slot?](ranks-verify.md) | A waiting rank, which hashes what it copies. The engine does so only if none can. |
| [Why did the model predict the rig too slow?](why-the-model-was-slow.md) | Calibration charged for the memory twice, and the plain grid paid for page faults. Seven of nine predictions are now within 15%, and our modelled lead is gone. |
| [Is the model right where cores are the limit?](rig.md) | Spare cores played 50 Gb/s cards. With three faults of the rig mended, five to eight of nine predictions are within 15%. The model overstates what following arrivals gains. The rig also found a lock held across a yield. |
| [Can it use many cores?](parallel-simulator.md) | Yes, with the same output on any number of threads. On 16 it is 6.2 times faster than the first version. |
| [Does it predict real runs?](validation.md) | The first prediction was 56% off. It is calibrated without collectives, and checked against ns-3. |
| [And machines whose cores carry packets?](tunnelled-machines.md) | It models their network stack and their freezes. Its prediction for 256 machines missed. |
| [What did that prediction lack?](stalls-and-shared-cores.md) | Cores that are really shared, stalls, links that vary, and connections that take turns. `calibrate` now measures them. A blind prediction was 7% off on 32 machines, 28% on 128, and 43% with 8,192 ranks. |
| [What did the validation page say before?](earlier-validation.md) | The full tables of the earlier predictions, on shaped links and on up to 264 machines. |
| [How do ordinary collectives fail?](three-failures.md) | Modelled: they wait for a late rank, give different bits, or flood their neighbours. |
| [How does a program become a workload?](traces.md) | Each rank times its own compute, so no clocks are compared. |
| [How to say who is late?](status.md) | The figures ride on the agreement, and are read from outside the job. |
| [How should the code be laid out and named?](layout-and-names.md) | The library apart from its tools, and the field's own words. The page lists the old names. |
| [What should the README and the demo show?](documents.md) | Only like beside like, with the other libraries tuned, even where we then lose. |
| [Which mechanisms pay?](what-pays.md) | Each has a switch, and one command measures it off. Eight went, and the baselines left the library. It is still larger than it was. |
| [How does CI stay short?](ci-time.md) | Cached builds and lint, lanes for the fault tests, and one pool for the rest. |
| [What can be tested in five minutes?](the-quick-check.md) | The data path. `make check` caught 60 of 64 planted bugs. |
| [What breaks under random use?](random-use.md) | Only direct reads did, at the edges of a process's life. Reading found those faults, and 110 random jobs found none. |
