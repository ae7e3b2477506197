#pragma once

// The watchdog thread of every rank, each with the protocol's own Supervisor. They run only if the
// scenario has faults. Their datagrams cross the fabric, and cost the cores nothing.
//
// Nobody is told of a broken connection or a stalled one, so every fault is found the slow way, by
// silence, as when a machine loses power.

#include "protocol/supervisor.hpp"
#include "sim/node/node.hpp"

namespace lc::sim {

class Watchdogs {
 public:
  Watchdogs(World& world, std::span<const std::unique_ptr<Node>> nodes);

  // Until `end`, which may be never.
  void suspend(Rank rank, Time end);
  // A transfer whose `datagram` is set.
  void deliver(const Transfer& transfer) { receive(std::move(transfer.as<Datagram>())); }

 private:
  struct Datagram {
    Rank from;
    Rank to;
    Bytes bytes;
  };
  struct Watchdog final : protocol::recovery::DatagramSink {
    Watchdog(Watchdogs& of, Rank self) : all(of), rank(self), supervisor(of.timing_, *this) {}
    void send(JobRank to, ByteView datagram) override { all.send(rank, to, datagram); }

    Watchdogs& all;
    Rank rank;
    protocol::recovery::Supervisor supervisor;
    Fifo<Datagram> socket;
    Time alarm = kNever;
    Time suspended_until{0};
  };

  void send(Rank from, Rank to, ByteView datagram);
  void on_datagram(std::unique_ptr<Datagram> datagram) { receive(std::move(*datagram)); }
  void receive(Datagram datagram);
  void wake_at(Watchdog& watchdog, Time time);
  void on_alarm(Rank rank);

  World& world_;
  std::span<const std::unique_ptr<Node>> nodes_;
  protocol::recovery::Timing timing_;
  std::vector<JobRank> members_;
  size_t board_bytes_;
  LazyPages boards_;                // By node.
  std::deque<Watchdog> watchdogs_;  // By rank.
};

}  // namespace lc::sim
