lc_component(record SOURCES record.cpp record_file.cpp LINKS lc_base lc_workload)
