# Open MPI 5's Fortran library wrote beyond the shim's request

**Found by** an independent tester (a model) of the MPI shim.

**Showed.** One `MPI_Ireduce_scatter` turned a number in an array that MPI was never given from 7 into 0, and all calls succeeded.

**Cause.** After a nonblocking or persistent collective with arrays of counts, the Fortran library of every release from 5.0.0 to 5.0.11 notes up to five pointers in the request, as if it were a collective's.
The shim's generalised request ends where those begin. Its persistent one, a receive, has other fields there. The library also reads the request after an error, when the shim had sometimes left it unset.

**Fix.** That library, known by the call's return address, gets a stand-in that looks complete and has room to spare. The shim's `PMPI_Request_c2f` converts it to the real request's handle
(`src/mpi/fortran_requests.hpp`). After an error the request is null.

| Option that lost | Why, by reasoning |
|---|---|
| Enlarge Open MPI's class of generalised requests | It does nothing for the persistent receive, and leaks the two arrays of each `MPI_Ineighbor_alltoallw`. |
| Define the Fortran entry points | Five calls under nine names each, with Open MPI's private `MPI_IN_PLACE` and its width of integers. |

**Test.** `mpi.FortranRequests` gives all 11 nonblocking and 4 persistent forms, taken and carried, to 9 waits and tests, in three bindings of Open MPI 4.1 and 5.0 and MPICH 4.0 and 5.0 (persistent forms on the newer two),
with the C library's check of the heap. Under Valgrind the same 12 jobs had no invalid write or free, and invalid reads only in the dynamic linker and in MPICH 5's own start. The standard interface of MPI 5 has no Fortran library here.

**Cost.** Under Open MPI, each of those five calls looks its caller up among the loaded libraries.
