lc_component(calibrate
  SOURCES
    calibrate.cpp
    core_usage.cpp
    freeze_watch.cpp
    host_probes.cpp
    network_probes.cpp
    probe_group.cpp
    stack_fit.cpp
    stack_probes.cpp
    stall_fit.cpp
    stall_probe.cpp
    traffic.cpp
  LINKS lc_bootstrap lc_core_budget lc_net lc_shm lc_sim)
