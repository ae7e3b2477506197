# A rank staged its input by another rank's call

**Showed.** When calls differed within a node, the last rank indexed the fold board beyond the opener's pieces. The read stayed within the
slot, so only libstdc++'s assertions saw it.

**Cause.** The stager looked at the open operation without comparing it with its own.

**Fix.** It compares them. The sanitizer builds now have `_GLIBCXX_ASSERTIONS`.

**Test.** `Errors.ALateRanksVectorIsLonger`, in those builds.

**Cost.** None.
