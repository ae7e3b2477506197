#include "protocol/commit/agreement.hpp"
#include "protocol/core/link_profile.hpp"

#include <utility>

namespace lc::protocol {

namespace {
// If more reports than this are missing, many nodes are late, and straight reports would swamp the
// witnesses.
constexpr size_t kMostLateFollowers = 2;
// Some node is last in every group. One counts as late only if it trails by more than the others'
// own spread, and by more than a busy link can delay a report.
constexpr int kLateFollowerRoundTrips = 4;
// In a deeper tree some leader nearly always has a late follower. Where messages are expensive,
// those straight reports cost the witnesses far more than the hops that they save.
constexpr uint32_t kMostLevelsOnSlowNetwork = 2;

// Returns whether it was not among them yet.
bool add_new(std::vector<NodeId>& nodes, NodeId node) {
  constexpr size_t kUsualMost = 32;
  if (std::ranges::find(nodes, node) != nodes.end()) return false;
  nodes.reserve(kUsualMost);
  nodes.push_back(node);
  return true;
}

}  // namespace

Agreement::Instance::Instance(Seq number, const Operation& op, const ReportTree& place, NodeId self)
    : seq(number), operation(op), tree(place), gathered(op), total(op) {
  missing.reserve(tree.followers.size() + 1);
  missing = tree.followers;
  missing.push_back(self);
}

bool Agreement::handles(const Message& message) {
  const Message::Topic& topic = message.topic;
  return std::holds_alternative<Report>(topic) || std::holds_alternative<GoStraight>(topic) ||
         std::holds_alternative<Vote>(topic) || std::holds_alternative<Commit>(topic);
}

// Returns nothing if nodes disagree on the operation. It then never commits, and a probe finds why.
Agreement::Instance* Agreement::find_instance(Seq seq, const Operation& operation) {
  auto entry = instances_.find(seq);
  if (entry == instances_.end()) {
    const uint32_t radix = operation.plan.tree_radix;
    const ReportTree& tree = report_trees_.try_emplace(radix, layout_, self_, radix).first->second;
    entry = instances_.try_emplace(seq, seq, operation, tree, self_).first;
  }
  return entry->second.operation == operation ? &entry->second : nullptr;
}

void Agreement::report(Time now, Observation seen, Seq seq, const Operation& operation,
                       const Bytes& partial) {
  now_ = now;
  Instance* instance = find_instance(seq, operation);
  if (!instance) return;
  instance->reported = now;
  seen.round_trip = std::exchange(round_trip_, Observation::kUnknown);
  const Report own{self_, static_cast<uint32_t>(layout_.ranks_on(self_).size()),
                   ReportRoute::kToLeader, seen};
  gather(*instance, self_, own, partial);
}

void Agreement::handle_message(Time now, NodeId from, const Message& message) {
  now_ = now;
  Instance* found = find_instance(message.seq, message.operation);
  if (!found) return;
  Instance& instance = *found;
  const bool fits = message.value.size() == instance.operation.small_result_bytes();
  if (const auto* report = std::get_if<Report>(&message.topic)) {
    if (report->route == ReportRoute::kToWitness)
      return sum_as_witness(instance, *report, message.value);
    gather(instance, from, *report, message.value);
  } else if (std::holds_alternative<GoStraight>(message.topic)) {
    instance.go_straight = true;
  } else if (const auto* vote = std::get_if<Vote>(&message.topic)) {
    if (from == layout_.witnesses().front() ? fits : layout_.is_witness(from))
      count_vote(instance, from, *vote, message.value);
  } else if (fits) {
    commit_down(instance, {message.value, std::get<Commit>(message.topic).seen});
  }
}

void Agreement::gather(Instance& instance, NodeId from, Report report, const Bytes& partial) {
  if (report.route == ReportRoute::kUntouched) return send_up(instance, report, partial);
  if (std::erase(instance.missing, from) == 0) return;
  if (instance.sent_up) return send_straight(instance, report, partial);
  if (!instance.gathered.add(partial, report.ranks)) return;
  instance.origin = report.origin;
  instance.gathered_seen.add(now_, report.seen);
  if (instance.missing.empty()) return send_gathered(instance);
  instance.first_gathered = std::min(instance.first_gathered, now_);
  const Duration wait =
      std::max(kLateFollowerRoundTrips * late_threshold_.get(), now_ - instance.first_gathered);
  const bool too_expensive = instance.tree.levels > kMostLevelsOnSlowNetwork &&
                             LinkProfile{late_threshold_.get()}.runs_in_software();
  instance.give_up = instance.missing.size() <= kMostLateFollowers && !too_expensive &&
                             ledger_.mechanisms().allows(Mechanism::kStraightReports)
                         ? now_ + wait
                         : kNever;
}

void Agreement::handle_timeout(Time now) {
  now_ = now;
  for (auto& [seq, instance] : instances_) {
    if (instance.give_up > now) continue;
    ledger_.mechanisms().count(Mechanism::kStraightReports);
    for (const NodeId straggler : instance.missing) {
      if (straggler != self_) tell(straggler, instance, GoStraight{}, {});
    }
    send_gathered(instance);
  }
}

Time Agreement::poll_timeout() const {
  Time earliest = kNever;
  for (const auto& [seq, instance] : instances_) earliest = std::min(earliest, instance.give_up);
  return earliest;
}

void Agreement::send_gathered(Instance& instance) {
  instance.sent_up = true;
  instance.give_up = kNever;
  const Report report{instance.origin, instance.gathered.ranks(), ReportRoute::kToLeader,
                      instance.gathered_seen.at(now_)};
  if (instance.go_straight) return send_straight(instance, report, instance.gathered.partial());
  send_up(instance, report, instance.gathered.partial());
}

void Agreement::send_straight(Instance& instance, Report report, const Bytes& partial) {
  if (instance.tree.leader) send_to_witnesses(instance, report, partial, Urgency::kExpress);
  report.route = ReportRoute::kUntouched;
  send_up(instance, report, partial);
}

void Agreement::send_up(Instance& instance, Report report, const Bytes& partial) {
  if (instance.tree.leader) return tell(*instance.tree.leader, instance, report, partial);
  send_to_witnesses(instance, report, partial, Urgency::kControl);
}

void Agreement::send_to_witnesses(Instance& instance, Report report, const Bytes& partial,
                                  Urgency urgency) {
  report.route = ReportRoute::kToWitness;
  for (const NodeId witness : layout_.witnesses()) {
    if (witness != self_) tell(witness, instance, report, partial, urgency);
  }
  sum_as_witness(instance, report, partial);
}

void Agreement::sum_as_witness(Instance& instance, Report report, const Bytes& partial) {
  if (!layout_.is_witness(self_) || !add_new(instance.origins, report.origin)) return;
  instance.total_seen.add(now_, report.seen);
  if (instance.total.add(partial, report.ranks)) finish_sum(instance);
}

void Agreement::finish_sum(Instance& instance) {
  if (instance.result || instance.total.ranks() != layout_.rank_count()) return;
  std::optional<Bytes> result = instance.total.rounded();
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
  const Vote vote{instance.total_seen.at(now_)};
  const Bytes result = self_ == layout_.witnesses().front() ? *instance.result : Bytes();
  for (const NodeId root : commit_tree_.roots) {
    if (root != self_) tell(root, instance, vote, result);
  }
  if (commit_tree_.is_root()) count_vote(instance, self_, vote, result);
}

void Agreement::count_vote(Instance& instance, NodeId witness, Vote vote, const Bytes& result) {
  if (!add_new(instance.voters, witness)) return;
  // Witnesses have the same result but time things differently, and all nodes must be told the
  // same.
  if (witness == layout_.witnesses().front()) instance.first_vote = {result, vote.seen};
  if (instance.voters.size() == layout_.witnesses().size())
    commit_down(instance, std::move(instance.first_vote));
}

void Agreement::commit_down(Instance& instance, Decision decision) {
  if (instance.decision) return;
  for (const NodeId child : commit_tree_.children)
    tell(child, instance, Commit{decision.seen}, decision.result);
  instance.decision = std::move(decision);
  // The way of the report and the commit together gives a sample of the round trip.
  const uint32_t hops = instance.tree.hops + commit_tree_.hops;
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
