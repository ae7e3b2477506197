# A compiler's flags, or the program's rounding, changed sums and plans

**Found by** two independent testers (models), of installations and of the core.

| How it showed | Cause | Fix |
|---|---|---|
| With `-ffast-math` in `CXXFLAGS`, over a fifth of the sums were wrong, with `LC_OK`. | Reassociation cancels the lower limb of a split. | Our own flags come last and undo it, also for the linker, which would add code that flushes subnormals in the whole program. `-Ofast` becomes `-O3`. What is not undone, such as `-mfpmath=387`, does not compile. |
| Under `fesetround`, equal calls ended in a mismatch. | Piece sizes are worked out in doubles, by whichever thread drives the engine. | Every call and every thread of the library has the default modes. The idle hook gets the program's back, since MPI may run the program's reductions there. |
| A Debug build crashed in its first sum. | Three folders give Highway different lists of instruction sets. Its `GetIndex` depends on the list, and without inlining the linker kept one copy. | Each list's copy has a name of its own. One list for all would have changed which kernels run. |
| `-march=sapphirerapids` did not compile. | Highway 1.0.3 does not notice that its baseline has AVX3_DL. | Such a build asks for that instruction set. |

**Tests.** `packaging.FastMath`, `.Debug` and `.SapphireRapids` build the arithmetic alone, and the first two check sums.
`FloatTraps.NodesPlanAlikeUnderAnyRounding` and `.TheIdleHookHasTheProgramsRounding`.

**Cost.** Each call reads the modes once and sets them twice, which was not measured.
