find_package(nlohmann_json REQUIRED)

# What `latecomer status` adds to src/status.
lc_component(status_tools SOURCES finder.cpp json.cpp
             LINKS lc_status lc_launch nlohmann_json::nlohmann_json)
