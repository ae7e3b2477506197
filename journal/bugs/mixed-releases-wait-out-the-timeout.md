# A mix of releases at a rendezvous was refused only after two minutes

**Found by** the author (a model) of the check of versions.

**Showed.** A caller of 0bf2be43 at our rendezvous, or the reverse, called again and again until the start-up timeout.

**Cause.** An answerer hung up on a greeting of another version, as it does on any stranger.

**Fix.** The cipher is the same in both. So an answerer greets in the caller's version, and refuses it in words once it has proved the secret.
A caller that is hung up on asks again in the previous version, with a key that our answerers do not return. If that is answered, it fails at once.

**Test.** `gives_up_at_once` in `bootstrap.OddStarts`, against a stand-in for the earlier release. Both directions were run by hand against a build of 0bf2be43, with and without `--max-restarts`.

**Cost.** One more call after each hang-up.

Node 0 waits on, as it does after a caller with another secret or name: that may be of another job, and the right machine may yet come. Its error at the timeout names the cause.
