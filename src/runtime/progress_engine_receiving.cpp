// What the progress engine does with the frames and reports that its transport delivers.

#include "base/clock.hpp"
#include "runtime/progress_engine.hpp"

namespace lc::runtime {

namespace {
// Far more than the barrier that opens a communicator can bring one node.
constexpr size_t kMostUnexpected = 4096;
}  // namespace

// The process may have been stopped while it slept in the poll, or just before. A card's payloads
// that one poll finds are handled within microseconds, so they share one reading of the clock.
Time ProgressEngine::time_of_arrival(bool has_payload) {
  if (std::exchange(has_timed_arrival_, true) && has_payload && !over_tcp_) return now_;
  now_ = monotonic_now();
  deps_.watchdog.await_reading(now_);
  return now_;
}

net::Body ProgressEngine::place_body(JobRank from, ByteView head, uint64_t body_bytes) {
  if (!decode(head, incoming_) || !incoming_.stamp.has_message()) return {};
  CommDriver* driver = find(incoming_.comm);
  if (driver == nullptr) {
    // A communicator opens with a barrier, so an unknown one has failed.
    pacer_.handle_arrival(monotonic_now(), from, incoming_.stamp, body_bytes);
    return {};
  }
  return body_of(driver->place(incoming_.message, body_bytes));
}

void ProgressEngine::on_frame(JobRank from, ByteView head, net::Body body) {
  if (!decode(head, incoming_)) return;
  const Time now = time_of_arrival(body.owner != nullptr);
  protocol::Message& message = incoming_.message;
  message.payload = payload_of(std::move(body));
  tally_.add(engine::receiving_of(message));
  pacer_.handle_arrival(now, from, incoming_.stamp, message.payload ? message.payload->bytes : 0);
  if (!incoming_.stamp.has_message()) return;
  const CommId id = incoming_.comm;
  if (CommDriver* driver = find(id)) {
    driver->handle_message(now, from, std::move(message));
  } else if (!message.payload) {
    if (unexpected_.size() == kMostUnexpected) unexpected_.pop_front();
    unexpected_.push_back({id, from, std::move(message)});
  }
  incoming_.message.payload = nullptr;
}

void ProgressEngine::on_withdrawn(JobRank from, ByteView head) {
  if (!decode(head, incoming_) || !incoming_.stamp.has_message()) return;
  pacer_.handle_arrival(monotonic_now(), from, incoming_.stamp, /*payload_bytes=*/1);
  if (CommDriver* driver = find(incoming_.comm))
    driver->handle_withdrawn(from, incoming_.message.seq);
}

void ProgressEngine::on_damaged(JobRank from) {
  for (auto& [id, driver] : drivers_) driver->handle_damage(from);
}

void ProgressEngine::on_stalled(JobRank peer) {
  if (stall_ages_.note_report(monotonic_now(), peer) >= deps_.settings.path_setup)
    deps_.watchdog.report_stalled(peer);
}

}  // namespace lc::runtime
