#include "protocol/commit/straggler_sum.hpp"

#include "protocol/commit/agreement_tree.hpp"

namespace lc::protocol {

StragglerSum::StragglerSum(OpContext& context)
    : context_(context), straggler_(context.operation().plan.straggler), sum_(context.operation()) {
  AgreementTree tree(context.layout(), context.self(), context.operation().plan.tree_radix);
  next_ = tree.parent.value_or(straggler_);
  missing_ = std::move(tree.children);
  std::erase(missing_, straggler_);
  missing_.push_back(context.self());
}

std::optional<Bytes> StragglerSum::handle_arrival(ByteView partial) {
  return add(context_.self(), partial, context_.layout().ranks_on(context_.self()).size());
}

std::optional<Bytes> StragglerSum::handle_message(NodeId from, const Message& message) {
  const auto* part = std::get_if<ForStraggler>(&message.topic);
  if (!part || part->ranks == 0 || part->ranks >= context_.layout().rank_count())
    return std::nullopt;
  return add(from, message.value(), part->ranks);
}

std::optional<Bytes> StragglerSum::add(NodeId from, ByteView partial, uint32_t ranks) {
  const uint32_t all = context_.layout().rank_count();
  if (context_.self() == straggler_) {
    const bool added = sum_.ranks() + ranks <= all && sum_.add(partial, ranks);
    const auto rounded = [&](Bytes result) {
      return sum_.round(result) ? std::optional(result) : std::nullopt;
    };
    return added && sum_.ranks() == all ? rounded({}) : std::nullopt;
  }
  const bool whole = std::erase(missing_, from) > 0 && sum_.add(partial, ranks) && missing_.empty();
  if (const auto all_of_them = whole ? sum_.partial() : std::nullopt)
    context_.tell(next_, ForStraggler{sum_.ranks()}, *all_of_them);
  return std::nullopt;
}

}  // namespace lc::protocol
