lc_component(recovery
  SOURCES
    archive.cpp
    board.cpp
    coordinator.cpp
    detector.cpp
    detours.cpp
    gossip.cpp
    knowledge.cpp
    knowledge_codec.cpp
    membership.cpp
    message.cpp
    overlay.cpp
    rank_set.cpp
    recovery.cpp
    stand_ins.cpp
    supervisor.cpp
  LINKS lc_protocol)
