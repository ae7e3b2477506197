# Marked tests that play whole jobs. With its fix, a test moves to the folder of its component.
# Their limits on memory, and programs without sanitizers, rule out a sanitized library.
if(LATECOMER_SANITIZE)
  return()
endif()

add_executable(odd_programs odd_programs.c)
target_link_libraries(odd_programs PRIVATE latecomer Threads::Threads)
target_compile_definitions(odd_programs PRIVATE _GNU_SOURCE)
set_target_properties(odd_programs PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

# open_tests(FILE CLASS...)
function(open_tests file)
  lc_program_tests(open ${file} ${ARGN})
  list(TRANSFORM ARGN PREPEND open.)
  set(tests ${PROJECT_SOURCE_DIR}/tests)
  set_property(TEST ${ARGN} APPEND PROPERTY ENVIRONMENT PYTHONPATH=${tests}/support:${tests}/launch:${tests}/mpi)
  set_tests_properties(${ARGN} PROPERTIES LABELS open-bugs PROCESSORS 2)  # They mostly wait.
endfunction()

open_tests(endings_test.py Endings)
open_tests(idle_spares_test.py IdleSpares IdleSparesOfSlurm)
open_tests(odd_programs_test.py OddPrograms)
open_tests(odd_tensors_test.py OddTensors)
open_tests(rails_test.py Rails)
