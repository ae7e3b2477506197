lc_component(status SOURCES directory.cpp node_view.cpp report.cpp summary.cpp text.cpp LINKS lc_shm)
