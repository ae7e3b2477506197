lc_component(sum
  SOURCES accumulator.cpp block_sum.cpp elementwise.cpp exact_sum.cpp kernels.cpp near_overflow.cpp
          packing.cpp quotient.cpp reduction.cpp term_sum.cpp
  LINKS lc_base PkgConfig::HIGHWAY)
# Processors older than AVX2 get the portable kernels.
target_compile_definitions(lc_sum PUBLIC "HWY_DISABLED_TARGETS=(HWY_SSSE3|HWY_SSE4)")
# The elementwise kernels are plain loops, which GCC vectorises only from -O3.
target_compile_options(lc_sum PRIVATE $<$<NOT:$<CONFIG:Debug>>:-O3>)
