#include "protocol/commit/straggler_sum.hpp"

#include "protocol/commit/agreement_tree.hpp"

namespace lc::protocol {

StragglerSum::StragglerSum(OpContext& context)
    : context_(context), straggler_(context.operation().plan.straggler) {
  AgreementTree tree(context.layout(), context.self(), context.operation().plan.tree_radix);
  next_ = tree.parent.value_or(straggler_);
  awaited_ = std::move(tree.children);
  std::erase(awaited_, straggler_);
  awaited_.push_back(context.self());
  restart();
}

void StragglerSum::restart() {
  missing_ = awaited_;
  sum_.restart(context_.operation());
}

std::optional<ByteView> StragglerSum::handle_arrival(ByteView partial) {
  return add(context_.self(), partial, context_.layout().ranks_on(context_.self()).size());
}

std::optional<ByteView> StragglerSum::handle_message(NodeId from, const Message& message) {
  const auto* part = std::get_if<ForStraggler>(&message.topic);
  if (!part || part->ranks == 0 || part->ranks >= context_.layout().rank_count())
    return std::nullopt;
  return add(from, message.value(), part->ranks);
}

std::optional<ByteView> StragglerSum::add(NodeId from, ByteView partial, uint32_t ranks) {
  const uint32_t all = context_.layout().rank_count();
  if (context_.self() == straggler_) {
    const bool added = sum_.ranks() + ranks <= all && sum_.add(partial, ranks);
    const bool rounded = added && sum_.ranks() == all && sum_.round(result_);
    return rounded ? std::optional<ByteView>(result_) : std::nullopt;
  }
  const bool whole = std::erase(missing_, from) > 0 && sum_.add(partial, ranks) && missing_.empty();
  if (const auto all_of_them = whole ? sum_.partial() : std::nullopt)
    context_.tell(next_, ForStraggler{sum_.ranks()}, *all_of_them);
  return std::nullopt;
}

}  // namespace lc::protocol
