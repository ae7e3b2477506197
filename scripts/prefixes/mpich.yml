# For the tests with a current MPICH. It brings libfabric 2.
channels: [conda-forge]
dependencies:
  - mpich=5
