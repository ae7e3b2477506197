# A save needed more room than the manual said

**Found by** independent testers (models) of recovery and of plain use.

**Showed.** Of four equal machines, three were under one switch. The fourth needed room for eight parts, and its second save aborted the job. Five ranks on two nodes needed 6.6.

**Cause.** Every copy went under another switch, even if that had few ranks. On unequal nodes the smaller must keep several, which the manual denied.

**Fix.** Each rank keeps one copy, unless one node has most ranks. The others then share its copies evenly, and the manual has that bound.

**Test.** `CheckpointPlaces.GiveEachRankOneCopyWhateverTheSwitchesUnlessANodeHasMost`.

**Cost.** A checkpoint no longer outlasts the loss of a switch that has between half and three quarters of the ranks. It still outlasts that of any smaller one.
