# A crash and a long wait when memory ran out

**Found by** CI: `shortage.every_site` failed in one run, since both depend on which thread is refused first.

| Showed | Cause | Fix |
|---|---|---|
| A rank crashed as it entered a call's buffers in the table. | The crash was within libstdc++'s pool. Presumably that got a chunk, but no room to list it. We did not reproduce it. | The table keeps spare nodes of its own, and has no pool. |
| A failed `lc_init` took 20 s to return, in about one sweep of four. | The kernel had refused a write, so the link had dropped its output. Its farewell waited for that to arrive. | Such a link has nothing left to wait for. |

**Test.** `shortage.every_site`, unchanged. `runtime.steady_step_*` checks that the table still allocates nothing.

**Cost.** None is known. Nothing was timed.
