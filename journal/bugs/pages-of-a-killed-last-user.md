# Old pages stayed if their last user was killed

**Showed.** Two ranks shrank away from a paused one, which was then killed. The failed communicator's 50 MB of shared memory stayed for as long as its successors.

**Cause.** Only a rank that let go of a generation looked whether it was the last. A killed one never looks.

**Fix.** Whoever uses a later generation looks too: at a call, twice a second at most, until all earlier ones have gone back, and when it lets go of its own.
It asks with `F_GETLK`, because `F_OFD_GETLK` would miss the process's own hold on the old communicator, which has the same descriptor.

**Test.** `faults.old_pages_go_back_if_their_last_user_is_killed`.

**Cost.** One comparison a call. The file's index has a third word for each generation.
