# A restart killed programs that SIGUSR1 had told to save

**Showed.** An independent tester of the operator's tools sent SIGUSR1 to a launcher with `--max-restarts`, whose ranks were plain scripts around a program. No checkpoint was written, and the exit code was 0.

**Cause.** The signal reaches every process, and ends a script that has no trap. That counted as a failure, and the restart killed the healthy program below.

**Fix.** A rank that ends with the code of SIGUSR1 or SIGUSR2 is not restarted if anything of it still runs. As without `--max-restarts`, the program has until `--grace` after the last rank's end, and the job exits with 138 or 140. Who sent the signal is not asked, since a batch system may send it to every process.

**Test.** `launch.SignalsAndFilters`.

**Cost.** Such a job ends. If the program has no handler either, both die at once, and the rank may or may not be restarted. A script that turns the signal into another error code has failed by its own account, and is restarted as before.
