# A test of slow paths needed a false alarm

**Showed.** CI failed on a fresh clone, in `bench.ShapedLinks`.

**Cause.** The test runs a job over paths that take 2.5 s to open, with `LATECOMER_PATH_SETUP`. To show that the paths were really closed, it demanded that the
same job fail without the setting. But the library can relay round closed paths, and sometimes the job got through. Nothing promises that failure.

**Fix.** The control now looks at the network. A datagram must take over 2.4 s to cross a new path, and the switch must have dropped packets of every
node of the job, on paths that start-up does not open. The job, its limits and the demand that it succeed are unchanged.

**Test.** `test_paths_that_open_slowly_are_no_fault_if_allowed_for` in `bench.ShapedLinks`.

**Cost.** None.
