#include "protocol/commit/pairwise_agreement.hpp"

namespace lc::protocol {

namespace {

constexpr uint32_t kFirstWitness = 1;

uint32_t witnesses_in(const Layout& layout, NodeRange nodes) {
  uint32_t bits = 0;
  for (size_t i = 0; i < layout.witnesses().size(); ++i) {
    if (nodes.contains(layout.witnesses()[i])) bits |= 1U << i;
  }
  return bits;
}

}  // namespace

std::vector<PairwiseRound> pairwise_rounds(const Layout& layout, NodeId self) {
  std::vector<PairwiseRound> rounds;
  for (NodeRange here = layout.all_nodes(); here.size() > 1;) {
    NodeRange there{here.first + here.size() / 2, here.end};
    here.end = there.first;
    if (there.contains(self)) std::swap(here, there);

    const uint32_t place = self - here.first;
    PairwiseRound round{.source = there.first + place % there.size(),
                        .ranks_there = layout.ranks_in(there),
                        .witnesses_here = witnesses_in(layout, here),
                        .witnesses_there = witnesses_in(layout, there)};
    for (NodeId target = there.first + place; target < there.end; target += here.size())
      round.targets.push_back(target);
    rounds.insert(rounds.begin(), std::move(round));
  }
  return rounds;
}

PairwiseAgreement::PairwiseAgreement(const OpContext& context,
                                     std::span<const PairwiseRound> rounds)
    : context_(context), rounds_(rounds), heard_(rounds.size()), sum_(context.operation()) {}

size_t PairwiseAgreement::round_of(NodeId source) const {
  return std::ranges::find(rounds_, source, &PairwiseRound::source) - rounds_.begin();
}

void PairwiseAgreement::report(Time now, const Observation& seen, const Bytes& partial) {
  if (!sum_.add(partial, context_.layout().ranks_on(context_.self()).size())) return;
  seen_.add(now, seen);
  run_rounds(now);
}

void PairwiseAgreement::handle_report(Time now, NodeId from, const PairReport& report,
                                      const Bytes& partial) {
  const size_t round = round_of(from);
  if (round == rounds_.size() || heard_[round]) return;
  heard_[round].emplace(partial).seen.add(now, report.seen);
  if (sum_.ranks() > 0) run_rounds(now);
}

void PairwiseAgreement::run_rounds(Time now) {
  for (; rounds_added_ < rounds_.size(); ++rounds_added_) {
    const PairwiseRound& round = rounds_[rounds_added_];
    if (rounds_sent_ == rounds_added_) {
      for (const NodeId target : round.targets)
        context_.tell(target, PairReport{seen_.at(now)}, sum_.partial());
      ++rounds_sent_;
    }
    const std::optional<Heard>& heard = heard_[rounds_added_];
    if (!heard || !sum_.add(heard->partial, round.ranks_there)) return;
    seen_.add(now, heard->seen.at(now));
  }
}

void PairwiseAgreement::vote(Time now) {
  const NodeId self = context_.self();
  add_votes(witnesses_in(context_.layout(), {self, self + 1}), seen_.at(now));
}

void PairwiseAgreement::handle_votes(NodeId from, const PairVotes& votes) {
  const size_t round = round_of(from);
  if (round < rounds_.size()) add_votes(rounds_[round].witnesses_there, votes.seen);
}

// A half that holds no witness sends no votes.
void PairwiseAgreement::add_votes(uint32_t voters, const Observation& seen) {
  if ((voters & ~voters_ & kFirstWitness) != 0) first_witness_saw_ = seen;
  voters_ |= voters;
  for (; vote_rounds_sent_ < rounds_.size(); ++vote_rounds_sent_) {
    const PairwiseRound& round = rounds_[vote_rounds_sent_];
    if ((round.witnesses_here & ~voters_) != 0) return;
    if (round.witnesses_here == 0) continue;
    for (const NodeId target : round.targets) context_.tell(target, PairVotes{first_witness_saw_});
  }
}

bool PairwiseAgreement::has_all_votes() const {
  return voters_ == witnesses_in(context_.layout(), context_.layout().all_nodes());
}

}  // namespace lc::protocol
