# The compiler puts a call before each of these targets' accesses to memory, as for ThreadSanitizer.
# But it is hooks.cpp that answers, and not the sanitizer's library.
foreach(target latecomer lc_baselines lc_engine lc_net lc_protocol lc_recovery lc_script lc_shm lc_watchdog)
  target_compile_options(${target} PRIVATE -fsanitize=thread -U__SANITIZE_THREAD__ -Wno-tsan
                                           --param=tsan-instrument-func-entry-exit=0)
endforeach()
target_link_options(latecomer PRIVATE LINKER:--wrap=getrlimit,--wrap=memcpy,--wrap=memmove,--wrap=mmap
  LINKER:--wrap=sched_getaffinity
  LINKER:--wrap=_ZN2lc15copy_and_digestERKNS_9DigestKeyESt4spanIKSt4byteLm18446744073709551615EEPS4_NS_9CachePathE
  LINKER:--wrap=_ZN2lc8Digester4copyESt4spanIKSt4byteLm18446744073709551615EEPS2_NS_9CachePathE)

find_package(CLI11 REQUIRED)
add_executable(pause_test call.cpp hooks.cpp job.cpp main.cpp pauses.cpp program.cpp)
set_target_properties(pause_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_include_directories(pause_test PRIVATE ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/tests)
target_compile_definitions(pause_test PRIVATE $<TARGET_PROPERTY:lc_net,INTERFACE_COMPILE_DEFINITIONS>)
target_link_libraries(pause_test PRIVATE latecomer lc_baselines lc_checksum CLI11::CLI11 fmt::fmt-header-only)

add_test(NAME pauses.seeds COMMAND pause_test --seeds 140 --jobs 24)
add_test(NAME pauses.stripes COMMAND pause_test --first 140 --seeds 48 --jobs 24)
set_tests_properties(pauses.stripes PROPERTIES ENVIRONMENT LATECOMER_ENGINES=3)
add_test(NAME pauses.scripts COMMAND pause_test --first 288 --seeds 24 --jobs 24)
set_tests_properties(pauses.scripts PROPERTIES ENVIRONMENT LATECOMER_SCRIPTS=short,long)
add_test(NAME pauses.halos COMMAND pause_test --first 312 --seeds 24 --jobs 24)
add_test(NAME pauses.further_calls COMMAND pause_test --further-calls --first 336 --seeds 24 --jobs 24)
add_test(NAME pauses.planted_bugs
         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/plant_bugs.py --build ${PROJECT_BINARY_DIR})
set_tests_properties(pauses.seeds pauses.stripes pauses.scripts pauses.halos pauses.further_calls pauses.planted_bugs
                     PROPERTIES LABELS pauses PROCESSORS 8)
if(LIBFABRIC_FOUND)
  add_test(NAME pauses.slots COMMAND pause_test --slots --first 192 --seeds 96 --jobs 24)
  set_tests_properties(pauses.slots PROPERTIES LABELS pauses PROCESSORS 8)
endif()
