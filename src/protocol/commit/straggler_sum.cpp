#include "protocol/commit/straggler_sum.hpp"

#include "protocol/commit/report_tree.hpp"

namespace lc::protocol {

StragglerSum::StragglerSum(Channel& channel)
    : channel_(channel), straggler_(channel.operation().plan.straggler), sum_(channel.operation()) {
  ReportTree tree(channel.layout(), channel.self(), channel.operation().plan.tree_radix);
  next_ = tree.leader.value_or(straggler_);
  missing_ = std::move(tree.followers);
  std::erase(missing_, straggler_);
  missing_.push_back(channel.self());
}

std::optional<Bytes> StragglerSum::handle_arrival(ByteView partial) {
  return add(channel_.self(), partial, channel_.layout().ranks_on(channel_.self()).size());
}

std::optional<Bytes> StragglerSum::handle_message(NodeId from, const Message& message) {
  const auto* part = std::get_if<ForStraggler>(&message.topic);
  if (!part || part->ranks == 0 || part->ranks >= channel_.layout().rank_count())
    return std::nullopt;
  return add(from, message.value, part->ranks);
}

std::optional<Bytes> StragglerSum::add(NodeId from, ByteView partial, uint32_t ranks) {
  const uint32_t all = channel_.layout().rank_count();
  if (channel_.self() == straggler_) {
    const bool added = sum_.ranks() + ranks <= all && sum_.add(partial, ranks);
    return added && sum_.ranks() == all ? sum_.rounded() : std::nullopt;
  }
  if (std::erase(missing_, from) > 0 && sum_.add(partial, ranks) && missing_.empty())
    channel_.tell(next_, ForStraggler{sum_.ranks()}, sum_.partial());
  return std::nullopt;
}

}  // namespace lc::protocol
