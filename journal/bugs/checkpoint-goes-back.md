# The MD example's checkpoint went back

**Showed.** A node that was paused just before its `rename`, and given up, put step 50 over step 200 when it resumed. Also, nothing was synced, and a kill or a full
disk left a draft behind.

**Cause.** Every node renamed its draft over the file, whatever was there. Looking first is not enough, since the pause can come after the look.

**Fix.** A writer syncs its draft, removes all drafts of other steps, looks at the file, renames only if its own step is later, and syncs the folder. A paused
writer has then either lost its draft, or has yet to look. One that loses its draft starts again. The file's name and format are as before.

**Test.** `examples.Checkpoint` kills, pauses, or fills the disk of, a writer at each call that writes, syncs or renames. It checks the order of the
syncs; no power was cut, and no network file system was tried.

**Cost.** Two syncs, a listing of the folder and a reading of the old file, for each checkpoint on each node.
