#include "sim/workbench.hpp"

#include "sim/halo_lists.hpp"
#include "sim/node.hpp"

namespace lc::sim {

using protocol::Addend;
using protocol::Fold;
using protocol::FoldedPiece;
using protocol::Payload;
using sum::Form;
using Task = protocol::Job::Task;

Workbench::Workbench(World& world, Node& node)
    : world_(world),
      node_(node),
      outputs_are_news_(world.scenario.play.buffers == workload::Buffers::kPrivate ||
                        world.scenario.play.completion == workload::Completion::kLocal),
      fold_patience_(world.scenario.choices.fold_patience.value_or(
          engine::fold_patience(world.layout.ranks_on(node.id).size(), world.host.cores))) {}

// ---- A rank's own part ----

uint32_t Workbench::enter(Seq seq, Rank rank, Duration stride) {
  if (!is_open(seq)) {
    const Program::Entry& entry = world_.program[seq];
    if (entry.first == 0) call_shapes_ = node_.ledger.shapes_for(seq);
    const protocol::Operation operation =
        plan_operation(entry.call, entry.first, world_.layout, world_.tuning, world_.algorithm,
                       call_shapes_, node_.ledger.stragglers_for(seq));
    sites_.push_back(std::make_unique<Site>(world_, node_.id, node_.ledger, seq, operation));
    opened_ = seq;
    if (node_.id == 0 && operation.is_bulk()) world_.outcome.plan = operation.plan;
  }
  return site(seq).enter(rank, stride);
}

void Workbench::set_ready(Seq seq, uint32_t ticket, uint32_t pieces) {
  Site& open = site(seq);
  open.set_ready(ticket, pieces);
  may_have_finals_ = true;
  early_due_ = {};
  node_.wake_engine();
  if (open.operation().is_bulk() && open.all_agree()) node_.crew.wake(world_.host.cores - 1);
}

void Workbench::finish(Seq seq, Rank rank) {
  Site& open = site(seq);
  world_.note_result(seq, open.verdict(rank));
  // After a failure the engine may still be at work on operations that never commit here.
  if (++open.finished_ranks < open.local_ranks() || seq > committed_) return;
  sites_.erase(sites_.begin());
  if (opened_ == completed_++ + protocol::kWindow) node_.crew.wake(Crew::kAll);
}

// ---- Work for all ----

void Workbench::prepare_job(uint32_t place, const protocol::Job& job) {
  if (place == job_work_.size()) job_work_.emplace_back();
  Work& work = job_work_[place] = {job.seq, job.piece, place};
  if (job.task == Task::kUnpack) {
    const Payload& packed = job.addends[0].payload;
    work.output =
        resized(packed, site(job.seq).operation().piece(job.piece).count * sizeof(double));
    work.effort = world_.costs.unpack(work.output->bytes, packed->bytes);
    return;
  }
  combine(work, job.addends, {}, job.final ? Form::kRaw : Form::kPartial,
          site(job.seq).truncation(node_.ledger, job));
  if (job.task == Task::kSumAndPack && work.output->bytes > 0)
    work.packed = pack(work.output, work.effort);
}

Payload Workbench::pack(const Payload& doubles, Effort& effort) const {
  const uint64_t packed_bytes = sample_of(doubles).packed_bytes;
  effort = effort + world_.costs.pack(doubles->bytes, packed_bytes);
  return packed_bytes > 0 ? resized(doubles, packed_bytes) : nullptr;
}

std::optional<Work> Workbench::claim_job() {
  const std::optional<uint32_t> place = jobs_.claim();
  if (!place) return std::nullopt;
  job_work_[*place].start = world_.now();
  return std::move(job_work_[*place]);
}

std::optional<Work> Workbench::claim_final() {
  if (!may_have_finals_) return std::nullopt;
  for (const auto& open : uncommitted()) {
    if (const auto fold = open->claim_final()) return prepare(*open, *fold);
  }
  may_have_finals_ = false;
  return std::nullopt;
}

std::optional<Work> Workbench::claim_early() {
  Time due = kNever;
  for (const auto& open : uncommitted()) {
    if (const auto fold = open->claim_early(world_.now(), fold_patience_))
      return prepare(*open, *fold);
    due = std::min(due, open->early_due(fold_patience_));
  }
  early_due_ = due;
  return std::nullopt;
}

Work Workbench::prepare(Site& site, const Fold& fold) {
  Work work{site.seq(), site.order().piece_at(fold.position), fold};
  work.start = world_.now();
  if (site.role == Role::kHalo) return work;
  if (fold.before.ahead) {
    const Payload last = world_.values.input(site.piece(work.piece), site.entered.back());
    if (site.may_pack()) work.output = pack(last, work.effort);
    if (work.output) return work;
    work.output = last;
    work.effort = work.effort + world_.costs.copy(last->bytes);
    return work;
  }
  const Addend before{site.partials[fold.position], Form::kPartial, fold.before.inputs};
  combine(work, {&before, before.ranks > 0 ? 1U : 0U},
          std::span(site.entered).subspan(before.ranks, fold.inputs - before.ranks),
          fold.final && !node_.engine ? Form::kRaw : Form::kPartial, site.truncation(node_.ledger));
  return work;
}

void Workbench::combine(Work& work, std::span<const Addend> addends, std::span<const Rank> ranks,
                        Form form, sum::Truncation truncation) {
  const Site& open = site(work.seq);
  const PieceId piece = open.piece(work.piece);
  const uint64_t count = piece.elements.count;
  Shape operands{.raws = static_cast<uint32_t>(ranks.size()),
                 .bytes = ranks.size() * count * sizeof(double)};
  for (const Addend& addend : addends) operands.add(addend.form, addend.payload->bytes);
  // The agreement adds small values itself, and only ever exactly.
  const bool exact = world_.scenario.exact() || !open.scheduled();
  work.output = world_.values.combine(piece, addends, ranks,
                                      {.exact = exact, .truncation = truncation}, form);
  Shape output;
  output.add(form, work.output->bytes);
  work.effort = world_.costs.combine(count, operands, output);
}

std::optional<Work> Workbench::publish(Work work) {
  if (const auto* place = std::get_if<Work::JobPlace>(&work.what)) {
    job_work_[*place].output = std::move(work.output);
    job_work_[*place].packed = std::move(work.packed);
    jobs_.finish(*place);
    node_.wake_engine();
    return std::nullopt;
  }
  const Fold& fold = std::get<Fold>(work.what);
  Site& open = site(work.seq);
  if (!fold.final) early_due_ = {};
  if (const auto next = open.publish(fold, std::move(work.output))) return prepare(open, *next);
  if (open.concerns_engine(fold)) node_.wake_engine();
  if (fold.final && !node_.engine) finish_alone(open, fold.position);
  return std::nullopt;
}

void Workbench::record(const Work& work, int64_t rank) {
  if (!world_.recorder) return;
  const Fold* fold = std::get_if<Fold>(&work.what);
  const char* what = !fold ? "sum" : fold->final ? "fold_final" : "fold_early";
  world_.recorder->note_work(work.seq, what, node_.id, rank, work.piece, work.start, world_.now());
}

// A job on a single node has no engine.
void Workbench::finish_alone(Site& open, uint32_t position) {
  protocol::Ledger& ledger = node_.ledger;
  const Payload total = std::move(open.partials[position]);
  if (total) store_result(open.seq(), open.order().piece_at(position), total);
  ledger.record_result(open.seq(), total && !open.scheduled() ? sample_of(total).values : Bytes());
  for (Seq seq = committed_ + 1; is_open(seq) && site(seq).board().all_finished(); ++seq) {
    if (!ledger.acknowledge(seq) || !ledger.vote(seq)) return;
    ledger.commit(committed_ = seq);
    news_ = true;
    node_.crew.wake(Crew::kAll);
  }
}

// ---- What the engine asks for ----

Workbench::RankHalo Workbench::halo(Seq seq, uint32_t ticket) {
  const Rank rank = site(seq).entered[ticket];
  return {rank, halo_lists(world_, rank, site(seq).step)};
}

std::vector<Rank> Workbench::absent_ranks(Seq seq) { return node_.crew.absent_from(seq); }

Payload Workbench::input(Seq seq, uint32_t ticket, uint32_t piece) {
  return world_.values.input(site(seq).piece(piece), site(seq).entered[ticket]);
}

// Once the engine has a piece's sum, no fold reads it again.
Payload Workbench::partial(Seq seq, uint32_t position, FoldedPiece /*folded*/) {
  return std::move(site(seq).partials[position]);
}

Bytes Workbench::small_partial(Seq seq, FoldedPiece /*folded*/) {
  const Payload& total = site(seq).partials[0];
  return total ? sample_of(total).values : Bytes();
}

void Workbench::committed(Seq seq) {
  Site& open = site(seq);
  if (!open.scheduled() && open.role != Role::kHalo) open.store_small(node_.ledger.result(seq));
  committed_ = seq;
  news_ = true;
}

void Workbench::store_result(Seq seq, uint32_t piece, const Payload& payload) {
  site(seq).store_piece(piece, payload);
  news_ |= outputs_are_news_;
}

void Workbench::store_halo(Seq seq, Rank rank, uint32_t index, const Payload& payload) {
  site(seq).store_halo(rank, index, payload);
  news_ |= outputs_are_news_;
}

}  // namespace lc::sim
