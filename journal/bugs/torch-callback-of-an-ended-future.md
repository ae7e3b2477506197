# The callback of a future that had ended ran late

**Found by.** An independent tester (a model) of the PyTorch back end and the Python package.

**Showed.** After `future.wait()`, `add_done_callback` returned before its callback had run, on the ranks where another collective was in flight. The next line read the sum instead of the mean.

**Cause.** Every callback waited for the collectives before its line. PyTorch promises that this one runs inline.

**Fix.** It runs inline if the program has *seen* the future end. The gate numbers its turns, and notes the highest for which a wait, `done` or `is_completed` has answered. Its collectives still queue in the order of the text.

| Other way | Why not |
|---|---|
| Wait within the line for the earlier collectives | It deadlocks a program that is right on Gloo, if another rank joins those only after this line. |
| Run inline whenever the future has ended | In `a = start(); b = start(); a.then(read_b)`, which our manual allows, timing would decide what is read. |

**Cost.** A callback that is added to a future after a wait for it must itself wait for any later collective that it reads.

**Test.** `Callbacks` in `torch.Surroundings`. The test of the old rule in `places_on_every_rank.py` now has a future that has ended unseen.
