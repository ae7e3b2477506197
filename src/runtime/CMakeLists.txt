lc_component(watchdog SOURCES watchdog.cpp LINKS lc_recovery lc_net)
