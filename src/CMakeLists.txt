# The library. Each folder uses only those above it.
add_subdirectory(base)
add_subdirectory(sum)
add_subdirectory(net)
add_subdirectory(bootstrap)
add_subdirectory(protocol)
add_subdirectory(script)
add_subdirectory(slots)
add_subdirectory(engine)
add_subdirectory(shm)
add_subdirectory(status)
add_subdirectory(runtime)
add_subdirectory(mpi)

# A message passes through dozens of small functions in these folders, so the library is optimised
# as a whole: see journal/one-record-a-write.md. Their objects also have ordinary code, which
# the tools and tests use, so those link as quickly as ever. Only GCC makes such objects for any
# linker. A build that has chosen its own link-time optimisation, or hooks into calls, is left alone.
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU AND NOT CMAKE_BUILD_TYPE STREQUAL Debug
   AND NOT (CMAKE_INTERPROCEDURAL_OPTIMIZATION OR CMAKE_CXX_FLAGS MATCHES "-f(no-)?lto"
            OR LATECOMER_SANITIZE OR LATECOMER_PAUSES))
  foreach(target latecomer lc_engine lc_net lc_protocol lc_script lc_shm)
    target_compile_options(${target} PRIVATE -flto -ffat-lto-objects -fno-plt
                                             -fno-semantic-interposition)
    if(NOT target STREQUAL latecomer)
      target_link_options(${target} INTERFACE
                          $<IF:$<STREQUAL:$<TARGET_PROPERTY:NAME>,latecomer>,-flto=auto,-fno-lto>)
    endif()
  endforeach()
endif()
