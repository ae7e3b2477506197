lc_test(net
  SOURCES cut_test.cpp datagram_test.cpp frames_test.cpp socket_test.cpp tcp_test.cpp
          transport_test.cpp
  LINKS lc_net)
