# Open MPI 4 failed if the rank's script set `OMPI_MCA_pmix`

**Found by** the author (a model) of [the fix that caused it](mpirun-in-a-rank.md).

**Showed.** `MPI_Init` failed, where it had worked at 0bf2be43.

**Cause.** A program must choose the client for Flux, and `mpirun` must not. They inherit the same variables, and we know of one difference when they choose: `mpirun` has set `OMPI_MCA_pmix`. A script that sets it makes its program look like `mpirun`.

**Fix.** If the command or its script sets such a variable, and does not name `mpirun`, Flux has the highest priority again.

**Test.** `a_sites_choice_of_clients` in `launch.MpirunInARank`.

**Cost.** If a script sets one and a further script runs `mpirun`, that needs `env -u FLUX_JOB_ID`, as when the variable is set for the job.

**Where the attempt fails.** A variable that a further script sets, as under `module load`, is not seen (`in_a_further_script`, marked). The opposite default would instead crash each `mpirun` in a further script. The failure is an error in `MPI_Init`, and no rank runs alone.

**What failed.** A mere mention used to count, which broke a further script's `mpirun` (`only_mentions`). The next rule knew only `NAME=`, and a second tester set the variable by `os.environ` and by `${NAME:=...}` (`however_the_script_spells_it`).
A third had `os.environ.pop` and a comparison taken for settings, so each way of assigning has a pattern of its own.
