#include "runtime/unacknowledged_sends.hpp"

#include <utility>

namespace lc::runtime {

namespace {
// More operations than a step usually has. Each may hold a few copies of its vector.
constexpr Seq kMostOperationsKept = 4;
}  // namespace

struct UnacknowledgedSends::Send : Counted {
  Send() = default;
  Send(const Send&) = delete;
  ~Send() {
    if (all) all->remove(seq);
  }

  std::shared_ptr<UnacknowledgedSends> all;
  Seq seq = 0;
  Owner owner;
};

void UnacknowledgedSends::add(const protocol::Message& message, net::Body& body) {
  const auto send = make_ref<Send>();
  ++counts_[message.seq];
  publish();
  send->all = shared_from_this();
  send->seq = message.seq;
  send->owner = std::exchange(body.owner, send);
}

bool UnacknowledgedSends::poll_request() {
  const Seq committed = group_->memory->ledger().committed();
  return is_overdue(engine_) && std::exchange(committed_at_request_, committed) != committed;
}

void UnacknowledgedSends::wake_overdue_stripes() const {
  for (uint32_t engine = 1; engine < group_->info.engines; ++engine) {
    if (is_overdue(engine)) group_->memory->wake_engine(engine);
  }
}

bool UnacknowledgedSends::is_overdue(uint32_t engine) const {
  const shm::SharedHeader& header = group_->memory->header();
  const Seq oldest = header.oldest_unacknowledged[engine].load();
  return oldest > 0 && header.ledger.committed() >= oldest + kMostOperationsKept;
}

void UnacknowledgedSends::remove(Seq seq) {
  const auto entry = counts_.find(seq);
  if (--entry->second > 0) return;
  counts_.erase(entry);
  publish();
}

void UnacknowledgedSends::publish() {
  std::atomic<Seq>& published = group_->memory->header().oldest_unacknowledged[engine_];
  const Seq oldest = counts_.empty() ? 0 : counts_.begin()->first;
  if (published.load() != oldest) published.store(oldest);
}

}  // namespace lc::runtime
