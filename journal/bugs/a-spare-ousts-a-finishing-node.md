# A spare ousted a node whose ranks were writing their results

**Found by** an independent tester (a model) of the operator's tools.

**Showed.** Rank 2 had finished, and a rank of another node crashed. The spare took the healthy node's place, rank 3 was killed as it wrote, and rank 2 ran again and emptied its file.

**Cause.** A launcher gave up its place as soon as one rank had finished.

**Fix.** It keeps the place until no rank is left. The command sends no spare for a node on which a rank has finished.

**Test.** `a_node_on_which_a_rank_has_finished_gets_no_spare` in `launch.SparesAndFiles`.
