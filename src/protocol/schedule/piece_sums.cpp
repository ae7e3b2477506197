#include "protocol/schedule/piece_sums.hpp"

#include <bit>
#include <utility>

namespace lc::protocol {

namespace {
// A task costs one more decoding and encoding than a fused sum would. At this many addends that is
// a small price for a short last task.
constexpr size_t kSpareTaskAddends = 8;
constexpr size_t kStageAddends = 3;
}  // namespace

bool PieceSums::is_complete(const Sum& sum) const {
  // More ranks than the goal has can come only from a faulty peer, and must make no result.
  if (sum.goal.at_root || sum.ranks + sum.direct_ranks > sum.goal.ranks)
    return sum.ranks == sum.goal.ranks;
  return lacks_only_late(sum);
}

bool PieceSums::has_work(const Sum& sum) const {
  // Addends that a running task's output will join wait for it, unless there are enough for a task
  // of their own.
  if (sum.running > 0) return sum.addends.size() >= kSpareTaskAddends;
  return sum.addends.size() > 1 || (is_complete(sum) && sum.goal.final && !sum.rounded);
}

void PieceSums::restart() {
  if (vacant_.size() < sums_.size()) {
    sums_.clear();
    vacant_.clear();
  }
  std::ranges::fill(places_, kNoPlace);
  needed_.clear();
  spare_.clear();
  excused_ranks_ = 0;
}

PieceSums::Sum& PieceSums::find_or_add(uint32_t piece) {
  if (Sum* sum = find(piece)) return *sum;
  if (piece >= places_.size()) places_.resize(round_up(piece + 1, 128), kNoPlace);
  if (vacant_.empty()) {
    vacant_.reserve(std::bit_ceil(sums_.size() + 1));
    sums_.emplace_back().addends.reserve(kSpareTaskAddends + 1);
    vacant_.push_back(sums_.size() - 1);
  }
  places_[piece] = vacant_.back();
  vacant_.pop_back();
  return sums_[places_[piece]];
}

bool PieceSums::add(uint32_t piece, Goal goal, Addend addend) {
  Sum& sum = find_or_add(piece);
  sum.goal = goal;
  const uint32_t before = sum.ranks + sum.direct_ranks;
  sum.ranks += addend.ranks;
  sum.direct_ranks += addend.direct_ranks;
  const auto next_stage = std::ranges::upper_bound(stages_, before);
  sum.passed_stage |= next_stage != stages_.end() && *next_stage <= sum.ranks + sum.direct_ranks;
  sum.addends.push_back(std::move(addend));
  enqueue(piece, sum);
  return sum.ranks <= goal.ranks;
}

void PieceSums::excuse(uint32_t ranks) {
  excused_ranks_ = ranks;
  for (uint32_t piece = 0; piece < places_.size(); ++piece) {
    if (const Sum* sum = find(piece)) enqueue(piece, *sum);
  }
}

void PieceSums::change_goals(Goal goal) {
  for (Sum& sum : sums_) sum.goal = goal;
  excuse(0);
}

void PieceSums::enqueue(uint32_t piece, const Sum& sum) {
  if (!has_work(sum)) return;
  if (is_complete(sum)) {
    needed_.push(piece);
    return;
  }
  const bool worthwhile =
      sum.addends.size() >= (sum.passed_stage ? kStageAddends : kSpareTaskAddends) ||
      lacks_only_late(sum);
  if (worthwhile && (spare_.empty() || spare_.back() != piece)) spare_.push(piece);
}

void PieceSums::handle_task_done(const ReduceTask& task, Payload output) {
  Sum& sum = find_or_add(task.piece);
  --sum.running;
  sum.rounded = task.final;
  const sum::Form form = task.final ? sum::Form::kRaw : sum::Form::kPartial;
  sum.addends.push_back({std::move(output), form, task.ranks()});
  enqueue(task.piece, sum);
}

void PieceSums::handle_idle() {
  spare_.clear();
  for (uint32_t piece = 0; piece < places_.size(); ++piece) {
    if (const Sum* sum = find(piece); sum && has_work(*sum)) spare_.push(piece);
  }
}

std::optional<ReduceTask> PieceSums::poll_task(Priority priority) {
  Fifo<uint32_t>& queue = priority == Priority::kNeeded ? needed_ : spare_;
  while (!queue.empty()) {
    const uint32_t piece = queue.pop();
    if (Sum* sum = find(piece); sum && has_work(*sum)) return start_task(piece, *sum);
  }
  return std::nullopt;
}

std::optional<ReduceTask> PieceSums::start_task(uint32_t piece, Sum& sum) {
  std::vector<Addend>& addends = sum.addends;
  // A large number of addends is split into several tasks, for several cores.
  const size_t count = addends.size() >= 2 * kSpareTaskAddends ? kSpareTaskAddends : addends.size();
  std::optional<ReduceTask> task(std::in_place);
  task->piece = piece;
  for (Addend& addend : std::span(addends).first(count)) task->addends.push_back(std::move(addend));
  addends.erase(addends.begin(), addends.begin() + count);
  task->final = sum.goal.final && is_complete(sum) && addends.empty() && sum.running == 0;
  ++sum.running;
  sum.passed_stage = false;
  enqueue(piece, sum);
  return task;
}

std::optional<Addend> PieceSums::take_complete(uint32_t piece) {
  Sum* sum = find(piece);
  if (!sum || !is_complete(*sum) || sum->running > 0 || has_work(*sum) || sum->addends.empty())
    return std::nullopt;
  Addend total = std::move(sum->addends.front());
  total.direct_ranks = sum->goal.ranks - sum->ranks;
  sum->addends.clear();
  static_cast<Counts&>(*sum) = {};
  vacant_.push_back(std::exchange(places_[piece], kTaken));
  return total;
}

}  // namespace lc::protocol
