#pragma once

// Makes authenticated connections for channels, whichever end asks, directly or through a relay.
// When to try, and when to stop, is for tcp_dialer.hpp to say.
//
// One connection serves both directions, so acknowledgements ride on data. When both ends dial at
// once, a rank that gets a valid Hello takes that connection and drops its own attempts. Only if
// its own Hello is already on its way might the peer do the same; then the lower rank waits. A new
// connection replaces the channel's old one, unless it was accepted before the old one was made:
// then it is the loser of such a crossing. If the ends still choose differently, each finds its
// connection reset, and they dial again.
//
// No handshake has a time limit, since the peer may be paused or not polling yet. Strangers are
// bounded in number instead: the oldest unproven caller makes room for a new one. If that was a
// rank of the job, it dials again.

#include <atomic>
#include <bitset>
#include <map>
#include <unordered_map>
#include <unordered_set>

#include "net/datagram_socket.hpp"
#include "net/handshake.hpp"
#include "net/poller.hpp"
#include "net/socket.hpp"

namespace lc::net {

// The way for a channel's connection. It is direct if `via` is the peer itself.
struct Route {
  ChannelId channel;
  JobRank via;

  bool operator==(const Route&) const = default;
  bool relayed() const { return via != channel.peer; }
};

class TcpConnector {
 public:
  static constexpr size_t kMaxCallers = 256;

  class Client {
   public:
    virtual ~Client() = default;
    virtual void on_connected(Route route, Fd socket) = 0;
    // `error` is an errno, or 0.
    virtual void on_dial_failed(Route route, int error, std::string why) = 0;
    virtual void on_relay_reached(ChannelId channel) = 0;
    // A rank of the job wants `caller` joined to a new connection to `target`.
    virtual void on_relay_request(JobRank target, Fd caller) = 0;
    // Where its connection would best be.
    virtual Rail rail_for(ChannelId channel) = 0;
  };

  TcpConnector(const Settings& settings, const Rails& rails, const std::string& congestion_control,
               Client& client);

  Endpoint endpoint() const { return endpoint_; }
  std::function<void()> doorkeeper() const;  // As in Transport.
  void start(JobRank self, DatagramSocket::Directory directory, const JobKey& key);
  // Without a handshake.
  Connecting connect(JobRank peer, Rail rail);

  // Takes the place of an unfinished handshake on the same route. A few earlier SYNs may still be
  // answered. It goes on every rail, and the first to bring a challenge is kept. If that
  // handshake does not succeed, the next dial passes its rail over: it might win every time.
  // That dial may be slow, so it stays when the rail wins again, and its challenge wins after all.
  void dial(Route route);
  // Dials directly, and only on the best rail. Does nothing while a handshake is under way.
  void move(ChannelId channel);
  enum class Stage { kIdle, kConnecting, kShakingHands };
  Stage stage(Route route) const;
  // The longest round trip of the handshakes under way. Zero unless there are several rails.
  Duration slowest_rail_trip(Route route) const;
  void cancel(ChannelId channel);
  // Completes the handshakes whose Welcome has arrived, and refuses the peer from then on.
  void give_up(JobRank peer);

  // Readable when `advance` has work.
  int fd() const { return poller_.fd(); }
  void advance(Time now);

  // While this holds, `tick` must be called every kStallCheckPeriod.
  bool has_timers() const { return !accepting_; }
  void tick() { set_accepting(true); }

 private:
  using RailSet = std::bitset<kMaxRails>;

  struct Door {
    std::vector<Fd> listeners;  // Their tags are their places here.
    std::atomic<bool> is_attended = false;
  };
  // A connection that we are making.
  struct Dial {
    Route route;
    Rail rail = 0;
    RailSet passed_over;
    std::optional<PolledSocket> socket;
    Bytes received;
    bool awaits_relay = false;   // The handshake is still the one with the relay.
    std::optional<Hello> hello;  // Until it is answered.

    ~Dial();
    // Only until its Hello, since a route has one of those at a time.
    bool backs_up(Rail other) const { return passed_over[other] && !hello; }
  };
  // A connection that we have accepted, from a rank or a stranger.
  struct Caller {
    std::optional<PolledSocket> socket;
    Bytes received;
    Challenge challenge;
    Time connected;
  };

  std::vector<uint64_t> dials_with_hello(ChannelId channel) const;
  RailSet take_rails_to_pass_over(Route route);
  int dial_on(Route route, Rail rail, RailSet passed_over = {});
  void report_failure(Route route, Rail rail, int error, const std::string& why);
  void drop_superseded_dials(Route route);
  void advance_dial(uint64_t tag);
  void answer_challenge(uint64_t tag, Dial& dial);
  void take_welcome(uint64_t tag, Dial& dial);
  void fail_dial(uint64_t tag, int error, const std::string& why);
  void accept_callers(int listener, Time now);
  bool evict_caller(Time now);
  void advance_caller(uint64_t tag);
  bool answer_hello(uint64_t tag, Caller& caller);
  void settle(Route route, Fd socket);
  void set_accepting(bool accepting);

  Client& client_;
  Duration dead_path_timeout_;
  Poller poller_;
  Rails rails_;
  std::shared_ptr<Door> door_;
  Endpoint endpoint_;
  std::string congestion_control_;
  bool accepting_ = true;

  JobRank self_ = 0;
  DatagramSocket::Directory directory_;
  std::optional<Handshake> handshake_;

  std::map<uint64_t, Dial> dials_;      // By tag.
  std::map<uint64_t, Caller> callers_;  // By tag, and so oldest first.
  uint64_t last_tag_ = kMaxRails;
  std::unordered_map<uint64_t, uint64_t> settled_;    // By packed channel: `last_tag_` at the time.
  std::unordered_map<uint64_t, RailSet> unwelcomed_;  // By packed channel, until its next dial.
  std::unordered_set<JobRank> given_up_;
};

}  // namespace lc::net
