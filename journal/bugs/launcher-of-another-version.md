# A launcher of another version gave no clear error

**Showed.** By reading: a rank whose library differed from its launcher's would be told only of a broken or unexpected message.

**Cause.** Launchers compare versions in their greeting, but the link to a rank has none.

**Fix.** The launcher puts its version of start-up into the ranks' environment. `lc_init` compares it, and names both.

**Test.** `launch.Launcher.OfAnotherVersionIsNamedAsTheCause`.

**Cost.** Such a pair is refused even if the messages that it needs have not changed. A launcher or library from before this fix compares nothing.
