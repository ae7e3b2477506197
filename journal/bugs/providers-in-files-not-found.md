# Providers that are separate files were not found

**Showed.** On a machine with RDMA cards, a libfabric whose providers are files of their own "has no provider 'verbs'". Intel MPI's is built so.

**Cause.** [Our private copy of libfabric](stale-registrations.md) was told to load none, because it would have shared them, cache and all, with the program's MPI.

**Fix.** Each is copied too. The functions that it would look up in libfabric become addresses in our copy, so it does not matter what else the program has loaded.
A second reading found that a provider built for an older libfabric was given the newest version of each function, which reads longer structures. It now gets the version that it asks for.

**Test.** `PrivateCopy.HasItsOwnCopyOfAProviderThatIsAFile` and `PrivateCopy.GivesAProviderTheVersionsThatItWasBuiltFor`. By hand, we built libfabric 1.17 with verbs and rxm as files. With that a job did not start before, and now gives right sums
over Soft-RoCE. `registrations_test` passes with it in both orders. Intel's own build was not tried.

**Cost.** A descriptor and a copy in memory for each such file, and a folder in `TMPDIR` for a moment.
