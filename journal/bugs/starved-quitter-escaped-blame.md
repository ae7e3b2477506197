# Several survivors that did not shrink took several shrinks to find

**Showed.** Two survivors freed the failed communicator, and one of them then had no core. The shrunk communicator's verdict blamed only the other.

**Cause.** A rank says that it has withdrawn only when asked. Until then, its node took it for a starved rank that was late in joining, and answered the roll call for it.

**Fix.** It also leaves a mark in the failed communicator's shared memory. Its node's other ranks copy that to the shrunk one, and never answer for it.

**Test.** `faults.a_quitter_without_a_core_is_blamed_with_the_others`.

**Cost.** That verdict waits for the roll call's time to run out.
