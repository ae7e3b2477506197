#include "net/tcp_transport.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/clock.hpp"
#include "net/tcp_channel.hpp"
#include "net/tcp_dialer.hpp"

namespace lc::net {
namespace {

using namespace std::chrono_literals;

// Lower tags are packed channels.
constexpr uint64_t kWakeTag = uint64_t{1} << 40;
constexpr uint64_t kExpressTag = kWakeTag + 1;
constexpr uint64_t kDialerTag = kWakeTag + 2;

bool is_bulk(uint64_t tag) { return tag < kWakeTag && ChannelId::unpack(tag).is_bulk(); }

// Hundreds of small frames fit, and at most this much of a body is copied twice.
constexpr size_t kScratchBytes = 16 * kKiB;

// On a busy link a silent connection gets up to this many times as long.
constexpr int kBusyLinkTimeout = 15;

// One stall can inflate TCP's idea of the round trip, and the next must still be noticed in time to
// go round it.
constexpr int kAnswerTimeDivisor = 4;

// Longer than a step, in which a frame goes the other way and takes the acknowledgement along.
constexpr Duration kAcknowledgementPeriod = 1s;

// Each new connection starts its first frame afresh, so they must not follow each other too fast.
Duration delay_after(uint32_t fruitless_connections) {
  constexpr std::array<Duration, 7> kDelays{0ms, 0ms, 1ms, 4ms, 16ms, 64ms, 256ms};
  return kDelays[std::min<size_t>(fruitless_connections, kDelays.size() - 1)];
}
constexpr uint32_t kRecurringFailures = 4;

class TcpTransport final : public Transport, TcpDialer::Client, ExpressLane::Prober {
 public:
  TcpTransport(const Settings& settings, uint32_t ip, const std::string& congestion_control)
      : dead_path_timeout_(dead_path_timeout(settings)),
        longest_answer_time_(settings.timeout / kAnswerTimeDivisor),
        express_(settings, ip),
        dialer_(settings, ip, congestion_control, express_, *this) {}

  TransportAddress address() const override {
    return encode_tcp_address({dialer_.endpoint(), express_.endpoint()});
  }
  void start(JobRank self, Directory directory, const JobKey& key, int wake_fd) override;
  void send(JobRank to, Lane lane, ByteView head, Body body) override;
  void flush() override { write_all(monotonic_now()); }
  uint64_t backlog_bytes() const override;
  uint64_t departing_bytes() override;
  Activity poll(Receiver& receiver, Duration timeout) override;
  bool drained() override;
  void defer_io(bool on) override { deferring_ = on; }
  DeferredIo* claim_io() override;

 private:
  struct Channel : TcpChannel {
    using TcpChannel::TcpChannel;

    bool scheduled = false;
    Moved ended;  // If the connection has, until that is acted on.
  };

  void on_connected(Route route, Fd socket) override;
  void on_unreachable(JobRank peer, TcpDialer::Loss loss) override;
  std::vector<ChannelId> direct_channels() const override;
  void on_ping(JobRank from) override;
  void on_pong(JobRank from, Time pinged_at) override;

  Channel& channel(ChannelId id) { return channels_.try_emplace(id.packed(), id).first->second; }
  bool may_send_datagram(JobRank to);
  void send_copies();
  bool receive_awaited_datagrams(Receiver& receiver);
  void schedule(Channel& channel);
  bool write_all(Time now);
  bool note(Channel& channel, TcpChannel::Moved moved);
  bool handle(const epoll_event& event, Receiver& receiver);
  bool take_outcomes(Receiver& receiver, Time now);
  template <typename Read>
  bool note_reading(Channel& channel, Read read);
  void tick(Receiver& receiver, Time now);
  bool check(Channel& channel, Time now);
  Duration time_limit(Time now) const;
  void replace_ended(Receiver& receiver);
  void replace(Channel& channel, Time now, TcpDialer::Cause cause);
  void report_losses(Receiver& receiver);

  Duration dead_path_timeout_;
  Duration longest_answer_time_;
  Poller poller_;
  ExpressLane express_;
  TcpDialer dialer_;
  JobRank self_ = 0;
  Directory directory_;

  std::unordered_map<uint64_t, Channel> channels_;  // By packed id.
  // By lane: channels that have frames to write, in order of asking.
  std::array<std::vector<Channel*>, kReliableLanes.size()> scheduled_;
  std::vector<Channel*> departing_;  // Bulk channels that may have such bytes.
  std::vector<Channel*> ended_;
  bool deferring_ = false;
  std::vector<Channel*> unread_;  // With a long body to read, as of the latest poll.
  std::vector<Channel*> busy_;
  bool needs_ticks_ = false;
  bool skipped_poller_ = false;
  Time next_tick_{};
  bool received_ = false;  // In this poll.
  Time next_acknowledgements_{};
  Time bulk_read_at_ = -kNever / 2;

  std::unordered_map<JobRank, TcpDialer::Loss> lost_;  // With the first reason known.
  std::set<JobRank> losses_to_report_;
  std::array<std::byte, kScratchBytes> scratch_;
};

void TcpTransport::start(JobRank self, Directory directory, const JobKey& key, int wake_fd) {
  self_ = self;
  directory_ = std::move(directory);
  dialer_.start(self, directory_, key);
  express_.start(
      self, [this](JobRank peer) { return decode_tcp_address(directory_(peer)).express; }, key);
  if (wake_fd >= 0) poller_.add(wake_fd, EPOLLIN, kWakeTag);
  poller_.add(express_.fd(), EPOLLIN, kExpressTag);
  poller_.add(dialer_.fd(), EPOLLIN, kDialerTag);
}

void TcpTransport::send(JobRank to, Lane lane, ByteView head, Body body) {
  check_frame(self_, to, lane, head, body);
  if (lane == Lane::kExpress) return express_.queue(to, head);
  if (lost_.contains(to)) {
    losses_to_report_.insert(to);
    return;
  }
  if (lane == Lane::kQuick) {
    if (may_send_datagram(to) && express_.send_and_keep_copy(monotonic_now(), to, head)) return;
    lane = Lane::kControl;
  }
  Channel& out = channel({to, lane});
  out.queue(head, std::move(body));
  schedule(out);
  if (out.id().is_bulk() && std::ranges::find(departing_, &out) == departing_.end())
    departing_.push_back(&out);
}

// A datagram cannot go round a stalled path, nor show whether a new one is open, nor acknowledge
// what has come over the connection.
bool TcpTransport::may_send_datagram(JobRank to) {
  constexpr uint64_t kMostUntoldBytes = 8 * kKiB;
  const Channel& control = channel({to, Lane::kControl});
  return control.connected() && !control.relayed() && control.untold_bytes() < kMostUntoldBytes;
}

void TcpTransport::send_copies() {
  for (const DatagramCopies::Copy& copy : express_.copies().take())
    if (!lost_.contains(copy.to)) send(copy.to, Lane::kControl, copy.head, {});
}

uint64_t TcpTransport::backlog_bytes() const {
  uint64_t total = 0;
  for (const auto& [id, out] : channels_) total += out.queued_bytes();
  return total;
}

uint64_t TcpTransport::departing_bytes() {
  uint64_t total = 0;
  std::erase_if(departing_, [&](const Channel* out) {
    const std::optional<uint64_t> bytes = out->departing_bytes();
    total += bytes.value_or(0);
    return !bytes;
  });
  return total;
}

Transport::Activity TcpTransport::poll(Receiver& receiver, Duration timeout) {
  const Time now = monotonic_now();
  if (now >= next_tick_) tick(receiver, now);
  if (now >= express_.copies().poll_timeout()) send_copies();
  Activity activity{.progressed = take_outcomes(receiver, now)};
  activity.progressed |= write_all(now);
  if (now >= dialer_.poll_timeout()) dialer_.handle_timeout(now, time_limit(now));

  if (activity.progressed || !ended_.empty() || !losses_to_report_.empty()) timeout = 0s;
  if (deferring_ || !busy_.empty()) timeout = 0s;
  unread_.clear();
  timeout = std::min({timeout, needs_ticks_ ? next_tick_ - now : timeout,
                      dialer_.poll_timeout() - now, express_.copies().poll_timeout() - now});
  if (timeout <= 0s && receive_awaited_datagrams(receiver)) return {.progressed = true};
  const std::span<const epoll_event> events = poller_.wait(timeout);
  for (const bool bulk : {false, true}) {
    for (const epoll_event& event : events) {
      if (is_bulk(event.data.u64) != bulk) continue;
      activity.woken |= event.data.u64 == kWakeTag;
      activity.progressed |= handle(event, receiver);
    }
  }
  activity.received = std::exchange(received_, false);
  activity.unread = !unread_.empty() || std::ranges::any_of(busy_, &Channel::has_long_read);
  replace_ended(receiver);
  report_losses(receiver);
  return activity;
}

// Who has sent one usually awaits one, and asking its socket saves a system call in every hop. The
// other sockets wait for one poll at most.
bool TcpTransport::receive_awaited_datagrams(Receiver& receiver) {
  const bool awaited = express_.copies().poll_timeout() != kNever;
  skipped_poller_ = awaited && !skipped_poller_ && express_.receive(receiver, *this);
  return skipped_poller_;
}

// Whoever asks is about to close, and cannot wait for acknowledgements to come by themselves.
bool TcpTransport::drained() {
  send_copies();
  bool drained = express_.empty();
  for (auto& [id, out] : channels_) {
    out.queue_acknowledgement_request();
    schedule(out);
    drained &= out.drained();
  }
  return drained;
}

void TcpTransport::on_connected(Route route, Fd socket) {
  Channel& connected = channel(route.channel);
  connected.attach(poller_, std::move(socket), route.relayed(), monotonic_now());
  connected.ended = {};
  needs_ticks_ = true;
  schedule(connected);
}

void TcpTransport::on_unreachable(JobRank peer, TcpDialer::Loss loss) {
  lost_.try_emplace(peer, std::move(loss));
  losses_to_report_.insert(peer);
}

std::vector<ChannelId> TcpTransport::direct_channels() const {
  std::vector<ChannelId> direct;
  for (const auto& [id, each] : channels_) {
    if (each.connected() && !each.relayed()) direct.push_back(each.id());
  }
  return direct;
}

// The peer cannot reach us. Trying the way back shows which of the two is cut off from the rest.
void TcpTransport::on_ping(JobRank from) {
  for (const Lane lane : kReliableLanes) {
    const auto entry = channels_.find(ChannelId{from, lane}.packed());
    if (entry == channels_.end() || entry->second.needs_checks()) continue;
    entry->second.queue_keepalive();
    schedule(entry->second);
  }
}

void TcpTransport::on_pong(JobRank from, Time pinged_at) {
  const Time now = monotonic_now();
  if (pinged_at <= now && pinged_at > now - 1min) dialer_.handle_pong(from, now, now - pinged_at);
}

void TcpTransport::schedule(Channel& channel) {
  const bool has_work = channel.can_write() || (!channel.connected() && !channel.needs_checks());
  if (has_work && !std::exchange(channel.scheduled, true))
    scheduled_[static_cast<size_t>(channel.id().lane)].push_back(&channel);
}

// Gives each scheduled channel one turn, the control lanes first.
bool TcpTransport::write_all(Time now) {
  bool progressed = express_.flush();
  for (std::vector<Channel*>& channels : scheduled_) {
    needs_ticks_ |= !channels.empty();
    std::erase_if(channels, [&](Channel* out) {
      if (!out->connected()) {
        out->await_answer(now);
        dialer_.handle_down(out->id(), now, {});
      }
      const bool left_to_others =
          out->busy() || (deferring_ && out->id().is_bulk() && out->has_long_write());
      if (out->can_write() && !left_to_others) progressed |= note(*out, out->write(now));
      out->scheduled = out->can_write();
      return !out->scheduled;
    });
  }
  return progressed;
}

// Returns whether bytes moved.
bool TcpTransport::note(Channel& channel, TcpChannel::Moved moved) {
  if (moved.end != nullptr && channel.ended.end == nullptr) {
    channel.ended = moved;
    ended_.push_back(&channel);
  }
  return moved.bytes > 0;
}

bool TcpTransport::handle(const epoll_event& event, Receiver& receiver) {
  const uint64_t tag = event.data.u64;
  if (tag == kExpressTag) return express_.receive(receiver, *this);
  if (tag == kDialerTag) dialer_.advance(monotonic_now());
  if (tag >= kWakeTag) return false;

  Channel& ready = channels_.at(tag);
  if (ready.busy()) return false;
  bool progressed = false;
  if ((event.events & EPOLLOUT) != 0 && ready.blocked())
    progressed = note(ready, ready.write(monotonic_now()));
  if ((event.events & ~EPOLLOUT) != 0) {
    const bool defers = deferring_ && is_bulk(tag);
    const auto scratch =
        std::span(scratch_).first(defers ? DeferredIo::kScratchBytes : kScratchBytes);
    progressed |= note_reading(ready, [&] { return ready.read(receiver, scratch, defers); });
    if (defers && ready.has_long_read()) unread_.push_back(&ready);
  }
  schedule(ready);
  return progressed;
}

template <typename Read>
bool TcpTransport::note_reading(Channel& channel, Read read) {
  const auto position = [&] { return std::pair(channel.data_received(), channel.body_missing()); };
  const auto before = position();
  const bool moved = note(channel, read());
  if (position() == before) return moved;
  received_ = true;
  if (channel.id().is_bulk()) bulk_read_at_ = next_tick_;
  return moved;
}

// Writes go first, since other nodes wait for them.
DeferredIo* TcpTransport::claim_io() {
  if (!deferring_) return nullptr;
  const auto is_free = [](const Channel* each) {
    return !each->busy() && each->ended.end == nullptr;
  };
  busy_.reserve(busy_.size() + 1);
  const auto claimed = [&](Channel* channel, DeferredIo& io) {
    busy_.push_back(channel);
    return &io;
  };
  for (const Lane lane : kBulkLanes) {
    for (Channel* out : scheduled_[static_cast<size_t>(lane)]) {
      if (is_free(out) && out->has_long_write()) return claimed(out, out->defer_write());
    }
  }
  for (Channel* in : unread_) {
    if (is_free(in) && in->has_long_read()) return claimed(in, in->defer_read());
  }
  return nullptr;
}

bool TcpTransport::take_outcomes(Receiver& receiver, Time now) {
  bool progressed = false;
  for (auto next = busy_.begin(); next != busy_.end();) {
    Channel& channel = **next;
    if (!channel.io_done()) {
      ++next;
      continue;
    }
    next = busy_.erase(next);
    // A new connection has taken the outcome otherwise.
    if (channel.busy())
      progressed |= note_reading(channel, [&] { return channel.take_outcome(receiver, now); });
    schedule(channel);
  }
  return progressed;
}

void TcpTransport::tick(Receiver& receiver, Time now) {
  next_tick_ = now + kStallCheckPeriod;
  const bool acknowledging = now >= next_acknowledgements_;
  if (acknowledging) next_acknowledgements_ = now + kAcknowledgementPeriod;
  needs_ticks_ = false;
  std::set<JobRank> stalled;
  for (auto& [id, each] : channels_) {
    if (each.needs_checks() && check(each, now)) stalled.insert(each.id().peer);
    if (each.relayed()) each.queue_keepalive();
    if (acknowledging) each.queue_overdue_acknowledgement();
    schedule(each);
    needs_ticks_ |= each.needs_checks();
  }
  for (const JobRank peer : stalled) receiver.on_stalled(peer);
}

// Returns whether a stall is to be reported.
bool TcpTransport::check(Channel& channel, Time now) {
  const TcpChannel::Health health = channel.check(now, longest_answer_time_);
  if (health.silent) {
    replace(channel, now, {.why = "it fell silent", .holds_data = health.holds_data});
  } else if (channel.connected()) {
    dialer_.handle_up(channel.id(), now, channel.relayed());
  }
  return health.stalled;
}

// While other connections carry vectors, a silent one may only be losing the fight for a full
// queue. If the job needs it, they soon stop, and it then has its whole time on an idle link.
Duration TcpTransport::time_limit(Time now) const {
  const bool busy = now - bulk_read_at_ < dead_path_timeout_;
  return busy ? kBusyLinkTimeout * dead_path_timeout_ : dead_path_timeout_;
}

void TcpTransport::replace_ended(Receiver& receiver) {
  while (!ended_.empty()) {
    Channel& channel = *ended_.back();
    ended_.pop_back();
    const TcpChannel::Moved ended = std::exchange(channel.ended, {});
    if (ended.end == nullptr) continue;
    channel.read_remains(receiver, scratch_);
    const bool closed = ended.closed && !channel.relayed();
    const bool damaged = channel.damaged();
    const Time now = monotonic_now();
    channel.disconnect(now);
    needs_ticks_ = true;
    replace(channel, now, {.why = ended.end, .closed = closed, .damaged = damaged});
  }
}

// Where a path lets handshakes pass and loses or damages all else, no connection will help.
void TcpTransport::replace(Channel& channel, Time now, TcpDialer::Cause cause) {
  const TcpChannel::FailedAttempts failed_attempts = channel.failed_attempts();
  cause.recurring = failed_attempts.connections >= kRecurringFailures;
  const bool hopeless = cause.recurring && now - failed_attempts.since >= time_limit(now);
  if (!hopeless && !channel.beyond_repair()) {
    cause.delay = delay_after(failed_attempts.connections);
    return dialer_.handle_down(channel.id(), now, std::move(cause));
  }
  const JobRank peer = channel.id().peer;
  on_unreachable(
      peer, {fmt::format("the connection from {} to {} ended: {}{}", to_string(dialer_.endpoint()),
                         to_string(decode_tcp_address(directory_(peer)).stream), cause.why,
                         hopeless ? ", and nothing gets through on new ones" : ""),
             hopeless});
}

// A peer's last frames may wait on either lane, whichever of them ended first.
void TcpTransport::report_losses(Receiver& receiver) {
  if (losses_to_report_.empty()) return;
  for (const JobRank peer : std::exchange(losses_to_report_, {})) {
    dialer_.give_up(peer);
    for (const Lane lane : kReliableLanes) {
      Channel& lost = channel({peer, lane});
      if (lost.connected()) lost.read_remains(receiver, scratch_);
      for (auto* list :
           {&scheduled_[static_cast<size_t>(lane)], &departing_, &ended_, &unread_, &busy_})
        std::erase(*list, &lost);
      channels_.erase(lost.id().packed());
    }
    losses_to_report_.erase(peer);
    const auto& [reason, still_running] = lost_.at(peer);
    still_running ? receiver.on_cut_off(peer, reason) : receiver.on_lost(peer, reason);
  }
}

}  // namespace

std::unique_ptr<Transport> open_tcp_transport(const Settings& settings, uint32_t ip,
                                              const std::string& congestion_control) {
  return std::make_unique<TcpTransport>(settings, ip, congestion_control);
}

}  // namespace lc::net
