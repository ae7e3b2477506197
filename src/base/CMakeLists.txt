# fmt is used header-only so that the preloadable library does not depend on it.
lc_component(base SOURCES log_file.cpp check.cpp environment.cpp error.cpp exported_fd.cpp fd.cpp host_memory.cpp limits.cpp
             folder.cpp loaded_object.cpp loader_walks.cpp out_of_memory.cpp settings.cpp spool.cpp thread.cpp
             LINKS fmt::fmt-header-only Threads::Threads)

# The archive is preferred, so that the preloadable library brings no dependency into a program.
pkg_check_modules(SODIUM REQUIRED libsodium)
find_library(LATECOMER_SODIUM NAMES libsodium.a sodium HINTS ${SODIUM_LIBRARY_DIRS} REQUIRED)
pkg_check_modules(HIGHWAY REQUIRED IMPORTED_TARGET GLOBAL libhwy)

lc_component(checksum SOURCES checksum.cpp digest.cpp fingerprint.cpp
             LINKS lc_base PkgConfig::HIGHWAY ${LATECOMER_SODIUM})
target_include_directories(lc_checksum PRIVATE ${SODIUM_INCLUDE_DIRS})
# Keeps our copy of libsodium out of the way of a program's own.
target_link_options(lc_checksum INTERFACE LINKER:--exclude-libs,libsodium.a)
# Built for the instruction sets that differ in their carry-less products.
target_compile_definitions(lc_checksum PRIVATE HWY_WANT_AVX3_DL
  "HWY_DISABLED_TARGETS=(HWY_SSSE3|HWY_SVE|HWY_SVE2|HWY_SVE_256|HWY_SVE2_128)")
# Only xxHash's header is used.
pkg_check_modules(XXHASH REQUIRED libxxhash>=0.8)
function(add_xxh3 instruction_set)
  add_library(lc_xxh3_${instruction_set} OBJECT xxh3.cpp)
  target_include_directories(lc_xxh3_${instruction_set} SYSTEM PRIVATE ${XXHASH_INCLUDE_DIRS})
  target_compile_definitions(lc_xxh3_${instruction_set} PRIVATE LC_XXH3_NAME=xxh3_${instruction_set})
  target_compile_options(lc_xxh3_${instruction_set} PRIVATE ${ARGN})
  target_sources(lc_checksum PRIVATE $<TARGET_OBJECTS:lc_xxh3_${instruction_set}>)
endfunction()
add_xxh3(baseline)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  add_xxh3(avx2 -mavx2)
  add_xxh3(avx512f -mavx512f)
endif()
