lc_test(script
  SOURCES
    builders_test.cpp
    check.cpp
    job.cpp
    parcel_test.cpp
    player_test.cpp
    presums_test.cpp
    relays_test.cpp
    tree_script_test.cpp
  LINKS lc_script lc_test_support fmt::fmt-header-only)

if(NOT LATECOMER_SANITIZE)
  add_test(NAME script.planted_bugs
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/plant_bugs.py --build ${PROJECT_BINARY_DIR})
  set_tests_properties(script.planted_bugs PROPERTIES LABELS planted-bugs PROCESSORS 4)
endif()
