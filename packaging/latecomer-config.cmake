# Defines latecomer::latecomer, and latecomer::openmpi, ::mpich or ::abi if that shim was built.
include(${CMAKE_CURRENT_LIST_DIR}/latecomer-targets.cmake)
