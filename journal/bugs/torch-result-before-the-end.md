# PyTorch's `work.result()` gave a rank's own input before the collective had ended

**Showed.** An independent tester of the bindings called `result()` without `wait()` while another rank was late, and got the unsummed tensor. Gloo raises an error.

**Cause.** `result()` looked for an error, but not for the end.

**Fix.** It waits, as `wait()` does. Gloo's error would come on some ranks only, by their timing.

**Test.** `test_asking_for_the_result_waits_for_it` in `tests/torch/on_every_rank.py`.

**Cost.** None after a wait.

**What failed.** Nothing.
