#include "runtime/unacknowledged_sends.hpp"

#include <utility>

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
  std::shared_ptr<const void> owner;
};

bool UnacknowledgedSends::add(const protocol::Message& message, net::Body& body) {
  const auto send = std::make_shared<Send>();
  ++counts_[message.seq];
  publish();
  send->all = shared_from_this();
  send->seq = message.seq;
  send->owner = std::exchange(body.owner, send);
  return message.seq > counts_.begin()->first + kMostOperationsKept;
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
