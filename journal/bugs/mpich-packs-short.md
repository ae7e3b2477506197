# Under MPICH, a broadcast of a derived datatype lost its last bytes

**Showed.** An independent tester of the bindings held 800 datatypes, and broadcast 4,096 pairs of doubles. The call succeeded, and the receivers' last number was wrong. So was the end of each block of an allgather. Plain MPICH and Open MPI were right.

**Cause.** The shim has MPI pack such buffers, and did not look at how much it had packed. For a derived datatype without gaps, MPICH 4.0.2 rounds the length down, apparently by some bits of the datatype's handle.

**Fix.** If MPI packs too little, the shim packs again with a byte added that makes a gap. If that is short too, the call is an error.

**Test.** `Collectives.ADerivedDatatypeWithoutGapsArrivesWholeAmongManyOthers`.

**Cost.** Such a buffer is packed twice.
