lc_test(watchdog SOURCES watchdog_test.cpp LINKS lc_watchdog)
add_subdirectory(sim)
