#include "sim/scripts/sample_buffers.hpp"

#include "base/wire.hpp"
#include "script/exchange_script.hpp"
#include "script/stepping_out.hpp"
#include "sim/clock/recycler.hpp"

namespace lc::sim {

using script::Action;
using script::Row;
using script::Topic;
using sum::Form;

SampleBuffers::SampleBuffers(const Context& context, const script::Play& play)
    : context_(context),
      world_(context.world),
      places_(context.places),
      ledger_(world_.ledgers.of(context.node)),
      play_(play) {}

SampleBuffers::~SampleBuffers() {
  for (const uint32_t place : owned_) places_.take(place);
}

bool SampleBuffers::has_inputs(const Row& row) {
  if (row.label.topic == Topic::kPieces) return context_.folds->has_inputs(row.label.piece);
  if (row.label.topic == Topic::kExchange) return true;
  return context_.call.all_have_entered() &&
         std::ranges::all_of(context_.parts, [](const script::Play* part) {
           return part->board.is_done(part->script->last_row());
         });
}

std::optional<script::Outcome> SampleBuffers::reduce(script::RowId /*id*/, const Row& row,
                                                     std::span<const script::Outcome> addends) {
  const Form form = row.action == Action::kRound ? Form::kRaw : Form::kPartial;
  const bool is_piece = row.label.topic == Topic::kPieces;
  Made made;
  if (row.label.topic == Topic::kExchange) {
    made = parcel_for(row);
  } else if (is_piece && row.reads_inputs()) {
    made = context_.folds->fold(row.label.piece);
  } else if (is_piece || play_.operation.small_result_bytes() > 0) {
    made = sum(row, addends);
  }
  const bool has_summed = !is_piece || made.effort.core > Duration::zero();
  if (is_piece && row.yields_result()) pack_if_late(row, made);
  uint32_t bytes = made.total ? made.total->bytes : 0;
  if (!row.sends.empty())
    made.effort.core += world_.costs.time_of(world_.engine_costs.ranks.seal_copies, bytes);
  effort_ = made.effort;
  only_forwards_ = !has_summed;
  if (row.label.topic != Topic::kAgreement)
    return script::Outcome{{bytes, form}, put({std::move(made.total)})};
  bytes += sizeof(protocol::Observation);
  return script::Outcome{{bytes, form}, put({std::move(made.total), time(row, addends)})};
}

Made SampleBuffers::sum(const Row& row, std::span<const script::Outcome> addends) {
  const PieceId piece(world_.program.step_of(play_.seq), world_.program[play_.seq], play_.operation,
                      row.label.piece);
  std::vector<protocol::Addend> samples;
  for (const script::Outcome& addend : addends)
    samples.push_back({places_[addend.place].body, addend.content.form, addend.ranks});
  const RankCosts& measured = world_.engine_costs.ranks;
  return sum_samples(
      world_, piece, samples,
      row.reads_inputs() ? world_.layout.ranks_on(context_.node) : std::span<const Rank>(),
      row.action == Action::kRound ? Form::kRaw : Form::kPartial,
      row.reads_inputs() ? measured.fold_factor : measured.sum_factor);
}

// A block's place in it is its direction.
Made SampleBuffers::parcel_for(const Row& row) const {
  const Rank from = world_.layout.ranks_on(context_.node)[script::sender_of(row.label)];
  const Rank to = world_.layout.ranks_on(row.sends.front().to)[script::receiver_of(row.label)];
  Sample parcel{{kCacheLineBytes}};
  for (uint32_t direction = 0; direction < workload::NeighbourGrid::kDirections; ++direction) {
    if (world_.neighbours.destination(from, direction) != to) continue;
    parcel.bytes += world_.scenario.workload.halo_bytes;
    const uint64_t checksum =
        Values::halo_checksum(from, world_.program.step_of(play_.seq), direction);
    WireWriter(parcel.values).put(OpenCall::HaloSample{direction, checksum});
  }
  return {make_recycled_ref(std::move(parcel))};
}

void SampleBuffers::store_parcel(const Row& row, const protocol::Payload& parcel) const {
  const Rank rank = world_.layout.ranks_on(context_.node)[script::receiver_of(row.label)];
  for (uint32_t direction = 0; direction < workload::NeighbourGrid::kDirections; ++direction)
    context_.call.store_halo(rank, direction, parcel, direction);
}

script::Timing SampleBuffers::time(const Row& row, std::span<const script::Outcome> addends) {
  if (row.reads_inputs()) {
    return script::time_report(world_.now(), context_.call.last_entered(), context_.call.arrivals(),
                               ledger_, play_.operation.is_bulk());
  }
  script::TimingSum timings;
  for (const script::Outcome& addend : addends) timings.add(places_[addend.place].timing);
  return timings.at(world_.now());
}

void SampleBuffers::pack_if_late(const Row& row, Made& result) {
  if (!script::packs_result(play_, row) ||
      !ledger_.mechanisms().try_use(protocol::Mechanism::kLatePacking))
    return;
  const uint64_t packed_bytes = sample_of(result.total).packed_bytes;
  result.effort = result.effort + world_.costs.pack(result.total->bytes, packed_bytes);
  if (packed_bytes == 0) return;
  // The root keeps it as any other node does.
  result.effort = result.effort + world_.costs.unpack(result.total->bytes, packed_bytes);
  result.total = resized(result.total, packed_bytes);
}

std::optional<uint64_t> SampleBuffers::place_for(script::RowId /*id*/, const Row& /*row*/,
                                                 const script::Content& /*content*/) {
  return put({});
}

void SampleBuffers::keep(const Row& row, const script::Outcome& outcome) {
  if (row.label.topic == Topic::kPieces)
    context_.call.store_piece(row.label.piece, places_[outcome.place].body);
}

std::optional<ByteView> SampleBuffers::decide(const Row& row, const script::Outcome& outcome) {
  const auto& [result, timing] = places_[outcome.place];
  if (row.action == Action::kCommit) {
    const script::Outcome& report = play_.board.outcome(script::kReportRow);
    script::time_commit(world_.now(), play_.seq, row, places_[report.place].timing, timing,
                        ledger_);
    if (result) context_.call.store_piece(0, result);
  }
  return result ? ByteView(sample_of(result).values) : ByteView();
}

}  // namespace lc::sim
