#pragma once

#include "net/channel_id.hpp"
#include "net/datagram_copies.hpp"
#include "net/datagram_socket.hpp"
#include "net/receipt_watch.hpp"
#include "net/transport.hpp"

namespace lc::net {

// Carries Lane::kExpress, whose frames may be lost, as datagrams. Frames queued for one peer share
// a packet, each preceded by its size. It also carries the transport's own pings, which the peer
// answers when it polls, and those frames of Lane::kQuick that go as datagrams.
class ExpressLane {
 public:
  class Prober {
   public:
    virtual ~Prober() = default;
    virtual void on_ping(JobRank from) = 0;
    virtual void on_pong(JobRank from, Time pinged_at) = 0;
    virtual std::optional<Receipt> receipt_for(ChannelId /*channel*/) { return std::nullopt; }
    virtual void on_receipt(ChannelId /*channel*/, Time /*asked_at*/, Receipt /*receipt*/) {}
    virtual void on_returned(JobRank /*from*/, Rail /*rail*/, Time /*sent_at*/) {}
  };

  ExpressLane(const Settings& settings, const Rails& rails) : socket_(settings, rails) {}

  Endpoint endpoint() const { return socket_.endpoint(); }
  int fd() const { return socket_.fd(); }
  void start(JobRank self, DatagramSocket::Directory directory, const JobKey& key);

  void queue(JobRank to, ByteView head);
  // Whether the next would need no fragments, on a path known to carry IP packets of that length.
  static bool fits_packet(ByteView head, size_t packet_bytes = 0);
  // Sends it at once, on that rail alone, or returns false if it is to take the connection.
  bool send_and_keep_copy(Time now, JobRank to, Rail rail, ByteView head);
  DatagramCopies& copies() { return copies_; }
  bool empty() const { return packets_used_ == 0; }
  // These two return whether any packet moved.
  bool flush();
  bool receive(Receiver& receiver, Prober& prober);
  // Goes at once, in an IP packet of at least `packet_bytes`. The pong is always small.
  void ping(JobRank to, Time now, uint32_t packet_bytes = 0);
  void ask_for_receipt(ChannelId channel, Time now);
  // Sends a datagram on that rail alone, and the peer returns one as long by the same way.
  void try_rail(JobRank to, Rail rail, Time now, size_t bytes);

 private:
  struct Packet {
    JobRank to;
    Bytes bytes;
  };

  Packet& packet_for(JobRank to, size_t bytes);
  void send_probe(JobRank to, uint32_t kind, Time pinged_at, size_t least_bytes = 0);
  void send_on_rail(JobRank to, Rail rail, uint32_t kind, Time sent_at, size_t size);
  void send_receipt(ChannelId channel, uint32_t kind, Time asked_at, Receipt receipt);
  void handle_packet(const DatagramSocket::Datagram& packet, Receiver& receiver, Prober& prober);

  DatagramSocket socket_;
  std::vector<Packet> packets_;  // Those not in use keep their memory for the next time.
  size_t packets_used_ = 0;
  DatagramCopies copies_;
  Bytes own_packet_;  // For whatever shares none, and is sent at once.
};

}  // namespace lc::net
