#include "sim/node/sim_memory.hpp"

#include "base/wire.hpp"
#include "engine/teams.hpp"
#include "net/fabric/flow_rules.hpp"
#include "sim/clock/recycler.hpp"
#include "sim/node/halo_lists.hpp"
#include "sim/node/node.hpp"

namespace lc::sim {

using protocol::Addend;
using protocol::Fold;
using protocol::FoldedPiece;
using protocol::Payload;
using sum::Form;
using TaskKind = protocol::ReduceTask::Kind;

namespace {

// As runtime/domains.hpp finds them on such a machine.
std::vector<uint32_t> domains_of(const HostFigures& host, uint32_t local_ranks) {
  if (!engine::may_have_domains(local_ranks)) return {};
  const uint32_t parts = std::min(host.memory_domains, local_ranks / engine::kLeastDomainRanks);
  std::vector<uint64_t> labels(local_ranks);
  for (uint32_t index = 0; index < local_ranks; ++index)
    labels[index] = index * parts / local_ranks;
  const std::vector<uint32_t> domains = engine::number_domains(labels);
  return domains.back() > 0 ? domains : std::vector<uint32_t>();
}

}  // namespace

SimMemory::SimMemory(World& world, Node& node)
    : tasks_(world.engines),
      world_(world),
      node_(node),
      halo_bundles_(engine::team_count(world.layout.ranks_on(node.id).size())),
      domains_(domains_of(world.host, world.layout.ranks_on(node.id).size())),
      outputs_are_news_(world.scenario.play.buffers != workload::Buffers::kShared ||
                        world.scenario.play.completion == workload::Completion::kLocal),
      early_fold_delay_(world.scenario.choices.early_fold_delay.value_or(
          engine::early_fold_delay(world.layout.ranks_on(node.id).size(), world.host.cores))) {}

// ---- A rank's own part ----

uint32_t SimMemory::enter(Seq seq, Rank rank, Duration stride) {
  if (!is_open(seq)) {
    const Program::Entry& entry = world_.program[seq];
    if (entry.first == 0) call_shapes_ = node_.ledger.shapes_for(seq);
    const protocol::Operation operation =
        plan_operation(entry.call, entry.first, world_.layout, world_.tuning, world_.algorithm,
                       call_shapes_, node_.ledger.stragglers_for(seq));
    op_states_.push_back(std::make_unique<SimOp>(world_, node_.id, node_.ledger, seq, operation));
    opened_ = seq;
    if (node_.id == 0 && operation.is_bulk()) world_.outcome.plan = operation.plan;
  }
  return op_state(seq).enter(rank, has_domains() ? domains_[world_.layout.local_index(rank)] : 0,
                             stride);
}

void SimMemory::set_ready(Seq seq, uint32_t ticket, uint32_t ready, uint32_t passed) {
  SimOp& open = op_state(seq);
  open.set_ready(ticket, ready, passed);
  may_have_finals_ = true;
  early_due_ = {};
  node_.wake_engines();
  if (open.operation().is_bulk() && open.all_agree()) node_.ranks.wake(world_.host.cores - 1);
}

void SimMemory::finish(Seq seq, Rank rank) {
  SimOp& open = op_state(seq);
  world_.note_result(seq, open.exactness(rank));
  // After a failure the engine may still be at work on operations that never commit here.
  if (node_.players && rank == world_.layout.ranks_on(node_.id).front())
    node_.players->learn(seq, open.operation());
  if (++open.finished_ranks < open.local_ranks() || seq > committed_) return;
  op_states_.erase(op_states_.begin());
  if (opened_ == completed_++ + protocol::kWindow) node_.ranks.wake(SimRanks::kAll);
}

// ---- Work for all ----

void SimMemory::prepare_task(Work::TaskPlace place, const protocol::ReduceTask& task) {
  if (std::vector<Work>& all = tasks_[place.engine].work; place.place == all.size())
    all.emplace_back();
  Work& work = work_at(place) = {task.seq, task.piece, place};
  if (task.kind == TaskKind::kUnpack) {
    const Payload& packed = task.addends[0].payload;
    work.output =
        resized(packed, op_state(task.seq).operation().piece(task.piece).count * sizeof(double));
    work.effort = world_.costs.unpack(work.output->bytes, packed->bytes);
    return;
  }
  combine(work, task.addends, {}, task.final ? Form::kRaw : Form::kPartial,
          op_state(task.seq).truncation(node_.ledger, task));
  work.effort = work.effort + sealing(work.output->bytes);
}

Effort SimMemory::sealing(uint64_t bytes) const {
  if (node_.engines.empty() || net::fabric::is_copied(bytes)) return {};
  return {world_.costs.time_of(world_.engine_costs.ranks.seal_copies, bytes)};
}

Payload SimMemory::pack(const Payload& doubles, Effort& effort) const {
  const uint64_t packed_bytes = sample_of(doubles).packed_bytes;
  effort = effort + world_.costs.pack(doubles->bytes, packed_bytes);
  return packed_bytes > 0 ? resized(doubles, packed_bytes) : nullptr;
}

std::optional<Work> SimMemory::claim_task() {
  for (uint32_t engine = 0; engine < tasks_.size(); ++engine) {
    if (std::optional<Work> work = claim_task_of(engine)) return work;
  }
  return std::nullopt;
}

std::optional<Work> SimMemory::claim_task_of(uint32_t engine) {
  const std::optional<uint32_t> place = tasks(engine).claim();
  if (!place) return std::nullopt;
  Work work = std::move(work_at({engine, *place}));
  work.start = world_.now();
  return work;
}

std::optional<Work> SimMemory::claim_take(engine::TakeOrder order) {
  for (uint32_t engine = tasks_.size(); engine-- > 0;) {
    if (std::optional<Work> work = claim_take_of(engine, order)) return work;
  }
  return std::nullopt;
}

std::optional<Work> SimMemory::claim_take_of(uint32_t engine, engine::TakeOrder order) {
  const std::optional<uint64_t> number = takes(engine)[order].claim();
  if (!number) return std::nullopt;
  const engine::Take& take = takes(engine)[order].at(*number);
  return Work{.seq = take.seq,
              .piece = 0,
              .what = Work::Take{engine, order, *number},
              .effort = world_.costs.copy(take.bytes, world_.engine_costs.ranks.take_copies),
              .start = world_.now()};
}

std::optional<Work> SimMemory::claim_final() {
  if (!may_have_finals_) return std::nullopt;
  for (const auto& open : uncommitted()) {
    if (const auto fold = open->claim_final()) return prepare(*open, *fold);
  }
  may_have_finals_ = false;
  return std::nullopt;
}

std::optional<Work> SimMemory::claim_domain_sum(uint32_t local_index) {
  for (const auto& open : uncommitted()) {
    engine::DomainBoard* board = open->domain_board();
    const auto sum = board ? board->claim_own(domains_[local_index]) : std::nullopt;
    if (!sum) continue;
    Work work = prepare(*open, *sum);
    // Unless the machine's domains have too few ranks, and several are taken together.
    if (domains_.back() + 1 >= world_.host.memory_domains)
      work.effort.nearby_bytes = work.effort.memory_bytes;
    return work;
  }
  return std::nullopt;
}

std::optional<Work> SimMemory::claim_for_engine() {
  for (const auto& open : uncommitted()) {
    engine::DomainBoard* board = open->domain_board();
    if (const auto sum = board ? board->claim_any() : std::nullopt) return prepare(*open, *sum);
  }
  return claim_final();
}

std::optional<Work> SimMemory::claim_early() {
  Time due = kNever;
  for (const auto& open : uncommitted()) {
    if (const auto fold = open->claim_early(world_.now(), early_fold_delay_))
      return prepare(*open, *fold);
    due = std::min({due, open->early_due(early_fold_delay_), open->neglect_due(early_fold_delay_)});
  }
  early_due_ = due;
  return std::nullopt;
}

Work SimMemory::prepare(SimOp& op_state, const Fold& fold) {
  Work work{op_state.seq(), op_state.order().piece_at(fold.position), fold};
  work.start = world_.now();
  if (op_state.role == Role::kHalo) return work;
  if (op_state.divide(fold)) {
    work.only_divides = true;
    early_due_ = {};
    return work;
  }
  if (fold.before.ahead) {
    const Payload last = world_.values.input(op_state.piece(work.piece), op_state.entered.back());
    work.output = last;
    work.effort = world_.costs.copy(last->bytes, world_.engine_costs.ranks.fold_factor) +
                  sealing(last->bytes);
    return work;
  }
  const Addend before{op_state.partials[fold.position], Form::kPartial, fold.before.inputs};
  const Form form = fold.final && node_.engines.empty() ? Form::kRaw : Form::kPartial;
  if (fold.divided) {
    prepare_divided(work, op_state, fold, form);
  } else {
    combine(work, {&before, before.ranks > 0 ? 1U : 0U},
            std::span(op_state.entered).subspan(before.ranks, fold.inputs - before.ranks), form,
            op_state.truncation(node_.ledger, fold));
  }
  if (op_state.scheduled() && op_state.concerns_engine(fold))
    work.effort = work.effort + sealing(work.output->bytes);
  return work;
}

void SimMemory::prepare_divided(Work& work, SimOp& op_state, const Fold& fold, Form form) {
  std::vector<Rank> ranks;
  std::array<uint32_t, engine::kMostDomains> summed{};
  for (uint32_t ticket = fold.before.inputs; ticket < fold.inputs; ++ticket) {
    op_state.reads_input(fold, ticket) ? ranks.push_back(op_state.entered[ticket])
                                       : void(++summed[op_state.domain_of(ticket)]);
  }
  const sum::Truncation truncation = op_state.truncation(node_.ledger, fold);
  if (fold.is_domain_sum()) return combine(work, {}, ranks, Form::kPartial, truncation);
  std::vector<Addend> addends;
  if (fold.before.inputs > 0)
    addends.push_back({op_state.partials[fold.position], Form::kPartial, fold.before.inputs});
  for (uint32_t domain = 0; domain < summed.size(); ++domain) {
    if (summed[domain] > 0)
      addends.push_back({op_state.domain_sum(fold, domain), Form::kPartial, summed[domain]});
  }
  combine(work, addends, ranks, form, truncation);
}

void SimMemory::combine(Work& work, std::span<const Addend> addends, std::span<const Rank> ranks,
                        Form form, sum::Truncation truncation) {
  const SimOp& open = op_state(work.seq);
  const PieceId piece = open.piece(work.piece);
  const uint64_t count = piece.elements.count;
  OperandSizes operands{.raws = static_cast<uint32_t>(ranks.size()),
                        .bytes = ranks.size() * count * sizeof(double)};
  for (const Addend& addend : addends) operands.add(addend.form, addend.payload->bytes);
  // The agreement adds small values itself, and only ever exactly.
  const bool exact = world_.scenario.exact() || !open.scheduled();
  work.output = world_.values.combine(piece, addends, ranks,
                                      {.exact = exact, .truncation = truncation}, form);
  OperandSizes output;
  output.add(form, work.output->bytes);
  const RankCosts& measured = world_.engine_costs.ranks;
  work.effort = world_.costs.combine(
      count, operands, output,
      work.stage() == Stage::kFold ? measured.fold_factor : measured.sum_factor);
}

std::optional<Work> SimMemory::publish(Work work) {
  // One may have had to wait for this fold.
  if (std::holds_alternative<protocol::Fold>(work.what)) may_have_finals_ = true;
  if (const auto* take = std::get_if<Work::Take>(&work.what)) {
    takes(take->engine)[take->order].finish(take->number, kNoChecksum);
    node_.engines[take->engine]->wake();
    return std::nullopt;
  }
  if (const auto* place = std::get_if<Work::TaskPlace>(&work.what)) {
    work_at(*place).output = std::move(work.output);
    tasks(place->engine).finish(place->place);
    node_.engines[place->engine]->wake();
    return std::nullopt;
  }
  const Fold& fold = std::get<Fold>(work.what);
  if (work.only_divides) {
    node_.ranks.wake(engine::wakes_all_domains(fold.position) ? SimRanks::kAll : 1);
    return std::nullopt;
  }
  SimOp& open = op_state(work.seq);
  if (!fold.final) early_due_ = {};
  if (const auto next = open.publish(fold, std::move(work.output))) return prepare(open, *next);
  if (open.concerns_engine(fold)) node_.wake_engines();
  if (fold.final && !fold.is_domain_sum() && node_.engines.empty())
    finish_alone(open, fold.position);
  return std::nullopt;
}

void SimMemory::record(const Work& work, int64_t rank) {
  if (!world_.recorder || std::holds_alternative<Work::Take>(work.what)) return;
  const Fold* fold = std::get_if<Fold>(&work.what);
  const char* what = !fold ? "sum" : fold->final ? "fold_final" : "fold_early";
  world_.recorder->note_work(work.seq, what, node_.id, rank, work.piece, work.start, world_.now());
}

// A job on a single node has no engine.
void SimMemory::finish_alone(SimOp& open, uint32_t position) {
  protocol::Ledger& ledger = node_.ledger;
  const Payload total = std::move(open.partials[position]);
  if (total) store_result(open.seq(), open.order().piece_at(position), total);
  ledger.record_result(open.seq(),
                       total && !open.scheduled() ? ByteView(sample_of(total).values) : ByteView());
  for (Seq seq = committed_ + 1; is_open(seq) && op_state(seq).board().all_finished(); ++seq) {
    if (!ledger.acknowledge(seq) || !ledger.vote(seq)) return;
    ledger.commit(committed_ = seq);
    news_ = true;
    node_.ranks.wake(SimRanks::kAll);
  }
}

// ---- What the engine asks for ----

Rank SimMemory::halo(Seq seq, uint32_t ticket, protocol::HaloLists& lists) {
  const Rank rank = op_state(seq).entered[ticket];
  const uint32_t team = engine::team_of(world_.layout.local_index(rank));
  lists = halo_lists(world_, rank);
  for (auto& [block, bytes, place] : lists.sends) {
    const uint64_t checksum = Values::halo_checksum(rank, op_state(seq).step, place);
    // Outside a bundle, it lies in the rank's own table.
    const uint64_t own = (ticket + uint64_t{1}) << 40 | place * round_up(bytes, kCacheLineBytes);
    const NodeId to = world_.layout.node_of(block.to);
    const auto offset =
        halo_bundles_[team].claim(seq, node_.ledger.reusable(committed_), to, bytes);
    place = offset ? team * engine::HaloBundles::kAreaBytes + *offset : own;
    op_state(seq).halo_sent.push_back({place, checksum});
  }
  return rank;
}

// Its sample lists the blocks in it.
Payload SimMemory::halo_payload(Seq seq, uint64_t place, uint64_t bytes) {
  Sample sample{{bytes}};
  for (const auto [at, checksum] : op_state(seq).halo_sent) {
    if (at - place < bytes) WireWriter(sample.values).put(SimOp::HaloSample{at - place, checksum});
  }
  return make_recycled_ref(std::move(sample));
}

std::vector<Rank> SimMemory::absent_ranks(Seq seq) { return node_.ranks.absent_from(seq); }

Payload SimMemory::input(Seq seq, uint32_t ticket, uint32_t piece) {
  return world_.values.input(op_state(seq).piece(piece), op_state(seq).entered[ticket]);
}

// Once the engine has a piece's sum, no fold reads it again, but a direct one's may be refetched.
Payload SimMemory::partial(Seq seq, uint32_t position, FoldedPiece folded) {
  Payload& sum = op_state(seq).partials[position];
  return folded.direct ? sum : std::move(sum);
}

ByteView SimMemory::small_partial(Seq seq, FoldedPiece /*folded*/) {
  const Payload& total = op_state(seq).partials[0];
  return total ? ByteView(sample_of(total).values) : ByteView();
}

void SimMemory::committed(Seq seq) {
  SimOp& open = op_state(seq);
  if (!open.scheduled() && open.role != Role::kHalo) open.store_small(node_.ledger.result(seq));
  committed_ = seq;
  news_ = true;
}

void SimMemory::store_result(Seq seq, uint32_t piece, const Payload& payload) {
  op_state(seq).store_piece(piece, payload);
  news_ |= outputs_are_news_;
}

void SimMemory::store_halo(Seq seq, Rank rank, uint32_t index, const Payload& payload,
                           uint64_t offset) {
  op_state(seq).store_halo(rank, index, payload, offset);
  news_ |= outputs_are_news_;
}

}  // namespace lc::sim
