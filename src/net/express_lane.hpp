#pragma once

#include "net/datagram_socket.hpp"
#include "net/transport.hpp"

namespace lc::net {

// Lane::kExpress over datagrams. Heads queued for one peer share a packet, each preceded by its
// size.
class ExpressLane {
 public:
  ExpressLane(const Settings& settings, uint32_t ip) : socket_(settings, ip) {}

  Endpoint endpoint() const { return socket_.endpoint(); }
  int fd() const { return socket_.fd(); }
  void start(JobRank self, DatagramSocket::Directory directory, const JobKey& key);

  void queue(JobRank to, ByteView head);
  bool empty() const { return packets_used_ == 0; }
  // These two return whether any packet moved.
  bool flush();
  bool receive(Receiver& receiver);

 private:
  struct Packet {
    JobRank to;
    Bytes bytes;
  };

  Packet& packet_for(JobRank to, size_t bytes);

  DatagramSocket socket_;
  std::vector<Packet> packets_;  // Those not in use keep their memory for the next time.
  size_t packets_used_ = 0;
};

}  // namespace lc::net
