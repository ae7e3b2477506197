lc_component(protocol
  SOURCES
    layout.cpp
    ledger.cpp
  LINKS lc_base)
