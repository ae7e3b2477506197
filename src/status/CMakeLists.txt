lc_component(status SOURCES directory.cpp node_view.cpp report.cpp exit_summary.cpp text.cpp LINKS lc_shm)
