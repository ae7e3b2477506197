#include "protocol/schedule/fixed_schedule.hpp"

#include <utility>

namespace lc::protocol {

using Move = Step::Move;

uint32_t FixedSchedule::Journey::fusable_end() const {
  uint32_t end = std::min<uint32_t>(next_step + 1, steps.size());
  while (end < steps.size() && steps[end].move == Move::kTake) ++end;
  return end;
}

uint32_t FixedSchedule::Journey::ready_end() const {
  const uint32_t limit = sum ? fusable_end() : next_step;
  uint32_t end = next_step;
  while (end < limit && received[end].payload) ++end;
  return end;
}

FixedSchedule::FixedSchedule(Channel& channel,
                             const std::function<Itinerary(uint32_t piece)>& itinerary_of)
    : channel_(channel),
      journeys_(channel.operation().piece_count()),
      results_missing_(journeys_.size()) {
  for (uint32_t piece = 0; piece < journeys_.size(); ++piece) {
    journeys_[piece].steps = itinerary_of(piece);
    journeys_[piece].received.resize(journeys_[piece].steps.size());
  }
}

void FixedSchedule::handle_local(uint32_t piece, Addend addend) {
  proceed(piece, std::move(addend));
}

void FixedSchedule::handle_job_done(const Job& job, Payload output) {
  if (job.final) return handle_result(job.piece, output);
  proceed(job.piece, {std::move(output), sum::Form::kPartial, job.ranks()});
}

void FixedSchedule::proceed(uint32_t piece, Addend sum) {
  Journey& journey = journeys_[piece];
  const Step step = journey.steps[journey.next_step];
  if (step.move != Move::kTake) {
    // Sums that are under way go first. Swaps keep their turn instead: were a piece to run ahead
    // through the rounds, the last one would be left to make its hops on an idle link.
    const bool under_way = step.move == Move::kGive && journey.next_step > 0;
    channel_.contribute(step.partner, under_way ? Urgency::kUpward : Urgency::kContribution, piece,
                        sum);
  }
  swapped_raw_input_ |= step.move == Move::kSwap && sum.form == sum::Form::kRaw;
  if (step.move == Move::kGive) {
    ++journey.next_step;
    return;
  }
  journey.sum = std::move(sum);
  offer_job(piece);
}

void FixedSchedule::handle_message(NodeId from, Message message) {
  if (const auto* part = std::get_if<Contribution>(&message.topic)) {
    Journey& journey = journeys_[part->piece];
    const auto step = std::ranges::find(journey.steps, from, &Step::partner);
    if (step == journey.steps.end() || step->move == Move::kGive) return;
    journey.received[step - journey.steps.begin()] = addend_of(*part, std::move(message.payload));
    offer_job(part->piece);
  } else if (const auto* result = std::get_if<Result>(&message.topic)) {
    const Journey& journey = journeys_[result->piece];
    const Step last = journey.steps.back();
    const bool given = last.move == Move::kGive && journey.next_step == journey.steps.size();
    if (given && from == last.partner) handle_result(result->piece, message.payload);
  }
}

void FixedSchedule::offer_job(uint32_t piece) {
  const Journey& journey = journeys_[piece];
  if (journey.ready_end() == journey.next_step) return;
  (journey.ready_end() == journey.fusable_end() ? needed_ : spare_).push_back(piece);
}

std::optional<Job> FixedSchedule::poll_job(Priority priority) {
  std::deque<uint32_t>& queue = priority == Priority::kNeeded ? needed_ : spare_;
  while (!queue.empty()) {
    const uint32_t piece = queue.front();
    queue.pop_front();
    Journey& journey = journeys_[piece];
    const uint32_t end = journey.ready_end();
    if (!journey.sum || end == journey.next_step) continue;

    Job job{.piece = piece, .final = end == journey.steps.size()};
    const Step first = journey.steps[journey.next_step];
    job.addends.push_back(*std::exchange(journey.sum, std::nullopt));
    for (; journey.next_step < end; ++journey.next_step) {
      job.addends.push_back(std::move(journey.received[journey.next_step]));
    }
    // Both sides of a swap must get the same bits, and of two NaNs an addition keeps the first.
    if (first.move == Move::kSwap && first.partner < channel_.self()) {
      std::swap(job.addends[0], job.addends[1]);
    }
    return job;
  }
  return std::nullopt;
}

void FixedSchedule::handle_result(uint32_t piece, const Payload& payload) {
  Journey& journey = journeys_[piece];
  if (std::exchange(journey.has_result, true)) return;
  for (size_t index = journey.steps.size(); index-- > 0;) {
    if (journey.steps[index].move != Move::kTake) continue;
    // The partner of a first step has nobody to pass it on to.
    channel_.send(journey.steps[index].partner, index > 0 ? Urgency::kDownward : Urgency::kFanOut,
                  Result{piece, false}, payload);
  }
  channel_.store_result(piece, payload);
  --results_missing_;
}

}  // namespace lc::protocol
