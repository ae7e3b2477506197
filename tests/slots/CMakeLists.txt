lc_test(slots
  SOURCES
    pace_test.cpp
    poster_test.cpp
    unkind_card_test.cpp
    ../script/job.cpp
  LINKS lc_slots lc_test_support fmt::fmt-header-only)
