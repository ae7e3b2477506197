# The MD example lost frames, and a checkpoint

**Found by** an independent tester (a model) of the operator's tools.

| Showed | Cause | Fix |
|---|---|---|
| After a loss of power, the run went on from step 250, and the frames before that were empty | The checkpoint was synced, and the frames were not | A frame is drafted, synced and renamed, as the checkpoint is (`examples/md/disk.hpp`) |
| A machine that thawed cut a finished frame to 292 of 55,298 lines | It opened the file with `O_TRUNC`, and was then killed | The same. Each writer has its own draft |
| A disk that was full for a moment sent the run back from step 300 to 0 | Rank 0 aborted, and the others rejoined only after a loss. All exited, and the checkpoint went with them | With `--rejoin`, they also wait for a rank that has aborted |

**Tests.** `examples.Frames`. All three failed before.

**Cost.** Two syncs and a listing of the folder for each frame, on rank 0.
