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

// The payload has left the node, which the next turn then reports.
void ProgressEngine::on_released(const net::ReleaseToken::Label& payload) noexcept {
  if (over_tcp_) {
    pacer_.handle_written(monotonic_now(), payload.to, payload.departure);
  } else {
    pacer_.handle_released(payload.to, payload.departure);
  }
  if (payload.seq == 0) return;  // A script does not wait for this.
  try {
    completed_sends_.push({payload.comm, payload.seq});
  } catch (const std::bad_alloc&) {
    lost_a_completion_ = true;
  }
}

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

// These lines would otherwise be missed one after another.
void ProgressEngine::prefetch_for_next_envelope() {
  const protocol::Envelope* next = pacer_.peek();
  if (next == nullptr) return;
  const protocol::Block* payload = next->message.payload.get();
  if (payload != nullptr) prefetch_lines_for_writing<2>(payload);
  pacer_.prefetch(next->to);
  transport_->prefetch_path(next->to, payload != nullptr);
}

bool ProgressEngine::pace_rows() {
  bool any = players_.hand_over(pacer_);
  for (const CommDriver& driver : drivers_.awake()) {
    if (driver.has_letters()) any |= players_.collect_letters(driver.group().id(), pacer_);
  }
  return any;
}

bool ProgressEngine::send_envelopes() {
  if (!pacer_.has_envelopes() && now_ < pacer_.poll_timeout()) return false;
  prefetch_for_next_envelope();
  uint64_t backlog_bytes = transport_->departing_bytes();
  const uint64_t others_bytes = backlog_of_others();
  now_ = monotonic_now();
  bool any = false;
  const auto hand_over = [&](protocol::Envelope& envelope) {
    if (envelope.message.payload) backlog_bytes += envelope.message.payload->bytes;
    if (envelope.stamp.kind != protocol::Stamp::Kind::kScript)
      tally_.add(engine::sending_of(envelope.message), envelope.message);
    // These may come twice. Behind payloads they would be no quicker, and might be dropped.
    const bool quick =
        over_tcp_ && backlog_bytes == 0 && protocol::Agreement::handles(envelope.message);
    send(envelope, quick ? net::Lane::kQuick : net::Lane::kControl);
    any = true;
    // Each peer has one of these at most. If they were stamped together and then written one after
    // another, the last would seem to have had a long way.
    if (!quick) return;
    transport_->flush();
    now_ = monotonic_now();
    // On shared cores a hop mostly waits for one, which the link's figures leave out.
    if (deps_.core_budget.own_core) pacer_.handle_send_time(now_ - envelope.stamp.sent);
  };
  while (pacer_.release(now_, backlog_bytes, others_bytes, hand_over)) prefetch_for_next_envelope();
  if (any) transport_->flush();
  return any;
}

void ProgressEngine::send(protocol::Envelope& envelope, net::Lane for_control) {
  protocol::Message& message = envelope.message;
  net::Lane lane = lane_of(envelope.urgency, for_control);
  const ByteView head = encode(envelope, head_);
  if (!message.payload) return transport_->send(envelope.to, lane, head, {});
  CommDriver* driver = envelope.stamp.has_message() ? drivers_.find(envelope.comm) : nullptr;
  if (over_tcp_ && driver && lane == net::Lane::kBulk) lane = bulk_lane_for(envelope, *driver);
  transport_->send(envelope.to, lane, head, take_body(envelope, driver));
}

net::Body ProgressEngine::take_body(protocol::Envelope& envelope, CommDriver* driver) {
  protocol::Message& message = envelope.message;
  const net::ReleaseToken::Label label{envelope.to, envelope.comm, message.seq,
                                       pacer_.departure_of(envelope.stamp)};
  net::Body body = body_of(std::move(message.payload).downcast<const SharedBlock>());
  body.until_written = {*this, label};
  if (UnacknowledgedSends* unacknowledged = driver ? driver->unacknowledged_sends() : nullptr)
    unacknowledged->add(message, body);
  return body;
}

net::Lane ProgressEngine::bulk_lane_for(const protocol::Envelope& envelope,
                                        const CommDriver& driver) {
  const size_t lanes =
      std::min<size_t>(net::kBulkLanes.size(), driver.connections_for(envelope.message.operation));
  return lanes == 1 ? net::Lane::kBulk : net::kBulkLanes[payloads_spread_[envelope.to]++ % lanes];
}

}  // namespace lc::runtime
