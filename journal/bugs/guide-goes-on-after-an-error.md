# The guide's loop went on after an error

**Showed.** In move 4 of the guide to MD loops, a `roll_back` that returned was followed by `integrate` on the failed sums.

**Cause.** The example's `roll_back` ended the process, and the guide did not say that it must.

**Fix.** The guide and `md_loop.c` return from the loop. `roll_back` waits for the requests that are left, and restores the state.

**Test.** `examples.Guides` compiles the guide's own lines with waits that fail and a `roll_back` that returns.

**Cost.** None.
