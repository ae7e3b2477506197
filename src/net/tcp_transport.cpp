#include "net/tcp_transport.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "net/express_lane.hpp"
#include "net/tcp_channel.hpp"
#include "net/tcp_connector.hpp"

namespace lc::net {
namespace {

// Lower tags are packed channels.
constexpr uint64_t kWakeTag = uint64_t{1} << 40;
constexpr uint64_t kExpressTag = kWakeTag + 1;
constexpr uint64_t kConnectorTag = kWakeTag + 2;

bool is_bulk(uint64_t tag) { return tag < kWakeTag && ChannelId::unpack(tag).lane == Lane::kBulk; }

// Hundreds of small frames fit, and at most this much of a body is copied twice.
constexpr size_t kScratchBytes = 16 * kKiB;

// On a busy link a silent connection gets up to this many times as long, unless this much piles up.
constexpr int kBusyLinkPatience = 15;
constexpr uint64_t kMostPiledBytes = 1024 * kMiB;

// One stall can inflate TCP's idea of the round trip, and the next must still be noticed in time to
// go round it.
constexpr int kAnswerTimeDivisor = 4;

class TcpTransport final : public Transport, TcpConnector::Client {
 public:
  TcpTransport(const Settings& settings, uint32_t ip, const std::string& congestion_control)
      : dead_path_timeout_(dead_path_timeout(settings)),
        longest_answer_time_(settings.timeout / kAnswerTimeDivisor),
        connector_(settings, ip, congestion_control, *this),
        express_(settings, ip) {}

  TransportAddress address() const override {
    return encode_tcp_address({connector_.endpoint(), express_.endpoint()});
  }
  void start(JobRank self, Directory directory, const JobKey& key, int wake_fd) override;
  void send(JobRank to, Lane lane, ByteView head, Body body) override;
  void flush() override { write_all(monotonic_now()); }
  uint64_t backlog_bytes() const override { return backlog_bytes_; }
  uint64_t departing_bytes() override;
  Activity poll(Receiver& receiver, Duration timeout) override;
  bool drained() override;

 private:
  void on_connected(ChannelId id, Fd socket) override;
  void on_unreachable(JobRank peer, std::string reason) override;

  TcpChannel& channel(ChannelId id) { return channels_.try_emplace(id.packed(), id).first->second; }
  void schedule(TcpChannel& channel);
  bool write_all(Time now);
  bool write(TcpChannel& channel, Time now);
  bool handle(const epoll_event& event, Receiver& receiver);
  bool has_timers() const { return !checked_.empty() || connector_.has_timers(); }
  void tick(Receiver& receiver, Time now);
  Duration patience(Time now) const;
  void note_end(JobRank peer, const char* why);
  void report_losses(Receiver& receiver);

  Duration dead_path_timeout_;
  Duration longest_answer_time_;
  Poller poller_;
  TcpConnector connector_;
  ExpressLane express_;
  JobRank self_ = 0;
  Directory directory_;

  std::unordered_map<uint64_t, TcpChannel> channels_;  // By packed id.
  // By lane: channels that have frames to write or a connection to ask for, in order of asking.
  std::array<std::vector<TcpChannel*>, kReliableLanes.size()> scheduled_;
  std::vector<TcpChannel*> checked_;    // Those that need checks.
  std::vector<TcpChannel*> departing_;  // Bulk channels that may have such bytes.
  uint64_t backlog_bytes_ = 0;
  Time next_tick_{};
  bool received_ = false;  // In this poll.
  Time bulk_read_at_ = -kNever / 2;

  std::unordered_map<JobRank, std::string> lost_;  // With the first reason known.
  std::set<JobRank> losses_to_report_;
  std::array<std::byte, kScratchBytes> scratch_;
};

void TcpTransport::start(JobRank self, Directory directory, const JobKey& key, int wake_fd) {
  self_ = self;
  directory_ = std::move(directory);
  connector_.start(
      self, [this](JobRank peer) { return decode_tcp_address(directory_(peer)).stream; }, key);
  express_.start(
      self, [this](JobRank peer) { return decode_tcp_address(directory_(peer)).express; }, key);
  if (wake_fd >= 0) poller_.add(wake_fd, EPOLLIN, kWakeTag);
  poller_.add(express_.fd(), EPOLLIN, kExpressTag);
  poller_.add(connector_.fd(), EPOLLIN, kConnectorTag);
}

void TcpTransport::send(JobRank to, Lane lane, ByteView head, Body body) {
  LC_CHECK(to != self_);
  if (lane == Lane::kExpress) LC_CHECK(body.bytes.empty());
  if (lane == Lane::kExpress) return express_.queue(to, head);
  if (lost_.contains(to)) {
    losses_to_report_.insert(to);
    return;
  }
  TcpChannel& out = channel({to, lane});
  const uint64_t before = out.queued_bytes();
  out.queue(head, std::move(body));
  backlog_bytes_ += out.queued_bytes() - before;
  if (before == 0) schedule(out);
  if (lane == Lane::kBulk && std::ranges::find(departing_, &out) == departing_.end())
    departing_.push_back(&out);
}

uint64_t TcpTransport::departing_bytes() {
  uint64_t total = 0;
  std::erase_if(departing_, [&](const TcpChannel* out) {
    const std::optional<uint64_t> bytes = out->departing_bytes();
    total += bytes.value_or(0);
    return !bytes;
  });
  return total;
}

Transport::Activity TcpTransport::poll(Receiver& receiver, Duration timeout) {
  const Time now = monotonic_now();
  if (now >= next_tick_) tick(receiver, now);
  Activity activity{.progressed = write_all(now)};

  if (activity.progressed || !losses_to_report_.empty()) timeout = Duration::zero();
  if (has_timers()) timeout = std::min(timeout, next_tick_ - now);
  const std::span<const epoll_event> events = poller_.wait(timeout);
  for (const bool bulk : {false, true}) {
    for (const epoll_event& event : events) {
      if (is_bulk(event.data.u64) != bulk) continue;
      activity.woken |= event.data.u64 == kWakeTag;
      activity.progressed |= handle(event, receiver);
    }
  }
  activity.received = std::exchange(received_, false);
  report_losses(receiver);
  return activity;
}

bool TcpTransport::drained() {
  return backlog_bytes_ == 0 && express_.empty() &&
         std::ranges::all_of(checked_, [](auto* out) { return out->unacknowledged_bytes() == 0; });
}

void TcpTransport::on_connected(ChannelId id, Fd socket) {
  TcpChannel& connected = channel(id);
  connected.attach(poller_, std::move(socket));
  if (connected.can_write()) schedule(connected);
}

void TcpTransport::on_unreachable(JobRank peer, std::string reason) {
  lost_.try_emplace(peer, std::move(reason));
  losses_to_report_.insert(peer);
}

void TcpTransport::schedule(TcpChannel& channel) {
  scheduled_[static_cast<size_t>(channel.id().lane)].push_back(&channel);
}

// Gives each scheduled channel one turn, the control lanes first.
bool TcpTransport::write_all(Time now) {
  bool progressed = express_.flush();
  for (std::vector<TcpChannel*>& channels : scheduled_) {
    size_t kept = 0;
    for (TcpChannel* out : channels) {
      if (!out->connected()) connector_.dial(out->id(), now);
      if (out->can_write()) progressed |= write(*out, now);
      if (out->can_write()) channels[kept++] = out;
    }
    channels.resize(kept);
  }
  return progressed;
}

bool TcpTransport::write(TcpChannel& channel, Time now) {
  const bool was_checked = channel.needs_checks();
  const TcpChannel::Moved moved = channel.write(now);
  backlog_bytes_ -= moved.bytes;
  if (channel.needs_checks() && !was_checked) checked_.push_back(&channel);
  if (moved.end != nullptr) note_end(channel.id().peer, moved.end);
  return moved.bytes > 0;
}

bool TcpTransport::handle(const epoll_event& event, Receiver& receiver) {
  const uint64_t tag = event.data.u64;
  if (tag == kExpressTag) return express_.receive(receiver);
  if (tag == kConnectorTag) connector_.advance(monotonic_now());
  if (tag >= kWakeTag) return false;

  TcpChannel& ready = channels_.at(tag);
  bool progressed = false;
  if ((event.events & EPOLLOUT) != 0) {
    progressed = write(ready, monotonic_now());
    if (ready.can_write()) schedule(ready);
  }
  if ((event.events & ~EPOLLOUT) != 0) {
    const TcpChannel::Moved moved = ready.read(receiver, scratch_);
    if (moved.end != nullptr) note_end(ready.id().peer, moved.end);
    progressed |= moved.bytes > 0;
    received_ |= moved.bytes > 0;
    if (moved.bytes > 0 && is_bulk(tag)) bulk_read_at_ = next_tick_;
  }
  return progressed;
}

void TcpTransport::tick(Receiver& receiver, Time now) {
  next_tick_ = now + kStallCheckPeriod;
  std::vector<JobRank> stalled;
  connector_.tick(now, patience(now), stalled);
  std::set silent(stalled.begin(), stalled.end());
  for (TcpChannel* out : checked_) {
    const TcpChannel::Health health = out->check(now, patience(now));
    if (health == TcpChannel::Health::kStalled) stalled.push_back(out->id().peer);
    if (out->is_silent(now, longest_answer_time_)) silent.insert(out->id().peer);
    if (health == TcpChannel::Health::kDead) note_end(out->id().peer, "nothing gets through");
  }
  std::erase_if(checked_, [](auto* out) { return !out->needs_checks(); });
  for (const JobRank peer : silent) receiver.on_silent(peer);
  for (const JobRank peer : std::set(stalled.begin(), stalled.end())) receiver.on_stalled(peer);
}

// While other connections carry vectors, a silent one may only be losing the fight for a full
// queue. If the job needs it, they soon stop, and it then has its whole time on an idle link.
Duration TcpTransport::patience(Time now) const {
  const bool busy = now - bulk_read_at_ < dead_path_timeout_ && backlog_bytes_ < kMostPiledBytes;
  return busy ? kBusyLinkPatience * dead_path_timeout_ : dead_path_timeout_;
}

void TcpTransport::note_end(JobRank peer, const char* why) {
  on_unreachable(
      peer, fmt::format("the connection from {} to {} ended: {}", to_string(connector_.endpoint()),
                        to_string(decode_tcp_address(directory_(peer)).stream), why));
}

// A peer's last frames may wait on either lane, whichever of them ended first.
void TcpTransport::report_losses(Receiver& receiver) {
  if (losses_to_report_.empty()) return;
  for (const JobRank peer : std::exchange(losses_to_report_, {})) {
    connector_.give_up(peer);
    for (const Lane lane : kReliableLanes) {
      TcpChannel& ended = channel({peer, lane});
      if (ended.connected()) ended.read_remains(receiver, scratch_);
      backlog_bytes_ -= ended.queued_bytes();
      std::erase(scheduled_[static_cast<size_t>(lane)], &ended);
      std::erase(checked_, &ended);
      std::erase(departing_, &ended);
      channels_.erase(ended.id().packed());
    }
    losses_to_report_.erase(peer);
    receiver.on_lost(peer, lost_.at(peer));
  }
}

}  // namespace

std::unique_ptr<Transport> open_tcp_transport(const Settings& settings, uint32_t ip,
                                              const std::string& congestion_control) {
  return std::make_unique<TcpTransport>(settings, ip, congestion_control);
}

TcpAddress decode_tcp_address(const TransportAddress& address) {
  TcpAddress decoded;
  WireReader(address.data).get_into(decoded.stream.ip, decoded.stream.port, decoded.express.port);
  decoded.express.ip = decoded.stream.ip;
  return decoded;
}

TransportAddress encode_tcp_address(const TcpAddress& address) {
  Bytes bytes;
  WireWriter(bytes).put(address.stream.ip, address.stream.port, address.express.port);
  TransportAddress encoded{.bytes = static_cast<uint8_t>(bytes.size())};
  std::ranges::copy(bytes, encoded.data.begin());
  return encoded;
}

}  // namespace lc::net
