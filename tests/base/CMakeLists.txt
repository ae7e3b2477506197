lc_test(base SOURCES cache_test.cpp exported_fd_test.cpp counted_test.cpp fifo_test.cpp flat_map_test.cpp mailbox_test.cpp
                     codec_test.cpp digest_test.cpp settings_test.cpp spool_test.cpp
        LINKS lc_base lc_checksum)
target_include_directories(base_test PRIVATE ${SODIUM_INCLUDE_DIRS})
target_compile_definitions(base_test PRIVATE DOCS_DIR="${PROJECT_SOURCE_DIR}/docs")

# These replace malloc or depend on glibc's, and the sanitizers have their own.
if(NOT LATECOMER_SANITIZE)
  lc_test(loader SOURCES loaded_object_test.cpp LINKS lc_base)
  lc_test(threads SOURCES threads_test.cpp LINKS lc_base)
endif()
