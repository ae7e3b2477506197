#include "protocol/flow/rate_meter.hpp"

#include <algorithm>

namespace lc::protocol {

namespace {
constexpr uint32_t kGroupBatches = 12;
// The first ones wait for connections.
constexpr uint32_t kLeastBatches = 4;
}  // namespace

void RateMeter::end_batch(Time now) {
  const float rate = 1.0F * batch_bytes_ / std::max(Duration(1), now - batch_start_).count();
  const size_t newest = batches_ / kGroupBatches % groups_.size();
  Group& group = groups_[newest];
  if (batches_ % kGroupBatches == 0) group = {};
  group = {std::max(group.highest, rate), std::max(group.second, std::min(group.highest, rate))};
  if (++batches_ < kLeastBatches) return;
  recent_ = std::max(group.second, groups_[(newest + groups_.size() - 1) % groups_.size()].second);
  best_ = std::ranges::max(groups_, {}, &Group::second).second;
}

}  // namespace lc::protocol
