pkg_check_modules(MPFR REQUIRED IMPORTED_TARGET mpfr)

lc_component(sim
  SOURCES
    cores.cpp
    costs.cpp
    engine_costs.cpp
    events.cpp
    fabric.cpp
    fault.cpp
    floor.cpp
    footprint.cpp
    halo_lists.cpp
    machine.cpp
    owned_pieces.cpp
    program.cpp
    recorder.cpp
    shared_cores.cpp
    sim_engine.cpp
    sim_memory.cpp
    sim_op.cpp
    sim_ranks.cpp
    sim_ranks_computing.cpp
    sim_ranks_waiting.cpp
    sim_wire.cpp
    simulation.cpp
    sizes.cpp
    spare_capacity.cpp
    stack.cpp
    stalls.cpp
    summary.cpp
    sweep.cpp
    thread_pool.cpp
    values.cpp
    victim.cpp
    watchdogs.cpp
    world.cpp
  LINKS lc_base lc_engine lc_kernel_costs lc_protocol lc_record lc_recovery lc_sum lc_workload
        PkgConfig::MPFR Threads::Threads)
