#include "sim/scripts/sample_buffers.hpp"

#include "base/check.hpp"

namespace lc::sim {

using script::Action;
using script::Row;
using sum::Form;

SampleBuffers::SampleBuffers(World& world, NodeId node, Places& places, OpenCall& call,
                             const script::Play& play, const script::Play* pieces)
    : world_(world), node_(node), places_(places), call_(call), play_(play), pieces_(pieces) {}

SampleBuffers::~SampleBuffers() {
  for (const uint32_t place : owned_) places_.take(place);
}

bool SampleBuffers::has_inputs(const Row& row) {
  return pieces_ ? pieces_->board.is_done(pieces_->script->last_row())
                 : call_.has_inputs(row.label.piece);
}

std::optional<script::Outcome> SampleBuffers::reduce(script::RowId /*id*/, const Row& row,
                                                     std::span<const script::Outcome> addends) {
  if (pieces_) return script::Outcome{};
  const PieceId piece(world_.program.step_of(play_.seq), world_.program[play_.seq], play_.operation,
                      row.label.piece);
  const uint64_t count = piece.elements.count;
  const auto ranks = row.reads_inputs() ? world_.layout.ranks_on(node_) : std::span<const Rank>();
  OperandSizes operands{.raws = static_cast<uint32_t>(ranks.size()),
                        .bytes = ranks.size() * count * sizeof(double)};
  std::vector<protocol::Addend> samples;
  for (size_t index = 0; index < addends.size(); ++index) {
    const auto& [content, place, counted] = addends[index];
    samples.push_back({places_[place], content.form, counted});
    operands.add(content.form, content.bytes);
  }
  const Form form = row.action == Action::kRound ? Form::kRaw : Form::kPartial;
  protocol::Payload total = world_.values.combine(piece, samples, ranks, {}, form);
  const uint32_t bytes = total->bytes;
  LC_CHECK(bytes > 0);  // Nothing was truncated, so no rounding is in doubt.

  OperandSizes output;
  output.add(form, bytes);
  const RankCosts& measured = world_.engine_costs.ranks;
  const double factor = row.reads_inputs() ? measured.fold_factor : measured.sum_factor;
  effort_ = effort_ + world_.costs.combine(count, operands, output, factor);
  if (!row.sends.empty()) effort_.core += world_.costs.time_of(measured.seal_copies, bytes);
  return script::Outcome{{bytes, form}, put(std::move(total))};
}

std::optional<uint64_t> SampleBuffers::place_for(script::RowId /*id*/, const Row& /*row*/,
                                                 const script::Content& /*content*/) {
  return put(nullptr);
}

void SampleBuffers::keep(const Row& row, const script::Outcome& outcome) {
  if (row.label.topic == script::Topic::kPieces)
    call_.store_piece(row.label.piece, places_[outcome.place]);
}

std::optional<ByteView> SampleBuffers::decide(const Row& row, const script::Outcome& outcome) {
  if (pieces_) return ByteView();
  const protocol::Payload& result = places_[outcome.place];
  if (row.action == Action::kCommit) call_.store_piece(0, result);
  return sample_of(result).values;
}

}  // namespace lc::sim
