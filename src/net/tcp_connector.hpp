#pragma once

// Makes exactly one authenticated connection for each channel, whichever end asks first.
//
// One connection serves both directions, so acknowledgements ride on data. When both ends dial at
// once, a rank that gets a valid Hello takes that connection and drops its own attempt. Only if its
// own Hello is already on its way might the peer do the same; then the lower rank holds still.
//
// No handshake has a time limit, since the peer may be paused or not polling yet. Strangers are
// bounded in number instead: the oldest unproven caller makes room for a new one. If that was a
// rank of the job, it dials again.

#include <map>
#include <unordered_map>
#include <unordered_set>

#include "net/datagram_socket.hpp"
#include "net/handshake.hpp"
#include "net/poller.hpp"
#include "net/stall_clock.hpp"

namespace lc::net {

class TcpConnector {
 public:
  static constexpr size_t kMaxCallers = 256;

  // Its methods must not call the connector.
  class Client {
   public:
    virtual ~Client() = default;
    virtual void on_connected(ChannelId channel, Fd socket) = 0;
    virtual void on_unreachable(JobRank peer, std::string reason) = 0;
  };

  TcpConnector(const Settings& settings, uint32_t ip, const std::string& congestion_control,
               Client& client);

  Endpoint endpoint() const { return endpoint_; }
  void start(JobRank self, DatagramSocket::Directory directory, const JobKey& key);

  // Does nothing if the channel is connected, or is being dialled.
  void dial(ChannelId channel, Time now);
  // Completes the handshakes whose Welcome has arrived, and refuses the peer from then on.
  void give_up(JobRank peer);

  // Readable when `advance` has work.
  int fd() const { return poller_.fd(); }
  void advance(Time now);

  // While this holds, `tick` must be called every kStallCheckPeriod.
  bool has_timers() const { return !dials_.empty() || !accepting_; }
  // A dial that times out is made again until it has had `patience`.
  void tick(Time now, Duration patience, std::vector<JobRank>& stalled);

 private:
  // A connection that we are making.
  struct Dial {
    std::optional<PolledSocket> socket;  // None between attempts.
    Bytes received;
    std::optional<Hello> hello;  // Once sent.
    int attempts = 0;
    bool timed_out = false;
    StallClock clock;
  };
  // A connection that we have accepted, from a rank or a stranger.
  struct Caller {
    std::optional<PolledSocket> socket;
    Bytes received;
    Challenge challenge;
    Time accepted;
  };

  void attempt(ChannelId channel, Dial& dial);
  void advance_dial(ChannelId channel);
  void answer_challenge(ChannelId channel, Dial& dial);
  void fail_dial(ChannelId channel, const std::string& why);
  void accept_callers(Time now);
  bool evict_caller(Time now);
  void advance_caller(uint64_t tag);
  void settle(ChannelId channel, Fd socket);
  void set_accepting(bool accepting);

  Client& client_;
  Duration dead_path_timeout_;
  Poller poller_;
  Fd listener_;
  Endpoint endpoint_;
  std::string congestion_control_;
  bool accepting_ = true;

  JobRank self_ = 0;
  DatagramSocket::Directory directory_;
  std::optional<Handshake> handshake_;

  std::unordered_map<uint64_t, Dial> dials_;  // By packed channel, which is also the tag.
  std::map<uint64_t, Caller> callers_;        // By tag, and so oldest first.
  uint64_t callers_accepted_ = 0;
  std::unordered_set<uint64_t> settled_;  // Channels that were connected or given up.
};

}  // namespace lc::net
