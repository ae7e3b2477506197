# Restarting all ranks of a large node

**The problem.** After a kill of one node's 128 ranks, the first step at full size came 8 s later, against 1.1 s after a kill of one. The goal is 1.5 s.

**The cause** was in the launcher. For each rank in turn it read every process's `stat` and `environ`: to kill what the rank had left, to look for filters, and again before the restart.
Now it reads them once for all ranks that have ended, and a last time only if a filter has outlasted its grace.

Three nodes of 128 ranks on **four** cores of a machine that others were loading, old and new in turn:

| From the kill to | Old, s | New, s |
|---|--:|--:|
| 128 shell scripts running again | 12.3, 12.8, 12.4 | under 1.3, 0.5, 1.2 (with their first start) |
| the last survivor's error | 1.2, 1.1, 0.7 | 1.0, 1.0, 1.0 |
| the first step of 64 KiB at full size | 12.9, 19.2, 13.7 | 2.2, 3.2, 3.4 |

With three nodes of 32, the error came after 0.74 s and the first step after 1.0 s (one run). **The goal is not shown for 128:** 96 ranks shared each core, and a quiet machine was not tried.

**What is left.**
- *The verdict,* 0.75 s. Only a node's first rank has connections that close. The roll call waits for the others until probes have found nobody on that node.
  The launcher knows at once that they are dead, and so does their kernel. Neither tells the survivors.
- *Start-up itself,* which took 7.7 s of processor time for 384 ranks, over half of it in the kernel. A sixth goes to opening every local rank's heap and doorbell, which is quadratic.
  6% is a timer that Debian's `libhwy` calibrates in each new process.

**A wrong first version** restarted whatever one look at the children had found. Two ranks that failed together then fell out of step, one finished, and the other was refused its restart.
The slow scans had hidden that race. Ranks that end during a scan now join its batch.
