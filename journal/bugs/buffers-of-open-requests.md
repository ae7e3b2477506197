# An input was overwritten while a request still read it

**Found by** a cold review (by a model) of the data path, and by independent testers (models) of the core and of Fortran.

**Showed.** Every rank had `LC_OK` and a wrong sum, in four ways.

| The input was overwritten by | Cause | Fix |
|---|---|---|
| a later request's result | Pieces were copied out ahead for every operation in flight. | A table of the ranges that open requests use. A request that overlaps an earlier one waits for it. Between communicators it is refused. |
| the next `lc_alloc`, after `lc_free` | The heap knew nothing of requests. | It asks the table, and puts the reuse off. |
| Fortran's `lc_wait_all` | Each output was handed over as its request ended. | It waits for all first. A wait refuses an output that another request uses, and keeps its result. |
| `lc_reduce_rows` itself | The one-pass kernel writes before it knows that its guess held. | An output among the rows is made apart. The pointers and the count are checked. |

A request that read an earlier one's output got old or new values, by its size. It now gets the new ones.

**Why refuse between communicators.** To wait could deadlock: other ranks may issue the two calls in the other order.

**Tests.** `runtime.buffer_order_*`, and `outputs_over_open_inputs` in `tests/examples/lifetimes_test.f90`.

**Cost,** not timed. A few uncontended locks a call, and a tree node for each output or halo block. In Fortran, one more copy of the outputs of an `lc_wait_all` of several requests,
and of a library buffer in a root's `lc_ibroadcast`.
