pkg_check_modules(MPFR REQUIRED IMPORTED_TARGET mpfr)

lc_component(sim
  SOURCES
    costs.cpp
    crew.cpp
    crew_waiting.cpp
    engine.cpp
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
    simulation.cpp
    site.cpp
    sizes.cpp
    spare_capacity.cpp
    stack.cpp
    summary.cpp
    sweep.cpp
    thread_pool.cpp
    turns.cpp
    values.cpp
    victim.cpp
    watchdogs.cpp
    workbench.cpp
    world.cpp
  LINKS lc_base lc_engine lc_kernel_costs lc_protocol lc_record lc_recovery lc_sum lc_workload PkgConfig::MPFR Threads::Threads)
