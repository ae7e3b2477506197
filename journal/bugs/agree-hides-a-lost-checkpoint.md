# `lc_comm_agree` hid that a checkpoint was lost

**Found by** an independent tester (a model), at dd2af8ce. No release had checkpoints.

**Showed.** After `irestore` and `agree`, with no error, `restored` gave an old checkpoint though a newer one had been confirmed. Waiting for the request gave `LC_ERR_CHECKPOINT_LOST`, as it should.

**Cause.** That is the only error after which the communicator goes on, and `lc_comm_agree` looked only for a failure of the communicator. Python collected the request on the way, and kept its error to itself.

**Fix.** Both now report the error of a restore whose request was still open.

**Tests.** `Checkpoints.AMissingPartIsAnErrorThatLosesNothing`, and the checkpoint's test in `tests/python/on_every_rank.py`.
