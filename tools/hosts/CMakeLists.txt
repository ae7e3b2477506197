lc_component(hosts
  SOURCES channel.cpp daemon.cpp head.cpp host_list.cpp input_feed.cpp places.cpp
          remote_host.cpp remote_shell.cpp site.cpp spare_rule.cpp
          hearsay.cpp held_output.cpp launcher_process.cpp redial.cpp shell_process.cpp
  LINKS lc_launch)
target_include_directories(lc_hosts PRIVATE ${SODIUM_INCLUDE_DIRS})
target_compile_definitions(lc_hosts PRIVATE LATECOMER_VERSION="${PROJECT_VERSION}")

add_library(latecomer-srun MODULE srun_library.cpp)
target_link_libraries(latecomer-srun PRIVATE ${CMAKE_DL_LIBS})
# srun is not instrumented.
target_compile_options(latecomer-srun PRIVATE -fno-sanitize=all)
target_link_options(latecomer-srun PRIVATE -fno-sanitize=all)
add_dependencies(lc_hosts latecomer-srun)
