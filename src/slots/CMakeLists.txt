lc_component(slots
  SOURCES
    area.cpp
    poster.cpp
    reader.cpp
    streams.cpp
    trailer.cpp
  LINKS lc_script lc_checksum)
target_include_directories(lc_slots PRIVATE ${SODIUM_INCLUDE_DIRS})
