# A second recording followed a link at its folder

**Showed.** An independent tester of the operator's tools planted a link `init-2` in a trace folder that others could write. A program's second `lc_init` then replaced the recording at its target.

**Cause.** Only the file's own name was guarded, and not the folders that we had since added within the user's.

**Fix.** A file is made relative to its folder, which is opened without following a link unless the user named it.

**Test.** `launch.Output.OfASecondInitFollowsOnlyTheLinkThatTheUserNamed`.

**Cost.** A link at `init-N` or `rejoined-TIME` is an error of the recording, even if it is the user's own.
