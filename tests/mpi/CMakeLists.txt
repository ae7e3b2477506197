lc_test(mpi_calls SOURCES calls_test.cpp wait_clock_test.cpp LINKS lc_mpi_calls)

set(launch ${CMAKE_CURRENT_SOURCE_DIR}/launch)
set(take_all LATECOMER_MPI_CALLS=all)

# mpi_test(NAME COMMAND...), which gets the variables in `mpi_environment`.
function(mpi_test name)
  add_test(NAME mpi.${name} COMMAND ${ARGN})
  set_tests_properties(mpi.${name} PROPERTIES LABELS mpi TIMEOUT 300 PROCESSORS 4
                                              ENVIRONMENT "ASAN_OPTIONS=detect_leaks=0;${mpi_environment}")
endfunction()

# mpi_python_tests(FILE CLASS...), likewise.
function(mpi_python_tests file)
  lc_program_tests(mpi ${file} ${ARGN})
  list(TRANSFORM ARGN PREPEND mpi.)
  set_property(TEST ${ARGN} APPEND PROPERTY ENVIRONMENT ASAN_OPTIONS=detect_leaks=0 ${mpi_environment})
endfunction()

# judge_deadlines(NAME...). Their ranks spin in MPI, and have as little as 0.2 s to spare.
function(judge_deadlines)
  list(TRANSFORM ARGN PREPEND mpi.)
  set_property(TEST ${ARGN} APPEND PROPERTY LABELS own-cores)
endfunction()

# Compiled by the MPI's own wrapper, since the project itself has no Fortran.
function(fortran_tests mpi)
  find_program(mpif90_${mpi} mpif90.${mpi})
  if(NOT mpif90_${mpi})
    return()
  endif()
  foreach(binding USE_HEADER USE_MODULE USE_F08)
    string(TOLOWER fortran_${mpi}_${binding} name)
    set(program ${PROJECT_BINARY_DIR}/tests/${name})
    set(source ${CMAKE_CURRENT_SOURCE_DIR}/bindings.F90)
    add_custom_command(OUTPUT ${program} DEPENDS ${source}
      COMMAND ${mpif90_${mpi}} -D${binding} -w -fallow-argument-mismatch ${source} -o ${program})
    add_custom_target(${name} ALL DEPENDS ${program})
    mpi_test(${name} ${launch} ${mpi} 3 2 LD_PRELOAD=$<TARGET_FILE:latecomer-${mpi}>
             ${take_all} LATECOMER_MPI_SUMMARY=1 ${program})
    set_tests_properties(mpi.${name} PROPERTIES FAIL_REGULAR_EXPRESSION "[0-9] passed on")
  endforeach()
endfunction()

function(shim_programs mpi)
  add_executable(${mpi}_test collectives_test.cpp communicators_test.cpp failures_test.cpp files_test.cpp
                             main.cpp memory_test.cpp pairs_test.cpp point_to_point_test.cpp requests_test.cpp
                             shortage_test.cpp)
  target_include_directories(${mpi}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(${mpi}_test PRIVATE latecomer-${mpi} mpi::${mpi} lc_base GTest::gmock)
  foreach(name blocked traffic)
    add_executable(${name}_${mpi} ${name}.c)
    target_link_libraries(${name}_${mpi} PRIVATE latecomer-${mpi} mpi::${mpi})
  endforeach()
  target_link_options(blocked_${mpi} PRIVATE LINKER:--export-dynamic-symbol=PMIx_Fence_nb)
  add_executable(half_ported_${mpi} half_ported.c)
  target_link_libraries(half_ported_${mpi} PRIVATE latecomer mpi::${mpi})
  set_target_properties(${mpi}_test blocked_${mpi} half_ported_${mpi} traffic_${mpi} PROPERTIES
                        RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  sums_program(${mpi}_sums_test latecomer-${mpi} mpi::${mpi})
endfunction()

# The tests of the programs for `mpi`, with names that begin with `name`.
function(shim_tests name mpi)
  set(program $<TARGET_FILE:${mpi}_test> --gtest_brief=1)
  set(most --gtest_filter=-LostRank.*:StoppedRank.*:Ending.*:Shortage.*)
  mpi_test(${name}_one_node ${launch} ${mpi} 4 1 ${take_all} ${program} ${most})
  mpi_test(${name}_three_nodes ${launch} ${mpi} 4 3 ${take_all} ${program} ${most})
  mpi_test(${name}_lost_rank ${launch} ${mpi} 4 3 ${take_all} ${program} --gtest_filter=LostRank.*)
  mpi_test(${name}_lost_rank_by_default ${launch} ${mpi} 4 3 ${program} --gtest_filter=LostRank.*)
  # Above, the rank that stops is alone on its node.
  mpi_test(${name}_lost_rank_not_waited_for ${launch} ${mpi} 4 2 LATECOMER_WAIT_FOR_STOPPED=0 ${program}
           --gtest_filter=LostRank.*)
  judge_deadlines(${name}_lost_rank ${name}_lost_rank_by_default ${name}_lost_rank_not_waited_for)
  foreach(nodes 1 2)
    mpi_test(${name}_stopped_rank_on_${nodes} ${launch} ${mpi} 4 ${nodes} ${program}
             --gtest_filter=StoppedRank.*)
    set_tests_properties(mpi.${name}_stopped_rank_on_${nodes} PROPERTIES PROCESSORS 2)  # It mostly waits.
    mpi_test(${name}_shortage_on_${nodes} ${launch} ${mpi} 4 ${nodes} ${program} --gtest_filter=Shortage.*)
  endforeach()
  mpi_test(${name}_ending ${launch} ${mpi} 2 1 ${program} --gtest_filter=Ending.*)
  # Four ranks never left the registers in use, but three do.
  mpi_test(${name}_registers ${launch} ${mpi} 3 2 ${program} --gtest_filter=*SseCode)
  mpi_test(${name}_default ${CMAKE_CURRENT_SOURCE_DIR}/default_test ${mpi} $<TARGET_FILE:${mpi}_test>)
  mpi_test(${name}_choice ${CMAKE_CURRENT_SOURCE_DIR}/choice_test ${mpi} $<TARGET_FILE:${mpi}_test>)
  foreach(nodes 1 2)
    mpi_test(${name}_half_ported_on_${nodes} ${launch} ${mpi} 2 ${nodes} $<TARGET_FILE:half_ported_${mpi}>)
  endforeach()
  sums_tests(${name} ${mpi})
endfunction()

# Under the current MPIs, nothing is compiled again: they have the binary interfaces of Debian's.
function(current_tests mpi class)
  lc_find_prefix(prefix ${mpi})
  if(NOT prefix)
    mpi_test(current_${mpi} ${PROJECT_SOURCE_DIR}/scripts/prefix ${mpi})
    set_tests_properties(mpi.current_${mpi} PROPERTIES SKIP_REGULAR_EXPRESSION .)
    return()
  endif()
  set(mpi_environment MPIEXEC=${prefix}/bin/mpiexec)
  newer_sums_tests(${mpi} ${prefix})
  if(mpi STREQUAL mpich)
    if(TARGET latecomer-abi)
      shim_programs(abi)
      shim_tests(abi abi)
    endif()
    # Debian has renamed MPICH's library.
    file(CREATE_LINK ${prefix}/lib/libmpi.so.12 ${CMAKE_CURRENT_BINARY_DIR}/libmpich.so.12 SYMBOLIC)
  endif()
  list(APPEND mpi_environment MPI_LIBRARY_PATH=${CMAKE_CURRENT_BINARY_DIR}:${prefix}/lib)
  shim_tests(current_${mpi} ${mpi})
  mpi_python_tests(whole_step_test.py Current${class}Errors)
  judge_deadlines(Current${class}Errors)
endfunction()

include(sums.cmake)

set(mpis openmpi mpich)
set(classes OpenMpi Mpich)
foreach(mpi class IN ZIP_LISTS mpis classes)
  if(NOT TARGET latecomer-${mpi})
    continue()
  endif()
  shim_programs(${mpi})
  shim_tests(${mpi} ${mpi})
  mpi_python_tests(whole_step_test.py ${class}Errors ${class}Guide)
  judge_deadlines(${class}Errors)
  mpi_python_tests(traffic_test.py ${class}Traffic)
  # A sanitized library cannot be preloaded into a program that is not.
  if(NOT LATECOMER_SANITIZE)
    mpi_python_tests(plug_ins_test.py ${class}PlugIns)
    fortran_tests(${mpi})
    current_tests(${mpi} ${class})
  endif()
endforeach()

if(TARGET latecomer-openmpi AND TARGET latecomer-mpich AND NOT LATECOMER_SANITIZE)
  mpi_python_tests(current_mpis_test.py EveryCall Interfaces Ulfm)
  mpi_python_tests(misfits_test.py AnotherMpi RankWithoutTheShim)
  mpi_python_tests(fortran_requests_test.py FortranRequests)
  mpi_python_tests(rare_calls_test.py RareCalls)
  mpi_python_tests(rare_losses_test.py RareLosses OpenLosses)
  mpi_python_tests(nameless_stages_test.py NamelessStages)
  set_property(TEST mpi.OpenLosses APPEND PROPERTY LABELS open-bugs)
endif()

if(TARGET latecomer-openmpi AND TARGET latecomer-mpich AND mpif90_mpich AND NOT LATECOMER_SANITIZE)
  mpi_test(wrong_shim ${launch} mpich 1 1 LD_PRELOAD=$<TARGET_FILE:latecomer-openmpi>
           ${PROJECT_BINARY_DIR}/tests/fortran_mpich_use_f08)
  set_tests_properties(mpi.wrong_shim PROPERTIES PASS_REGULAR_EXPRESSION "needs liblatecomer-mpich")
endif()

if(TARGET latecomer-openmpi AND NOT LATECOMER_SANITIZE)
  add_executable(serialized_openmpi serialized.c)
  set_target_properties(serialized_openmpi PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  target_link_libraries(serialized_openmpi PRIVATE latecomer mpi::openmpi)
  find_package(Python3 REQUIRED COMPONENTS Interpreter)
  mpi_test(half_ported_and_loaded_late ${launch} openmpi 2 1 ${Python3_EXECUTABLE} -B
           ${CMAKE_CURRENT_SOURCE_DIR}/loaded_late.py $<TARGET_FILE:latecomer>)
  lc_program_tests(mpi open_bugs_test.py OpenBugs)
  set_property(TEST mpi.OpenBugs APPEND PROPERTY LABELS open-bugs)
endif()

# Debian builds both of these against Open MPI, and mpi4py for its own Python.
if(TARGET latecomer-openmpi AND NOT LATECOMER_SANITIZE)
  set(shim $<TARGET_FILE:latecomer-openmpi>)
  find_program(lammps lmp)
  execute_process(COMMAND /usr/bin/python3 -c "import mpi4py, numpy" RESULT_VARIABLE no_mpi4py
                  ERROR_QUIET)
  foreach(nodes 1 3)
    if(lammps)
      mpi_test(lammps_on_${nodes} ${CMAKE_CURRENT_SOURCE_DIR}/lammps_test ${shim} ${nodes})
    endif()
    if(NOT no_mpi4py)
      mpi_test(mpi4py_on_${nodes} ${launch} openmpi 4 ${nodes} LD_PRELOAD=${shim} ${take_all}
               /usr/bin/python3 -m mpi4py ${CMAKE_CURRENT_SOURCE_DIR}/mpi4py_test.py)
    endif()
  endforeach()
endif()
