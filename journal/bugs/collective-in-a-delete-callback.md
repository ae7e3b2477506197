# A collective in an attribute's delete callback broke the shim

**Showed.** MPICH crashed. With Open MPI each such communicator leaked, and after 128 all sums were passed on.

**Cause.** The shim's own attribute had been deleted by then, so it set a new one in the middle of the deletion.

**Fix.** The thread that frees a communicator remembers it until the call returns. MPICH may put the callbacks off until a request ends; the
shim then marks the communicator by its name. `MPI_COMM_SELF` has no attribute any more.

**Test.** `Callbacks.MayMakeCollectivesOnTheCommunicatorThatIsFreed`. `Callbacks.MayDoSoWhenARequestHasOutlivedIt` covers the late
callbacks, but passed before the fix too.

**Cost.** A callback that MPICH has put off may see the name "a freed communicator".
