# Two Open MPI jobs shared a window

**Showed.** Two jobs under `latecomer run` that made a window at the same moment read each other's data. Another user who made the file
first could read it.

**Cause.** Open MPI names a window's file by the host and the job's id, in `/dev/shm`, and our launcher gives every job the id 1. Only two
of Open MPI's folders were private, and not even those if the user, or a launcher above ours, had named one.

**Fix.** All five are private to a node of a job, inside the user's folder if there is one. Two other names were the same in every job, and
are now made from the job's random id: the PMI store's, which MPICH takes for the job's identity, and Open MPI's key for PSM and libfabric.
We saw no fault from those two, and have no such cards. A random Open MPI id would not have done: it has 15 bits.

**Test.** `launch.TwoJobs.*`.

**Cost.** None. A folder that is named only in an MCA parameter file is overridden.
