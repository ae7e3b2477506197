find_package(CLI11 REQUIRED)

add_executable(latecomer_cli
  bench_command.cpp
  calibrate_command.cpp
  hours_command.cpp
  info_command.cpp
  main.cpp
  report_command.cpp
  run_command.cpp
  sim_command.cpp
  sim_options.cpp
  status_command.cpp
  sweep_command.cpp
  workload_command.cpp
)
set_target_properties(latecomer_cli PROPERTIES OUTPUT_NAME latecomer)
# `--machine NAME` looks for its file relative to the program, as installed or as built.
file(RELATIVE_PATH bin_to_data ${CMAKE_INSTALL_FULL_BINDIR} ${CMAKE_INSTALL_FULL_DATADIR})
file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/share/latecomer)
file(CREATE_LINK ${PROJECT_SOURCE_DIR}/machines ${PROJECT_BINARY_DIR}/share/latecomer/machines SYMBOLIC)
target_compile_definitions(latecomer_cli PRIVATE LATECOMER_VERSION="${PROJECT_VERSION}"
                                                 LATECOMER_BIN_TO_DATA="${bin_to_data}")
target_link_libraries(latecomer_cli PRIVATE
  CLI11::CLI11
  lc_base
  lc_bench_library
  lc_calibrate
  lc_hosts
  lc_launch
  lc_report
  lc_sim
  lc_sum
  lc_status_tools
  lc_workload
)
# Its line tables would be a third of an installation. The libraries keep theirs.
if(NOT LATECOMER_SANITIZE)
  target_link_options(latecomer_cli PRIVATE $<$<CONFIG:RelWithDebInfo>:LINKER:--strip-debug>)
endif()
