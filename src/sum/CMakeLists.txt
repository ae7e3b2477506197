lc_component(sum
  SOURCES accumulator.cpp block_sum.cpp elementwise.cpp exact_sum.cpp kernels.cpp near_overflow.cpp
          packing.cpp quotient.cpp reduction.cpp tile.cpp
  LINKS lc_base lc_checksum PkgConfig::HIGHWAY)
# Processors older than AVX2 get the portable kernels.
target_compile_definitions(lc_sum PUBLIC "HWY_DISABLED_TARGETS=(HWY_SSSE3|HWY_SSE4)")
# Sums run on the program's threads, and a large frame must not step over their guard pages.
target_compile_options(lc_sum PRIVATE -fstack-clash-protection)
# The elementwise kernels are plain loops, which GCC vectorises only from -O3.
target_compile_options(lc_sum PRIVATE $<$<NOT:$<CONFIG:Debug>>:-O3>)
