# The end of a rank that was no member failed `new_group`

**Found by.** An independent tester (a model) of the PyTorch back end and the Python package.

**Showed.** `new_group([1, 2])` failed with "lost rank 0". After a reconfiguration, an evicted rank's exit failed every later group.

**Cause.** Any failure of the default group counted, whomever it blamed. And exits were noted under a rank's number, which a reconfiguration gives to another.

**Fix.** A loss counts only if a member is no survivor. After a reconfiguration, exits are noted under the new communicator's id.

**Cost.** A failed default group watches nobody. So a second death is noticed at once only with the launcher's store on one machine, and otherwise at the timeout.

**Test.** `torch.Survivors`.
