#include "protocol/commit/absence_query.hpp"

#include <utility>

#include "base/wire.hpp"

namespace lc::protocol {

namespace {
constexpr uint32_t kRadix = 16;
constexpr size_t kMostNamed = 8192;  // As many ranks as fit in one message.
}  // namespace

Complaint deadline_missed(std::vector<Rank> absent) {
  std::ranges::sort(absent);
  return {LC_CAUSE_DEADLINE, std::move(absent), "they had not arrived by the deadline"};
}

bool AbsenceQuery::handles(const Message& message) {
  return std::holds_alternative<Overdue>(message.topic) ||
         std::holds_alternative<Absent>(message.topic);
}

NodeId AbsenceQuery::parent() const { return (self_ - 1) / kRadix; }

NodeRange AbsenceQuery::children() const {
  return NodeRange{self_ * kRadix + 1, (self_ + 1) * kRadix + 1} & layout_.all_nodes();
}

// Returns null for a status query that a newer one has replaced.
AbsenceQuery::Query* AbsenceQuery::find(Seq seq, uint32_t round) {
  if (round == 0) return &deadlines_.try_emplace(seq, Query{seq}).first->second;
  const auto order = std::tie(seq, round) <=> std::tie(status_query_.seq, status_query_.round);
  if (std::is_gt(order)) status_query_ = {seq, round};
  return std::is_lt(order) ? nullptr : &status_query_;
}

void AbsenceQuery::request(Seq seq, uint32_t round) {
  Query* query = find(seq, round);
  if (!query || std::exchange(query->requested, true)) return;
  if (self_ == 0) return call(*query);
  tell(parent(), *query, Overdue{round});
}

void AbsenceQuery::handle_message(NodeId from, const Message& message) {
  const auto* overdue = std::get_if<Overdue>(&message.topic);
  const uint32_t round = overdue ? overdue->round : std::get<Absent>(message.topic).round;
  const bool from_child = children().contains(from);
  Query* query = find(message.seq, round);
  if (!query) return;
  if (overdue) return from_child ? request(message.seq, round) : call(*query);
  if (from_child && query->answers_missing > 0) {
    add(*query, message.value());
    --query->answers_missing;
    answer_if_complete(*query);
  } else if (!from_child && round > 0) {
    query->absent.clear();
    add(*query, message.value());
    announce(*query);
  }
}

void AbsenceQuery::call(Query& query) {
  if (std::exchange(query.called, true)) return;
  const std::vector<Rank> own = io_.absent_ranks(query.seq);
  add(query, std::as_bytes(std::span(own)));
  query.answers_missing = children().size();
  for (NodeId child = children().first; child < children().end; ++child) {
    tell(child, query, Overdue{query.round});
  }
  answer_if_complete(query);
}

void AbsenceQuery::add(Query& query, ByteView list) const {
  const size_t most = query.round == 0 ? kMostNamed : AbsentRanks{}.ranks.size();
  for (WireReader reader(list); reader.rest().size() >= sizeof(Rank);) {
    const auto rank = reader.get<Rank>();
    if (rank < layout_.rank_count() && query.absent.size() < most) query.absent.push_back(rank);
  }
}

void AbsenceQuery::answer_if_complete(const Query& query) {
  if (query.answers_missing > 0) return;
  if (self_ != 0) return tell(parent(), query, Absent{query.round});
  if (query.round > 0) return announce(query);
  if (!query.absent.empty()) io_.complain(deadline_missed(query.absent));
}

void AbsenceQuery::announce(const Query& query) {
  for (NodeId child = children().first; child < children().end; ++child) {
    tell(child, query, Absent{query.round});
  }
  if (!absentees_) return;
  AbsentRanks found{query.seq, query.round, static_cast<uint32_t>(query.absent.size())};
  std::ranges::copy(query.absent, found.ranks.begin());
  *absentees_ = found;
}

void AbsenceQuery::tell(NodeId to, const Query& query, Message::Topic topic) {
  const ByteView list =
      std::holds_alternative<Absent>(topic) ? std::as_bytes(std::span(query.absent)) : ByteView();
  io_.send(to, query.round == 0 ? Urgency::kControl : Urgency::kExpress,
           {.seq = query.seq, .topic = topic, .annex = io_.parts().annex(list)});
}

}  // namespace lc::protocol
