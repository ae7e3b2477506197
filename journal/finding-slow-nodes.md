# How a node finds that it is slow

**Decision.** A node measures its *turnaround*: the time from its first contribution to an owner's last result, less what that owner says it spent waiting. The commit
brings the mean of all nodes, slow nodes warn their row, and a CUSUM test decides. A lease that does not help is not renewed. What happens then is in
[shares](shares.md), whose conventions for figures apply here too.

## What to measure

The signal must be relative, or a slow network would make all decline. It must not take lateness for slowness, must see through socket buffers, and should still
work once the node owns nothing.

| Signal | |
|---|---|
| The rate at which payloads leave | Over TCP they leave into a buffer. It also misses slow cores. Not built. |
| The best rate at which they arrive | A relieved node gets results at the pace of the slowest node, so it would never see that it has recovered. Not built. |
| The span of its contributions at the owners, against the row's median | Built first. But folding takes 300 us and sending 180, so a link that had lost 40% showed a ratio of 1.0 while it cost the step 150 us. |
| **The turnaround** | 1.2 for a loss of 30%, 1.4 for 40%, 2.4 for 60%. It includes the incoming link, and works with a single round of pieces. |

The owner's waiting time first rode in its last result (11c01d2), at no cost over TCP. Over a fabric a result is a write without a head, and giving one a head took
three operations. So now three owners send a small message each (538f91b). `calm` took 1,252 us with them and without.

## Backpressure hides the cause

We expected the slow node to stand out. Often its whole row was as slow, because payloads for it held up its neighbours' other traffic. This took four tries.

| Rule | What happened |
|---|---|
| Each node decides alone | All eight declined. With 40% of one link gone: 1,540 us, against 1,357 with no relief. |
| Only the one that was slowest in the operation before (11c01d2) | Right for a lasting fault. But one burst made a whole row decline at once, and such a row stayed slow and renewed: `bursts` 1,560 against 1,447. |
| Nodes warn their row before the commit. In a slow row they decline in turn, the slowest first | With three slow links in a row, the third had the *shortest* turnaround: it alone was sending to nobody congested. Its victims declined instead: 2,236 against 1,859. A row that was simply slow lost 30% to the trials. |
| **The cause is the node with a long queue in front of its link** (7444d63) | Those three had 11 to 17 us and the others 1 to 6: 1,430. The slow row is left alone. |

Then the plan moved to rows of four, where spacing keeps that queue empty, and nobody declined at all. The slow node was still the slowest, 1.38 against 1.25, so that now counts
too if no queue stands out. After further changes to the engine, paused senders made all four see a queue of about 55 us, and the cause had 65; so the longest queue counts as well.
This is the weakest part of the design: each change to pacing has moved the sign. With pacing off on a lossless fabric neither sign is there, and the node may not be found.

## Uneven links

On real machines links differ twofold. Compared with the mean, the slowest quarter all seemed worth relieving, and their work went to nodes nearly as slow. In namespaces with
rates drawn afresh between 1 and 2 Gb/s, that took 72, 78 and 74 ms against 67, 78 and 70 with no relief. So a node now compares itself with the slowest substitute,
times that one's extra load (`break_even.hpp`).

That estimate can still be wrong. With three of a row's four links slow, one node's work went to the other two, and the step rose from 1,690 to 2,430 us for good. So a lease is renewed only
if it has brought the row halfway back to the others' pace, and has not made the operation longer. Each condition alone let a harmful lease go on for good. Otherwise its node rests,
so such a row costs a few slow steps for each node that tries. The second condition has a price: a failed trial in one row can end a good lease in another.

The rest was 256 operations at first, and that was the cause of [the slow runs that we could not explain](dropping-queues.md#results). On 32 real machines with one capped, 2 of 12 runs took 130 and 143 ms where the others took 79 to 87.
In both, the capped node was named as relieved in just three operations, the length of a first lease, while another machine happened to be three times slower than the rest. Now the rest is 8 operations, and four times as long after each further failure, up to 256.
The next 24 runs on those machines took 74 to 89 ms. That is not proof, as 2 in 12 could also have gone by chance, but a simulated test fails without the change.

## How soon

A single threshold cannot work: one burst lengthens a turnaround as much as a lasting loss of 40% does. Page's CUSUM test adds up the excess over operations, so a loss of 60% is
found in one and a mild one in several. Noise is the mean change in a node's slowdown from one operation to the next. The limit is at least four times that, and it is
subtracted from each sample: with the limit alone, uneven links in the namespaces still made nodes decline, and 5 of 6 runs were slower than with no relief. A job's first few operations go by unrelieved.

A link that has lost 40% keeps up once it is relieved, and so looks healthy. The end of each lease is therefore a trial. Leases grow from 3 operations to 32, so those
trials cost one or two slow steps in 33, and a node that has recovered waits 32 operations at most.

## Rates that jump

We modelled 32 nodes on 10 Gb/s whose sending takes 1 to 2 times as long, drawn afresh every 100 ms, or seven steps, with stalls besides. Relief cost 7.5, 6.8 and 5.4% of the step on three seeds of 150 steps.
A jump counted as noise for only a few operations, so each slow spell ended in a lease, about when it was over. Noise now rises as quickly as before and falls three times as slowly, and the cost is 2.4, 1.3 and 0.8%.
With the shorter rest after a failed lease (2438f9fa), which came meanwhile, it is 3.3, 3.1 and 5.6%. **So the harm is not ruled out.**
Asking for a gain of 1.2 in place of 1.05 did about as well, but a smaller step that way already cost 2% where links are slow for long.
