#include "sim/workbench.hpp"

#include "sim/engine.hpp"

namespace lc::sim {

using protocol::Addend;
using protocol::Fold;
using protocol::Job;
using sum::Form;

uint32_t Workbench::enter(Seq seq, Rank rank) {
  if (!is_open(seq)) {
    const Program::Entry& entry = world_.program[seq];
    if (entry.first == 0) call_shapes_ = ledger_.shapes_for(seq);
    const protocol::Operation operation =
        plan_operation(entry.call, entry.first, world_.layout, world_.scenario.choices.tuning,
                       world_.algorithm, call_shapes_, ledger_.stragglers_for(seq));
    sites_.push_back(std::make_unique<Site>(world_, node_, seq, operation));
    opened_ = seq;
    if (node_ == 0 && operation.is_bulk()) world_.outcome.plan = operation.plan;
    if (engine_) engine_->notify(notice::Entry{seq});
  }
  Site& open = site(seq);
  const uint32_t ticket = open.enter(rank);
  if (engine_ && open.role == Role::kHalo) engine_->notify(notice::Halo{seq, rank});
  if (engine_ && open.scheduled && open.all_entered()) engine_->notify(notice::Arrival{seq});
  return ticket;
}

void Workbench::set_ready(Seq seq, uint32_t ticket, uint32_t first_position,
                          uint32_t end_position) {
  Site& open = site(seq);
  open.set_ready(ticket, end_position);
  if (!open.passes_through) return;
  for (uint32_t position = first_position; position < end_position; ++position) {
    const uint32_t piece = open.order.piece_at(position);
    const protocol::Payload input = world_.values.input(open.piece(piece), open.entered[0]);
    engine_->notify(notice::Local{seq, piece, {input, Form::kRaw, 1}});
  }
}

void Workbench::finish(Seq seq, Rank rank) {
  Site& open = site(seq);
  world_.note_result(seq, open.verdict(rank));
  // After a failure the engine may still be at work on operations that never commit here.
  if (++open.finished_ranks == open.entered.size() && seq <= committed_)
    sites_.erase(sites_.begin());
}

std::optional<Work> Workbench::claim_due() {
  if (auto job = engine_ ? engine_->poll_job() : std::nullopt) return prepare(std::move(*job));
  for (const auto& open : sites_) {
    if (const auto fold = open->claim_final()) return prepare(*open, *fold);
  }
  return std::nullopt;
}

std::optional<Work> Workbench::claim_early() {
  for (const auto& open : sites_) {
    if (const auto fold = open->claim_early()) return prepare(*open, *fold);
  }
  return std::nullopt;
}

Time Workbench::early_due() const {
  Time due = kNever;
  for (const auto& open : sites_) due = std::min(due, open->early_due());
  return due;
}

Work Workbench::prepare(Site& site, const Fold& fold) {
  Work work{site.seq, site.order.piece_at(fold.position), fold};
  work.start = world_.now();
  if (site.role == Role::kHalo) return work;
  if (fold.before.ahead) {
    work.output = world_.values.input(site.piece(work.piece), site.entered.back());
    work.effort = world_.costs.copy(work.output->bytes);
    return work;
  }
  const Addend before{site.partials[fold.position], Form::kPartial, fold.before.inputs};
  combine(work, {&before, before.ranks > 0 ? 1U : 0U},
          std::span(site.entered).subspan(before.ranks, fold.inputs - before.ranks),
          fold.final && !engine_ ? Form::kRaw : Form::kPartial);
  return work;
}

Work Workbench::prepare(Job job) {
  Work work{.seq = job.seq, .piece = job.piece, .start = world_.now()};
  combine(work, job.addends, {}, job.final ? Form::kRaw : Form::kPartial);
  work.what = std::move(job);
  return work;
}

void Workbench::combine(Work& work, std::span<const Addend> addends, std::span<const Rank> ranks,
                        Form form) {
  const Site& open = site(work.seq);
  const PieceId piece = open.piece(work.piece);
  const uint64_t count = piece.elements.count;
  Shape operands{.raws = static_cast<uint32_t>(ranks.size()),
                 .bytes = ranks.size() * count * sizeof(double)};
  uint32_t inputs = ranks.size();
  for (const Addend& addend : addends) {
    operands.add(addend.form, addend.payload->bytes);
    inputs += addend.ranks;
  }
  Shape output;
  output.add(form, world_.costs.bytes_of(form, count, inputs));
  // The agreement adds small values itself, and only ever exactly.
  const bool exact = world_.scenario.exact() || !open.scheduled;
  work.output = world_.values.combine(piece, addends, ranks, exact, form, output.bytes);
  work.effort = world_.costs.combine(count, operands, output);
}

std::optional<Work> Workbench::publish(Work work) {
  if (Job* job = std::get_if<Job>(&work.what)) {
    engine_->notify(notice::JobDone{std::move(*job), std::move(work.output)});
    return std::nullopt;
  }
  const Fold& fold = std::get<Fold>(work.what);
  Site& open = site(work.seq);
  if (const auto next = open.publish(fold, std::move(work.output))) return prepare(open, *next);
  if (fold.final) pass_on(open, fold);
  return std::nullopt;
}

void Workbench::record(const Work& work, int64_t rank) {
  if (!world_.recorder) return;
  const Fold* fold = std::get_if<Fold>(&work.what);
  const char* what = !fold ? "sum" : fold->final ? "fold_final" : "fold_early";
  world_.recorder->note_work(work.seq, what, node_, rank, work.piece, work.start, world_.now());
}

void Workbench::pass_on(Site& site, const Fold& fold) {
  const uint32_t position = fold.position;
  const uint32_t piece = site.order.piece_at(position);
  protocol::Payload total = std::move(site.partials[position]);
  if (!engine_) {
    if (total) store_result(site.seq, piece, total);
    ledger_.record_result(site.seq, total && !site.scheduled ? sample_of(total).values : Bytes());
    commit_alone();
  } else if (site.scheduled) {
    engine_->notify(notice::Local{site.seq, piece,
                                  final_addend(std::move(total), fold.before.ahead, fold.inputs)});
  } else {
    engine_->notify(notice::Arrival{site.seq, total ? sample_of(total).values : Bytes()});
  }
}

void Workbench::commit_alone() {
  for (Seq seq = committed_ + 1; is_open(seq) && site(seq).all_folded(); ++seq) {
    if (!ledger_.acknowledge(seq) || !ledger_.vote(seq)) return;
    ledger_.commit(committed_ = seq);
    news_ = true;
  }
}

void Workbench::commit(Seq seq, ByteView small_result) {
  Site& open = site(seq);
  if (!open.scheduled && open.role != Role::kHalo) open.store_small(small_result);
  committed_ = seq;
  news_ = true;
}

void Workbench::store_result(Seq seq, uint32_t piece, const protocol::Payload& payload) {
  site(seq).store_piece(piece, payload);
  news_ |= world_.scenario.play.buffers == workload::Buffers::kPrivate;
}

}  // namespace lc::sim
