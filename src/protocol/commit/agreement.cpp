#include "protocol/commit/agreement.hpp"

#include <utility>

namespace lc::protocol {

bool Agreement::Tally::add(Time now, NodeId origin, const Report& report, ByteView partial) {
  const auto place = std::ranges::find(missing, origin);
  if (place == missing.end() || !sum.add(partial, report.ranks)) return false;
  missing.erase(place);
  seen.add(now, report.seen);
  return true;
}

bool Agreement::handles(const Message& message) {
  const Message::Topic& topic = message.topic;
  return std::holds_alternative<Report>(topic) || std::holds_alternative<Vote>(topic) ||
         std::holds_alternative<Commit>(topic);
}

// Returns nothing if nodes disagree on the operation. It then never commits, and a probe finds why.
Agreement::Instance* Agreement::find_instance(Seq seq, const Operation& operation) {
  if (const auto entry = instances_.find(seq); entry != instances_.end())
    return entry->second.operation == operation ? &entry->second : nullptr;
  const uint32_t radix = operation.plan.tree_radix;
  const AgreementTree& tree = trees_.try_emplace(radix, layout_, self_, radix).first->second;
  Instance instance{.seq = seq,
                    .operation = operation,
                    .tree = tree,
                    .subtree = {SmallSum(operation), {self_}},
                    .total = {SmallSum(operation)}};
  std::vector<NodeId>& missing = instance.subtree.missing;
  missing.insert(missing.end(), tree.children.begin(), tree.children.end());
  if (layout_.is_witness(self_)) instance.total.missing = tree.roots;
  if (!tree.parent)
    instance.votes_missing.assign(layout_.witnesses().begin(), layout_.witnesses().end());
  return &instances_.emplace(seq, std::move(instance)).first->second;
}

void Agreement::report(Time now, Observation seen, Seq seq, const Operation& operation,
                       const Bytes& partial) {
  now_ = now;
  Instance* instance = find_instance(seq, operation);
  if (!instance) return;
  instance->reported = now;
  seen.round_trip = std::exchange(round_trip_, Observation::kUnknown);
  const auto ranks = static_cast<uint32_t>(layout_.ranks_on(self_).size());
  gather(*instance, self_, {.ranks = ranks, .seen = seen}, partial);
}

void Agreement::handle_message(Time now, NodeId from, const Message& message) {
  now_ = now;
  Instance* found = find_instance(message.seq, message.operation);
  if (!found) return;
  Instance& instance = *found;
  const bool fits = message.value.size() == instance.operation.small_result_bytes();
  if (const auto* vote = std::get_if<Vote>(&message.topic)) {
    if (fits || from != layout_.witnesses().front())
      count_vote(instance, from, *vote, message.value);
  } else if (const auto* commit = std::get_if<Commit>(&message.topic)) {
    if (fits) commit_down(instance, {message.value, commit->seen});
  } else if (const auto& report = std::get<Report>(message.topic);
             report.route == ReportRoute::kToWitness) {
    sum_as_witness(instance, report, message.value);
  } else if (report.route == ReportRoute::kToParent) {
    gather(instance, from, report, message.value);
  } else if (from == instance.tree.parent && !instance.rest && !instance.subtree.missing.empty()) {
    Tally& rest = instance.rest.emplace(SmallSum(instance.operation), std::vector{from});
    rest.add(now, from, report, message.value) ? take_shortcut(instance) : instance.rest.reset();
  }
}

void Agreement::gather(Instance& instance, NodeId from, const Report& report,
                       const Bytes& partial) {
  if (!instance.subtree.add(now_, from, report, partial)) return;
  take_shortcut(instance);
  if (!instance.subtree.missing.empty()) return;
  if (!instance.tree.parent)
    return send_to_witnesses(instance, instance.subtree, Urgency::kControl);
  send_report(*instance.tree.parent, ReportRoute::kToParent, instance, instance.subtree);
}

void Agreement::take_shortcut(Instance& instance) {
  const std::vector<NodeId>& missing = instance.subtree.missing;
  const bool holds_rest = instance.rest || (!instance.tree.parent && !missing.empty());
  if (!holds_rest || missing.size() > 1 || (missing.size() == 1 && missing[0] == self_)) return;
  if (!ledger_.mechanisms().try_use(Mechanism::kStraightReports)) return;
  Tally known = instance.subtree;
  if (const std::optional<Tally> rest = std::exchange(instance.rest, std::nullopt)) {
    if (!known.sum.add(rest->sum.partial(), rest->sum.ranks())) return;
    known.seen.add(now_, rest->seen.at(now_));
  }
  if (!missing.empty()) return send_report(missing[0], ReportRoute::kToChild, instance, known);
  instance.hops_up = 1;
  send_to_witnesses(instance, known, Urgency::kExpress);
}

void Agreement::send_report(NodeId to, ReportRoute route, Instance& instance, const Tally& tally,
                            Urgency urgency) {
  const Report report{instance.tree.root, tally.sum.ranks(), route, tally.seen.at(now_)};
  if (to == self_) return sum_as_witness(instance, report, tally.sum.partial());
  tell(to, instance, report, tally.sum.partial(), urgency);
}

void Agreement::send_to_witnesses(Instance& instance, const Tally& tally, Urgency urgency) {
  for (const NodeId witness : layout_.witnesses()) {
    if (witness != self_) send_report(witness, ReportRoute::kToWitness, instance, tally, urgency);
  }
  if (layout_.is_witness(self_)) send_report(self_, ReportRoute::kToWitness, instance, tally);
}

void Agreement::sum_as_witness(Instance& instance, const Report& report, const Bytes& partial) {
  Tally& total = instance.total;
  if (!total.add(now_, report.root, report, partial)) return;
  if (!total.missing.empty() || total.sum.ranks() != layout_.rank_count()) return;
  std::optional<Bytes> result = total.sum.rounded();
  if (result && instance.operation.call.kind == Kind::kHalo) {
    // The receiver of the mismatched halo block will report the error.
    if (*result != Bytes(result->size())) return;
    result->clear();
  }
  instance.result = std::move(result);
  vote_in_order();
}

void Agreement::vote_in_order() {
  for (auto entry = instances_.find(ledger_.promises().voted + 1); entry != instances_.end();
       entry = instances_.find(entry->first + 1)) {
    Instance& instance = entry->second;
    if (!instance.result || instance.seq > ledger_.promises().acked) return;
    ledger_.record_result(instance.seq, *instance.result);
    if (!ledger_.vote(instance.seq)) return;
    spread_vote(instance);
  }
}

void Agreement::spread_vote(Instance& instance) {
  const Vote vote{instance.total.seen.at(now_)};
  const Bytes result = self_ == layout_.witnesses().front() ? *instance.result : Bytes();
  for (const NodeId root : instance.tree.roots) {
    if (root != self_) tell(root, instance, vote, result);
  }
  count_vote(instance, self_, vote, result);
}

void Agreement::count_vote(Instance& instance, NodeId witness, Vote vote, const Bytes& result) {
  if (std::erase(instance.votes_missing, witness) == 0) return;
  // Witnesses have the same result but time things differently, and all nodes must be told the
  // same.
  if (witness == layout_.witnesses().front()) instance.first_vote = {result, vote.seen};
  if (instance.votes_missing.empty()) commit_down(instance, std::move(instance.first_vote));
}

void Agreement::commit_down(Instance& instance, Decision decision) {
  if (instance.decision) return;
  for (const NodeId child : instance.tree.children)
    tell(child, instance, Commit{decision.seen}, decision.result);
  instance.decision = std::move(decision);
  // The way of the report and the commit together gives a sample of the round trip.
  const uint32_t hops = instance.hops_up + instance.tree.hops;
  if (instance.reported <= now_)
    round_trip_ = std::min(round_trip_, 2 * (now_ - instance.reported) / hops);
}

const Agreement::Decision* Agreement::decision(Seq seq) const {
  const auto entry = instances_.find(seq);
  return entry != instances_.end() && entry->second.decision ? &*entry->second.decision : nullptr;
}

void Agreement::tell(NodeId to, const Instance& instance, Message::Topic topic, const Bytes& value,
                     Urgency urgency) {
  io_.send(to, urgency, {instance.seq, instance.operation, topic, value});
}

}  // namespace lc::protocol
