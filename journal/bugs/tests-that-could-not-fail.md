# Tests that could not fail, or never end

**Showed.** By reading. CI passed without root or without QEMU, having skipped the cuts and every test over verbs. `faults.real_processes` then even
reported a pass. Nineteen `recovery.` tests had no time limit, and listing a GoogleTest program had only 5 s.

**Cause.** CTest takes a skip for a success, and has no time limit unless it is given one.

**Fix.** `.ci/test` fails on any skip that `.ci/may-skip.txt` does not list with its reason. The fault driver reports a skip if it had to leave scenarios out.
The test presets give every test without a limit of its own 20 minutes, and fail if they select no test. Listing has 120 s.

**Test.** With an empty `may-skip.txt`, `.ci/test` named the 38 skips in `net` and `sim`, although CTest had passed.

**Cost.** `.ci/run` now needs root. `make test` does not.
