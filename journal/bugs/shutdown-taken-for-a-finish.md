# A host that was shut down got no spare, if its ranks had the signal first

**Found by** an independent tester (a model) of the operator's tools.

**Showed.** Ranks exited with 0 at TERM, 0.1 s before the host's other processes got it. The job was lost beside an idle spare.

**Cause.** A signal within 1 s withdraws a finish, but only the launcher did that, and it had already ended.

**Fix.** The command does so too, when the daemon reports its own signal.

**Test.** `only_the_daemon_left` in `launch.Shutdowns`.

**Cost.** The other hosts hear 1 s later that a node has finished, and so may kill stopped ranks that much later.

## Two more, by a second such tester

| Showed | Cause | Fix |
|---|---|---|
| A job that had finished gave 143, if the command was suspended while a host finished and was shut down long afterwards. The fix above brought this | The second was measured between the times at which the command heard of both | The daemon measures it |
| The job was still lost if the shutdown ended ssh before the daemon | The daemon's word had no way out | A host whose connection ends for good, and that was last heard within 1 s of its finish, gets a spare if the others wait for it. Its exit code stays, so a script may end by powering its host off |

**Tests.** `cannot_tell_of_it` and `a_later_one` in `launch.Shutdowns`. That class now has cores of its own, since a busy machine can use up the second.

**Cost.** A host that has truly finished, and is lost in that way within the second, has its ranks run again if the others rejoin. If ssh cannot be started again, the spare comes 10 s later.

A tester of that fix found three holes in its second row, each now with a test in that class.

| Showed | Fix |
|---|---|
| That second was still the command's, so after its suspension a spare ran a long-finished rank again | Each pulse says whether the second is over |
| The others were told meanwhile that the node was lost for good, and killed their ranks at any later pause | They are not told while such a host is not connected |
| No spare came if the next login hung | It comes once the time for a redial is over, whatever the login does. At first that counted from the last word, and the tester's outage with a reset cost a healthy host its place (`launch.MissedNode`) |
