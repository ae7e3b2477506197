lc_component(status SOURCES advice.cpp directory.cpp exit_summary.cpp node_view.cpp report.cpp
                            text.cpp LINKS lc_shm)
