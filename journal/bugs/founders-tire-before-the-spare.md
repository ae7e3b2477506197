# The founders gave up before the spare was sent

**Found by** two marked tests that still failed after [the fix for idle spares](job-lost-beside-a-spare.md), and had been removed.

**Showed.** With `LATECOMER_STARTUP_TIMEOUT=5`, a host that could not reach node 0, or lost power before its ranks started, ended the job beside a healthy spare.

**Cause.** The command sends a spare after 5 s, but the other launchers' timeout ran from their own start. Any timeout could be used up so, by enough broken spares.

**Fix.** The command starts a founder's launcher again if it tires while a spare may yet stand in. Each spare has the timeout once, from when it is first sent.

**Test.** `launch.SparesAtAHurriedStart`, which is those two with their limits.

**Cost.** A hopeless start with spares fails up to one timeout later.
