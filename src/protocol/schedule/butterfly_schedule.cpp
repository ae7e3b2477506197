#include "protocol/schedule/butterfly_schedule.hpp"

#include <utility>

namespace lc::protocol {

ButterflySchedule::ButterflySchedule(OpContext& context)
    : context_(context), pieces_(context.operation().piece_count()) {
  add_stages(context.layout().all_nodes());
  slots_.resize(pieces_.size() * sources_.size());
  restart();
}

// Groups differ by one node at most. The odd node of a larger one hears from the first of a
// smaller.
void ButterflySchedule::add_stages(NodeRange nodes) {
  if (nodes.size() == 1) return;
  // Three nodes are done sooner in one stage than in two.
  const uint32_t count = nodes.size() == 3 ? 3 : 2;
  const auto group = [&](uint32_t index) {
    return NodeRange{nodes.first + index * nodes.size() / count,
                     nodes.first + (index + 1) * nodes.size() / count};
  };
  uint32_t own_index = 0;
  while (!group(own_index).contains(context_.self())) ++own_index;
  const NodeRange own = group(own_index);
  add_stages(own);

  const uint32_t offset = context_.self() - own.first;
  Stage& stage = stages_.emplace_back();
  stage.first_source = sources_.size();
  for (uint32_t step = 1; step < count; ++step) {
    const NodeRange other = group((own_index + step) % count);
    sources_.push_back({other.first + offset % other.size(), context_.layout().ranks_in(other)});
    for (NodeId to = other.first + offset; to < other.end; to += own.size())
      stage.targets.push_back(to);
  }
  stage.end_source = sources_.size();
}

void ButterflySchedule::restart() {
  context_.mechanisms().count(Mechanism::kButterfly);
  std::ranges::fill(pieces_, Piece{});
  std::ranges::fill(slots_, Slot{});
  complete_.clear();
  results_missing_ = pieces_.size();
}

std::span<ButterflySchedule::Slot> ButterflySchedule::slots_of(uint32_t piece, const Stage& stage) {
  return std::span(slots_).subspan(piece * sources_.size() + stage.first_source,
                                   stage.end_source - stage.first_source);
}

void ButterflySchedule::handle_local(uint32_t piece, Addend addend) {
  begin_stage(piece, std::move(addend));
}

// A later stage has more nodes waiting for it.
void ButterflySchedule::begin_stage(uint32_t piece, Addend own) {
  const uint32_t stage = pieces_[piece].stage;
  for (const NodeId to : stages_[stage].targets)
    context_.contribute(to, stage == 0 ? Urgency::kContribution : Urgency::kUpward, piece, own);
  pieces_[piece].own = std::move(own);
  queue_if_complete(piece);
}

// Anything but each source's one sum, of all its group's ranks, comes from a faulty peer.
void ButterflySchedule::handle_message(NodeId from, Message&& message) {
  const auto* part = std::get_if<Contribution>(&message.topic);
  const auto source = std::ranges::find(sources_, from, &Source::node);
  if (part == nullptr || source == sources_.end() || part->ranks != source->ranks) return;
  const uint32_t index = source - sources_.begin();
  Slot& slot = slots_[part->piece * sources_.size() + index];
  if (std::exchange(slot.filled, true)) return;
  slot.addend = addend_of(*part, std::move(message.payload));
  if (index < stages_[pieces_[part->piece].stage].end_source) queue_if_complete(part->piece);
}

void ButterflySchedule::queue_if_complete(uint32_t piece) {
  const auto& [stage, own] = pieces_[piece];
  if (own && std::ranges::all_of(slots_of(piece, stages_[stage]), &Slot::filled))
    complete_.push(piece);
}

std::optional<ReduceTask> ButterflySchedule::poll_task(Priority /*priority*/) {
  if (complete_.empty()) return std::nullopt;
  std::optional<ReduceTask> task(std::in_place);
  task->piece = complete_.pop();
  auto& [stage, own] = pieces_[task->piece];
  task->addends.push_back(std::exchange(own, std::nullopt).value());
  for (Slot& slot : slots_of(task->piece, stages_[stage]))
    task->addends.push_back(std::move(slot.addend));
  task->final = stage + 1 == stages_.size();
  return task;
}

void ButterflySchedule::handle_task_done(const ReduceTask& task, Payload output) {
  if (task.final) {
    --results_missing_;
    return context_.store_result(task.piece, output);
  }
  ++pieces_[task.piece].stage;
  begin_stage(task.piece, {std::move(output), sum::Form::kPartial, task.ranks()});
}

}  // namespace lc::protocol
