lc_program_tests(examples examples_test.py Allreduce Guides MolecularDynamics)
# A program without sanitizers cannot load a library with them.
if(NOT LATECOMER_SANITIZE)
  lc_program_tests(examples examples_test.py Fortran)
endif()
