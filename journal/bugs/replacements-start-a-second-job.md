# Replacing every machine started a second job

**Showed.** When all of a job's machines were cut off and each was replaced, the new ones ran beside the old.

**Cause.** There were two. A launcher could not be told that it was a replacement. And the majority rule held for every lineup that the
launchers remembered, which is no condition if they remember none: replacements that had been given their numbers, but had not yet been in a
world, could go on with only each other.

**Fix.** Launchers that remember no lineup may only found a new job, and not if one of them has been numbered or has `--replacement`. The
documents now ask for that option.

**What failed.** No rule can do without the option. Take two histories: in one a job starts for the first time, and in the other the same
commands run on the same machines while an earlier job is cut off from them. Those machines have the same command lines, files and packets
in both, so they act alike, and in the first they must start. A shared file or a lease would be a service that is cut off too. Refusing
replacements that lack the option would not help either: they are refused only by a job that they can reach. A scheduler's job number says only that
the new machines belong together, which is true of a first start as well.

**Test.** `launch.Restarts.ReplacementsNeverStartAJobOfTheirOwn`, `bootstrap.Launchers.ThoseThatAJobHasNumberedDoNotGoOnWithoutIt` and
`ASpareFoundsNoJobAndHindersNone`. `bootstrap.Lineup.EachWorldKeepsMostLaunchersOfTheLast` had left the second cause out of its random
meetings, and no longer does.

`launch.ReplacementOpenBugs` shows what is left without the option.

**Cost.** One option, and one byte in a launcher's Presence. Start-up's version is now 2.
