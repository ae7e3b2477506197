# What do the scripts measure, beside peers that were tuned again?

**Outcome.** On 32 ranks, sums of up to 4 KiB and most halos take about half of 90f3ae10's time. The step is level with 90f3ae10, with long scripts or without, and sums of 32 to 256 KiB on 32 ranks are 5 to 20% slower. PyTorch's shortest sum among lone ranks takes nearly twice as long.
**All six required ratios of the step are missed, as are 18 of the 20 for sums, and most for halos and programs.** No run gave a wrong answer.

## Method

Each series had a fresh, otherwise idle virtual EPYC (family 25, model 1) of 32 cores. Contenders took turns in shuffled order. A cell is the median run and the range, and [every run](../benchmarks/results/beside-tuned-peers.csv) is kept.
The best peer is the one with the lowest median in that cell.

| series | commit | what | runs taken again |
|---|---|---|--:|
| 1 | dd2af8ce | tuning, one run each | |
| 2 | dd2af8ce | tuning the step again; sums; the step | 5 of 338 |
| 3 | 61ee0712 | programs, interfaces, PyTorch | 0 of 250 |
| 4, published | d1c60efa | the step, sums, halos, all-to-alls | 15 of 383 |
| 5 | d1c60efa | interfaces and PyTorch's sums, beside 90f3ae10 | 0 of 18 |

In series 1 the host took our cores away for 1,375 s in all, and a peer's step took up to 253 ms, so its tuning of the step was useless.
From then on, a run from which the host had stolen over a fifth of a core was taken again, twice at most, whoever had run and whatever its figure. The least disturbed counted. Six runs of series 4 were disturbed even so.

The driver was a throwaway around `benchmarks/compare.py` and `programs.py`. Sums were timed by the prototype's harness, with which the targets had been set, and which is not in the repository.
It makes blocking calls with 200 us of compute that walks through 2 MiB, has full mantissas, and checks every element. The nearest here is `benchmarks/loopback.py`, which times requests without compute.

## Tuning

For the step we tried 31 settings of Open MPI 4.1 and 5, UCC and MPICH 5, and added two in series 4, where three for each count of nodes ran in every round. Sums had 17 settings between nodes and 13 within one, of which three or four went on.

**We had guessed that the peers were as good as tuned.** But UCC's own variables had never been tried, and they win four of the six rows. `current_peers.py` has since got the first two, so `compare.py fast` plays them.

| name | beyond `current_peers.py` | best in |
|---|---|---|
| UCC radix 8 | `UCC_TL_UCP_TUNE=allreduce:4k-inf:@sra_knomial`, `UCC_TL_UCP_ALLREDUCE_SRA_KN_RADIX=8` | 1 node; a radix of 2 or 32 is slower |
| UCC split rail | `UCC_CLS` and `OMPI_MCA_coll_ucc_cls` as `basic,hier`, `UCC_CL_HIER_TUNE=allreduce:4k-inf:@split_rail:inf` | 4 nodes, where MPICH 5 takes 11.0 and 7.9 ms |
| MPICH 5 recexch | `MPIR_CVAR_IALLREDUCE_INTRA_ALGORITHM=tsp_recexch_reduce_scatter_recexch_allgatherv`, flat | 16 nodes, level with its other settings |

In the tuning of series 2, with one rank late on one node, radix 8 took 5.7 ms and the next best 6.9. Larger sockets, UCX in place of libfabric, and turning single copies on or off showed nothing.
Open MPI 5's `han`, which had "failed" before, probably only printed a warning on the line of its result. It did that to the harness of the sums. For the step it is slow.

## The step

Mean exposed ms, of five runs of 100 steps. The first version and library buffers have three runs, and the blocking row three of 60 steps.

| | nodes x ranks | default | long scripts | 90f3ae10 | 926eb2f | library buffers | best peer | peer / default |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| step calm | 1x32 | 5.3 (5.0-5.9) | 5.4 (5.2-5.6) | 5.2 (5.1-6.2) | 9.2 (8.8-9.8) | 2.1 (2.0-2.1) | 9.0 (8.8-9.5), UCC radix 8 | 1.71 |
| step one-late | 1x32 | 2.4 (2.0-2.5) | 2.2 (2.1-2.5) | 2.1 (2.0-2.7) | 5.3 (5.2-6.0) | 0.4 (0.3-0.6) | 5.7 (5.2-6.0), UCC radix 8 | 2.33 |
| step blocking | 4x8 | 8.6 (8.5-9.5) |  | 9.0 (8.6-10.1) |  |  | 13.3 (13.0-14.1), UCC | 1.56 |
| step calm | 4x8 | 8.3 (7.8-8.4) | 8.1 (7.8-8.4) | 8.1 (7.8-8.2) | 16.9 (16.2-17.9) | 4.3 (4.2-4.5) | 10.9 (9.1-11.7), UCC split rail radix 8 | 1.31 |
| step one-late | 4x8 | 4.5 (4.4-5.0) | 4.5 (4.3-4.5) | 4.3 (3.9-4.5) | 14.0 (13.6-14.8) | 2.0 (1.7-2.2) | 7.2 (6.6-8.7), UCC split rail radix 8 | 1.58 |
| step calm | 16x2 | 13.7 (13.4-15.1) | 14.1 (13.0-14.8) | 13.6 (13.0-14.6) | 67 (57-71) | 9.6 (9.6-9.8) | 13.7 (13.0-14.4), MPICH 5 recexch | 1.00 |
| step one-late | 16x2 | 9.8 (9.6-10.9) | 11.0 (10.1-11.8) | 10.0 (9.5-11.6) | 63 (54-66) | 7.6 (7.5-7.8) | 9.8 (9.7-10.1), MPICH 5 recexch | 1.00 |

The required ratios were 2.0 and 3.0, 1.4 and 2.0, and 1.3 twice. The roofline is 2.4 and 1.2 ms, 3.2 and 1.8, and 7.1 and 3.9, as the median of three runs, so the default takes 1.9 to 2.6 times that.

With a late rank on 1 and 4 nodes, the default's median is 6 to 14% above 90f3ae10's, in series 2 as well. The ranges overlap, but for one node in series 2: 2.55 (2.45-2.71) against 2.24 (1.93-2.42).

The 99th percentile of the step, less compute and lateness, is about the longest of a run's 100 steps:

| | nodes x ranks | default | long scripts | 90f3ae10 | 926eb2f | the same peer | peer / default |
|---|---|--:|--:|--:|--:|--:|--:|
| step calm | 1x32 | 7.5 (6.3-23) | 11.2 (6.5-11.4) | 13.3 (6.2-25) | 11.5 (9.9-11.9) | 11.4 (10.4-11.6), UCC radix 8 | 1.52 |
| step one-late | 1x32 | 12.7 (4.4-16.7) | 4.7 (3.7-6.9) | 3.9 (3.7-18.7) | 11.2 (8.9-14.4) | 7.9 (7.6-9.3), UCC radix 8 | 0.62 |
| step blocking | 4x8 | 22 (13.0-28) |  | 16.9 (15.2-25) |  | 24 (16.3-32), UCC | 1.07 |
| step calm | 4x8 | 16.8 (9.3-26) | 12.4 (10.0-17.8) | 17.0 (10.2-19.0) | 26 (24-27) | 19.7 (11.5-100), UCC split rail radix 8 | 1.17 |
| step one-late | 4x8 | 15.1 (6.3-19.0) | 10.8 (8.5-15.4) | 6.8 (5.6-11.9) | 21 (18.0-22) | 18.5 (12.1-25), UCC split rail radix 8 | 1.23 |
| step calm | 16x2 | 26 (22-29) | 23 (20-24) | 20 (17.0-28) | 274 (235-296) | 17.6 (15.3-24), MPICH 5 recexch | 0.67 |
| step one-late | 16x2 | 20 (15.7-23) | 15.7 (14.7-19.8) | 19.8 (13.5-26) | 265 (257-275) | 17.7 (12.4-22), MPICH 5 recexch | 0.86 |

Many of our runs, 90f3ae10's too, have one step that is about 10 ms longer. That adds 0.1 ms to a mean. We did not trace it. On 4 nodes MPICH 5 is steadier than any of these, with 13.4 and 10.4.

## Sums

Our time over the best MPI's, with the required ratio in brackets. Those in bold are met. No roofline was measured.

| nodes x ranks | 8 B | 4 KiB | 32 KiB | 256 KiB |
|---|--:|--:|--:|--:|
| 4x8 | 0.93 (0.75) | 0.96 (0.9) | 1.83 (0.9) | 1.04 (0.85) |
| 8x4 | 0.84 (0.75) | 1.01 (0.9) | 2.43 (0.9) | 1.48 (0.85) |
| 1x8 | 1.35 (1.1) | 1.98 (1.3) | **0.62** (0.8) | **0.35** (0.7) |
| 2x4 | 1.26 (1) | 1.63 (1) | 1.50 (0.8) | 1.27 (0.7) |
| 8x1 | 1.30 (1) | 2.17 (1.6) | 2.45 (1.7) | 2.68 (1.35) |

The us that a call adds, of three runs. The late rank is 200 us late.

| | nodes x ranks | bytes | default | long scripts | 90f3ae10 | best peer | default / peer |
|---|---|--:|--:|--:|--:|--:|--:|
| sum | 1x8 | 8 | 3.1 (3.0-5.7) | 3.2 (2.8-3.8) | 4.8 (2.4-5.5) | 2.3 (2.2-2.8), Open MPI 4.1 sm | 1.35 |
| sum | 1x8 | 3,000 | 11 (11-13) | 18 (17-19) | 10 (9.6-12) | 4.7 (4.3-6.2), MPICH 5 UCX release_gather | 2.43 |
| sum | 1x8 | 4,096 | 10 (10-11) | 18 (18-19) | 10 (9.0-11) | 5.2 (4.9-6.8), MPICH 5 UCX release_gather | 1.98 |
| sum | 1x8 | 32,768 | 20 (20-22) | 32 (31-33) | 20 (20-22) | 32 (29-39), Open MPI 4.1 sm | 0.62 |
| sum | 1x8 | 100,000 | 42 (37-44) | 50 (48-54) | 41 (40-43) | 79 (74-88), Open MPI 5 ring | 0.53 |
| sum | 1x8 | 262,144 | 88 (82-89) | 96 (87-96) | 92 (88-93) | 254 (226-351), Open MPI 4.1 sm | 0.35 |
| sum | 2x4 | 8 | 24 (24-27) | 25 (24-27) | 32 (31-32) | 19 (19-19), MPICH 5 UCX release_gather | 1.26 |
| sum | 2x4 | 3,000 | 41 (40-44) | 42 (40-45) | 51 (50-52) | 27 (25-32), Open MPI 4.1 doubling | 1.52 |
| sum | 2x4 | 4,096 | 44 (43-49) | 43 (43-46) | 47 (47-50) | 27 (27-33), MPICH 5 UCX doubling | 1.63 |
| sum | 2x4 | 32,768 | 105 (104-149) | 118 (117-120) | 101 (98-114) | 70 (68-72), MPICH 5 UCX release_gather | 1.50 |
| sum | 2x4 | 100,000 | 205 (185-229) | 191 (187-193) | 183 (181-187) | 138 (134-161), UCC | 1.49 |
| sum | 2x4 | 262,144 | 416 (410-497) | 391 (381-395) | 404 (377-420) | 328 (328-359), UCC | 1.27 |
| sum | 4x8 | 8 | 43 (42-48) | 43 (42-49) | 84 (83-102) | 46 (43-47), Open MPI 5 han | 0.93 |
| sum | 4x8 | 3,000 | 68 (63-80) | 68 (65-74) | 136 (122-141) | 58 (57-58), Open MPI 5 han | 1.17 |
| sum | 4x8 | 4,096 | 71 (70-98) | 76 (72-87) | 120 (115-129) | 74 (72-75), MPICH 5 UCX doubling | 0.96 |
| sum | 4x8 | 32,768 | 288 (270-312) | 288 (284-318) | 273 (264-274) | 157 (152-166), MPICH 5 UCX | 1.83 |
| sum | 4x8 | 100,000 | 499 (484-518) | 469 (445-473) | 473 (427-485) | 348 (341-355), Open MPI 5 tuned | 1.43 |
| sum | 4x8 | 262,144 | 900 (842-956) | 892 (892-907) | 795 (766-800) | 864 (841-932), Open MPI 5 tuned | 1.04 |
| sum | 8x1 | 8 | 56 (53-72) | 55 (54-96) | 79 (76-117) | 43 (40-50), MPICH 5 UCX release_gather | 1.30 |
| sum | 8x1 | 3,000 | 91 (88-115) | 90 (89-155) | 132 (125-185) | 48 (44-69), Open MPI 4.1 doubling | 1.90 |
| sum | 8x1 | 4,096 | 104 (100-141) | 105 (103-166) | 117 (116-188) | 48 (46-71), Open MPI 4.1 doubling | 2.17 |
| sum | 8x1 | 32,768 | 233 (232-295) | 244 (239-330) | 247 (217-317) | 95 (88-121), Open MPI 4.1 doubling | 2.45 |
| sum | 8x1 | 100,000 | 344 (336-420) | 401 (387-540) | 337 (322-471) | 138 (121-169), UCC | 2.49 |
| sum | 8x1 | 262,144 | 780 (737-1,031) | 644 (614-826) | 732 (729-1,009) | 291 (236-389), UCC | 2.68 |
| sum | 8x4 | 8 | 49 (46-57) | 45 (44-55) | 119 (114-127) | 58 (57-62), MPICH 5 UCX | 0.84 |
| sum | 8x4 | 3,000 | 83 (78-91) | 80 (79-91) | 179 (164-210) | 71 (69-82), Open MPI 5 han | 1.17 |
| sum | 8x4 | 4,096 | 90 (88-106) | 90 (86-105) | 165 (157-188) | 89 (80-92), MPICH 5 UCX doubling | 1.01 |
| sum | 8x4 | 32,768 | 448 (367-474) | 372 (336-392) | 372 (341-440) | 184 (181-205), MPICH 5 UCX | 2.43 |
| sum | 8x4 | 100,000 | 630 (573-668) | 639 (600-647) | 581 (569-645) | 332 (328-339), UCC | 1.90 |
| sum | 8x4 | 262,144 | 1,127 (992-1,212) | 1,103 (1,038-1,159) | 971 (963-1,112) | 764 (747-785), UCC | 1.48 |
| sum one-late | 4x8 | 8 | 43 (43-47) |  | 64 (63-66) | 31 (30-36), MPICH 5 UCX | 1.39 |
| sum one-late | 4x8 | 3,000 | 71 (71-73) |  | 100 (99-111) | 44 (44-57), Open MPI 5 han | 1.61 |
| sum one-late | 4x8 | 4,096 | 76 (75-78) |  | 96 (96-108) | 73 (72-84), Open MPI 5 han | 1.04 |
| sum one-late | 4x8 | 32,768 | 253 (229-259) |  | 227 (225-246) | 134 (127-134), MPICH 5 UCX | 1.89 |
| sum one-late | 4x8 | 100,000 | 418 (385-418) |  | 398 (356-410) | 292 (281-301), MPICH 5 UCX | 1.43 |
| sum one-late | 4x8 | 262,144 | 698 (655-750) |  | 630 (590-674) | 846 (795-869), MPICH 5 UCX | 0.83 |

- **256 KiB on 4x8 is slower than at 90f3ae10 beyond the range.** Series 2 had 1,052 (909-1,069) against 915 (867-976). The cause was not traced.
- **3,000 B, to which nobody had tuned, loses** where 4 KiB is level: we take as long for both, and Open MPI's `han` is quicker for the shorter.
- **Long scripts lose on one node,** by three quarters at 3 and 4 KiB.

## Halos and all-to-alls

`halos.c` with five rounds of 60 steps, in us, of three runs. Lone ranks form a ring, and the others a box.

| | nodes x ranks | bytes | agreed | at 90f3ae10 | local | at 90f3ae10 | best peer | agreed / peer |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| halo | 1x8 | 1,024 | 14 (11-18) | 17 (11-19) | 14 (9.9-15) | 17 (9.3-18) | 12 (8.1-12), Open MPI 4.1 eager | 1.20 |
| halo | 1x8 | 3,000 | 16 (14-20) | 20 (14-23) | 15 (12-17) | 20 (13-21) | 15 (14-16), Open MPI 4.1 eager | 1.09 |
| halo | 1x8 | 16,384 | 44 (35-50) | 35 (35-41) | 34 (33-42) | 34 (32-35) | 48 (40-51), Open MPI 4.1 eager | 0.92 |
| halo | 1x8 | 100,000 | 202 (156-220) | 182 (158-197) | 184 (146-185) | 168 (142-178) | 128 (122-131), Open MPI 4.1 eager | 1.58 |
| halo | 1x8 | 262,144 | 496 (402-569) | 436 (405-482) | 479 (391-496) | 426 (383-467) | 270 (254-299), Open MPI 4.1 eager | 1.84 |
| halo | 4x8 | 1,024 | 115 (109-118) | 218 (191-238) | 148 (133-160) | 218 (212-252) | 67 (62-69), Open MPI 4.1 eager | 1.72 |
| halo | 4x8 | 3,000 | 128 (118-137) | 251 (227-260) | 160 (147-169) | 246 (239-256) | 64 (61-69), Open MPI 4.1 eager | 2.00 |
| halo | 4x8 | 16,384 | 346 (296-370) | 476 (463-513) | 218 (192-240) | 396 (394-398) | 113 (101-120), Open MPI 4.1 eager | 3.06 |
| halo | 4x8 | 100,000 | 773 (730-779) | 1,825 (1,736-1,846) | 664 (615-680) | 1,628 (1,591-1,662) | 323 (310-324), Open MPI 4.1 eager | 2.39 |
| halo | 4x8 | 262,144 | 2,391 (2,292-2,404) | 4,614 (4,398-4,747) | 2,696 (2,488-2,728) | 3,806 (3,700-3,818) | 1,311 (1,148-1,494), MPICH 5 UCX | 1.82 |
| halo | 8x1 | 1,024 | 105 (85-108) | 218 (216-232) | 75 (61-88) | 141 (130-148) | 31 (26-41), Open MPI 4.1 eager | 3.39 |
| halo | 8x1 | 3,000 | 120 (94-122) | 224 (221-238) | 92 (72-98) | 130 (129-141) | 37 (30-39), MPICH 5 UCX | 3.24 |
| halo | 8x1 | 16,384 | 190 (187-210) | 238 (235-255) | 112 (105-128) | 145 (143-173) | 45 (37-45), MPICH 5 UCX | 4.22 |
| halo | 8x1 | 100,000 | 379 (345-387) | 388 (384-440) | 274 (240-279) | 300 (294-310) | 128 (116-139), Open MPI 4.1 eager | 2.96 |
| halo | 8x1 | 262,144 | 657 (644-1,202) | 671 (668-763) | 594 (556-1,218) | 548 (533-644) | 296 (281-339), Open MPI 4.1 eager | 2.22 |

The targets were 1.5 when agreed, and MPI's time with local completion. Only one node meets any, up to 16 KiB.

`all_to_alls.c`, back to back. 90f3ae10 has no such call. The targets up to 4 KiB were 1.0 for even blocks and 0.5 for uneven ones, and 1.2 beyond. One of these eight meets its own.

| | nodes x ranks | bytes | ours | best peer | ours / peer |
|---|---|--:|--:|--:|--:|
| all-to-all even | 4x8 | 64 | 146 (135-152) | 68 (68-68), MPICH 5 UCX by nodes | 2.15 |
| all-to-all even | 4x8 | 3,000 | 351 (329-372) | 254 (237-259), MPICH 5 UCX by nodes | 1.38 |
| all-to-all even | 4x8 | 4,096 | 425 (414-443) | 314 (287-320), MPICH 5 UCX by nodes | 1.35 |
| all-to-all even | 4x8 | 32,768 | 2,833 (2,572-2,883) | 2,022 (1,901-2,700), Open MPI 4.1 linear | 1.40 |
| all-to-all uneven | 4x8 | 64 | 150 (143-166) | 377 (375-382), Open MPI 4.1 linear | 0.40 |
| all-to-all uneven | 4x8 | 3,000 | 284 (274-310) | 425 (406-450), Open MPI 4.1 eager | 0.67 |
| all-to-all uneven | 4x8 | 4,096 | 309 (302-325) | 442 (441-449), Open MPI 4.1 eager | 0.70 |
| all-to-all uneven | 4x8 | 32,768 | 1,454 (1,298-1,641) | 934 (918-936), MPICH 5 UCX by nodes | 1.56 |

## Programs

Seconds, of five runs; GROMACS has four, and the 2 MB sum three. All energies agreed. The shim ran over Open MPI's defaults.

| | nodes x ranks | shim | with `LATECOMER_MPI_CALLS=all` | 90f3ae10 | Open MPI's defaults | its best | shim / best |
|---|---|--:|--:|--:|--:|--:|--:|
| cp2k-water | 1x16 | 0.74 (0.72-0.85) | 0.83 (0.72-1.08) | 0.73 (0.70-0.79) | 0.81 (0.74-0.92) | 0.74 (0.69-0.82), Open MPI 4.1 sm | 1.00 |
| cp2k-water | 4x4 | 1.06 (1.03-1.11) | 1.02 (0.96-1.08) | 1.15 (1.07-1.23) | 1.00 (0.96-1.03) | 0.98 (0.93-1.04), Open MPI 4.1 han | 1.08 |
| gromacs-water | 1x16 | 1.88 (1.70-1.94) | 1.75 (1.68-1.81) | 1.76 (1.68-1.94) | 1.74 (1.68-2.06) | 1.74 (1.68-2.06), Open MPI 4.1 | 1.08 |
| gromacs-water | 4x4 | 2.25 (2.07-2.49) | 2.35 (2.09-2.44) | 2.49 (2.17-3.24) | 2.05 (1.88-2.23) | 2.05 (1.88-2.23), Open MPI 4.1 | 1.10 |
| lammps-ewald | 1x16 | 0.86 (0.84-0.88) | 0.86 (0.75-0.89) | 0.87 (0.77-0.91) | 0.84 (0.72-0.87) | 0.82 (0.79-0.85), Open MPI 4.1 sm | 1.05 |
| lammps-ewald | 4x4 | 0.98 (0.96-1.14) | 1.00 (0.95-1.03) | 1.10 (0.97-1.13) | 0.97 (0.86-1.03) | 0.97 (0.86-1.03), Open MPI 4.1 | 1.01 |
| lammps-rigid | 1x16 | 1.33 (1.15-1.39) | 1.41 (1.29-1.46) | 1.29 (1.17-1.43) | 1.53 (1.41-1.66) | 1.46 (1.34-1.62), Open MPI 4.1 eager | 0.91 |
| lammps-rigid | 4x4 | 3.38 (3.11-3.48) | 3.36 (3.05-3.66) | 3.27 (3.02-3.52) | 2.91 (2.82-3.01) | 2.86 (2.64-3.02), Open MPI 4.1 eager | 1.18 |
| lammps-rigid-2mb | 1x16 | 3.81 (3.21-3.98) |  | 3.81 (3.13-4.02) | 3.26 (3.24-3.57) | 3.26 (3.24-3.57), Open MPI 4.1 | 1.17 |
| lammps-rigid-2mb | 4x4 | 3.12 (3.07-3.57) |  | 3.13 (2.98-3.38) | 3.33 (3.25-3.37) | 3.26 (3.26-3.32), Open MPI 4.1 rabenseifner | 0.96 |

The rigid bodies were to be 15% quicker on 4 nodes, and are 18% slower. They sum 38 kB in each step, which is beyond what a datagram carries.

The interfaces' runs are in the raw file. For 24 bytes Python now takes 7.8 us on one node and 49 on four, where mpi4py takes 8.6 and 57. For 1.4 kB it takes 1.05 to 1.25 times mpi4py's, and for 40 kB on four nodes 1.4.
In series 5, Python's 24 bytes took 11 and 55 us, where 90f3ae10 took 48 and 124. **PyTorch on four nodes is slower than it was:** 418 us (402-423) against 360 (353-383) for 40 kB, and 1,250 (1,220-1,268) against 1,043 (1,034-1,065) for 728 kB.

## PyTorch

`ddp.py --steps 10` and `torch_sums.py --rounds 3` with 8 ranks, of three runs within one job.

| | one node: Gloo | Latecomer | 8 emulated nodes: Gloo | Latecomer |
|---|--:|--:|--:|--:|
| DDP step, 8 cores, ms | 139 (114-140) | 88 (84-91) | 120 (115-139) | 142 (118-151) |
| DDP step, 16 cores, ms | 131 (127-149) | 85 (80-100) | 138 (128-153) | 138 (118-150) |
| the same with 4 MB buckets, and two connections for Gloo | 129 (118-144) | 100 (79-104) | 144 (130-152) | 107 (105-150) |
| sum of 4 bytes, 16 cores, us | 917 (904-956) | 78 (50-79) | 940 (905-948) | 271 (213-276) |
| of 64 KiB, us | 15,074 (14,209-15,409) | 86 (65-90) | 15,309 (13,983-15,344) | 641 (609-658) |
| of 25 MiB, ms | 58 (54-60) | 32 (24-33) | 57 (56-59) | 57 (52-65) |

The 32 ms for 25 MiB had been 13 in an older build, so we suspected a new loss. Series 5 timed both builds in turn, without Gloo. Each cell lists three jobs.

| | one node: 90f3ae10 | d1c60efa | 8 emulated nodes: 90f3ae10 | d1c60efa |
|---|--:|--:|--:|--:|
| 4 bytes, us | 35, 24, 24 | 51, 25, 45 | 176, 167, 155 | **317, 276, 335** |
| the same, with `async_op` | 76, 97, 75 | 97, 96, 97 | 215, 210, 248 | 294, 239, 344 |
| 64 KiB, us | 57, 49, 53 | 78, 51, 83 | 533, 527, 392 | 485, 518, 534 |
| 25 MiB, ms | 20, 19, 22 | 22, 16, 19 | 58, 52, 49 | 46, 47, 48 |

The guess was wrong: 25 MiB is level with 90f3ae10. But **a 4-byte sum among eight lone ranks with spare cores takes nearly twice as long.** That was not traced.

## Not measured

Shaped links, a wire of 25 us, shared cores, requests in place of blocking calls, C++, and a newer libsodium.
