# A shrink hung if some survivors first freed other communicators

**Found by** two independent testers (models), of the core's data path and of the record.

**Showed.** One survivor shrinks at once. Others first make and free a few hundred duplicates of a healthy communicator. Then all wait for ever, without an error.

**Cause.** Messages for an unknown communicator waited in a queue of 4,096, whether that was yet to be made or had been freed. Each free sends its last agreements again, and those pushed the early survivor's report out. The engine had a second such queue.

**Fix.** No rank can pass a communicator's first operation until every process has made it. So only that operation's messages are kept, and none of those is ever dropped. All others for an unknown communicator are too late.
We thought of remembering the ids that have ended, but that set would grow for ever, or need a bound of its own.

The other bounded queues hold gossip, which is repeated, or how old communicators ended.

**Test.** `runtime.late_shrink`, which hung before.

**Cost.** A communicator that fails in its very first operation can leave a few messages behind until the process rejoins or ends.
