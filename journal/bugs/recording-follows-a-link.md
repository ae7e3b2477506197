# A recording overwrote the target of a link

**Showed.** With `LATECOMER_TRACE` in a folder that others can write, a planted link made a rank overwrite another file.

**Cause.** The file was opened by name, whatever it was.

**Fix.** The name is removed, and the file is created only if there is none. The log of paths is opened in the same way.

**Test.** `launch.Output.OfARecordingNeverFollowsALink`.

**Cost.** The folder must be writable, and not only its files.
