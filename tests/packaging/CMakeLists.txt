lc_program_tests(packaging packaging_test.py Info)
lc_program_tests(packaging manual_test.py Manual)
# A sanitized library cannot be linked into a program that is not.
if(NOT LATECOMER_SANITIZE)
  lc_program_tests(packaging packaging_test.py Installed Pip NEEDS numpy)
  set_tests_properties(packaging.Installed PROPERTIES PROCESSORS 2)  # Mostly one compiler.
  lc_program_tests(packaging packaging_test.py LibraryAlone)
  lc_program_tests(packaging old_glibc_test.py OldGlibc)
  lc_program_tests(packaging installing_test.py Packages Upgrade WithoutRoot WithoutRootByClang)
  set_tests_properties(packaging.WithoutRoot packaging.WithoutRootByClang PROPERTIES PROCESSORS 8 TIMEOUT 3600)
endif()

# The tests build it themselves. This target only lets the linter see it.
add_executable(checked_sum EXCLUDE_FROM_ALL checked_sum.cpp)
target_link_libraries(checked_sum PRIVATE lc_checksum lc_sum)
if(NOT LATECOMER_SANITIZE)
  set(builds Debug FastMath)
  if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
    list(APPEND builds SapphireRapids)
  endif()
  lc_program_tests(packaging flags_test.py ${builds})
  list(TRANSFORM builds PREPEND packaging.)
  set_tests_properties(${builds} PROPERTIES TIMEOUT 1200)
endif()
