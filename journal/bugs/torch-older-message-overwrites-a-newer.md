# An older message overwrote a newer one

**Found by** an independent tester (a model) of the PyTorch back end.

**Showed.** Two `irecv`s from different ranks filled one tensor. After a `send` to the second sender, their waits left the older message there.

**Cause.** A wait delivers its partner's receives. It first delivered the earlier ones that overlap its *own* tensor, but not those that overlap the others'.

**Fix.** It goes through the receives from the newest, and takes each that overlaps any which it has taken. Then it delivers them from the oldest.

**Test.** `test_an_older_message_does_not_overwrite_one_that_a_send_has_delivered`.

**Cost.** A comparison of each other rank's receive with those that are delivered. Not timed.
