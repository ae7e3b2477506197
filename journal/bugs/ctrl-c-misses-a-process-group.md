# Ctrl-C missed ranks in a process group of their own

**Showed.** A program under `timeout` got no SIGINT, and was killed after the grace. An independent tester of the operator's tools found it.

**Cause.** The launcher passed on no signal from the terminal, taking all ranks to be in its own process group.

**Fix.** It passes it on to the processes of other groups.

**Test.** `launch.Launcher.CtrlCReachesARankInAProcessGroupOfItsOwn`.

**Cost.** None.
