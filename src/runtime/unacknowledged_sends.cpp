#include "runtime/unacknowledged_sends.hpp"

#include "runtime/arena.hpp"

namespace lc::runtime {

namespace {
// More operations than a step usually has. Each may hold a few copies of its vector.
constexpr Seq kMostOperationsKept = 4;
}  // namespace

struct UnacknowledgedSends::Send {
  Send() = default;
  Send(const Send&) = delete;
  ~Send() {
    if (all) all->remove(seq);
  }

  std::shared_ptr<UnacknowledgedSends> all;
  Seq seq = 0;
  net::Body kept;
};

bool UnacknowledgedSends::add(const protocol::Message& message, net::Body& body) {
  const auto send = std::make_shared<Send>();
  ++counts_[message.seq];
  publish();
  send->all = shared_from_this();
  send->seq = message.seq;
  send->kept.owner = std::exchange(body.owner, send);
  if (!swaps_users_buffer(message))
    return message.seq > counts_.begin()->first + kMostOperationsKept;
  // The schedule ends only once such a payload has left, and then the buffer is the user's again.
  send->kept.until_written = std::move(body.until_written);
  return true;
}

// Any other input is known to have arrived once its result has.
bool UnacknowledgedSends::swaps_users_buffer(const protocol::Message& message) const {
  if (SharedBlock::of(message.payload).address.area != shm::Address::kHeap) return false;
  const protocol::Routing* routing = group_->info.algorithm.routing_of(message.operation.call);
  return routing &&
         routing->swaps_inputs(group_->layout().node_count(), message.operation.piece_count());
}

void UnacknowledgedSends::remove(Seq seq) {
  const auto entry = counts_.find(seq);
  if (--entry->second > 0) return;
  counts_.erase(entry);
  publish();
}

void UnacknowledgedSends::publish() {
  std::atomic<Seq>& published = group_->memory->header().oldest_unacknowledged;
  const Seq oldest = counts_.empty() ? 0 : counts_.begin()->first;
  if (published.load() != oldest) published.store(oldest);
}

}  // namespace lc::runtime
