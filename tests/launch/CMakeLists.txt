add_executable(meet meet.cpp)
target_link_libraries(meet PRIVATE lc_bootstrap)
add_executable(without_streams without_streams.cpp)
target_link_libraries(without_streams PRIVATE latecomer)
add_executable(without_first_thread without_first_thread.cpp)
target_link_libraries(without_first_thread PRIVATE latecomer)
add_executable(init_twice init_twice.cpp)
target_link_libraries(init_twice PRIVATE latecomer)
add_executable(own_allgather own_allgather.cpp)
target_link_libraries(own_allgather PRIVATE latecomer)
add_executable(stages stages.cpp)
target_link_libraries(stages PRIVATE latecomer)
add_executable(rejoiner rejoiner.cpp)
target_link_libraries(rejoiner PRIVATE latecomer)
add_executable(rejoins_once rejoins_once.cpp)
target_link_libraries(rejoins_once PRIVATE latecomer)
add_executable(thread_local_data thread_local_data.cpp)
target_link_libraries(thread_local_data PRIVATE latecomer)
add_executable(aligned_thread_local_data thread_local_data.cpp)
target_link_libraries(aligned_thread_local_data PRIVATE latecomer)
target_compile_definitions(aligned_thread_local_data PRIVATE ALIGNMENT_BYTES=8388608)
set_target_properties(thread_local_data init_twice meet rejoiner stages without_streams without_first_thread
                      aligned_thread_local_data own_allgather rejoins_once
                      PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

lc_test(launch SOURCES launcher_test.cpp mpi_test.cpp namespace_test.cpp rendezvous_test.cpp
                restart_test.cpp nesting_test.cpp output_test.cpp job_names_test.cpp secret_test.cpp
                spare_rule_test.cpp spare_losses_test.cpp
        LINKS lc_bootstrap lc_hosts lc_test_command)
add_dependencies(launch_test latecomer latecomer_cli init_twice meet thread_local_data without_streams
                 without_first_thread aligned_thread_local_data stages)
target_compile_definitions(launch_test PRIVATE
  LATECOMER_PROGRAM="$<TARGET_FILE:latecomer_cli>"
  LATECOMER_LIBRARY="$<TARGET_FILE:latecomer>"
  TEST_PROGRAMS="${PROJECT_BINARY_DIR}/tests"
  WITH_SLURM="${CMAKE_CURRENT_SOURCE_DIR}/with-slurm"
  $<$<BOOL:${PMIX_FOUND}>:HAVE_PMIX>)
# It judges a deadline, and is discovered only when CTest runs.
file(CONFIGURE OUTPUT lanes.cmake CONTENT [[
set_tests_properties(launch.Namespaces.AKillDuringTheTrialOfAddressesIsReportedInTime
                     PROPERTIES LABELS "launch;serial;lane" RUN_SERIAL ON)]])
set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES ${CMAKE_CURRENT_BINARY_DIR}/lanes.cmake)

# Built by each MPI's own compiler, as a user's program would be. An uninstrumented program cannot
# load our PMI library if that has sanitizers in it.
foreach(mpi openmpi mpich)
  find_program(LATECOMER_MPICC_${mpi} mpicc.${mpi})
  if(LATECOMER_MPICC_${mpi} AND NOT LATECOMER_SANITIZE)
    set(program ${PROJECT_BINARY_DIR}/tests/mpi_program_${mpi})
    add_custom_command(OUTPUT ${program} DEPENDS mpi_program.c
      COMMAND ${LATECOMER_MPICC_${mpi}} ${CMAKE_CURRENT_SOURCE_DIR}/mpi_program.c -o ${program})
    target_sources(launch_test PRIVATE ${program})
  endif()
endforeach()

lc_program_tests(launch other_users_test.py OtherUsers)
if(NOT LATECOMER_SANITIZE)
  lc_program_tests(launch scripts_test.py Stages StageOpenBugs RestartsAndFilters)
  lc_program_tests(launch places_test.py KeptPlaces KeptSpares LostPlaces)
  lc_program_tests(launch hosts_test.py HostsOnOneMachine HostsBySsh HostsThatFail HostsOfSlurm)
  lc_program_tests(launch spares_test.py SparesInTime SparesAndState SparesTakePlaces SparesLeavePlaces SparesAndFiles
                   SparesAtTheStart SparesAtAHurriedStart Shutdowns SparesAndTheCommandsLink)
  set_tests_properties(launch.KeptPlaces launch.KeptSpares launch.LostPlaces launch.HostsThatFail
                       launch.SparesTakePlaces launch.SparesAndState PROPERTIES PROCESSORS 1)  # They mostly wait.
  lc_program_tests(launch outages_test.py Outages OutagesAmongMany OutagesBesideAnotherJob LossesBesideAnotherJob
                   ResetsOfSsh LateResetsOfSsh)
  set_tests_properties(launch.OutagesBesideAnotherJob launch.LossesBesideAnotherJob
                       PROPERTIES PROCESSORS 1)  # They mostly wait.
  lc_program_tests(launch given_up_hosts_test.py GivenUpBySsh GivenUpBySlurm GivenUpOpenBugs)
  lc_program_tests(launch warnings_test.py WarningsOnOneMachine WarningsBySsh WarningsOfSlurm)
  lc_program_tests(launch restart_time_test.py RestartsInTime)
  set_tests_properties(launch.RestartsInTime launch.SparesInTime launch.SparesLeavePlaces launch.SparesAtAHurriedStart
                       launch.LateResetsOfSsh launch.Shutdowns launch.SparesAndTheCommandsLink
                       launch.WarningsOnOneMachine launch.WarningsBySsh launch.WarningsOfSlurm
                       PROPERTIES LABELS "launch;serial;lane" RUN_SERIAL ON)
  lc_program_tests(launch resets_test.py Resets LongOutages ResetOpenBugs)
  lc_program_tests(launch signals_test.py HungFileServer SignalsAndFilters ExitCodes)
  lc_program_tests(launch containers_test.py Containers NEEDS numpy)
  set_tests_properties(launch.Containers PROPERTIES LABELS "launch;serial;lane" RUN_SERIAL ON)
  lc_program_tests(launch early_losses_test.py LossesInInit)
  set_tests_properties(launch.LossesInInit PROPERTIES LABELS "launch;serial;lane" RUN_SERIAL ON)
  lc_program_tests(launch remains_test.py Remains CollectedFilters RemainsOpenBugs)
  lc_program_tests(launch stopped_ranks_test.py StoppedRanks)
  set_property(TEST launch.StoppedRanks APPEND PROPERTY ENVIRONMENT
               PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/support:${PROJECT_SOURCE_DIR}/tests/open)
  set_tests_properties(launch.StoppedRanks PROPERTIES PROCESSORS 1)  # It mostly waits.
  lc_program_tests(launch limits_test.py Limits)
  lc_program_tests(launch tickets_test.py Tickets)
  lc_program_tests(launch input_test.py RestartsAndInput InputOpenBugs)
  lc_program_tests(launch split_jobs_test.py MpiForPmix OpenMpi5 Mpich5 OpenMpi4 MpirunInARank)
  set_property(TEST launch.ResetOpenBugs launch.StageOpenBugs launch.MpirunInARank
               launch.RemainsOpenBugs launch.InputOpenBugs launch.GivenUpOpenBugs APPEND PROPERTY LABELS open-bugs)
endif()
