lc_test(record SOURCES record_test.cpp LINKS lc_record)
