// From the pacer to the transport.

#include <utility>

#include "base/clock.hpp"
#include "runtime/progress_engine.hpp"

namespace lc::runtime {

namespace {

using protocol::Urgency;

net::Lane lane_of(Urgency urgency, net::Lane for_control) {
  if (urgency == Urgency::kExpress) return net::Lane::kExpress;
  return urgency == Urgency::kControl ? for_control : net::Lane::kBulk;
}

}  // namespace

// The transport drops this once a payload has left the node, which the next turn then reports.
struct ProgressEngine::SendCompletion : Counted {
  SendCompletion(ProgressEngine& by, const protocol::Envelope& envelope)
      : engine(by),
        id(envelope.comm),
        seq(envelope.message.seq),
        to(envelope.to),
        departure(by.pacer_.departure_of(envelope.stamp)) {}

  static void dispose(Counted* dropped) noexcept {
    auto* self = static_cast<SendCompletion*>(dropped);
    ProgressEngine& engine = self->engine;
    if (engine.over_tcp_) {
      engine.pacer_.handle_written(monotonic_now(), self->to, self->departure);
    } else {
      engine.pacer_.handle_released(self->to, self->departure);
    }
    try {
      engine.completed_sends_.push({self->id, self->seq});
    } catch (const std::bad_alloc&) {
      engine.lost_a_completion_ = true;
    }
    engine.completions_.give_back(self);
  }

  ProgressEngine& engine;
  CommId id;
  Seq seq;
  JobRank to;
  Time departure;
};

// Each communicator hears of the same processes, as far as they are in it.
uint64_t ProgressEngine::backlog_of_others() const {
  uint64_t bytes = 0;
  for (CommDriver& driver : drivers_.awake())
    bytes = std::max(bytes, driver.engine().backlog_of_others());
  return bytes;
}

void ProgressEngine::publish_backlog() {
  for (CommDriver& driver : drivers_.awake()) {
    if (driver.shares_link()) driver.engine().publish_backlog(transport_->backlog_bytes());
  }
}

bool ProgressEngine::send_envelopes() {
  if (!pacer_.has_envelopes() && now_ < pacer_.poll_timeout()) return false;
  uint64_t backlog_bytes = transport_->departing_bytes();
  const uint64_t others_bytes = backlog_of_others();
  now_ = monotonic_now();
  bool any = false;
  while (std::optional<protocol::Envelope> envelope =
             pacer_.poll(now_, backlog_bytes, others_bytes)) {
    if (envelope->message.payload) backlog_bytes += envelope->message.payload->bytes;
    tally_.add(engine::sending_of(envelope->message), envelope->message);
    // These may come twice. Behind payloads they would be no quicker, and might be dropped.
    const bool quick =
        over_tcp_ && backlog_bytes == 0 && protocol::Agreement::handles(envelope->message);
    send(*envelope, quick ? net::Lane::kQuick : net::Lane::kControl);
    any = true;
    // Each peer has one of these at most. If they were stamped together and then written one after
    // another, the last would seem to have had a long way.
    if (!quick) continue;
    has_sent_quickly_.store(true, std::memory_order_relaxed);
    transport_->flush();
    now_ = monotonic_now();
    // On shared cores a hop mostly waits for one, which the link's figures leave out.
    if (deps_.core_budget.own_core) pacer_.handle_send_time(now_ - envelope->stamp.sent);
  }
  if (any) transport_->flush();
  return any;
}

void ProgressEngine::send(protocol::Envelope& envelope, net::Lane for_control) {
  protocol::Message& message = envelope.message;
  net::Lane lane = lane_of(envelope.urgency, for_control);
  net::Body body;
  if (message.payload) {
    CommDriver* driver = drivers_.find(envelope.comm);
    UnacknowledgedSends* unacknowledged = driver ? driver->unacknowledged_sends() : nullptr;
    body = body_of(std::move(message.payload).downcast<const SharedBlock>());
    body.until_written =
        Ref(new (completions_.take<SendCompletion>()) SendCompletion(*this, envelope),
            SendCompletion::dispose);
    if (unacknowledged) unacknowledged->add(message, body);
    if (over_tcp_ && driver && lane == net::Lane::kBulk) lane = bulk_lane_for(envelope, *driver);
  }
  head_.clear();
  encode(envelope, head_);
  transport_->send(envelope.to, lane, head_, std::move(body));
}

net::Lane ProgressEngine::bulk_lane_for(const protocol::Envelope& envelope,
                                        const CommDriver& driver) {
  const size_t lanes =
      std::min<size_t>(net::kBulkLanes.size(), driver.connections_for(envelope.message.operation));
  return lanes == 1 ? net::Lane::kBulk : net::kBulkLanes[payloads_spread_[envelope.to]++ % lanes];
}

}  // namespace lc::runtime
