// What the progress engine does with the frames and reports that its transport delivers.

#include "base/clock.hpp"
#include "runtime/progress_engine.hpp"

namespace lc::runtime {

namespace {
// Far more than the barrier that opens a communicator can bring one node.
constexpr size_t kMostUnexpected = 4096;
}  // namespace

net::Body ProgressEngine::place_body(JobRank from, ByteView head, uint64_t body_bytes) {
  const std::optional<protocol::Envelope> envelope = protocol::decode_envelope(head);
  if (!envelope || !envelope->stamp.has_message()) return {};
  CommDriver* driver = find(envelope->comm);
  if (driver == nullptr) {
    // A communicator opens with a barrier, so an unknown one has failed.
    pacer_.handle_arrival(monotonic_now(), from, envelope->stamp, body_bytes);
    return {};
  }
  const std::shared_ptr<SharedBlock> block = driver->place(envelope->message, body_bytes);
  return {{block->data, block->bytes}, block, &block->checksum};
}

void ProgressEngine::on_frame(JobRank from, ByteView head, net::Body body) {
  std::optional<protocol::Envelope> envelope = protocol::decode_envelope(head);
  if (!envelope) return;
  const Time now = monotonic_now();
  deps_.watchdog.await_reading(now);
  protocol::Message& message = envelope->message;
  message.payload = std::static_pointer_cast<const SharedBlock>(body.owner);
  tally_.add(engine::receiving_of(message));
  pacer_.handle_arrival(now, from, envelope->stamp, body.bytes.size());
  if (!envelope->stamp.has_message()) return;
  const CommId id = envelope->comm;
  if (CommDriver* driver = find(id)) {
    driver->handle_message(now, from, std::move(message));
  } else if (!message.payload) {
    if (unexpected_.size() == kMostUnexpected) unexpected_.pop_front();
    unexpected_.push_back({id, from, std::move(message)});
  }
}

void ProgressEngine::on_withdrawn(JobRank from, ByteView head) {
  const std::optional<protocol::Envelope> envelope = protocol::decode_envelope(head);
  if (!envelope || !envelope->stamp.has_message()) return;
  pacer_.handle_arrival(monotonic_now(), from, envelope->stamp, /*payload_bytes=*/1);
  if (CommDriver* driver = find(envelope->comm))
    driver->handle_withdrawn(from, envelope->message.seq);
}

void ProgressEngine::on_damaged(JobRank from) {
  for (auto& [id, driver] : drivers_) driver->handle_damage(from);
}

void ProgressEngine::on_stalled(JobRank peer) {
  if (stall_ages_.note_report(monotonic_now(), peer) >= deps_.settings.path_setup)
    deps_.watchdog.report_stalled(peer);
}

}  // namespace lc::runtime
