lc_test(script
  SOURCES
    builders_test.cpp
    check.cpp
    job.cpp
    player_test.cpp
  LINKS lc_script lc_test_support fmt::fmt-header-only)
