lc_test(sim
  SOURCES closed_forms_test.cpp engine_costs_test.cpp
          events_test.cpp fabric_test.cpp large_nodes_test.cpp losses_test.cpp faults_test.cpp mechanisms_test.cpp
          plans_test.cpp relief_test.cpp scripts_test.cpp shared_cores_test.cpp
          simulation_test.cpp stack_test.cpp stalls_test.cpp switches_test.cpp values_test.cpp wire_test.cpp
  LINKS lc_net lc_sim)
target_compile_definitions(sim_test PRIVATE MACHINES="${PROJECT_SOURCE_DIR}/machines")
lc_program_tests(sim commands_test.py Sim Sweep ThreeFailures OpenBugs)
set_property(TEST sim.OpenBugs APPEND PROPERTY LABELS open-bugs)
set_tests_properties(sim.Sim PROPERTIES PROCESSORS 2)  # Mostly one thread.
