# A later program overwrote the recording

**Found by** independent testers (models) of the operator's tools and of the MPI shim.

**Showed.** Under `LATECOMER_TRACE`, `./md run && ./md post` left only the second's calls, and ranks from `MPI_Comm_spawn` left none of their parents'. `latecomer bench trace` emptied
the recording before it read it.

**Cause.** Each process counted only its own worlds, and replaced whatever it found.

**Fix.** Rank 0 holds a lock in the place where its world records, and leaves its launcher's name there. A new world passes over places that are locked or have its own launcher's name.
Two `mpirun`s in a row cannot be told from a repeated run, whose user expects the new recording in the folder. So that one takes the folder, and moves what it finds to `earlier-ID`.
`bench` records in a folder within the one that it plays.

**Test.** `cli.Recordings`.

**Cost.** Repeated runs keep all their recordings, until the user deletes them.
