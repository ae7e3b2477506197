# A launcher within a launcher could leave a process behind

**Showed.** `launch.Launcher.LeavesNothingBehindThatHasAnEnvironmentOfItsOwn` failed once in CI, under AddressSanitizer. Its `sleep` was still there.

**Cause,** from reading. The outer guardian kills what has its mark, with the descendants, and the inner launcher's guardian is one of those. A process that has only the inner mark, and has
just lost its parent, is no descendant any more. Nobody was then left to find it.

**Fix.** A sweep leaves a guardian among the descendants alone, as had been meant.

**Test.** That one. It shows the bug only very rarely, so we have not seen the fix make the difference.

**Cost.** None.
