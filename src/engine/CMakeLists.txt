lc_component(engine SOURCES domain_board.cpp landed_bodies.cpp node_engine.cpp node_engine_scripts.cpp node_engine_straggler.cpp op_view.cpp staging_order.cpp LINKS lc_protocol)
