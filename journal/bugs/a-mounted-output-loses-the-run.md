# A run's results were thrown away if its output was a mounted file

**Found by** an independent tester (a model) of the operator's tools.

**Showed.** `sweep -o out.csv`, with that file mounted into a container, failed at its end and left no rows.

**Cause.** Such a file cannot be replaced by a rename, and the draft was then removed.

**Fix.** The whole draft is copied over it. If that fails too, the draft stays, and the error names it.

**Test.** `a_file_that_is_mounted_is_overwritten` in `cli.Outputs`.

**Cost.** Such an output is not replaced in one step.
