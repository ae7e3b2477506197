pkg_check_modules(HWLOC REQUIRED IMPORTED_TARGET hwloc)

lc_component(launch
  SOURCES binding.cpp fates.cpp guardian.cpp launcher.cpp output_relay.cpp process.cpp
          process_table.cpp seating.cpp signals.cpp
  LINKS lc_bootstrap PkgConfig::HWLOC)
