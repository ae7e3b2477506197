lc_program_tests(examples examples_test.py Allreduce Guides MolecularDynamics)
# A program without sanitizers cannot load a library with them, and one with them takes no preload.
if(NOT LATECOMER_SANITIZE)
  lc_program_tests(examples examples_test.py Fortran)
  lc_program_tests(examples buffer_forms_test.py FortranBuffers FortranOpenBugs)
  set_property(TEST examples.FortranOpenBugs APPEND PROPERTY LABELS open-bugs)
  lc_program_tests(examples checkpoint_test.py Checkpoint)
endif()
