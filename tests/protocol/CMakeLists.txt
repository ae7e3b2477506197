lc_component(test_data SOURCES test_data.cpp LINKS lc_protocol)
target_include_directories(lc_test_data PUBLIC ${PROJECT_SOURCE_DIR}/tests)

lc_test(protocol
  SOURCES
    baselines_test.cpp
    faulty_peer_test.cpp
    fold_board_test.cpp
    frozen_node_test.cpp
    grid_test.cpp ledger_test.cpp
    late_rank_test.cpp
    candidacy_test.cpp
    message_test.cpp
    busy_cores_test.cpp butterfly_test.cpp pacer_test.cpp
    participant_test.cpp
    planner_test.cpp
    refetch_test.cpp
    selector_test.cpp
    shares_test.cpp small_sum_test.cpp
    slowness_test.cpp
    stall_ages_test.cpp
    straggler_forecast_test.cpp
    task_queue_test.cpp
    test_cluster.cpp
    test_node.cpp
    trees_test.cpp
    withheld_work_test.cpp
  LINKS lc_baselines lc_test_data)
