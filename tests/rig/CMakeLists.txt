if(TARGET rig_fabric)
  lc_program_tests(rig rig_test.py Fit Rig NEEDS numpy)
endif()
