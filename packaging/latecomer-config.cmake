# Defines latecomer::latecomer, and latecomer::openmpi or latecomer::mpich if that shim was built.
include(${CMAKE_CURRENT_LIST_DIR}/latecomer-targets.cmake)
