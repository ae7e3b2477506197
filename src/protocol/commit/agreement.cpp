#include "protocol/commit/agreement.hpp"

#include <utility>

namespace lc::protocol {

void Agreement::Tally::restart(const Operation& operation, std::span<const NodeId> awaited) {
  sum.restart(operation);
  missing.assign(awaited.begin(), awaited.end());
  seen = {};
}

bool Agreement::Tally::add(Time now, const Part& part) {
  const auto place = std::ranges::find(missing, part.origin);
  if (place == missing.end() || !sum.add(part.partial, part.ranks)) return false;
  *place = missing.back();
  missing.pop_back();
  seen.add(now, part.seen);
  return true;
}

Agreement::Agreement(const Layout& layout, NodeId self, Ledger& ledger, NodeIo& io)
    : layout_(layout),
      self_(self),
      ledger_(ledger),
      io_(io),
      is_witness_(layout.is_witness(self)),
      own_ranks_(layout.ranks_on(self).size()) {
  for (const NodeId witness : layout.witnesses()) witnesses_.push_back(witness);
  spares_.reserve(kPlaces + 1);  // So that forgetting cannot fail.
}

const AgreementTree& Agreement::tree_of(uint32_t radix) {
  return trees_.try_emplace(radix, layout_, self_, radix).first->second;
}

// Returns nothing if nodes disagree on the operation. It then never commits, and a probe finds why.
Agreement::Instance* Agreement::find_or_add(Seq seq, const Operation& operation) {
  if (Instance* known = find(seq)) return known->operation == operation ? known : nullptr;
  if (spares_.empty()) spares_.push_back(std::make_unique<Instance>());
  Instance& instance = *spares_.back();
  if (!instance.tree || instance.operation.plan.tree_radix != operation.plan.tree_radix)
    instance.tree = &tree_of(operation.plan.tree_radix);
  const AgreementTree& tree = *instance.tree;
  instance.seq = seq;
  instance.operation = operation;
  instance.reported = kNever;
  instance.hops_up = tree.hops;
  instance.votes_missing = tree.parent ? 0 : (1U << witnesses_.size()) - 1;
  instance.has_rest = false;
  instance.subtree.restart(operation, tree.children);
  instance.subtree.missing.push_back(self_);
  if (is_witness_) instance.total.restart(operation, tree.roots);
  instances_[seq % kPlaces] = std::move(spares_.back());
  spares_.pop_back();
  return &instance;
}

void Agreement::forget(Seq seq) {
  Instance* instance = find(seq);
  if (!instance) return;
  instance->decision.reset();
  instance->first_vote.reset();
  instance->result.reset();
  spares_.push_back(std::move(instances_[seq % kPlaces]));
}

void Agreement::report(Time now, Observation seen, Seq seq, const Operation& operation,
                       ByteView partial) {
  now_ = now;
  Instance* instance = find_or_add(seq, operation);
  if (!instance) return;
  instance->reported = now;
  seen.round_trip = std::exchange(round_trip_, Observation::kUnknown);
  gather(*instance, {self_, own_ranks_, seen, partial});
}

void Agreement::handle_message(Time now, NodeId from, const Message& message) {
  now_ = now;
  Instance* instance = message.annex ? find_or_add(message.seq, message.operation) : nullptr;
  if (!instance) return;
  if (std::holds_alternative<Report>(message.topic)) return handle_report(*instance, from, message);
  const bool fits = message.value().size() == instance->operation.small_result_bytes();
  if (std::holds_alternative<Vote>(message.topic)) {
    if (fits || from != witnesses_[0]) count_vote(*instance, from, message.annex);
  } else if (fits) {
    commit_down(*instance, message.annex);
  }
}

// ---- Reports ----

void Agreement::handle_report(Instance& instance, NodeId from, const Message& message) {
  const auto& report = std::get<Report>(message.topic);
  const bool to_witness = report.route == ReportRoute::kToWitness;
  const Part part{to_witness ? report.root : from, report.ranks, message.seen(), message.value()};
  if (to_witness) return sum_as_witness(instance, part);
  if (report.route == ReportRoute::kToParent) return gather(instance, part);
  if (from != instance.tree->parent || instance.has_rest || instance.subtree.missing.empty())
    return;
  instance.rest.restart(instance.operation, {&from, 1});
  instance.has_rest = instance.rest.add(now_, part);
  if (instance.has_rest) take_shortcut(instance);
}

void Agreement::gather(Instance& instance, const Part& part) {
  if (!instance.subtree.add(now_, part)) return;
  take_shortcut(instance);
  if (!instance.subtree.missing.empty()) return;
  if (!instance.tree->parent)
    return send_to_witnesses(instance, instance.subtree, Urgency::kControl);
  send_report(*instance.tree->parent, ReportRoute::kToParent, instance, instance.subtree);
}

void Agreement::take_shortcut(Instance& instance) {
  Tally& subtree = instance.subtree;
  const std::vector<NodeId>& missing = subtree.missing;
  const bool holds_rest = instance.has_rest || (!instance.tree->parent && !missing.empty());
  if (!holds_rest || missing.size() > 1 || (missing.size() == 1 && missing[0] == self_)) return;
  if (!ledger_.mechanisms().try_use(Mechanism::kStraightReports)) return;
  Tally* known = &subtree;
  if (Tally& rest = instance.rest; std::exchange(instance.has_rest, false)) {
    const std::optional<ByteView> below = subtree.sum.partial();
    if (!below || !rest.sum.add(*below, subtree.sum.ranks())) return;
    rest.seen.add(now_, subtree.seen.at(now_));
    known = &rest;
  }
  if (!missing.empty()) return send_report(missing[0], ReportRoute::kToChild, instance, *known);
  instance.hops_up = 1;
  send_to_witnesses(instance, *known, Urgency::kExpress);
}

// Null if a faulty peer has spoilt the sum.
Ref<const Annex> Agreement::annex_of(Tally& tally) {
  const std::optional<ByteView> partial = tally.sum.partial();
  return partial ? io_.parts().annex(*partial, tally.seen.at(now_)) : nullptr;
}

void Agreement::send_report(NodeId to, ReportRoute route, const Instance& instance, Tally& tally) {
  if (const Ref<const Annex> annex = annex_of(tally))
    tell(to, instance, Report{instance.tree->root, tally.sum.ranks(), route}, annex);
}

void Agreement::send_to_witnesses(Instance& instance, Tally& tally, Urgency urgency) {
  const Report report{instance.tree->root, tally.sum.ranks(), ReportRoute::kToWitness};
  const Ref<const Annex> annex = annex_of(tally);
  if (!annex) return;
  for (const NodeId witness : witnesses_) {
    if (witness != self_) tell(witness, instance, report, annex, urgency);
  }
  sum_as_witness(instance, {report.root, report.ranks, annex->seen, annex->value});
}

// ---- Votes ----

void Agreement::sum_as_witness(Instance& instance, const Part& part) {
  Tally& total = instance.total;
  if (!is_witness_ || !total.add(now_, part)) return;
  if (!total.missing.empty() || total.sum.ranks() != layout_.rank_count()) return;
  Ref<Annex> result = io_.parts().annex({});
  if (!total.sum.round(result->value)) return;
  if (instance.operation.call.kind == Kind::kHalo) {
    // The receiver of the mismatched halo block will report the error.
    if (std::ranges::count(result->value, std::byte{0}) != std::ssize(result->value)) return;
    result->value.clear();
  }
  instance.result = std::move(result);
  vote_in_order();
}

void Agreement::vote_in_order() {
  for (Seq seq = ledger_.promises().voted + 1; Instance* instance = find(seq); ++seq) {
    if (!instance->result || seq > ledger_.promises().acked) return;
    ledger_.record_result(seq, instance->result->value);
    if (!ledger_.vote(seq)) return;
    spread_vote(*instance);
  }
}

void Agreement::spread_vote(Instance& instance) {
  instance.result->seen = instance.total.seen.at(now_);
  if (self_ != witnesses_[0]) instance.result->value.clear();
  const Ref<const Annex> vote = std::move(instance.result);
  for (const NodeId root : instance.tree->roots) {
    if (root != self_) tell(root, instance, Vote{}, vote);
  }
  count_vote(instance, self_, vote);
}

void Agreement::count_vote(Instance& instance, NodeId witness, const Ref<const Annex>& vote) {
  const uint32_t bit = 1U << (std::ranges::find(witnesses_, witness) - witnesses_.begin());
  if ((instance.votes_missing & bit) == 0) return;
  instance.votes_missing &= ~bit;
  // Witnesses have the same result but time things differently, and all nodes must be told the
  // same.
  if (witness == witnesses_[0]) instance.first_vote = vote;
  if (instance.votes_missing == 0) commit_down(instance, std::move(instance.first_vote));
}

void Agreement::commit_down(Instance& instance, Ref<const Annex> decision) {
  if (instance.decision) return;
  for (const NodeId child : instance.tree->children) tell(child, instance, Commit{}, decision);
  instance.decision = std::move(decision);
  // The way of the report and the commit together gives a sample of the round trip.
  const uint32_t hops = instance.hops_up + instance.tree->hops;
  if (instance.reported <= now_)
    round_trip_ = std::min(round_trip_, 2 * (now_ - instance.reported) / hops);
}

void Agreement::tell(NodeId to, const Instance& instance, const Message::Topic& topic,
                     const Ref<const Annex>& annex, Urgency urgency) {
  io_.send(to, urgency, {instance.seq, instance.operation, topic, nullptr, annex, nullptr});
}

}  // namespace lc::protocol
