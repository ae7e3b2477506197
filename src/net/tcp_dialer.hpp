#pragma once

// Gets a channel a working connection, or decides that its peer is lost.
//
// A channel has an *outage* from when it first needs a connection, or its connection ends or falls
// silent, until it has a direct one that works. The remedy is always the same: dial again. A silent
// connection is kept meanwhile, and if it recovers first nothing has been lost.
//
// During an outage the peer is pinged by datagram. A pong shows that the path is open and the peer
// awake, so a dial that hangs is made afresh without waiting for the kernel's retry. Dials also go
// through a few *relays* in turn, since the path between two healthy machines can stall while their
// other paths work. A relayed connection serves until a direct one can be made.
//
// The peer is lost
// - at once, if it has closed its connection in good order and refuses a dial;
// - after the timeout, if it has refused all dials and answered no ping;
// - within the timeout, if the pings show that the path blocks TCP (PathTest);
// - otherwise only if data has been held up for long, and never while its machine holds our dial.

#include "net/express_lane.hpp"
#include "net/path_test.hpp"
#include "net/tcp_connector.hpp"
#include "net/tcp_relay.hpp"

namespace lc::net {

class TcpDialer final : TcpConnector::Client {
 public:
  struct Loss {
    std::string reason;
    Culprit culprit = Culprit::kPeer;
    bool is_final = false;  // The peer has ended, or a stream cannot go on. An outage may pass.
  };
  // Its methods must not call the dialer.
  class Client {
   public:
    virtual ~Client() = default;
    virtual void on_connected(Route route, Fd socket) = 0;
    virtual void on_unreachable(JobRank peer, Loss loss) = 0;
    // Those that have a connection, and not through a relay.
    virtual std::vector<ChannelId> direct_channels() const = 0;
    virtual Rail rail_for(ChannelId channel) = 0;
  };

  TcpDialer(const Settings& settings, const Rails& rails, const std::string& congestion_control,
            ExpressLane& express, Client& client);

  Endpoint endpoint() const { return connector_.endpoint(); }
  std::function<void()> doorkeeper() const { return connector_.doorkeeper(); }
  void start(JobRank self, Transport::Directory directory, const JobKey& key);

  struct Cause {
    std::string why;         // Empty if the channel has had no connection yet.
    bool closed = false;     // In good order, by the peer itself.
    bool holds_data = true;  // For all that is known.
    Duration silence{0};     // Since the connection last moved.
    bool short_packets = false;
    bool damaged = false;
    bool recurring = false;  // Several connections in a row have carried nothing.
    Duration delay{0};       // Before the first dial.
  };
  // The channel has no connection, or a silent one. May be said again and again.
  void handle_down(ChannelId channel, Time now, Cause cause);
  // Its connection works.
  void handle_up(ChannelId channel, Time now, bool relayed);
  // Asks for a connection on the rail that the client wants. If none comes, the old one stays.
  void move(ChannelId channel) {
    if (find(channel) == nullptr) connector_.move(channel);
  }
  void handle_pong(JobRank peer, Time pinged_at, Time now);
  void handle_returned(JobRank peer, Rail rail, Time sent_at, Time now);
  // Stops dialing, and `for_good` also does as TcpConnector::give_up.
  void give_up(JobRank peer, bool for_good);
  void restart_outages(const std::function<bool(JobRank)>& of_peer, Time now);
  bool may_be_cut(JobRank peer) const;
  // Without this, each process counts as a node.
  void know_nodes(const Transport::Nodes& nodes) { nodes_ = nodes; }
  void leave_time_for_verdicts(Duration time) { time_for_verdicts_ = time; }

  // Readable when `advance` has work.
  int fd() const { return poller_.fd(); }
  void advance(Time now);
  // When to call `handle_timeout`.
  Time poll_timeout() const { return due_; }
  void handle_timeout(Time now, Duration time_limit);

 private:
  struct Outage {
    // A machine that takes a dial is within reach, and more dials would only keep its process
    // busier. That is so unless the process answers pings at once, or new connections are useless.
    bool may_be_cut() const { return !dial_taken || cause.recurring || test.doubts_tcp(); }

    Cause cause;
    bool relayed = false;  // A connection through a relay works.
    Time checked_at{};
    Time began_at{};
    Time noticed_at{};   // Only from here on has it been dialed.
    Duration lasted{0};  // While this process ran, and the peer's machine held no dial.

    Time dial_at{};  // The earliest time for the next direct dial.
    Time dialed_at{};
    bool dial_taken = false;  // By the peer's machine.
    uint32_t abandoned_handshakes = 0;
    uint32_t failures = 0;
    std::string failure;
    Time refused_since = kNever;

    Time ping_at{};
    Time time_rails_at{};
    Time first_pong_at = kNever;
    Time ponged_at = -kNever / 2;
    PathTest test;

    Time relay_at{};
    uint32_t relay_dials = 0;
    bool relay_reached = false;
  };

  void on_connected(Route route, Fd socket) override;
  void on_dial_failed(Route route, int error, std::string why) override;
  void on_relay_reached(ChannelId channel) override;
  void on_relay_request(JobRank target, Fd caller) override;
  Rail rail_for(ChannelId channel) override { return client_.rail_for(channel); }

  Duration scaled(Duration time) const;
  Outage* find(ChannelId channel);
  Outage& begin_outage(ChannelId channel, Time now, Cause cause);
  Time advance_outage(ChannelId channel, Outage& outage, Time now, Duration time_limit);
  void ping(ChannelId channel, Outage& outage, Time now);
  void time_rails(JobRank peer, Time now);
  void dial_directly(ChannelId channel, Outage& outage, Time now);
  void dial_through_relay(ChannelId channel, Outage& outage, Time now);
  std::vector<JobRank> relays_to(JobRank peer, bool may_be_strangers) const;
  std::vector<JobRank> healthy_peers() const;
  uint32_t node_of(JobRank rank) const {
    return rank < nodes_.node_of.size() ? nodes_.node_of[rank] : rank;
  }
  void handle_refusal(ChannelId channel, Outage& outage, Time now);
  void judge(ChannelId channel, const Outage& outage, Time now);
  Duration time_to_open(const Outage& outage) const;
  Culprit cut_off_node(JobRank peer, const Outage& outage) const;
  void report_loss(ChannelId channel, const Outage& outage, std::string_view why, Culprit culprit,
                   bool is_final = false);

  Client& client_;
  ExpressLane& express_;
  Rails rails_;
  Duration timeout_;
  Duration path_setup_;
  Duration time_for_verdicts_{0};
  Poller poller_;
  TcpConnector connector_;
  TcpRelay relay_;
  Transport::Directory directory_;
  JobRank self_ = 0;
  Transport::Nodes nodes_;

  std::unordered_map<uint64_t, Outage> outages_;  // By packed channel.
  Time due_ = kNever;
  bool has_connected_ = false;
};

}  // namespace lc::net
