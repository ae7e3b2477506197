# Closing an endpoint over verbs

**Superseded** by [one receive queue for all peers](bugs/verbs-crashes-as-a-connection-ends.md), which needs no lingering.

**Decision.** A transport that closes over verbs says goodbye and then lingers for 200 ms, whether or not its peers answer. It used to close as soon as each peer had said goodbye too. That
crashed one job in 35 inside `lc_comm_free`, after every sum had been right.

## How we knew
CI's `rdma.Kills` failed with "rank 3 never finished", on code that had passed it here. The same scenario and seed in a loop on Soft-RoCE failed 2 times in 70. A handler for SIGSEGV gave the same
stack both times, and the disassembly named the place: `fi_close`, `rxm_close_conn`, `rxm_flush_msg_cq`, `rxm_handle_credit`, and a receive posted on the connection that had just been freed.

So the packet was not ours. `rxm` returns a flow-control credit after every 16 packets that it receives. When the goodbye is the sixteenth, the peer's provider answers it, although the peer has
already said its own goodbye and sends nothing more. [The earlier page](pushing.md) said that only a paused peer could still cause this crash, and that was wrong.

## Options
| | |
|---|---|
| A second round of goodbyes | Any packet can be the sixteenth, so no exchange over the fabric has a safe last one. |
| "I have read your goodbye" over TCP | It needs a connection to each peer at the end, and still rests on TCP being the slower. |
| Never close the endpoint | Granted memory would have to stay mapped for ever, at each rejoin. |
| Verbs' connected endpoints, without `rxm` | It ends the fault, but connections become ours to manage, for one provider. |
| **Linger** | It costs 0.2 s for each close, over verbs only, and the goodbye needs no answer any more. |

## Wrong guesses
Three tests of the right cause passed: six ranks closing at once, and 16 peers closing just before a hub, with and without priorities. Closing one connection reads the completions of all,
so a credit does harm only in the moment before its own connection goes. Two ranks, with 15 packets before the goodbye, crashed in 4 rounds of 10. `Push.ClosesSafelyJustAfterItsPeer` plays ten such rounds: it crashed
4 times of 4 before the change, and passed 8 of 8 after it.

## What is left
The fault is libfabric 1.17's; its current source reads the queue before it frees the connection. A peer that is paused for the whole linger, and resumes during the close, can still cause it. By reading,
so can a peer whose last packet and disconnection both arrive between two calls inside one poll. We have seen neither. The cost is a crash, which the others report, and never a wrong sum.
