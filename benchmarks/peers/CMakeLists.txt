# The step player over other libraries, for whichever of them are installed: build/bin/bench-NAME.

function(lc_peer name source library)
  add_executable(bench-${name} ${source})
  target_compile_definitions(bench-${name} PRIVATE PEER_NAME="${name}")
  target_link_libraries(bench-${name} PRIVATE lc_bench ${library})
endfunction()

# build/bin/shim-calls-NAME: single collectives, with the shim and without.
function(lc_shim_calls name library)
  add_executable(shim-calls-${name} shim_calls.cpp)
  target_compile_definitions(shim-calls-${name} PRIVATE OMPI_SKIP_MPICXX MPICH_SKIP_MPICXX)
  target_link_libraries(shim-calls-${name} PRIVATE lc_base ${library} ${CMAKE_DL_LIBS})
endfunction()

pkg_check_modules(PEER_OPENMPI QUIET IMPORTED_TARGET ompi-c)
if(PEER_OPENMPI_FOUND)
  lc_peer(openmpi mpi_peer.cpp PkgConfig::PEER_OPENMPI)
  lc_shim_calls(openmpi PkgConfig::PEER_OPENMPI)
  add_library(sleeping-yield MODULE sleeping_yield.cpp)
endif()

pkg_check_modules(PEER_MPICH QUIET IMPORTED_TARGET mpich)
if(PEER_MPICH_FOUND)
  lc_peer(mpich mpi_peer.cpp PkgConfig::PEER_MPICH)
  lc_shim_calls(mpich PkgConfig::PEER_MPICH)
endif()

find_library(GLOO_LIBRARY gloo)
if(GLOO_LIBRARY)
  lc_peer(gloo gloo_peer.cpp "${GLOO_LIBRARY};latecomer")
  # Gloo's additions are templates, compiled here: give them what a tuned build would have.
  target_compile_options(bench-gloo PRIVATE -O3)
endif()
