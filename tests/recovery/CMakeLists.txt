lc_test(recovery SOURCES recovery_board_test.cpp LINKS lc_recovery)
# These have one thread.
if(NOT LATECOMER_SANITIZE MATCHES thread)
  target_sources(recovery_test PRIVATE
    crowded_test.cpp recent_use_test.cpp recovery_state_test.cpp overlay_test.cpp roll_call_test.cpp
    blame_test.cpp courier_test.cpp narrow_link_test.cpp stop_and_go_test.cpp stopped_peers_test.cpp supervisor_test.cpp
    roll_test.cpp many_nodes_test.cpp roll_closing_test.cpp standing_queue_test.cpp time_limits_test.cpp)
endif()
lc_test(watchdog SOURCES process_state_test.cpp watchdog_test.cpp LINKS lc_watchdog)
add_subdirectory(sim)

# Neither uses this build's flags, so once is enough.
if(NOT LATECOMER_SANITIZE)
  add_test(NAME recovery.models COMMAND ${PROJECT_SOURCE_DIR}/models/check)
  add_test(NAME recovery.planted_bugs
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/plant_bugs.py --build ${PROJECT_BINARY_DIR})
  set_tests_properties(recovery.models recovery.planted_bugs
                       PROPERTIES LABELS recovery PROCESSORS 4)
endif()

if(NOT LATECOMER_SANITIZE)
  lc_program_tests(recovery slow_network_test.py SlowNetwork Isolated)
  add_executable(starved_first_rank starved_first_rank.cpp)
  set_target_properties(starved_first_rank PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  target_include_directories(starved_first_rank PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(starved_first_rank PRIVATE lc_recovery GTest::gtest)
  lc_program_tests(recovery stop_and_go_test.py StarvedFirstRank)
  set_property(TEST recovery.SlowNetwork APPEND PROPERTY LABELS open-bugs)
endif()
