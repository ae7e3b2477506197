# That sums are exact everywhere: under Debian's MPIs, and with the same shims under current ones.

lc_test(mpi_slots SOURCES digit_slots_test.cpp slots_test.cpp LINKS lc_mpi_calls PkgConfig::MPFR)

function(sums_program name)
  add_executable(${name} every_sum_test.cpp long_sums_test.cpp open_copies_test.cpp persistent_test.cpp
                         random_calls_test.cpp sums_main.cpp)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests
                                           UNITY_BUILD ON)
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE ${ARGN} lc_sum GTest::gmock)
endfunction()

function(sums_tests name mpi)
  set(program $<TARGET_FILE:${mpi}_sums_test> --gtest_brief=1)
  mpi_test(${name}_sums ${launch} ${mpi} 4 2 ${program} --gtest_filter=-Memory.*:Spawned.*:Crowd.*:Loss.* multiple)
  if(NOT mpi STREQUAL abi)
    mpi_test(${name}_sums_threads_by_setting ${launch} ${mpi} 4 1 OMPI_MPI_THREAD_LEVEL=3
             MPIR_CVAR_DEFAULT_THREAD_LEVEL=MPI_THREAD_MULTIPLE ${program} --gtest_filter=Threads.OneThatWas* unasked)
  endif()
  mpi_test(${name}_sums_lost_rank ${launch} ${mpi} 4 3 ${program} --gtest_filter=Loss.* single)
  mpi_test(${name}_sums_summary ${CMAKE_CURRENT_SOURCE_DIR}/sums_summary_test ${mpi}
           $<TARGET_FILE:${mpi}_sums_test>)
  # A sanitizer keeps memory that was freed.
  if(NOT LATECOMER_SANITIZE)
    mpi_test(${name}_sums_memory ${launch} ${mpi} 4 1 ${program} --gtest_filter=Memory.* single)
  endif()
  # Debian's MPICH cannot spawn, and takes long over many collectives if it has too few cores.
  if(name STREQUAL openmpi)
    # Two jobs have no shared memory, which is all that `launch` allows.
    find_program(openmpi_launcher NAMES mpiexec.openmpi mpiexec)
    mpi_test(${name}_sums_spawned ${openmpi_launcher} --allow-run-as-root --oversubscribe --bind-to none
             --mca btl self,tcp --mca btl_tcp_if_include lo --mca mpi_yield_when_idle 1 -n 3
             -x LATECOMER_INTERFACE=lo ${program} --gtest_filter=Spawned.* single)
    mpi_test(${name}_sums_crowd ${launch} ${mpi} 4 1 ${program} --gtest_filter=Crowd.* single)
    mpi_test(${name}_sums_by_coll_sm ${launch} ${mpi} 4 1 OMPI_MCA_coll_sm_priority=100 ${program}
             --gtest_filter=*Intercomm* single)
  endif()
endfunction()

# These need the current mpi.h.
function(newer_sums_tests mpi prefix)
  set(name newer_${mpi}_sums)
  sums_program(${name}_test ${prefix}/lib/libmpi.so)
  target_compile_options(${name}_test PRIVATE -idirafter ${prefix}/include -DMPICH_SKIP_MPICXX)
  target_link_options(${name}_test PRIVATE LINKER:--allow-shlib-undefined)
  set(job ${launch} ${mpi} 4 1
          LD_PRELOAD=$<TARGET_FILE:latecomer-${mpi}> $<TARGET_FILE:${name}_test> --gtest_brief=1)
  mpi_test(${name} ${job} --gtest_filter=Persistent.*:Nonblocking.* single)
  mpi_test(${name}_in_a_session ${job} --gtest_filter=*FirstCommunicator:Persistent.Sums* sessions)
endfunction()
