#include "protocol/recovery/withdrawals.hpp"

#include <iterator>

namespace lc::protocol::recovery {

namespace {

constexpr size_t kKept = 4096;
constexpr CommId kMostShrinks = 1 << 16;

}  // namespace

void Withdrawals::add(CommId failed) {
  if (!failed_.try_emplace(failed, false).second) return;
  oldest_first_.push_back(failed);
  if (oldest_first_.size() <= kKept) return;
  failed_.erase(oldest_first_.front());
  oldest_first_.pop_front();
}

bool Withdrawals::revoke(CommId failed) {
  const auto found = failed_.find(failed);
  if (found == failed_.end()) return true;
  if (found->second) return false;
  failed_.erase(found);
  std::erase(oldest_first_, failed);
  return true;
}

void Withdrawals::note_told(CommId comm) {
  if (covers(comm)) std::prev(failed_.lower_bound(comm))->second = true;
}

bool Withdrawals::covers(CommId comm) const {
  const auto not_before = failed_.lower_bound(comm);
  return not_before != failed_.begin() && comm - std::prev(not_before)->first <= kMostShrinks;
}

}  // namespace lc::protocol::recovery
