# A lease that did harm was renewed

**Showed.** `sim.Relief.ALeaseThatDoesHarmIsNotRenewed` began to fail after changes that only moved the timings of its job. Three of a row's four nodes were slow. Modelled, their steps stayed at 1,270 us of communication, where they took 940 with nobody relieved.

**Cause.** A lease is judged by the operation just before it. One node began its lease while a neighbour's failed lease was still running, at 1,263 us. Against that, 1,272 looked harmless, and it renewed for good.

**Fix.** A node also keeps the latest operation in which nobody of its row had declined. If it was then about as slow as now, the lease must match that one too. A node that has become much slower since is judged as before.

**Test.** The one above.

**Cost.** None in a step.
