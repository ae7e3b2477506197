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

foreach(mpi openmpi mpich)
  if(TARGET mpi::${mpi})
    lc_peer(${mpi} mpi_peer.cpp mpi::${mpi})
    lc_shim_calls(${mpi} mpi::${mpi})
  endif()
endforeach()
if(TARGET mpi::openmpi)
  add_library(sleeping-yield MODULE sleeping_yield.cpp)
endif()

find_library(GLOO_LIBRARY gloo)
find_path(GLOO_INCLUDE_DIR gloo/allreduce.h)
if(GLOO_LIBRARY AND GLOO_INCLUDE_DIR)
  lc_peer(gloo gloo_peer.cpp "${GLOO_LIBRARY};latecomer")
  # Gloo's additions are templates, compiled here: give them what a tuned build would have.
  target_compile_options(bench-gloo PRIVATE -O3)
  target_include_directories(bench-gloo SYSTEM PRIVATE ${GLOO_INCLUDE_DIR})
else()
  lc_left_out("The benchmark of Gloo" "Gloo was not found")
endif()

# build/lib/libtime-sheet.so: see tools/bench/time_sheet.hpp.
add_library(time-sheet MODULE time_sheet.cpp)
target_include_directories(time-sheet PRIVATE $<TARGET_PROPERTY:lc_bench,INCLUDE_DIRECTORIES>)
target_link_libraries(time-sheet PRIVATE ${CMAKE_DL_LIBS})
