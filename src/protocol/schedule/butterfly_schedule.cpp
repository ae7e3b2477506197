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
      slices_(context.operation().plan.butterfly),
      pieces_(context.operation().piece_count()) {
  add_scattering_stages();
  add_stages(context.layout().all_nodes());
  slots_.resize(pieces_.size() * sources_.size());
  restart();
}

void ButterflySchedule::add_scattering_stages() {
  const NodeId self = context_.self();
  for (uint32_t size = 1; size < slices_;) {
    const uint32_t joined = size * (slices_ / size % 2 == 0 ? 2 : 3);
    Stage& stage = stages_.emplace_back();
    stage.first_source = sources_.size();
    for (NodeId first = self - self % joined; first / joined == self / joined; first += size) {
      const NodeId keeper = first + self % size;
      stage.keepers.insert(stage.keepers.end(), size, keeper);
      if (keeper == self) continue;
      stage.targets.push_back(keeper);
      sources_.push_back({keeper, context_.layout().ranks_in({first, first + size})});
    }
    stage.end_source = sources_.size();
    size = joined;
  }
}

// The smallest groups have one node for each slice, and others differ by one of those at most. The
// odd nodes of a larger one hear from the first of a smaller.
void ButterflySchedule::add_stages(NodeRange nodes) {
  const uint32_t smallest = nodes.size() / slices_;
  if (smallest == 1) return;
  // Three are done sooner in one stage than in two.
  const uint32_t count = smallest == 3 ? 3 : 2;
  const auto group = [&](uint32_t index) {
    return NodeRange{nodes.first + index * smallest / count * slices_,
                     nodes.first + (index + 1) * smallest / count * slices_};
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
  for (const Stage& stage : std::views::reverse(std::span(stages_).first(pieces_[piece].stage))) {
    if (stage.keepers.empty()) continue;
    for (const NodeId to : stage.targets)
      context_.send(to, Urgency::kDownward, Result{piece}, result);
  }
  --results_missing_;
  context_.store_result(piece, result);
}

}  // namespace lc::protocol
