# The new path on 32 machines

## The questions, written before the run

Neither the new data path nor the new detector has run between separate machines. On one machine `sendfile` hands pages from socket to socket, a datagram is never lost or overtaken, all nodes are equally fast, and there are 16 at most.
The butterfly, the claims of a late node and the agreement's datagrams were all chosen there. So one machine cannot say:

1. With one rank late, is our exposed time 2.5 times below the best tuned peer's? It was 1.7.
2. Is it twice below on capped links? It was 1.5 to 2.0. Has any row lost over 3% since c2d6a585?
3. Does the simulator, calibrated beforehand, predict ours within 15%?
4. Do the promises hold there, under load?

We ask now, while the answers can still change the code. The cluster is 32 machines of two cores, as last time, so that the figures compare. It is the smallest on which a plan has several rows of 16.
The order is: calibrate, predict, tune the peers, time everybody in turn three times, and then the faults. We expect to hold it for 35 minutes.
