# A job that fell back to TCP was planned for a card

**Showed.** With `LATECOMER_TRANSPORT=auto` and no card, large nodes ran three engines over TCP. The results were right.

**Cause.** The tuning was fixed before the transport was chosen.

**Fix.** It is set with the choice.

**Test.** `Fallback.AutoThatChoosesTcpRunsOneEngineOnANode`.

**Cost.** None.
