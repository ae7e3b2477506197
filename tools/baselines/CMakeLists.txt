lc_component(baselines SOURCES baselines.cpp fixed_schedule.cpp piece_path.cpp LINKS lc_protocol)
target_compile_definitions(lc_baselines INTERFACE LATECOMER_VERSION="${PROJECT_VERSION}")
