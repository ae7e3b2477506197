# A butterfly for short vectors

**Decision.** Over TCP through a switch, an allreduce of up to 32 KiB takes a butterfly of radix 2 on exact partial sums. So does one of 64 KiB while it is quick, and one of 256 KiB between two nodes. The agreement follows as usual.

## The problem

Between nodes, 8 to 64 KiB took two to three times MPI's time. In a recorded call of 16 KiB on four nodes, the only piece reached its root after 60 us. The root's three sends took another 100, since the kernel's work for
a message falls on its sender. The agreement took 90. More pieces would spread that, at six messages for each node, where a butterfly sends two.

## Options

Real, the median us from the last arrival to the last return, over network namespaces on a busy machine. Each figure is the median of three runs.

| nodes x ranks | | 8 KiB | 16 | 32 | 64 | 128 | 256 | 512 |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 2 x 3 | grid | 103 | 160 | 238 | 264 | 369 | 613 | 786 |
| | butterfly | 107 | 114 | 147 | 189 | 297 | 490 | 700 |
| 4 x 1 | grid | 184 | 250 | 224 | 419 | 444 | 612 | 836 |
| | radix 4 | 162 | 195 | | | | | |
| | radix 2 | 141 | 163 | 201 | 316 | 572 | 863 | 1,471 |
| 6 x 1 | grid | 234 | 270 | 310 | 426 | 657 | 779 | 1,074 |
| | radix 2 | 204 | 263 | 295 | 440 | 768 | 1,190 | 2,099 |

Radix 4 saves a hop for a send, and a send is most of a hop here. On a quiet 32-core machine, again the median of three:

| nodes x ranks | | 16 KiB | 32 | 64 | 128 | 256 |
|---|---|--:|--:|--:|--:|--:|
| 2 x 1 | grid | 94 | 121 | 158 | 219 | 424 |
| | the library's choice | 97 | 103 | 137 | 282 | 424 |
| | Open MPI 4.1 | 42 | 54 | 79 | 122 | 223 |
| 8 x 1 | grid | 399 | 505 | 577 | 671 | 892 |
| | the library's choice | 334 | 403 | 571 | 707 | 974 |
| | Open MPI 4.1 | 104 | 145 | 233 | 257 | 497 |
| 4 x 8 | grid | 274 | 363 | 517 | 641 | 793 |
| | the library's choice | 260 | 360 | 477 | 774 | 764 |
| | Open MPI 4.1 | 173 | 221 | 288 | 407 | 635 |

Beyond 64 KiB the last two groups compare the grid with itself, which shows the noise. So the butterfly gains up to a fifth there, where we had hoped for half. **The goal, MPI's time and one bare agreement, is missed.**
Each stage still passes through a task and two turns, with an `epoll_wait` and two questions to the socket in each.

## Why it is safe

Every node rounds the same exact total, so all get the same bits. No partial is truncated, because a refetch needs a root. Every payload is needed by its receiver, so nothing commits while one is under way.
A node that is planned as the straggler keeps the grid, and so do cards and tunnels, where nothing was measured.
