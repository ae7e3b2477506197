lc_component(engine SOURCES node_engine.cpp op_view.cpp LINKS lc_protocol)
