// A fabric has no connections that end, and silence on it may mean a paused peer, a dead one or a
// dead path. So a TCP transport runs alongside, the *side channel*, unused until a peer stalls.
// Then it carries a ping. A refused connection means that the peer has gone, and no answer that it
// is paused. Answer after answer, while the fabric still moves nothing, means that the path is
// dead.

#include "net/fabric/transport.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

#include "base/clock.hpp"
#include "base/error.hpp"
#include "net/datagram_socket.hpp"
#include "net/fabric/port.hpp"
#include "net/stall_clock.hpp"
#include "net/tcp_transport.hpp"

namespace lc::net::fabric {
namespace {

// Enough to empty the completion queue, though other peers may keep filling it.
constexpr int kMaxProgressBeforeLoss = 128;

// One ping at a time awaits its pong, or a peer that resumes would answer many at once. Meanwhile
// nudges, which get no answer, let TCP find out whether the peer's machine is still there.
enum class Side : uint8_t { kPing, kPong, kNudge };

// Their cards put a CRC on each packet that no switch may change. A name may go on with a layer.
bool checks_end_to_end(std::string_view provider) {
  const std::string_view core = provider.substr(0, provider.find(';'));
  return core == "verbs" || core == "efa" || core == "cxi";
}

class FabricTransport final : public Transport, Port::Client, Receiver {
 public:
  FabricTransport(const Settings& settings, uint32_t ip, const std::string& provider)
      : pongs_until_dead_(dead_path_timeout(settings) / StallClock::kRepeat),
        side_(open_tcp_transport(settings, ip)),
        port_(provider, ip, *this),
        frame_kind_(checks_end_to_end(port_.provider()) ? FrameKind::kDataWithoutBodyChecksum
                                                        : FrameKind::kData) {}

  // Peers that wait for our last acknowledgements would otherwise have to find out that we are
  // gone.
  ~FabricTransport() override {
    hasten_acknowledgements();
    advance_scheduled();
  }

  TransportAddress address() const override;
  void start(JobRank self, Directory directory, const JobKey& key, int wake_fd) override;
  void send(JobRank to, Lane lane, ByteView head, Body body) override;
  void flush() override { advance_scheduled(); }
  uint64_t backlog_bytes() const override { return backlog_bytes_; }
  Activity poll(Receiver& receiver, Duration timeout) override;
  bool drained() override;

 private:
  struct Channel {
    Link link;
    uint64_t counted_backlog = 0;
    bool scheduled = false;
    bool awaited = false;       // At the latest tick.
    uint64_t acknowledged = 0;  // Likewise.
    StallClock clock;
    int64_t pongs_while_stalled = 0;
  };

  Bytes address_of(JobRank peer) override;
  void on_packet(ByteView bytes) override;
  void on_pulled(ChannelId from) override;
  void on_failed(JobRank peer, const std::string& why) override;

  // From the side channel.
  Body place_body(JobRank /*from*/, ByteView /*head*/, uint64_t /*bytes*/) override { return {}; }
  void on_frame(JobRank from, ByteView head, Body body) override;
  void on_stalled(JobRank /*peer*/) override {}
  void on_lost(JobRank peer, const std::string& reason) override;

  Channel& channel(ChannelId id);
  void note_change(Channel& changed);
  void hasten_acknowledgements();
  bool advance_scheduled();
  void tick(Time now);
  bool is_stalled(Channel& checked, Time now);
  void report_losses();

  int64_t pongs_until_dead_;
  std::unique_ptr<Transport> side_;
  Port port_;
  FrameKind frame_kind_;
  Credentials credentials_;
  Directory directory_;
  int wake_fd_ = -1;
  Receiver* receiver_ = nullptr;  // That of the current poll.
  bool received_ = false;         // In it.

  std::unordered_map<uint64_t, Channel> channels_;  // By packed id.
  std::vector<Channel*> scheduled_;                 // Those whose link has work.
  uint64_t backlog_bytes_ = 0;
  Time next_tick_{};
  std::set<JobRank> pinged_;

  std::unordered_map<JobRank, std::string> lost_;  // With the first reason known.
  std::set<JobRank> losses_to_report_;
};

// The side channel's address, and then the port's.
TransportAddress FabricTransport::address() const {
  TransportAddress whole = side_->address();
  const Bytes name = port_.address();
  if (whole.bytes + name.size() > whole.data.size()) {
    throw Error(LC_ERR_STARTUP,
                fmt::format("the addresses of libfabric's {} are too long", port_.provider()));
  }
  std::ranges::copy(name, whole.data.begin() + whole.bytes);
  whole.bytes += name.size();
  return whole;
}

Bytes FabricTransport::address_of(JobRank peer) {
  const TransportAddress whole = directory_(peer);
  const size_t start = side_->address().bytes;
  const size_t end = std::clamp<size_t>(whole.bytes, start, whole.data.size());
  return {whole.data.begin() + start, whole.data.begin() + end};
}

void FabricTransport::start(JobRank self, Directory directory, const JobKey& key, int wake_fd) {
  credentials_ = {self, derive_key(key, "fabric packet")};
  directory_ = std::move(directory);
  wake_fd_ = wake_fd;
  // With a key of its own, it turns away a rank that was wrongly set to use TCP for its frames.
  side_->start(self, directory_, derive_key(key, "fabric side channel"), -1);
}

void FabricTransport::send(JobRank to, Lane lane, ByteView head, Body body) {
  check_frame(credentials_.self, to, lane, head, body);
  const bool express = lane == Lane::kExpress;
  if (lost_.contains(to)) {
    if (!express) losses_to_report_.insert(to);
    return;
  }
  // The fabric is faster than UDP. Being droppable, express frames need not pile up.
  Channel& out = channel({to, express ? Lane::kControl : lane});
  if (express && (head.size() > DatagramSocket::kMaxBytes || out.counted_backlog > kMiB)) return;
  out.link.queue(head, std::move(body), frame_kind_);
  note_change(out);
}

Transport::Activity FabricTransport::poll(Receiver& receiver, Duration timeout) {
  receiver_ = &receiver;
  Activity activity{.progressed = advance_scheduled()};
  activity.progressed |= port_.progress();
  const Time now = monotonic_now();
  if (now >= next_tick_) tick(now);

  if (activity.progressed || !losses_to_report_.empty()) timeout = Duration::zero();
  // The provider has said "later", perhaps while it connects.
  if (!scheduled_.empty()) timeout = std::min(timeout, Port::kBlindSleep);
  activity.woken = port_.sleep(std::min(timeout, next_tick_ - now), wake_fd_);
  if (timeout > Duration::zero()) activity.progressed |= port_.progress();
  activity.received = std::exchange(received_, false);
  report_losses();
  return activity;
}

// Whoever asks is about to close, and its peers may be waiting to do the same.
bool FabricTransport::drained() {
  hasten_acknowledgements();
  const auto awaits_peer = [](const auto& entry) { return entry.second.link.awaits_peer(); };
  return scheduled_.empty() && std::ranges::none_of(channels_, awaits_peer);
}

void FabricTransport::on_packet(ByteView bytes) {
  const std::optional<Packet> packet = credentials_.open(bytes);
  if (!packet) return;
  const JobRank from = packet->header.from;
  if (lost_.contains(from) && !channels_.contains(packet->channel().packed())) return;
  Channel& in = channel(packet->channel());
  received_ = true;
  in.link.handle_packet(*packet, *receiver_);
  note_change(in);
}

void FabricTransport::on_pulled(ChannelId from) {
  const auto in = channels_.find(from.packed());
  if (in == channels_.end()) return;  // The peer was lost meanwhile.
  received_ = true;
  in->second.link.handle_pulled(*receiver_);
  note_change(in->second);
}

void FabricTransport::on_failed(JobRank peer, const std::string& why) {
  on_lost(peer, fmt::format("the path from {} to {} over libfabric's {} failed: {}",
                            to_string(decode_tcp_address(side_->address()).stream),
                            to_string(decode_tcp_address(directory_(peer)).stream),
                            port_.provider(), why));
}

void FabricTransport::on_frame(JobRank from, ByteView head, Body /*body*/) {
  const auto message = WireReader(head).get<Side>();
  if (message == Side::kPing) side_->send(from, Lane::kControl, bytes_of(Side::kPong), {});
  if (message != Side::kPong) return;
  pinged_.erase(from);
  for (const Lane lane : kReliableLanes) {
    const auto entry = channels_.find(ChannelId{from, lane}.packed());
    if (entry != channels_.end() && ++entry->second.pongs_while_stalled > pongs_until_dead_) {
      on_failed(from, "nothing gets through");
    }
  }
}

void FabricTransport::on_lost(JobRank peer, const std::string& reason) {
  if (lost_.try_emplace(peer, reason).second) losses_to_report_.insert(peer);
}

FabricTransport::Channel& FabricTransport::channel(ChannelId id) {
  const auto known = channels_.find(id.packed());
  if (known != channels_.end()) return known->second;
  return channels_.emplace(id.packed(), Channel{Link(id, credentials_, port_)}).first->second;
}

void FabricTransport::note_change(Channel& changed) {
  const uint64_t backlog = changed.link.backlog_bytes();
  backlog_bytes_ += backlog - std::exchange(changed.counted_backlog, backlog);
  if (changed.link.malformed())
    on_failed(changed.link.id().peer, "a packet was damaged, or was refused");
  if (changed.link.has_work() && !std::exchange(changed.scheduled, true)) {
    scheduled_.push_back(&changed);
  }
}

void FabricTransport::hasten_acknowledgements() {
  for (auto& [id, each] : channels_) {
    each.link.hasten_acknowledgement();
    note_change(each);
  }
}

bool FabricTransport::advance_scheduled() {
  bool progressed = false;
  for (const Lane lane : kReliableLanes) {
    for (Channel* next : scheduled_) {
      if (next->link.id().lane != lane) continue;
      progressed |= next->link.advance();
      note_change(*next);
      next->scheduled = next->link.has_work();
    }
  }
  std::erase_if(scheduled_, [](const Channel* each) { return !each->scheduled; });
  return progressed;
}

void FabricTransport::tick(Time now) {
  next_tick_ = now + kStallCheckPeriod;
  std::set<JobRank> stalled;
  hasten_acknowledgements();
  for (auto& [id, each] : channels_) {
    if (is_stalled(each, now)) stalled.insert(each.link.id().peer);
  }
  for (const JobRank peer : stalled) {
    const Side message = pinged_.insert(peer).second ? Side::kPing : Side::kNudge;
    side_->send(peer, Lane::kControl, bytes_of(message), {});
    receiver_->on_stalled(peer);
  }
  // The second poll writes what the first has queued.
  for (int i = 0; i < 2; ++i) side_->poll(*this, Duration::zero());
}

bool FabricTransport::is_stalled(Channel& checked, Time now) {
  const uint64_t acknowledged = checked.link.acknowledged();
  const bool moved = std::exchange(checked.acknowledged, acknowledged) != acknowledged;
  const bool was_awaited = std::exchange(checked.awaited, checked.link.awaits_peer());
  if (moved || !was_awaited || !checked.awaited) {
    checked.clock.restart(now);
    checked.pongs_while_stalled = 0;
  }
  return checked.clock.take_report(now);
}

// A lost link's offers are never withdrawn. The peer may be alive and pull them yet, and must then
// get the bytes that were promised, not whatever took their place.
void FabricTransport::report_losses() {
  if (losses_to_report_.empty()) return;
  for (int i = 0; i < kMaxProgressBeforeLoss && port_.progress(); ++i) continue;
  for (const JobRank peer : std::exchange(losses_to_report_, {})) {
    for (const Lane lane : kReliableLanes) {
      Channel& ended = channel({peer, lane});
      backlog_bytes_ -= ended.counted_backlog;
      std::erase(scheduled_, &ended);
      channels_.erase(ChannelId{peer, lane}.packed());
    }
    receiver_->on_lost(peer, lost_.at(peer));
  }
}

}  // namespace

std::unique_ptr<Transport> open_transport(const Settings& settings, uint32_t ip,
                                          const std::string& provider) {
  return std::make_unique<FabricTransport>(settings, ip, provider);
}

}  // namespace lc::net::fabric
