# One folder for each component, and one for each kind of test that crosses components.
add_subdirectory(base)
add_subdirectory(workload)
