lc_component(calibrate
  SOURCES calibrate.cpp host_probes.cpp network_probes.cpp party.cpp
  LINKS lc_bootstrap lc_crowding lc_net lc_node lc_sim)
