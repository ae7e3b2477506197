# Keeping CI under 15 minutes

**Decision.** Lint runs at idle priority beside the fault tests, which mostly wait. The load under which those tests are judged stays as it was.

It took 12 minutes on 32 cores. Then the code grew by a fifth, and seven groups of fault scenarios were added, which come to 70 s. Adding up the parts, measured on a busy machine, gave just over 15.

The fault tests with real processes run alone, six jobs at a time, for about four minutes. They mostly wait for deadlines, and use five cores on average. Lint takes 70 core-minutes.

- *More jobs at a time, or all groups in one pool.* The pool would save about 50 s. Both change the load under which the scenarios are judged. Not built.
- *Build the sanitized presets meanwhile too.* That would leave no core idle. Not built.
- **Lint meanwhile, on two thirds of the cores and in the idle scheduling class** (kept). Any rank takes the core from it at once. It should save two minutes. A finding of lint now comes later.
