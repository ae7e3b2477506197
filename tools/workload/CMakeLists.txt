find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_path(TOMLPLUSPLUS_INCLUDE_DIR toml++/toml.h REQUIRED)
find_path(BOOST_TOKENIZER_INCLUDE_DIR boost/tokenizer.hpp REQUIRED)

lc_component(workload
  SOURCES csv_reader.cpp folder.cpp generate.cpp inputs.cpp key_file.cpp neighbour_grid.cpp
          output_file.cpp ownership.cpp play_options.cpp progress_bar.cpp summary.cpp text_file.cpp
          trace.cpp workload.cpp available_memory.cpp
  LINKS lc_base CLI11::CLI11 nlohmann_json::nlohmann_json)
target_include_directories(lc_workload SYSTEM PUBLIC ${TOMLPLUSPLUS_INCLUDE_DIR})
target_include_directories(lc_workload SYSTEM PRIVATE ${BOOST_TOKENIZER_INCLUDE_DIR})
