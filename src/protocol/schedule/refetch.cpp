#include "protocol/schedule/refetch.hpp"

namespace lc::protocol {

Refetcher::Refetcher(OpContext& context, Schedule& schedule)
    : context_(context),
      schedule_(schedule),
      grid_(context.layout().node_count(), context.operation().plan) {}

bool Refetcher::handles(const Message& message) {
  return std::holds_alternative<Refetch>(message.topic) ||
         std::holds_alternative<Refetched>(message.topic);
}

// The parent's side is all that is not below this node.
uint32_t Refetcher::ranks_behind(const Grid::Branch& branch, uint32_t piece) const {
  const Layout& layout = context_.layout();
  const NodeRange nodes = grid_.hierarchy().nodes(branch.group);
  if (!nodes.contains(context_.self())) return layout.ranks_in(nodes);
  const NodeGroup subtree = grid_.subtree(context_.self(), piece);
  return layout.rank_count() - layout.ranks_in(grid_.hierarchy().nodes(subtree));
}

void Refetcher::start(const ReduceTask& in_doubt) {
  handle_request(context_.self(), in_doubt.piece, in_doubt);
}

void Refetcher::handle_request(NodeId asker, uint32_t piece, const ReduceTask& in_doubt) {
  const bool at_origin = asker == context_.self();
  const uint32_t own_ranks = context_.layout().ranks_on(context_.self()).size();
  const auto [entry, is_new] =
      requests_.try_emplace(piece, Request{asker, {own_ranks, at_origin, true}, {}, in_doubt});
  if (!is_new) return;
  Request& request = entry->second;
  for (const Grid::Branch& branch : grid_.branches(context_.self(), piece)) {
    if (branch.node == asker) continue;
    request.goal.ranks += ranks_behind(branch, piece);
    request.awaited.push_back(branch.node);
    context_.tell(branch.node, Refetch{piece});
  }
  const Payload own_sum = context_.io().sum_of_inputs(context_.seq(), piece);
  if (own_sum) sums_.add(piece, request.goal, {own_sum, sum::Form::kPartial, own_ranks});
  for (uint32_t index = 0; !own_sum && index < own_ranks; ++index) {
    sums_.add(piece, request.goal,
              {context_.io().input(context_.seq(), index, piece), sum::Form::kRaw, 1});
  }
  answer_if_complete(piece);
}

void Refetcher::handle_message(NodeId from, Message&& message) {
  if (const auto* request = std::get_if<Refetch>(&message.topic))
    return handle_request(from, request->piece, {});
  const Refetched& answer = std::get<Refetched>(message.topic);
  const auto request = requests_.find(answer.piece);
  if (request == requests_.end() || std::erase(request->second.awaited, from) == 0) return;
  const sum::Form form = answer.raw ? sum::Form::kRaw : sum::Form::kPartial;
  sums_.add(answer.piece, request->second.goal, {std::move(message.payload), form, answer.ranks});
}

std::optional<ReduceTask> Refetcher::poll_task() {
  std::optional<ReduceTask> task = sums_.poll_task(Priority::kNeeded);
  if (!task) task = sums_.poll_task(Priority::kSpare);
  if (task) task->kind = ReduceTask::Kind::kRefetch;
  return task;
}

void Refetcher::handle_task_done(const ReduceTask& task, Payload output) {
  sums_.handle_task_done(task, std::move(output));
  answer_if_complete(task.piece);
}

void Refetcher::answer_if_complete(uint32_t piece) {
  const Request& request = requests_.at(piece);
  if (!request.awaited.empty()) return;
  std::optional<Addend> total = sums_.take_complete(piece);
  if (!total) return;
  if (request.goal.final) return schedule_.handle_task_done(request.in_doubt, total->payload);
  context_.send(request.asker, Urgency::kUpward,
                Refetched{piece, total->ranks, total->form == sum::Form::kRaw}, total->payload);
}

// Refetching a piece takes three times the bytes that truncating it saved, and its sums once more.
bool Refetcher::is_frequent() const {
  constexpr uint32_t kOneIn = 8;
  return kOneIn * requests_.size() > context_.pieces().size();
}

void TruncationPauses::note(Seq seq, const Refetcher& refetcher, Ledger& ledger) {
  constexpr Seq kMostOperations = 16384;
  if (!refetcher.is_frequent() || seq < ledger.truncation_resumes()) return;
  ledger.resume_truncation_at(seq + next_operations_);
  next_operations_ = std::min(2 * next_operations_, kMostOperations);
}

}  // namespace lc::protocol
