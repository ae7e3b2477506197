find_package(nlohmann_json REQUIRED)

lc_component(status SOURCES directory.cpp node_view.cpp report.cpp summary.cpp text.cpp LINKS lc_node)
# These two are for the command alone, and stay out of the library.
lc_component(status_tools SOURCES finder.cpp json.cpp
             LINKS lc_status lc_launch nlohmann_json::nlohmann_json)
