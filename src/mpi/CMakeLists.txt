# The MPI shim, built once for each MPI that is installed, because their handles differ.

lc_component(mpi_calls SOURCES calls.cpp call_counts.cpp digit_slots.cpp meter.cpp pairs.cpp slot_layout.cpp
             slots.cpp LINKS lc_base lc_sum)

# lc_mpi_shim(NAME TITLE): build/lib/liblatecomer-NAME.so, if that kind of MPI was found.
function(lc_mpi_shim name title)
  if(NOT TARGET mpi::${name})
    lc_left_out("The shim for ${title}" "put its compiler wrapper on the PATH, or in LATECOMER_MPICC")
    return()
  endif()
  add_library(latecomer-${name} SHARED
    allocations.cpp
    backlog.cpp
    bystanders.cpp
    call_bytes.cpp
    carried_sum.cpp
    collectives.cpp
    comm_pool.cpp
    communicator.cpp
    directory.cpp
    float_sum.cpp
    fortran_requests.cpp
    group_calls.cpp
    held_handlers.cpp
    intercepted_call.cpp
    interpose_collectives.cpp
    interpose_files.cpp
    interpose_flushing.cpp
    interpose_fortran.cpp
    interpose_other_collectives.cpp
    interpose_persistent.cpp
    interpose_point_to_point.cpp
    interpose_requests.cpp
    interpose_sends.cpp
    interpose_session.cpp
    interpose_watched.cpp
    loading.cpp
    lookout.cpp
    lookouts.cpp
    loss_alarm.cpp
    meeting.cpp
    newer_calls.cpp
    origins.cpp
    persistent_sum.cpp
    process.cpp
    redirection.cpp
    reductions.cpp
    requests.cpp
    right_mpi.cpp
    roll_call.cpp
    session.cpp
    staging.cpp
    survivors.cpp
    ulfm.cpp
    unreached_wrappers.cpp)
  target_compile_definitions(latecomer-${name} PUBLIC OMPI_SKIP_MPICXX MPICH_SKIP_MPICXX)
  target_link_libraries(latecomer-${name} PRIVATE latecomer lc_bootstrap lc_mpi_calls mpi::${name} ${CMAKE_DL_LIBS})
  # Never unloaded, since MPI's symbols point into it. Its own calls must reach no wrapper.
  # For initfirst, see loading.cpp.
  target_link_options(latecomer-${name} PRIVATE LINKER:-z,nodelete,-z,initfirst,-Bsymbolic-functions
                      LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
endfunction()

lc_mpi_shim(openmpi "Open MPI")
lc_mpi_shim(mpich MPICH)
lc_mpi_shim(abi "MPI 5's standard interface")
