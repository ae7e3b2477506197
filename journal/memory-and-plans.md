# Trying plans must not cost memory

**Decision.** Payloads come from slabs of 1 MiB, which pass from one piece size to another when unused. So a change of plan costs no memory.

`Resources.ThreeVectorsAndEightMebibytesARank` failed now and then on three nodes of two ranks: 215 MB against 210 for a vector of 64 MiB. It did so in 5 runs of 12 on three cores before the
selector was rewritten, and in 7 of 8 after. Its other case, 4 MiB against a limit of 20, was over in a quarter of the runs on a busy machine.

We listed the resident pages of a node's file by who had taken them. Both causes were the selector's trials of other piece sizes.

**The arena kept blocks for every size that had been tried,** 200 MiB a node in all, until the trim 10 to 20 s later.

- *Trim when the plan changes.* The selector alternates two plans, so every call of a trial would fault its pages in again, and the comparison would measure that. Not built.
- *A shorter window.* It saves memory in proportion, but early ranks would get less far ahead of a late one. Not built.
- **Slabs of 1 MiB, which pass from one size to another when unused** (kept). With 64 MiB, a rank took 150 to 158 MiB in four runs, against 175 and 176 in two.

We expected that to cure the 4 MiB case too. It hardly moved: a median of 19.3 MiB against 19.5.

**The two sides of a piece's partial lay next to each other.** A node of two ranks uses only one, but with another piece size the used halves fell on other pages, and 8 MiB became 16. Now all of one side comes first.

What is left for 4 MiB of wide data, on a node: 8 MiB of staged inputs, 8 of results (the second because a rank enters before its neighbour has copied the first), 8 of partials, and 8 to 13 in the arena.
