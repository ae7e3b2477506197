lc_component(shm
  SOURCES
    bell.cpp
    block_pool.cpp
    comm_file.cpp
    comm_memory.cpp
    halo_table.cpp
    heap.cpp
    mapping.cpp
    memory_budget.cpp
    mismatch.cpp
    neighbour.cpp
    path_log.cpp
    region.cpp
    site.cpp
    small_exchange.cpp
    workbench.cpp
  LINKS lc_engine)
