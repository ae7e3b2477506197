lc_program_tests(packaging packaging_test.py Info)
# A sanitized library cannot be linked into a program that is not.
if(NOT LATECOMER_SANITIZE)
  lc_program_tests(packaging packaging_test.py Installed Pip NEEDS numpy)
  set_tests_properties(packaging.Installed PROPERTIES PROCESSORS 2)  # Mostly one compiler.
  lc_program_tests(packaging packaging_test.py LibraryAlone)
  lc_program_tests(packaging installing_test.py Packages WithoutRoot WithoutRootByClang)
  set_tests_properties(packaging.WithoutRoot packaging.WithoutRootByClang PROPERTIES PROCESSORS 8 TIMEOUT 3600)
endif()
