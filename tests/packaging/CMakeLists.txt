lc_program_tests(packaging packaging_test.py Info)
# A sanitized library cannot be linked into a program that is not.
if(NOT LATECOMER_SANITIZE)
  lc_program_tests(packaging packaging_test.py Installed Pip NEEDS numpy)
  lc_program_tests(packaging packaging_test.py LibraryAlone)
endif()
