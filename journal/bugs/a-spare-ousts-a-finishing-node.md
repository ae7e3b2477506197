# A spare ousted a node whose ranks were writing their results

**Found by** an independent tester (a model) of the operator's tools.

**Showed.** Rank 2 had finished, and a rank of another node crashed. The spare took the healthy node's place, rank 3 was killed as it wrote, and rank 2 ran again and emptied its file.

**Cause.** A launcher gave up its place as soon as one rank had finished.

**Fix.** It keeps the place until no rank is left. The command sends no spare for a node on which a rank has finished.

**Test.** `a_node_on_which_a_rank_has_finished_gets_no_spare` in `launch.SparesAndFiles`.

**What failed.** A second tester showed that a host which is shut down then got no spare, if its rank exits with 0 at TERM. That is no finish now, also if the launcher's own TERM comes up to 1 s later (`launch.Shutdowns`).

**Cost.** A node on which a rank has finished gets no spare.
