#include "protocol/commit/agreement.hpp"

#include <utility>

namespace lc::protocol {

namespace {
// With more missing, the lateness is general, and their reports would swamp the witnesses.
constexpr size_t kMostStragglers = 2;
// Somebody is last in every group. A straggler is later than the rest by more than their own
// spread, and by more than busy links make a report wait.
constexpr int kStragglerRoundTrips = 4;
// A deeper tree has so many leaders that some always have stragglers. Where messages are dear,
// those reports cost the witnesses far more than the hops that they save.
constexpr uint32_t kMostLevelsWithDearStragglers = 2;

// With fewer, all are witnesses, and each report and vote takes one hop. With more, n log n
// messages are too many for the one machine on which such nodes usually are.
constexpr uint32_t kFewestPairwiseNodes = 4;
constexpr uint32_t kMostPairwiseNodes = 16;

// A piece this long takes longer to send than a report takes to receive, on any network.
constexpr uint64_t kSpreadingPieceBytes = 16 * kKiB;

// The nodes get a vector's last piece one after another, so a leader can take twice as many of
// their reports without falling behind, and the last report has a level less to climb.
uint32_t report_radix(const Operation& operation) {
  const uint64_t piece_bytes = operation.piece(0).count * operation.element_bytes();
  return operation.plan.tree_radix * (piece_bytes >= kSpreadingPieceBytes ? 2 : 1);
}

}  // namespace

Agreement::Wave::Wave(Seq number, const Operation& op, const ReportTree& place)
    : seq(number), operation(op), tree(place), missing(place.followers), gathered(op), tally(op) {}

bool Agreement::handles(const Message& message) {
  const Message::Topic& topic = message.topic;
  return std::holds_alternative<Report>(topic) || std::holds_alternative<GoStraight>(topic) ||
         std::holds_alternative<Vote>(topic) || std::holds_alternative<Commit>(topic) ||
         std::holds_alternative<PairReport>(topic) || std::holds_alternative<PairVotes>(topic);
}

// Returns nothing if nodes disagree on the operation. It then never commits, and a probe finds why.
Agreement::Wave* Agreement::find_wave(Seq seq, const Operation& operation) {
  const uint32_t radix = report_radix(operation);
  const ReportTree& tree = report_trees_.try_emplace(radix, layout_, self_, radix).first->second;
  const auto [entry, added] = waves_.try_emplace(seq, seq, operation, tree);
  if (added) entry->second.missing.push_back(self_);
  return entry->second.operation == operation ? &entry->second : nullptr;
}

void Agreement::report(Time now, Observation seen, Seq seq, const Operation& operation,
                       const Bytes& partial) {
  now_ = now;
  Wave* wave = find_wave(seq, operation);
  if (!wave) return;
  wave->reported = now;
  seen.round_trip = std::exchange(round_trip_, Observation::kUnknown);
  if (goes_pairwise_[seq % kWindow]) {
    pairwise(*wave).report(now, seen, partial);
    return advance_pairwise(*wave);
  }
  const Report own{self_, static_cast<uint32_t>(layout_.ranks_on(self_).size()), Route::kToLeader,
                   seen};
  gather(*wave, self_, own, partial);
}

void Agreement::handle_message(Time now, NodeId from, const Message& message) {
  now_ = now;
  Wave* found = find_wave(message.seq, message.operation);
  if (!found) return;
  Wave& wave = *found;
  const bool fits = message.value.size() == wave.operation.small_result_bytes();
  if (const auto* report = std::get_if<Report>(&message.topic)) {
    if (report->route == Route::kToWitness) return tally(wave, *report, message.value);
    gather(wave, from, *report, message.value);
  } else if (std::holds_alternative<GoStraight>(message.topic)) {
    wave.go_straight = true;
  } else if (const auto* vote = std::get_if<Vote>(&message.topic)) {
    if (from == layout_.witnesses().front() ? fits : layout_.is_witness(from))
      count_vote(wave, from, *vote, message.value);
  } else if (const auto* half = std::get_if<PairReport>(&message.topic)) {
    pairwise(wave).handle_report(now, from, *half, message.value);
    advance_pairwise(wave);
  } else if (const auto* votes = std::get_if<PairVotes>(&message.topic)) {
    pairwise(wave).handle_votes(from, *votes);
    advance_pairwise(wave);
  } else if (fits) {
    commit_down(wave, {message.value, std::get<Commit>(message.topic).seen});
  }
}

void Agreement::gather(Wave& wave, NodeId from, Report report, const Bytes& partial) {
  if (report.route == Route::kUntouched) return send_up(wave, report, partial);
  if (std::erase(wave.missing, from) == 0) return;
  if (wave.sent_up) return send_straight(wave, report, partial);
  if (!wave.gathered.add(partial, report.ranks)) return;
  wave.origin = report.origin;
  wave.gathered_seen.add(now_, report.seen);
  if (wave.missing.empty()) return send_gathered(wave);
  wave.first_gathered = std::min(wave.first_gathered, now_);
  const Duration wait =
      std::max(kStragglerRoundTrips * patience_.get(), now_ - wave.first_gathered);
  const bool too_dear =
      wave.tree.levels > kMostLevelsWithDearStragglers && patience_.get() > kLongRoundTrip;
  wave.give_up = wave.missing.size() <= kMostStragglers && !too_dear ? now_ + wait : kNever;
}

void Agreement::handle_timeout(Time now) {
  now_ = now;
  for (auto& [seq, wave] : waves_) {
    if (wave.give_up > now) continue;
    for (const NodeId straggler : wave.missing) {
      if (straggler != self_) tell(straggler, wave, GoStraight{}, {});
    }
    send_gathered(wave);
  }
}

Time Agreement::poll_timeout() const {
  Time earliest = kNever;
  for (const auto& [seq, wave] : waves_) earliest = std::min(earliest, wave.give_up);
  return earliest;
}

void Agreement::send_gathered(Wave& wave) {
  wave.sent_up = true;
  wave.give_up = kNever;
  const Report report{wave.origin, wave.gathered.ranks(), Route::kToLeader,
                      wave.gathered_seen.at(now_)};
  if (wave.go_straight) return send_straight(wave, report, wave.gathered.partial());
  send_up(wave, report, wave.gathered.partial());
}

void Agreement::send_straight(Wave& wave, Report report, const Bytes& partial) {
  if (wave.tree.leader) send_to_witnesses(wave, report, partial, Urgency::kExpress);
  report.route = Route::kUntouched;
  send_up(wave, report, partial);
}

void Agreement::send_up(Wave& wave, Report report, const Bytes& partial) {
  if (wave.tree.leader) return tell(*wave.tree.leader, wave, report, partial);
  send_to_witnesses(wave, report, partial, Urgency::kControl);
}

void Agreement::send_to_witnesses(Wave& wave, Report report, const Bytes& partial,
                                  Urgency urgency) {
  report.route = Route::kToWitness;
  for (const NodeId witness : layout_.witnesses()) {
    if (witness != self_) tell(witness, wave, report, partial, urgency);
  }
  tally(wave, report, partial);
}

void Agreement::tally(Wave& wave, Report report, const Bytes& partial) {
  if (!layout_.is_witness(self_) || !wave.origins.insert(report.origin).second) return;
  wave.tally_seen.add(now_, report.seen);
  if (wave.tally.add(partial, report.ranks)) finish_sum(wave, wave.tally);
}

void Agreement::finish_sum(Wave& wave, const SmallSum& total) {
  if (wave.result || total.ranks() != layout_.rank_count()) return;
  std::optional<Bytes> result = total.rounded();
  if (result && wave.operation.call.kind == Kind::kHalo) {
    if (*result != Bytes(result->size())) return;  // The block's receiver will complain.
    result->clear();
  }
  wave.result = std::move(result);
  if (layout_.is_witness(self_)) vote_in_order();
}

void Agreement::vote_in_order() {
  for (auto entry = waves_.find(ledger_.promises().voted + 1); entry != waves_.end();
       entry = waves_.find(entry->first + 1)) {
    Wave& wave = entry->second;
    if (!wave.result || wave.seq > ledger_.promises().acked) return;
    ledger_.record_result(wave.seq, *wave.result);
    if (!ledger_.vote(wave.seq)) return;
    spread_vote(wave);
  }
}

void Agreement::spread_vote(Wave& wave) {
  if (goes_pairwise_[wave.seq % kWindow]) {
    pairwise(wave).vote(now_);
    return advance_pairwise(wave);
  }
  const Vote vote{wave.tally_seen.at(now_)};
  const Bytes result = self_ == layout_.witnesses().front() ? *wave.result : Bytes();
  for (const NodeId root : commit_tree_.roots) {
    if (root != self_) tell(root, wave, vote, result);
  }
  if (commit_tree_.is_root()) count_vote(wave, self_, vote, result);
}

void Agreement::count_vote(Wave& wave, NodeId witness, Vote vote, const Bytes& result) {
  if (!wave.voters.insert(witness).second) return;
  // Witnesses have the same result but time things differently, and all nodes must be told the
  // same.
  if (witness == layout_.witnesses().front()) wave.first_vote = {result, vote.seen};
  if (wave.voters.size() == layout_.witnesses().size())
    commit_down(wave, std::move(wave.first_vote));
}

void Agreement::commit_down(Wave& wave, Decision decision) {
  if (wave.decision) return;
  for (const NodeId child : commit_tree_.children)
    tell(child, wave, Commit{decision.seen}, decision.result);
  decide(wave, std::move(decision), wave.tree.hops + commit_tree_.hops);
}

PairwiseAgreement& Agreement::pairwise(Wave& wave) {
  if (rounds_.empty()) rounds_ = pairwise_rounds(layout_, self_);
  if (!wave.pairwise)
    wave.pairwise.emplace(Channel(layout_, self_, host_, wave.seq, wave.operation), rounds_);
  return *wave.pairwise;
}

void Agreement::advance_pairwise(Wave& wave) {
  const PairwiseAgreement& passes = pairwise(wave);
  finish_sum(wave, passes.sum());
  if (wave.result && passes.has_all_votes() && !wave.decision)
    decide(wave, {*wave.result, passes.first_witness_saw()}, 2 * rounds_.size());
}

// The report had to make `hops` to come back.
void Agreement::decide(Wave& wave, Decision decision, uint32_t hops) {
  wave.decision = std::move(decision);
  if (wave.reported <= now_) round_trip_ = std::min(round_trip_, 2 * (now_ - wave.reported) / hops);
}

void Agreement::forget(Seq seq) {
  const Decision* decided = decision(seq);
  goes_pairwise_[seq % kWindow] = decided && decided->seen.sends_are_dear != 0 &&
                                  layout_.node_count() >= kFewestPairwiseNodes &&
                                  layout_.node_count() <= kMostPairwiseNodes;
  waves_.erase(seq);
}

const Agreement::Decision* Agreement::decision(Seq seq) const {
  const auto entry = waves_.find(seq);
  return entry != waves_.end() && entry->second.decision ? &*entry->second.decision : nullptr;
}

void Agreement::tell(NodeId to, const Wave& wave, Message::Topic topic, const Bytes& value,
                     Urgency urgency) {
  host_.send(to, urgency, {wave.seq, wave.operation, topic, value});
}

}  // namespace lc::protocol
