#pragma once

// Decides when each of a node's messages goes to the network. There is one for an engine, shared by
// all its communicators.
//
// A queue in the network is first in, first out. When it is full it drops packets, or on a lossless
// fabric blocks unrelated traffic. So payloads wait here instead, where small and urgent messages
// can overtake them. There is a rule for each of the three queues on a payload's way:
//
//   in this node's own card or kernel       a limit on the backlog (backlog_limit.hpp);
//   behind that, out of the node's sight    a limit on the rate (rate_limit.hpp);
//   in front of the receiver                gaps between its payloads (spacing.hpp).
//
// The last two follow how long payloads were queued. A card that knows when the receiver has a
// payload tells that by itself. Otherwise the receiver measures it (link_meter.hpp), and says so in
// the stamp of its next message, or at once in a *notice* if the delay stands out.
//
// Messages without a payload never wait. Pacing only ever changes when things are sent, and nodes
// may even have different settings.

#include "base/flat_map.hpp"
#include "protocol/flow/backlog_limit.hpp"
#include "protocol/flow/link_meter.hpp"
#include "protocol/flow/rate_limit.hpp"
#include "protocol/flow/spacing.hpp"
#include "protocol/flow/usual_delay.hpp"

namespace lc::protocol {

class Pacer {
 public:
  // Until when a link counts a byte as backlog. A socket can say what has left the node, but a card
  // that reads payloads by itself knows only what the receiver has acknowledged.
  enum class Backlog : uint8_t { kUntilLeft, kUntilAcknowledged };
  // One that shares its core with a computing rank is away for milliseconds, and only a long
  // backlog keeps its link busy meanwhile.
  enum class Driver : uint8_t { kHasOwnCore, kSharesCore };

  explicit Pacer(Pacing pacing, Backlog backlog = Backlog::kUntilLeft,
                 Driver driver = Driver::kHasOwnCore)
      : pacing_(pacing),
        backlog_(backlog),
        driver_(driver),
        usual_delay_(backlog == Backlog::kUntilAcknowledged ? kFenceOnCard : kFenceOnSocket) {}

  void push(JobRank to, CommId comm, Urgency urgency, Message&& message,
            Stamp::Kind kind = Stamp::Kind::kMessage) {
    outbox_.push(to, comm, urgency, std::move(message), kind);
  }
  void push(Envelope&& some) { push(some.to, some.comm, some.urgency, std::move(some.message)); }
  // The next envelope to send, stamped. `backlog_bytes` are as the link counts them. The node's
  // other engines have `others_bytes` in the same card. Those add to a payload's wait there, but
  // each engine has a limit of its own, or one could keep another's urgent payloads out.
  std::optional<Envelope> poll(Time now, uint64_t backlog_bytes, uint64_t others_bytes = 0);
  // The same, but `use` gets it where it lies, and must push nothing. Returns whether there was
  // one.
  template <typename Use>
  bool release(Time now, uint64_t backlog_bytes, uint64_t others_bytes, Use use) {
    Envelope* envelope = stamp_next(now, backlog_bytes, others_bytes);
    if (envelope == nullptr) return false;
    use(*envelope);
    no_longer_held_ ? no_longer_held_.reset() : outbox_.drop_front();
    return true;
  }
  // The one that will probably be next, if any.
  const Envelope* peek() { return outbox_.empty() ? nullptr : &outbox_.front(); }
  // When the payload that has just been given this stamp should leave the node.
  Time departure_of(const Stamp& stamp) const {
    return stamp.sent + link().time_for(stamp.backlog_bytes);
  }
  // When to poll again, even if nothing has arrived and the backlog has not moved.
  Time poll_timeout() const { return poll_timeout_; }
  // Drops the payloads that a communicator still has waiting.
  void cancel(CommId comm);

  // For everything that arrives, even if its communicator is gone.
  void handle_arrival(Time now, JobRank from, const Stamp& stamp, uint64_t payload_bytes);
  // The node's other processes have read so much. It counts towards the link's rate.
  void handle_read_by_others(uint64_t bytes) { meter_.observe_others(bytes); }
  // The link no longer needs a payload. `departure` is as `departure_of` gave it.
  void handle_released(JobRank to, Time departure) noexcept;
  // The same, for a socket, which has taken the payload only `now`.
  void handle_written(Time now, JobRank to, Time departure) noexcept;
  // Those above have been told of everything that had happened by `time`.
  void handle_caught_up(Time time) { meter_.handle_caught_up(time); }
  // Handing one short message to a socket has taken so long.
  void handle_send_time(Duration took) { meter_.observe_send(took); }
  // The network has dropped packets on the way to that peer.
  void handle_loss(JobRank to);

  void prefetch(JobRank peer) const { peers_.prefetch(peer); }
  bool has_envelopes() const { return !outbox_.empty() || !held_.empty(); }
  // Whether a payload waits for the backlog to shrink, of which a socket gives no sign.
  bool awaits_backlog() const { return awaits_backlog_; }
  const Pacing& pacing() const { return pacing_; }
  bool limits_rate() const { return rate_limit_.bytes_per_ns() > 0; }
  const LinkProfile& link() const { return meter_.profile(); }
  // In front of this node's link, for the latest payloads.
  Duration queue_delay() const { return meter_.queue_delay(); }
  Duration time_unread(Time now, const Stamp& stamp) const {
    return meter_.time_unread(now, stamp);
  }
  // The backlog at which payloads wait. Zero if they never do.
  uint64_t window_bytes() const;

 private:
  // A kernel and its scheduler make delays scatter with a long tail, which a card does not.
  static constexpr float kFenceOnCard = 1;
  static constexpr float kFenceOnSocket = 4;

  struct Peer {
    LinkMeter::Path path;
    Spacing spacing;
    Time lossy_until{0};
    Stamp::ShortDuration unreported_delay{0};
    Stamp::ShortDuration waited_here{0};  // For a core: the most of its latest payloads.
  };

  bool is_auto() const { return pacing_.mode == Pacing::Mode::kAuto; }
  Envelope* stamp_next(Time now, uint64_t backlog_bytes, uint64_t others_bytes);
  Envelope* choose_next(Time now, uint64_t backlog_bytes, Peer*& peer);
  bool link_has_room(Time now, uint64_t backlog_bytes);
  void stamp(Time now, uint64_t backlog_bytes, Peer& peer, Envelope& envelope);
  Time earliest_for(Peer& peer);
  void learn_usual(Duration delay);
  bool delays_show_queue(Time now, const Peer& peer) const;
  void adjust_spacing(JobRank to, Peer& peer, Duration delay);

  Pacing pacing_;
  Backlog backlog_;
  Driver driver_;
  bool awaits_backlog_ = false;
  Time poll_timeout_ = kNever;
  FlatMap<Peer> peers_;
  HeldPayloads held_;
  UsualDelay usual_delay_;
  BacklogLimit backlog_limit_;
  RateLimit rate_limit_;
  LinkMeter meter_;
  Outbox outbox_;
  std::optional<Envelope> no_longer_held_;  // While it is being released.
};

}  // namespace lc::protocol
