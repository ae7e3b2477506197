# One failed allocation silenced a TCP channel

**Showed.** After an allocation had failed in a send, that channel's later frames never left, and no loss was reported.

**Cause.** The channel was marked as scheduled before it was put on the list, which can throw.

**Fix.** It is marked afterwards.

**Test.** `DetourAllocation.InTcpItselfCostsNoLaterFrame`.

**Cost.** None.
