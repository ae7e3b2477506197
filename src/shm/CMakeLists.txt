lc_component(shm
  SOURCES
    block_pool.cpp
    comm_file.cpp
    comm_memory.cpp
    halo_table.cpp
    heap.cpp
    local_process.cpp
    local_reducer.cpp
    mapping.cpp
    memory_budget.cpp
    mismatch.cpp
    op_state.cpp
    path_log.cpp
    region.cpp
    small_exchange.cpp
    wait_queue.cpp
  LINKS lc_checksum lc_engine)
