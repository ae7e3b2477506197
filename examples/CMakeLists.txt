# The examples see only what an installed Latecomer offers.
add_executable(example-allreduce allreduce.c)
target_link_libraries(example-allreduce PRIVATE latecomer)
add_executable(example-same-bits same_bits.c)
target_link_libraries(example-same-bits PRIVATE latecomer)
add_executable(example-lost-rank lost_rank.c)
target_link_libraries(example-lost-rank PRIVATE latecomer)
add_executable(example-md-loop md_loop.c)
target_link_libraries(example-md-loop PRIVATE latecomer)

# Plain MPI programs, for the shim to be preloaded into. A sanitized one must be linked instead.
foreach(mpi openmpi mpich)
  if(TARGET latecomer-${mpi})
    add_executable(example-mpi-md-loop-${mpi} mpi_md_loop.c)
    if(LATECOMER_SANITIZE)
      target_link_libraries(example-mpi-md-loop-${mpi} PRIVATE latecomer-${mpi})
    endif()
    target_link_libraries(example-mpi-md-loop-${mpi} PRIVATE mpi::${mpi})
    # MPICH's MPI_STATUSES_IGNORE looks to GCC like an array of no elements.
    target_compile_options(example-mpi-md-loop-${mpi} PRIVATE $<$<C_COMPILER_ID:GNU>:-Wno-stringop-overflow>)
  endif()
endforeach()

find_package(CLI11 REQUIRED)
add_executable(example-md md/cell_grid.cpp md/disk.cpp md/frame.cpp md/main.cpp md/simulation.cpp md/snapshot.cpp)
target_link_libraries(example-md PRIVATE latecomer CLI11::CLI11)

# What `make demo` builds: all that the README uses, without the tests.
add_custom_target(demo-programs)
foreach(program latecomer_cli example-same-bits example-lost-rank example-md-loop bench-openmpi
                latecomer-openmpi latecomer-mpich)
  if(TARGET ${program})
    add_dependencies(demo-programs ${program})
  endif()
endforeach()
