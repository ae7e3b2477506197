lc_test(protocol
  SOURCES baselines_test.cpp fold_board_test.cpp grid_test.cpp participant_test.cpp test_cluster.cpp
  LINKS lc_protocol)
