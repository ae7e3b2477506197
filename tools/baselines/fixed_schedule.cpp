#include "baselines/fixed_schedule.hpp"

#include <utility>

namespace lc::baselines {

using protocol::Contribution;
using protocol::Result;
using protocol::Urgency;
using Move = Step::Move;

uint32_t FixedSchedule::Progress::fusable_end() const {
  uint32_t end = std::min<uint32_t>(next_step + 1, steps.size());
  while (end < steps.size() && steps[end].move == Move::kTake) ++end;
  return end;
}

uint32_t FixedSchedule::Progress::ready_end() const {
  const uint32_t limit = sum ? fusable_end() : next_step;
  uint32_t end = next_step;
  while (end < limit && received[end].payload) ++end;
  return end;
}

FixedSchedule::FixedSchedule(OpContext& context,
                             const std::function<PiecePath(uint32_t piece)>& path_of)
    : context_(context),
      progress_(context.operation().piece_count()),
      results_missing_(context.pieces().size()) {
  for (uint32_t piece = 0; piece < progress_.size(); ++piece) {
    progress_[piece].steps = path_of(piece);
    progress_[piece].received.resize(progress_[piece].steps.size());
  }
}

void FixedSchedule::restart() {
  for (Progress& progress : progress_) {
    std::ranges::fill(progress.received, Addend{});
    progress.sum.reset();
    progress.next_step = 0;
    progress.has_result = false;
  }
  results_missing_ = context_.pieces().size();
  swapped_raw_input_ = false;
  needed_.clear();
  spare_.clear();
}

void FixedSchedule::handle_local(uint32_t piece, Addend addend) {
  proceed(piece, std::move(addend));
}

void FixedSchedule::handle_task_done(const ReduceTask& task, Payload output) {
  if (task.final) return handle_result(task.piece, output);
  proceed(task.piece, {std::move(output), sum::Form::kPartial, task.ranks()});
}

void FixedSchedule::proceed(uint32_t piece, Addend sum) {
  Progress& progress = progress_[piece];
  const Step step = progress.steps[progress.next_step];
  if (step.move != Move::kTake) {
    // Sums that are under way go first. Swaps keep their turn instead: were a piece to run ahead
    // through the rounds, the last one would be left to make its hops on an idle link.
    const bool under_way = step.move == Move::kGive && progress.next_step > 0;
    context_.contribute(step.partner, under_way ? Urgency::kUpward : Urgency::kContribution, piece,
                        sum);
  }
  swapped_raw_input_ |= step.move == Move::kSwap && sum.form == sum::Form::kRaw;
  if (step.move == Move::kGive) {
    ++progress.next_step;
    return;
  }
  progress.sum = std::move(sum);
  offer_task(piece);
}

void FixedSchedule::handle_message(NodeId from, Message&& message) {
  if (const auto* part = std::get_if<Contribution>(&message.topic)) {
    Progress& progress = progress_[part->piece];
    const auto step = std::ranges::find(progress.steps, from, &Step::partner);
    if (step == progress.steps.end() || step->move == Move::kGive) return;
    progress.received[step - progress.steps.begin()] = addend_of(*part, std::move(message.payload));
    offer_task(part->piece);
  } else if (const auto* result = std::get_if<Result>(&message.topic)) {
    const Progress& progress = progress_[result->piece];
    const Step last = progress.steps.back();
    const bool given = last.move == Move::kGive && progress.next_step == progress.steps.size();
    if (given && from == last.partner) handle_result(result->piece, message.payload);
  }
}

void FixedSchedule::offer_task(uint32_t piece) {
  const Progress& progress = progress_[piece];
  if (progress.ready_end() == progress.next_step) return;
  (progress.ready_end() == progress.fusable_end() ? needed_ : spare_).push_back(piece);
}

std::optional<ReduceTask> FixedSchedule::poll_task(Priority priority) {
  std::deque<uint32_t>& queue = priority == Priority::kNeeded ? needed_ : spare_;
  while (!queue.empty()) {
    const uint32_t piece = queue.front();
    queue.pop_front();
    Progress& progress = progress_[piece];
    const uint32_t end = progress.ready_end();
    if (!progress.sum || end == progress.next_step) continue;

    ReduceTask task{.piece = piece, .final = end == progress.steps.size()};
    const Step first = progress.steps[progress.next_step];
    task.addends.push_back(*std::exchange(progress.sum, std::nullopt));
    for (; progress.next_step < end; ++progress.next_step) {
      task.addends.push_back(std::move(progress.received[progress.next_step]));
    }
    // Both sides of a swap must get the same bits, and of two NaNs an addition keeps the first.
    if (first.move == Move::kSwap && first.partner < context_.self()) {
      std::swap(task.addends[0], task.addends[1]);
    }
    return task;
  }
  return std::nullopt;
}

void FixedSchedule::handle_result(uint32_t piece, const Payload& payload) {
  Progress& progress = progress_[piece];
  if (std::exchange(progress.has_result, true)) return;
  for (size_t index = progress.steps.size(); index-- > 0;) {
    if (progress.steps[index].move != Move::kTake) continue;
    // The partner of a first step has nobody to pass it on to.
    context_.send(progress.steps[index].partner, index > 0 ? Urgency::kDownward : Urgency::kFanOut,
                  Result{piece}, payload);
  }
  context_.store_result(piece, payload);
  --results_missing_;
}

}  // namespace lc::baselines
