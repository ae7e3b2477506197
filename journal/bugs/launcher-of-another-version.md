# A launcher of another version gave no clear error

**Showed.** An independent tester of the operator's tools upgraded only the library, or only the launcher. The error blamed a process that had not ended.

**Cause.** Launchers compare versions in their greeting, but the link to a rank has none.

**Fix.** The launcher puts its version of start-up into the ranks' environment. `lc_init` compares it, and names both. A launcher that cannot read an older library's message says so.

**Test.** `launch.Launcher.OfAnotherVersionIsNamedAsTheCause`.

**Cost.** Such a pair is refused even if the messages that it needs have not changed.
