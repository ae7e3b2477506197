lc_component(script
  SOURCES
    agreement_script.cpp
    butterfly_script.cpp
    crate.cpp
    exchange_script.cpp
    grid_script.cpp
    parcel.cpp
    player.cpp
    presums.cpp
    staging.cpp
    stepping_out.cpp
    timings.cpp
    tree_script.cpp
    writer.cpp
  LINKS lc_protocol)
