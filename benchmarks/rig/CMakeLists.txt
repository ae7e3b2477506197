# The stand-in is preloaded, which a sanitizer's runtime does not allow, and times with x86's counter.
if(NOT LIBFABRIC_FOUND OR LATECOMER_SANITIZE OR NOT CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  lc_left_out("The rig" "it needs libfabric's headers, x86-64 and no sanitizer")
  return()
endif()

lc_component(rig SOURCES card.cpp endpoint.cpp shared_files.cpp wire.cpp LINKS lc_shm lc_sim)
target_include_directories(lc_rig PUBLIC ${PROJECT_SOURCE_DIR}/benchmarks)
target_include_directories(lc_rig SYSTEM PUBLIC ${LIBFABRIC_INCLUDE_DIRS})

add_library(rig_fabric SHARED provider.cpp provider_transfers.cpp slow_motion.cpp turn_log.cpp
            work_log.cpp)
target_link_libraries(rig_fabric PRIVATE lc_rig ${CMAKE_DL_LIBS})
set_target_properties(rig_fabric PROPERTIES OUTPUT_NAME fabric SOVERSION 1)

# profile_turns.py compiles this again for itself.
add_library(rig_call_log OBJECT call_log.cpp)
target_link_libraries(rig_call_log PRIVATE lc_rig)

add_executable(rig_calibrate calibrate.cpp folding_load.cpp)
target_link_libraries(rig_calibrate PRIVATE lc_calibrate lc_rig)

add_executable(rig_contention contention.cpp)
target_link_libraries(rig_contention PRIVATE lc_calibrate lc_engine)

find_package(CLI11 REQUIRED)
add_executable(rig_replay replay/link.cpp replay/meter.cpp replay/peers.cpp replay/rank.cpp
               replay/replay.cpp replay/scene.cpp
               ${PROJECT_SOURCE_DIR}/src/runtime/scripts/slot_carrier.cpp
               ${PROJECT_SOURCE_DIR}/src/runtime/scripts/slot_carrier_notes.cpp)
target_include_directories(rig_replay PRIVATE ${PROJECT_SOURCE_DIR}/benchmarks)
target_link_libraries(rig_replay PRIVATE lc_net lc_shm lc_slots CLI11::CLI11)

# In a folder of their own, so that no search path finds the stand-in by accident.
set_target_properties(rig_fabric rig_calibrate rig_contention rig_replay PROPERTIES
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/rig RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/rig)
