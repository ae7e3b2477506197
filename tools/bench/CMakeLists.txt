pkg_check_modules(HIGHWAY REQUIRED IMPORTED_TARGET libhwy)
pkg_check_modules(MPFR REQUIRED IMPORTED_TARGET mpfr)

# The player knows nothing of the library: benchmarks/peers puts others behind it.
lc_component(bench
  SOURCES bench.cpp breakdown.cpp checker.cpp comparison.cpp fixed_work.cpp options.cpp
          path_events.cpp phases.cpp placement.cpp player.cpp reference.cpp results.cpp
          run_record.cpp sweep.cpp usage.cpp
  LINKS lc_record lc_workload PkgConfig::HIGHWAY PkgConfig::MPFR)

lc_component(bench_library SOURCES library_call.cpp library_collectives.cpp victim.cpp
             LINKS lc_baselines lc_bench lc_status_tools latecomer)
