# A fixed window hung the survivors of a stopped rank

**Showed.** With `LATECOMER_PACING=256K` over libfabric, the first long sum after a shrink neither ended nor failed.

**Cause.** The bytes that waited for the stopped rank filled the window for good. Only automatic pacing wrote off a backlog that stood still.

**Fix.** Both kinds of pacing share that rule.

**Test.** `protocol.Pacer.AFixedWindowIsNotFilledForGoodByAPeerThatIsGone`.

**Cost.** On a link that takes nothing for 10 ms, a fixed window lets another window's worth through, and so on every 10 ms.
