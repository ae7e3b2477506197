lc_program_tests(examples examples_test.py Allreduce Guides MolecularDynamics)
# A program without sanitizers cannot load a library with them, and one with them takes no preload.
if(NOT LATECOMER_SANITIZE)
  lc_program_tests(examples fortran_test.py Fortran GFortran CurrentGFortran Flang)
  set_tests_properties(examples.Flang PROPERTIES PROCESSORS 2)  # Mostly one compiler.
  lc_program_tests(examples checkpoint_test.py Checkpoint Frames LateVerdict)
endif()
