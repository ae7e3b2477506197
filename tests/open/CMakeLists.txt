# Marked tests that play whole jobs. With its fix, a test moves to the folder of its component.
# Their limits on memory, and programs without sanitizers, rule out a sanitized library.
if(LATECOMER_SANITIZE)
  return()
endif()

add_executable(odd_programs odd_programs.c)
target_link_libraries(odd_programs PRIVATE latecomer Threads::Threads)
target_compile_definitions(odd_programs PRIVATE _GNU_SOURCE)
set_target_properties(odd_programs PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

# open_tests(FILE CLASS... [NEEDS MODULE])
function(open_tests file)
  lc_program_tests(open ${file} ${ARGN})
  cmake_parse_arguments(ARG "" "NEEDS" "" ${ARGN})
  list(TRANSFORM ARG_UNPARSED_ARGUMENTS PREPEND open. OUTPUT_VARIABLE names)
  set(tests ${PROJECT_SOURCE_DIR}/tests)
  set_property(TEST ${names} APPEND PROPERTY ENVIRONMENT PYTHONPATH=${tests}/support:${tests}/launch:${tests}/mpi)
  set_tests_properties(${names} PROPERTIES LABELS open-bugs PROCESSORS 2)  # They mostly wait.
endfunction()

open_tests(carried_sums_test.py CarriedSums)
open_tests(endings_test.py Endings)
open_tests(figures_test.py Hours Blame BlameUnderTheShim NEEDS numpy)
open_tests(idle_spares_test.py IdleSpares IdleSparesOfSlurm)
open_tests(messages_test.py Messages NEEDS numpy)
open_tests(odd_programs_test.py OddPrograms)
open_tests(odd_tensors_test.py OddTensors)
open_tests(places_test.py Places PlacesUnderSpares)
open_tests(rails_test.py Rails NEEDS numpy)
open_tests(waste_test.py Waste)
