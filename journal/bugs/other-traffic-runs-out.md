# Other traffic ran out, or was dropped

**Found by** independent testers (models) of the operator's tools.

**Showed.** `slow-link` gave 108 h for 172 on a slow machine. `sim --nodes 8` of a workload for nine printed `nodes 9`, and dropped the ninth's faults and traffic.

**Cause.** Bursts were drawn for ten times the compute, and a slow or lengthened run outlasted them. `--nodes` changed the scenario, while faults, bursts and the summary went by the workload.

**Fix.** A public workload's bursts repeat, also in folders that were written earlier. The table is at least one mean gap long, since a shorter one would keep a few links busy for good.
A table under a name of the user's is played once, as before: it may describe one event. `--nodes` now changes the workload, and moves a lost link's traffic to a quiet one.

**Test.** `cli.Figures`.

**Cost.** `sim` refuses a link that is taken whole for the whole run. A folder that an earlier release lengthened with `--steps` must be made again.
