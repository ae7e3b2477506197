#include "protocol/schedule/butterfly_schedule.hpp"

#include <ranges>
#include <utility>

namespace lc::protocol {

namespace {
// Several ranks fold a vector's pieces at once. Up to this length they leave in one write.
constexpr uint64_t kMostHeldBytes = 128 * kKiB;
}  // namespace

ButterflySchedule::ButterflySchedule(OpContext& context)
    : context_(context),
      butterfly_(context.layout(), context.self(), context.operation().plan.butterfly),
      pieces_(context.operation().piece_count()) {
  slots_.resize(pieces_.size() * sources_.size());
  restart();
}

void ButterflySchedule::restart() {
  context_.mechanisms().count(Mechanism::kButterfly);
  std::ranges::fill(pieces_, Piece{});
  std::ranges::fill(slots_, Slot{});
  held_.clear();
  complete_.clear();
  results_missing_ = pieces_.size();
}

std::span<ButterflySchedule::Slot> ButterflySchedule::slots_of(uint32_t piece, const Stage& stage) {
  return std::span(slots_).subspan(piece * sources_.size() + stage.first_source,
                                   stage.end_source - stage.first_source);
}

void ButterflySchedule::handle_local(uint32_t piece, Addend addend) {
  held_.emplace_back(piece, std::move(addend));
  if (held_.size() < pieces_.size() && context_.operation().bytes() <= kMostHeldBytes) return;
  for (auto& [index, own] : held_) begin_stage(index, std::move(own));
  held_.clear();
}

// A later stage has more nodes waiting for it.
void ButterflySchedule::begin_stage(uint32_t piece, Addend own) {
  const uint32_t stage = pieces_[piece].stage;
  const Urgency urgency = stage == 0 ? Urgency::kContribution : Urgency::kUpward;
  if (const std::vector<NodeId>& keepers = stages_[stage].keepers; keepers.empty()) {
    for (const NodeId to : stages_[stage].targets) context_.contribute(to, urgency, piece, own);
  } else if (const NodeId to = keepers[piece % keepers.size()]; to != context_.self()) {
    pieces_[piece].given_to = to;
    return context_.contribute(to, urgency, piece, std::move(own));
  }
  pieces_[piece].own = std::move(own);
  queue_if_complete(piece);
}

// Each source sends one sum, of all its group's ranks, and one result for each piece that it was
// given. Anything else comes from a faulty peer.
void ButterflySchedule::handle_message(NodeId from, Message&& message) {
  const auto* result = std::get_if<Result>(&message.topic);
  if (result != nullptr && pieces_[result->piece].given_to == from) {
    pieces_[result->piece].given_to.reset();
    return finish(result->piece, message.payload);
  }
  const auto* part = std::get_if<Contribution>(&message.topic);
  const auto source = std::ranges::find(sources_, from, &Source::node);
  if (part == nullptr) return;
  if (source == sources_.end() || part->ranks != source->ranks)
    return context_.report_fault(from, "a butterfly got an addend of other ranks");
  const uint32_t index = source - sources_.begin();
  Slot& slot = slots_[part->piece * sources_.size() + index];
  if (std::exchange(slot.filled, true))
    return context_.report_fault(from, "a butterfly got an addend twice");
  slot.addend = addend_of(*part, std::move(message.payload));
  if (index < stages_[pieces_[part->piece].stage].end_source) queue_if_complete(part->piece);
}

void ButterflySchedule::queue_if_complete(uint32_t piece) {
  const auto& [stage, own, given_to] = pieces_[piece];
  if (own && std::ranges::all_of(slots_of(piece, stages_[stage]), &Slot::filled))
    complete_.push(piece);
}

std::optional<ReduceTask> ButterflySchedule::poll_task(Priority /*priority*/) {
  if (complete_.empty()) return std::nullopt;
  std::optional<ReduceTask> task(std::in_place);
  task->piece = complete_.pop();
  auto& [stage, own, given_to] = pieces_[task->piece];
  task->addends.push_back(std::exchange(own, std::nullopt).value());
  for (Slot& slot : slots_of(task->piece, stages_[stage]))
    task->addends.push_back(std::move(slot.addend));
  task->final = stage + 1 == stages_.size();
  return task;
}

void ButterflySchedule::handle_task_done(const ReduceTask& task, Payload output) {
  if (task.final) return finish(task.piece, output);
  ++pieces_[task.piece].stage;
  begin_stage(task.piece, {std::move(output), sum::Form::kPartial, task.ranks()});
}

void ButterflySchedule::finish(uint32_t piece, const Payload& result) {
  for (const Stage& stage : std::views::reverse(stages_.first(pieces_[piece].stage))) {
    if (stage.keepers.empty()) continue;
    for (const NodeId to : stage.targets)
      context_.send(to, Urgency::kDownward, Result{piece}, result);
  }
  --results_missing_;
  context_.store_result(piece, result);
}

}  // namespace lc::protocol
