#include "protocol/recovery/withdrawals.hpp"

#include <iterator>

namespace lc::protocol::recovery {

namespace {

constexpr size_t kKept = 4096;
constexpr CommId kMostShrinks = 1 << 16;

}  // namespace

Withdrawals::Entry& Withdrawals::entry_of(CommId failed) {
  const auto [entry, is_new] = failed_.try_emplace(failed);
  if (is_new) oldest_first_.push_back(failed);
  if (oldest_first_.size() > kKept && is_new) {
    failed_.erase(oldest_first_.front());
    oldest_first_.pop_front();
  }
  return entry->second;
}

void Withdrawals::add_tacit(CommId failed, Time due_at) {
  Entry& entry = entry_of(failed);
  entry.due_at = std::min(entry.due_at, due_at);
}

bool Withdrawals::is_tacit(CommId comm) const {
  return std::prev(failed_.lower_bound(comm))->second.due_at != Time::min();
}

bool Withdrawals::is_told(CommId comm) const {
  return covers(comm) && std::prev(failed_.lower_bound(comm))->second.is_told;
}

bool Withdrawals::revoke(CommId failed) {
  const auto found = failed_.find(failed);
  if (found == failed_.end()) return true;
  if (found->second.is_told) return false;
  failed_.erase(found);
  std::erase(oldest_first_, failed);
  return true;
}

bool Withdrawals::tell(CommId comm, Time now) {
  Entry& entry = std::prev(failed_.lower_bound(comm))->second;
  entry.is_told = now >= entry.due_at;
  return entry.is_told;
}

bool Withdrawals::covers(CommId comm) const {
  const auto not_before = failed_.lower_bound(comm);
  return not_before != failed_.begin() && comm - std::prev(not_before)->first <= kMostShrinks;
}

}  // namespace lc::protocol::recovery
