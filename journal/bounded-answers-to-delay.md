# Why do 8,192 healthy ranks fail, and what may a node do about a delay?

## The first question, written before the run

On 256 machines of one core, the step of f3f81d39 failed without a fault, each time among the machines' first two jobs. One machine cannot show why: it has no tunnels, no fresh memory, and no host that takes a core away. 64 machines passed.

So: on 256 fresh machines, what is silent in the first job, the machine, its tunnel or only our process? And does the job hold if only first ranks survey, a stalled peer has its whole silence, and appeals end with a majority?
Beats that do not use the library run beside it, at a real-time priority.

## The answer

The machines had one core and 32 ranks each. A request for 256 was refused, so 192 came first, and 64 fresh ones were added after their first job. Every byte was checked, and none was wrong. The builds logged their surveys, relays and near misses.

**The step held, also on fresh machines.** Seven jobs without a fault lost no rank: one of 6,144 ranks on fresh machines, and six of 8,192, in the first of which a quarter of the machines were fresh.
f3f81d39 also passed its later jobs, so this does not prove the cure. But it showed what is silent:

- **The host.** Twice, in the 16 jobs with a planned fault, a healthy machine was evicted while its host took its core. One lost 85% of it for 1.6 s, and all its watchdogs stood in the run queue for 1.5 s. The other's own beats were not heard for 2.3 s. It was always the same few machines that came near that.
- **Not our locks.** A sampler never found a watchdog blocked in the kernel. We had expected the lock of the address space, during the first touch of memory.
- **Slow machines would have been evicted under the old rule.** Peers to which data had stalled answered no probe for 1.1, 1.2 and 1.4 s, and went on. They had been allowed 0.65 s.
- **A first long sum dials some 20,000 connections,** and a handshake waits for an engine that shares its core with 32 ranks. That alone set off 170 to 560 surveys and 900 to 1,900 relays a job.

## What a node may do about a delay

| Step | Surveys, relays in a job of the step | An all-to-all of 8 bytes on 8,192 ranks |
|---|--:|---|
| Only first ranks survey, and never for a stall that a survey caused | 90 to 560; 900 to 1,900 | Not ended after 42 s. 8,900 surveys, and one seat dropped 209,000 datagrams. |
| And none while the peer's machine has just taken a dial | 4 and 12; 320 and 350 | Not ended after 43 s. 3,200 surveys. |
| No surveys, by `LATECOMER_PATH_SETUP=60` | | 28 s |

So one survey a node is still too much, since all go to the same 27 seats. A seat that is slow to shake hands is pinged by 256 nodes every 50 ms, and its pongs take the core that the handshakes need.
The rule that landed has four parts:

1. A machine that has taken a dial is within reach. It gets no relay and sets off no survey, unless its process answers pings at once, which shows that TCP is to blame.
2. Pings to such a process slow down, to a quarter of the time that it has been waited for.
3. Only a node's first rank surveys, and no survey sets off another.
4. A peer to which data has stalled has its whole silence. A cut of TCP with a second fault behind it is still reported in time, since the dialer keeps what its pings have shown.

Other ranks had relied on their survey for relays. Now a relay connects to any rank, and a rank that knows no third node takes those nodes' first ranks. That also mends [two ways in which a dead link evicted a machine](bugs/dead-link-evicts-a-machine.md).

## Appeals

A node appealed to the seats whenever time was short, which after a pause is always. Ending that with a majority left those that had not heard one within 0.1 s.
We first gave a node 0.4 s if any link answered. Seed 4432 of `fault_sim --scripts` then left ranks in doubt with a quorum in reach, since the alarm comes only 0.28 s before such a node gives up.
Now a node appeals once it has heard of no further seat for 0.1 s. The runs below had the first form.

## The watchdog's priority

One machine was paused during the step, twice for each setting. The times are from the fault.

| Watchdog | Rounds held up for over 0.6 s | Errors: 99% | Last | |
|---|--:|--:|--:|---|
| nice -20, as root had | 0; 0 | 1.78; 1.93 | 1.99; 2.10 | |
| nice 0, as others had | 53; 31 | 1.78 in one | 1.89 in one | The other lost a healthy rank. |
| nice 0, short slices | 0; 3 | 1.74; 1.66 | 2.04; 1.87 | |
| nice -8, short slices | 2; 4 | 1.74; 1.78 | 2.15; 1.86 | |
| nice -20, short slices | 112; 193 | 1.83 in one | 1.97 in one | Later, while hosts stalled. One was evicted. |
| real-time | 0; 9 | 1.92; 1.85 | 2.26; 2.03 | It starved the tunnels, for up to 1.1 s. |

The hosts' stalls differ from run to run by more than most rows do. But on one machine, nice -20 was also why errors were late under load. So every watchdog now asks for short slices, and turns real-time only once it has been starved.

## What is left

Of 15 jobs with a pause, 11 took one shrink and lost no healthy rank. At most ten ranks were late in any of those, where f3f81d39's one run had 1,465, and then lost nearly the whole job.
Three of the other four are named above. The fourth had no verdict: the trouble was dated 0.4 s before the fault, probably from a starved watchdog's silence. Ranks of two saturated machines then missed the late verdict, and five more shrinks cost 55 healthy ranks. That did not come again while we traced it.

## The second question, written before the run

The pings' slowing, the last form of the appeals, and the watchdog's new priority came after those machines were given back. With them, does a first job hold on 256 machines that are all fresh? Does the all-to-all end? Does a pause cost one shrink?

## The second answer, at dcfad1bd

- **Five jobs of the step lost no rank,** the first of them on 256 fresh machines. They made 0 to 8 surveys each. A job's first long sum took 2.3 to 4.9 s, and later ones 0.4 to 1.3.
- **The all-to-all still had not ended after 65 s,** with 2,700 surveys. All came from a connection that had only just been found silent: its outage is dated back by that silence, so the new dial seemed to have gone unanswered for long.
  With the time counted from the dial, it made 5 surveys and **succeeded, in 50 s** (one run). Most machines were idle for seven tenths of that, beside a few that were saturated. We have not traced what those do.
- **Two of three pauses cost one shrink,** with 99% of the errors by 1.71 s and none late. In the third job a host took 60 to 84% of a machine's core for 2 s, just before the pause, and nothing reached that machine for 1.4 s. The job had no verdict in time, and lost that machine too.

On the first machines, with [parcels by relays](parcels-by-relays.md), a halo of 26 short blocks took 0.20 to 0.55 s, a gather of 64 bytes 0.07 to 0.25, a scatter 0.07 to 0.20, a save of 64 KiB 0.7 to 1.5, and its restore 1.4. That is one job of each, on 8,192 ranks.

**Not run on machines:** cuts, rejoins, the MD example, and Open MPI beside any of this. The two clusters cost 209 core-hours. The dialer changed once more afterwards, for [three regressions](bugs/dead-link-evicts-a-machine.md#three-regressions-of-that-fix), and that has not run on machines.
