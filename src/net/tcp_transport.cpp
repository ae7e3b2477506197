#include "net/tcp_transport.hpp"

#include <algorithm>

#include "base/clock.hpp"
#include "net/tcp_transport_class.hpp"

namespace lc::net {
namespace {

using namespace std::chrono_literals;

// Lower tags are packed channels.
constexpr uint64_t kWakeTag = uint64_t{1} << 40;
constexpr uint64_t kExpressTag = kWakeTag + 1;
constexpr uint64_t kDialerTag = kWakeTag + 2;

bool is_bulk(uint64_t tag) { return tag < kWakeTag && ChannelId::unpack(tag).is_bulk(); }

// One stall can inflate TCP's idea of the round trip, and the next must still be noticed in time to
// go round it.
constexpr int kAnswerTimeDivisor = 4;

}  // namespace

TcpTransport::TcpTransport(const Settings& settings, const Rails& rails,
                           const std::string& congestion_control, bool is_detour)
    : is_detour_(is_detour),
      dead_path_timeout_(dead_path_timeout(settings)),
      longest_answer_time_(settings.timeout / kAnswerTimeDivisor),
      express_(settings, rails),
      dialer_(settings, rails, congestion_control, express_, *this),
      rails_(rails.are_several() ? std::make_unique<TcpRails>(rails, express_, dialer_) : nullptr) {
}

void TcpTransport::start(JobRank self, Directory directory, const JobKey& key, int wake_fd) {
  self_ = self;
  directory_ = std::move(directory);
  body_key_ = body_key_of(key);
  key_ = is_detour_ ? derive_key(key, "fabric detour") : key;
  dialer_.start(self, directory_, key_);
  express_.start(
      self, [this](JobRank peer) { return decode_tcp_address(directory_(peer)).express; }, key_);
  if (wake_fd >= 0) poller_.add(wake_fd, EPOLLIN, kWakeTag);
  poller_.add(express_.fd(), EPOLLIN, kExpressTag);
  poller_.add(dialer_.fd(), EPOLLIN, kDialerTag);
}

void TcpTransport::send(JobRank to, Lane lane, ByteView head, Body body) {
  check_frame(self_, to, lane, head, body);
  if (lane == Lane::kExpress) return express_.queue(to, head);
  if (lane == Lane::kQuick && send_as_datagram(to, head)) return;
  if (lane == Lane::kQuick) lane = Lane::kControl;
  if (lost_.contains(to)) {
    losses_to_report_.insert(to);
    return;
  }
  const bool takes_any_rail = rails_ && lane != Lane::kControl && !body.bytes.empty();
  if (takes_any_rail) lane = rails_->lane_for(to, lane, body.bytes.size());
  Channel& out = channel({to, lane});
  out.queue(head, std::move(body));
  if (takes_any_rail) rails_->handle_queued(out);
  schedule(out);
  if (out.id().is_bulk() && std::ranges::find(departing_, &out) == departing_.end())
    departing_.push_back(&out);
}

TcpTransport::Channel& TcpTransport::channel(ChannelId id) {
  if (const auto rested = shelved_.find(id.packed()); rested != shelved_.end()) {
    channels_.reserve(channels_.size() + 1);
    channels_.insert(shelved_.extract(rested));
  }
  return channels_.try_emplace(id.packed(), id, self_, key_, body_key_).first->second;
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
  if (now >= express_.copies().poll_timeout()) send_copies(now);
  Activity activity{.progressed = take_outcomes(receiver, now)};
  activity.progressed |= write_all(now);
  if (now >= dialer_.poll_timeout()) dialer_.handle_timeout(now, time_limit(now));

  if (activity.progressed || !ended_.empty() || !losses_to_report_.empty()) timeout = 0s;
  if (deferring_ || !busy_.empty()) timeout = 0s;
  unread_.clear();
  timeout = std::min({timeout, needs_ticks_ ? next_tick_ - now : timeout,
                      dialer_.poll_timeout() - now, express_.copies().poll_timeout() - now});
  const std::span<const epoll_event> events = poller_.wait(timeout);
  for (const bool bulk : {false, true}) {
    for (const epoll_event& event : events) {
      if (is_bulk(event.data.u64) != bulk) continue;
      activity.woken |= event.data.u64 == kWakeTag;
      activity.progressed |= handle(event, receiver);
    }
  }
  activity.received = std::exchange(received_, false);
  // What comes for a socket that another thread holds does not even show in the poller.
  activity.unread = std::exchange(left_unread_, false) || !unread_.empty() || !busy_.empty();
  replace_ended(receiver);
  report_losses(receiver);
  return activity;
}

void TcpTransport::request_acknowledgements() {
  for (auto& [id, out] : channels_) {
    out.queue_acknowledgement_request();
    schedule(out);
  }
}

// Whoever asks is about to close, and cannot wait for acknowledgements to come by themselves.
bool TcpTransport::drained() {
  send_copies(monotonic_now());
  request_acknowledgements();
  return express_.empty() &&
         std::ranges::all_of(channels_, [](auto& entry) { return entry.second.drained(); });
}

void TcpTransport::schedule(Channel& channel) {
  const bool has_work = channel.can_write() || (!channel.connected() && !channel.needs_checks());
  if (!has_work || channel.scheduled) return;
  scheduled_[static_cast<size_t>(channel.id().lane)].push_back(&channel);
  channel.scheduled = true;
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
    try_longer_packets(ready);
  }
  schedule(ready);
  return progressed;
}

template <typename Read>
bool TcpTransport::note_reading(Channel& channel, Read read) {
  const auto position = [&] { return std::pair(channel.data_received(), channel.body_missing()); };
  const auto before = position();
  const TcpChannel::Moved read_now = read();
  left_unread_ |= read_now.more;
  if (rails_) rails_->handle_read(channel);
  const bool moved = note(channel, read_now);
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

std::unique_ptr<Transport> open_tcp_transport(const Settings& settings, const Rails& rails,
                                              const std::string& congestion_control) {
  return std::make_unique<TcpTransport>(settings, rails, congestion_control, /*is_detour=*/false);
}

std::unique_ptr<Transport> open_tcp_detour(const Settings& settings, const Rails& rails) {
  return std::make_unique<TcpTransport>(settings, rails, "", /*is_detour=*/true);
}

}  // namespace lc::net
