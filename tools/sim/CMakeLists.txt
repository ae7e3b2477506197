pkg_check_modules(MPFR REQUIRED IMPORTED_TARGET mpfr)

lc_component(sim
  SOURCES
    clock/events.cpp
    clock/thread_pool.cpp
    data/owned_pieces.cpp
    data/sizes.cpp
    data/values.cpp
    fault.cpp
    footprint.cpp
    host/cores.cpp
    host/costs.cpp
    host/engine_costs.cpp
    host/shared_cores.cpp
    host/stalls.cpp
    machine.cpp
    network/fabric.cpp
    network/placement.cpp
    network/sim_wire.cpp
    network/spare_capacity.cpp
    network/stack.cpp
    node/halo_lists.cpp
    node/program.cpp
    node/sim_engine.cpp
    node/sim_engine_work.cpp
    node/sim_memory.cpp
    node/sim_op.cpp
    node/sim_ranks.cpp
    node/sim_ranks_claiming.cpp
    node/sim_ranks_computing.cpp
    node/sim_ranks_playing.cpp
    node/sim_ranks_waiting.cpp
    node/victim.cpp
    node/watchdogs.cpp
    results/floor.cpp
    results/recorder.cpp
    results/summary.cpp
    scripts/row_costs.cpp
    scripts/sample_buffers.cpp
    scripts/sim_players.cpp
    scripts/sim_slots.cpp
    simulation.cpp
    sweep.cpp
    world.cpp
  LINKS lc_base lc_baselines lc_engine lc_kernel_costs lc_protocol lc_record lc_recovery lc_script lc_slots
        lc_sum lc_workload PkgConfig::MPFR Threads::Threads)
