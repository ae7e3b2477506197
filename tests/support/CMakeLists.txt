pkg_check_modules(MPFR REQUIRED IMPORTED_TARGET GLOBAL mpfr)

lc_component(test_support SOURCES float_formats.cpp hostile_values.cpp oracle.cpp LINKS lc_base PkgConfig::MPFR)
target_include_directories(lc_test_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)

lc_component(test_command SOURCES command.cpp LINKS lc_net)
target_include_directories(lc_test_command PUBLIC ${PROJECT_SOURCE_DIR}/tests)
