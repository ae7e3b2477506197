# The stand-in is preloaded, which a sanitizer's runtime does not allow, and times with x86's counter.
if(NOT LIBFABRIC_FOUND OR LATECOMER_SANITIZE OR NOT CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  return()
endif()

add_library(rig_fabric SHARED card.cpp endpoint.cpp provider.cpp provider_transfers.cpp
                              slow_motion.cpp turn_log.cpp wire.cpp)
# In a folder of its own, so that no search path finds it by accident.
set_target_properties(rig_fabric PROPERTIES OUTPUT_NAME fabric SOVERSION 1
                                            LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/rig)
target_include_directories(rig_fabric PRIVATE ${PROJECT_SOURCE_DIR}/benchmarks)
target_include_directories(rig_fabric SYSTEM PRIVATE ${LIBFABRIC_INCLUDE_DIRS})
target_link_libraries(rig_fabric PRIVATE lc_base Threads::Threads ${CMAKE_DL_LIBS})
