lc_test(engine SOURCES staging_order_test.cpp LINKS lc_engine)
