# With `LATECOMER_TRANSPORT=auto`, no rejoin succeeded

**Showed.** On several nodes every rejoin failed, and with `--max-restarts` the job never started.

**Cause.** The launcher served two rounds of start-up, and choosing a transport takes one or two more.

**Fix.** The ranks mark their last round, and the launcher serves until that has ended.

**Test.** `launch.Restarts.AJobFormsWhileItChoosesItsTransport`.

**Cost.** One byte in a Record.
