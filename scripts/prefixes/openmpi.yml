# For the tests with a current Open MPI.
channels: [conda-forge]
dependencies:
  - openmpi=5
  - ucx
  - ucc
