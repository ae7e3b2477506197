find_path(NS3_INCLUDE_DIR ns3/simulator.h)
# ns-3 is not built with the sanitizers, and would not pass them.
if(NOT NS3_INCLUDE_DIR OR LATECOMER_SANITIZE)
  lc_left_out("The simulator's check against ns-3" "it needs ns-3, and no sanitizer")
  return()
endif()

add_executable(fabric_against_ns3 fabric_against_ns3.cpp ns3_star.cpp)
target_compile_definitions(fabric_against_ns3 PRIVATE
  MACHINE="${PROJECT_SOURCE_DIR}/machines/karsvik.toml")
# ns-3 keeps its unit of time in an inline function, which must be the libraries' own.
set_target_properties(fabric_against_ns3 PROPERTIES CXX_VISIBILITY_PRESET default
                                                    VISIBILITY_INLINES_HIDDEN OFF)
target_include_directories(fabric_against_ns3 SYSTEM PRIVATE ${NS3_INCLUDE_DIR})
target_link_libraries(fabric_against_ns3 PRIVATE lc_sim)
foreach(module applications core internet network point-to-point traffic-control)
  find_library(NS3_${module} ns3-${module} REQUIRED)
  target_link_libraries(fabric_against_ns3 PRIVATE ${NS3_${module}})
endforeach()

if(BUILD_TESTING)
  add_test(NAME sim.AgainstNs3 COMMAND fabric_against_ns3)
  set_tests_properties(sim.AgainstNs3 PROPERTIES LABELS sim)
endif()
