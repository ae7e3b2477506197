#pragma once

// The TCP transport. tcp_transport.cpp moves frames over its channels, and tcp_transport_health.cpp
// keeps those connected. Everybody else needs only tcp_transport.hpp.

#include <set>

#include "base/clock.hpp"
#include "net/tcp_channel.hpp"
#include "net/tcp_dialer.hpp"
#include "net/tcp_rails.hpp"
#include "net/tcp_transport.hpp"

namespace lc::net {

class TcpTransport final : public Transport, TcpDialer::Client, ExpressLane::Prober {
 public:
  TcpTransport(const Settings& settings, const Rails& rails, const std::string& congestion_control,
               bool is_detour);

  TransportAddress address() const override {
    return encode_tcp_address({dialer_.endpoint(), express_.endpoint()});
  }
  std::function<void()> doorkeeper() const override { return dialer_.doorkeeper(); }
  void start(JobRank self, Directory directory, const JobKey& key, int wake_fd) override;
  void send(JobRank to, Lane lane, ByteView head, Body body) override;
  void flush() override { write_all(monotonic_now()); }
  uint64_t backlog_bytes() const override;
  uint64_t departing_bytes() override;
  Activity poll(Receiver& receiver, Duration timeout) override;
  void forgive(const std::function<bool(JobRank)>& is_forgiven) override {
    dialer_.restart_outages(is_forgiven, monotonic_now());
  }
  void know_nodes(const Nodes& nodes) override { dialer_.know_nodes(nodes); }
  bool may_be_cut(JobRank peer) const override { return dialer_.may_be_cut(peer); }
  void leave_time_for_verdicts(Duration time) override { dialer_.leave_time_for_verdicts(time); }
  void request_acknowledgements() override;
  bool drained() override;
  void defer_io(bool on) override { deferring_ = on; }
  void expect_bursts(uint32_t bytes) override { burst_bytes_ = bytes; }
  DeferredIo* claim_io() override;

 private:
  // Hundreds of small frames fit, and at most this much of a body is copied twice.
  static constexpr size_t kScratchBytes = 16 * kKiB;

  struct Channel : TcpChannel {
    using TcpChannel::TcpChannel;

    bool scheduled = false;
    Moved ended;  // If the connection has, until that is acted on.
  };

  void on_connected(Route route, Fd socket) override;
  void on_unreachable(JobRank peer, TcpDialer::Loss loss) override;
  std::vector<ChannelId> direct_channels() const override;
  Rail rail_for(ChannelId id) override { return rails_ ? rails_->rail_for(id) : 0; }
  void on_returned(JobRank from, Rail rail, Time sent_at) override {
    if (rails_) rails_->handle_returned(from, rail, sent_at);
  }
  void on_ping(JobRank from) override;
  void on_pong(JobRank from, Time pinged_at) override;
  std::optional<Receipt> receipt_for(ChannelId id) override;
  void on_receipt(ChannelId id, Time asked_at, Receipt receipt) override;

  bool send_as_datagram(JobRank to, ByteView head);
  void send_copies(Time now);

  Channel& channel(ChannelId id);
  Channel* find(ChannelId id);
  void schedule(Channel& channel);
  bool write_all(Time now);
  bool note(Channel& channel, TcpChannel::Moved moved);
  bool handle(const epoll_event& event, Receiver& receiver);
  bool take_outcomes(Receiver& receiver, Time now);
  template <typename Read>
  bool note_reading(Channel& channel, Read read);
  void tick(Receiver& receiver, Time now);
  bool check(Channel& channel, Time now);
  void try_longer_packets(Channel& channel);
  Duration time_limit(Time now) const;
  void replace_ended(Receiver& receiver);
  void replace(Channel& channel, Time now, TcpDialer::Cause cause);
  void report_losses(Receiver& receiver);
  void drop_channel(ChannelId id, bool for_good, Receiver& receiver);

  bool is_detour_;
  Duration dead_path_timeout_;
  Duration longest_answer_time_;
  Poller poller_;
  ExpressLane express_;
  TcpDialer dialer_;
  std::unique_ptr<TcpRails> rails_;  // Only if there are several.
  JobRank self_ = 0;
  Directory directory_;
  JobKey key_{};
  DigestKey body_key_;

  std::unordered_map<uint64_t, Channel> channels_;  // By packed id.
  // Those whose path was given up while their peer ran. They rest until either end needs them, and
  // their streams then go on, so the two ends need not agree on whether anything was given up.
  std::unordered_map<uint64_t, Channel> shelved_;
  // By lane: channels that have frames to write, in order of asking.
  std::array<std::vector<Channel*>, kReliableLanes.size()> scheduled_;
  std::vector<Channel*> departing_;  // Bulk channels that may have such bytes.
  std::vector<Channel*> ended_;
  bool deferring_ = false;
  uint32_t burst_bytes_ = 0;
  std::vector<Channel*> unread_;  // With a long body to read, as of the latest poll.
  std::vector<Channel*> busy_;
  bool needs_ticks_ = false;
  Time next_tick_{};
  bool received_ = false;     // In this poll.
  bool left_unread_ = false;  // Likewise.
  bool has_warned_of_mtu_ = false;
  Time next_acknowledgements_{};
  Time bulk_read_at_ = -kNever / 2;

  std::unordered_map<JobRank, TcpDialer::Loss> lost_;  // With the first reason known.
  std::set<JobRank> losses_to_report_;
  std::array<std::byte, kScratchBytes> scratch_;
};

}  // namespace lc::net
