# An acknowledgement for a peer that had left was tried for ever

**Showed.** While detours were being added: a fabric transport never drained if a peer left before it could be sent an acknowledgement.

**Cause.** Only frames counted as a stall. A link with nothing but notes stuck on it was never set aside, so nothing found out that its peer had gone.

**Fix.** Stuck notes are a stall too, and the peer is then greeted over TCP.

**Test.** `Provider.GivesUpAcknowledgingToAPeerThatHasLeft`.

**Cost.** None.
