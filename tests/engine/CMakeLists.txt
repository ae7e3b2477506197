lc_test(engine SOURCES domain_board_test.cpp halo_bundles_test.cpp landed_bodies_test.cpp node_engine_test.cpp staging_order_test.cpp LINKS lc_engine)
