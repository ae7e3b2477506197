# A killed MD run left a draft that blocked all later ones

**Showed.** An independent tester of the tools gave the example room for two and a half checkpoints, and killed it while it wrote one. Every later run failed at its first save.

**Cause.** Old drafts were removed only after the new one had been written, and those of the same step never.

**Fix.** All drafts are removed before the checkpoint is loaded. A writer that is still alive notices, and begins again. At first that missed them if the path had a doubled slash, so the folder's name is now made canonical.

**Test.** `test_the_draft_of_a_killed_writer_is_gone_before_the_next_needs_its_room` and `test_so_it_is_however_the_path_is_spelt` in `tests/examples/checkpoint_test.py`.

**Cost.** None.
