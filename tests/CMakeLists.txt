# One folder for each component, and one for each kind of test that crosses components.
add_subdirectory(base)
add_subdirectory(workload)
add_subdirectory(support)
add_subdirectory(sum)
add_subdirectory(protocol)
if(LATECOMER_FUZZ)
  add_subdirectory(fuzz)
endif()
