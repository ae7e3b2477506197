#include "script/writer.hpp"

#include "base/check.hpp"

namespace lc::script {

namespace {

constexpr size_t kMostNeedsOfShortEnd = 32;

// `pool` must have room, so that earlier spans stay valid.
template <typename Item>
std::span<const Item> append(std::vector<Item>& pool, const std::vector<Item>& items) {
  LC_CHECK(pool.size() + items.size() <= pool.capacity());
  pool.insert(pool.end(), items.begin(), items.end());
  return std::span(pool).last(items.size());
}

Votes vote_of(const protocol::Layout& layout, NodeId node) {
  LC_CHECK(layout.is_witness(node));
  return 1U << (std::ranges::find(layout.witnesses(), node) - layout.witnesses().begin());
}

}  // namespace

Votes all_votes(const protocol::Layout& layout) { return (1U << layout.witnesses().size()) - 1; }

RowId Writer::expect(Action action, Step step, const Expected& message, Guard guard) {
  const Row row{.label = label_of(message.origin, step),
                .action = action,
                .votes = message.votes,
                .ranks = message.ranks,
                .from = message.from,
                .senders = message.senders,
                .or_from = message.or_from,
                .guard = guard};
  LC_CHECK(row.is_message() && (row.from != self_ || row.senders > 1));
  LC_CHECK(row.from + row.senders <= layout_.node_count());
  LC_CHECK(!row.yields_result() || row.ranks == layout_.rank_count());
  drafts_.push_back({row});
  return drafts_.size() - 1;
}

RowId Writer::add(Action action, Step step, std::vector<RowId> needs, QueueId queue, Guard guard) {
  const RowId id = drafts_.size();
  Row row{.label = label_of(step.origin.value_or(self_), step),
          .action = action,
          .queue = queue,
          .guard = guard,
          .needs = needs};
  LC_CHECK(!row.is_message() && queue <= layout_.ranks_on(self_).size());
  LC_CHECK(row.reads_inputs() || action == Action::kSignal || !needs.empty());
  for (const RowId need : needs) {
    LC_CHECK(need < id);
    std::vector<RowId>& followers = drafts_[need].followers;
    LC_CHECK(followers.empty() || followers.back() != id);
    followers.push_back(id);
    row.votes |= drafts_[need].row.votes;
  }
  if (action == Action::kVote) row.votes |= vote_of(layout_, self_);
  row.ranks = count_ranks(row);
  // A stand-in has the rest from the node that is out.
  if (action == Action::kRound && guard.own.is_out) row.ranks = layout_.rank_count();
  const bool has_result =
      row.yields_result() || action == Action::kVote || action == Action::kCommit;
  LC_CHECK(has_result ? row.ranks == layout_.rank_count() : row.ranks <= layout_.rank_count());
  row.needs = {};
  drafts_.push_back({row, std::move(needs)});
  return id;
}

RowId Writer::give(Action action, Step step, QueueId queue, uint32_t ranks) {
  const RowId id = add(Action::kFold, step, {}, queue);
  Row& row = drafts_[id].row;
  LC_CHECK(ranks >= row.ranks && (action == Action::kRound) == (ranks == layout_.rank_count()));
  row.action = action;
  row.ranks = ranks;
  return id;
}

uint32_t Writer::count_ranks(const Row& row) const {
  if (row.forwards()) return drafts_[row.needs.front()].row.ranks;
  if (!row.reduces()) return 0;
  uint32_t ranks = row.reads_inputs() ? layout_.ranks_on(self_).size() : 0;
  for (const RowId need : row.needs) {
    // Such a message only takes the place of another.
    if (!drafts_[need].row.guard.other.is_out) ranks += drafts_[need].row.ranks;
  }
  return ranks;
}

RowId Writer::add_decision(Step step, uint16_t member, RowId summons) {
  summons_ = summons;
  drafts_.push_back(
      {{.label = label_of(*step.origin, step), .action = Action::kDecide, .ranks = member}});
  return drafts_.size() - 1;
}

RowId Writer::pass(RowId row, QueueId queue) {
  const RowId id = add(Action::kPass, {}, {row}, queue);
  drafts_[id].row.label = drafts_[row].row.label;
  return id;
}

void Writer::commit(Step step, std::vector<RowId> needs, uint8_t hops) {
  const RowId id = add(Action::kCommit, step, std::move(needs));
  drafts_[id].row.hops = hops;
}

void Writer::send(RowId row, NodeId to, Urgency urgency, Guard guard) {
  LC_CHECK(to != self_ && to < layout_.node_count());
  drafts_.at(row).sends.push_back({to, urgency});
  if (!guard.is_empty() || !drafts_[row].send_guards.empty()) {
    drafts_[row].send_guards.resize(drafts_[row].sends.size());
    drafts_[row].send_guards.back() = guard;
  }
}

std::vector<RowId> Writer::loose_ends() const {
  std::vector<RowId> ends;
  for (RowId id = 0; id < drafts_.size(); ++id) {
    if (drafts_[id].followers.empty()) ends.push_back(id);
  }
  return ends;
}

// A node acknowledges once, votes once if it is a witness, and ends with its commit.
void Writer::check_agreement() const {
  const auto count = [&](Action action) {
    return std::ranges::count(drafts_, action, [](const Draft& draft) { return draft.row.action; });
  };
  if (topic_ != Topic::kAgreement)
    return LC_CHECK(count(Action::kReport) + count(Action::kVote) + count(Action::kCommit) == 0);
  LC_CHECK(count(Action::kReport) == 1 && count(Action::kFold) == 0);
  LC_CHECK(drafts_[kReportRow].row.action == Action::kReport);
  LC_CHECK(count(Action::kVote) == (layout_.is_witness(self_) ? 1 : 0));
  LC_CHECK(count(Action::kCommit) == 1 && drafts_.back().row.action == Action::kCommit);
  LC_CHECK(drafts_.back().row.votes == all_votes(layout_));
}

Script Writer::finish() && {
  LC_CHECK(loose_ends().size() == 1);
  check_agreement();
  size_t links = 0;
  size_t sends = 0;
  size_t send_guards = 0;
  for (const Draft& draft : drafts_) {
    links += draft.needs.size() + draft.followers.size();
    sends += draft.sends.size();
    send_guards += draft.send_guards.size();
  }
  Script script;
  script.links_.reserve(links);
  script.sends_.reserve(sends);
  script.send_guards_.reserve(send_guards);
  script.queues_.resize(1);
  script.summons_ = summons_;
  std::ranges::stable_sort(signs_, {}, [&](RowId id) { return row(id).from; });
  script.signs_ = std::move(signs_);
  for (RowId id = 0; id < drafts_.size(); ++id) {
    const Draft& draft = drafts_[id];
    Row& row = script.rows_.emplace_back(draft.row);
    row.needs = append(script.links_, draft.needs);
    row.followers = append(script.links_, draft.followers);
    row.sends = append(script.sends_, draft.sends);
    row.send_guards = append(script.send_guards_, draft.send_guards);
    if (row.action == Action::kNotice || row.action == Action::kDecide)
      LC_CHECK(id == script.notice_count_++);
    script.votes_ |= row.action == Action::kVote;
    if (row.queue >= script.queues_.size()) script.queues_.resize(row.queue + 1);
    (row.is_message() ? script.messages_ : script.queues_[row.queue]).push_back(id);
  }
  const auto is_plain_fold = [&](RowId id) {
    return script.rows_[id].action == Action::kFold && script.rows_[id].needs.empty();
  };
  for (const std::vector<RowId>& queue : script.queues_)
    script.fold_counts_.push_back(std::ranges::find_if_not(queue, is_plain_fold) - queue.begin());
  script.has_long_end_ = topic_ == Topic::kPieces && script.rows_.back().queue == kCommonQueue &&
                         script.rows_.back().needs.size() > kMostNeedsOfShortEnd;
  index_messages(script);
  return script;
}

void Writer::index_messages(Script& script) {
  std::ranges::sort(script.messages_, {}, [&](RowId id) { return script.rows_[id].label; });
  auto& places = script.places_;
  places.assign(std::bit_ceil(2 * script.messages_.size()), {{}, Script::kNoRow});
  for (const RowId id : script.messages_) {
    const Label label = script.rows_[id].label;
    size_t at = Script::hash_of(label) % places.size();
    for (; places[at].second != Script::kNoRow; at = (at + 1) % places.size())
      LC_CHECK(places[at].first != label);
    places[at] = {label, id};
  }
}

}  // namespace lc::script
