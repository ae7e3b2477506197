# For the tests of the Fortran module with a current GFortran.
channels: [conda-forge]
dependencies:
  - gfortran=16
