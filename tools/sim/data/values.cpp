#include "sim/data/values.hpp"

#include <mpfr.h>

#include <cmath>
#include <cstring>

#include "base/hash.hpp"
#include "sim/clock/recycler.hpp"

namespace lc::sim {

using protocol::Addend;
using protocol::Payload;

namespace {

constexpr uint32_t kSampledElements = 12;  // Of an operation.

// Working space.
thread_local std::vector<double> drawn;
thread_local std::vector<sum::Operand> operands;
thread_local Bytes output;

uint64_t weight_of(Rank rank) { return mix(rank); }

ByteView bytes_of(std::span<const double> values) { return std::as_bytes(values); }

Sample sample_for(Size size) {
  return {{size.bytes}, 0, {}, size.packed_bytes, size.slack, std::move(size.whole)};
}

}  // namespace

Payload resized(const Payload& payload, uint64_t bytes) {
  auto copy = make_recycled_ref(sample_of(payload));
  copy->bytes = bytes;
  return copy;
}

PieceId::PieceId(uint32_t in_step, const Program::Entry& entry,
                 const protocol::Operation& operation, uint32_t index)
    : step(in_step),
      role(entry.role),
      elements{entry.call_start + operation.piece(index).first, operation.piece(index).count},
      sampled(elements.count),
      first_sampled(elements.first) {
  if (!operation.is_bulk()) return;
  stride = ceil_div(operation.count, kSampledElements);
  const uint64_t skipped = (mix(step) % stride + stride - elements.first % stride) % stride;
  first_sampled += skipped;
  sampled = skipped < elements.count ? ceil_div(elements.count - skipped, stride) : 0;
}

uint64_t PieceId::key() const { return mix(step, static_cast<uint64_t>(role), elements.first) | 1; }

Values::Values(const workload::Workload& workload)
    : inputs_(workload), sizes_(workload), seed_(workload.seed), ranks_(workload.ranks) {
  for (Rank rank = 0; rank < ranks_; ++rank) weight_of_all_ += weight_of(rank);
}

double Values::draw(const PieceId& piece, Rank rank, uint32_t sample) const {
  return piece.role == Role::kScalar ? inputs_.scalar(rank, piece.step)
                                     : inputs_.element(rank, piece.step, piece.element(sample));
}

void Values::draw(const PieceId& piece, Rank rank, std::span<double> out) const {
  for (uint32_t sample = 0; sample < out.size(); ++sample) out[sample] = draw(piece, rank, sample);
}

Payload Values::input(const PieceId& piece, Rank rank) const {
  std::vector<double> values(piece.sampled);
  draw(piece, rank, values);
  const ByteView raw = bytes_of(values);
  Sample input = sample_for(size_of(piece, {}, {&rank, 1}, {}, sum::Form::kRaw));
  input.checksum = weight_of(rank) * piece.key();
  input.values.assign(raw.begin(), raw.end());
  return make_recycled_ref(std::move(input));
}

Size Values::size_of(const PieceId& piece, std::span<const Addend> addends,
                     std::span<const Rank> ranks, sum::Reduction reduction, sum::Form form) const {
  if (inputs_.ownership() && piece.role == Role::kVector)
    return size_of_owned(piece, addends, ranks, reduction.exact, form);
  const uint64_t count = piece.elements.count;
  uint32_t inputs = ranks.size();
  double slack = 0;
  for (const Addend& addend : addends) {
    inputs += addend.ranks;
    slack += sample_of(addend.payload).slack;
  }
  if (reduction.exact && form == sum::Form::kPartial)
    return sizes_.of_partial(count, inputs, reduction.truncation, slack);
  const double chance = -std::expm1(-sizes_.chance_of_doubt(inputs, slack) * count);
  const bool in_doubt = 0x1p-64 * mix(seed_, piece.key()) < chance;
  return in_doubt ? Size{} : sizes_.of_raw(count, inputs);
}

Size Values::size_of_owned(const PieceId& piece, std::span<const Addend> addends,
                           std::span<const Rank> ranks, bool exact, sum::Form form) const {
  const bool raw = !exact || form == sum::Form::kRaw;
  const OwnedPieces owned(inputs_, piece.step, piece.elements);
  std::vector<WholeAddend> non_zeros;
  for (const Addend& addend : addends) {
    if (const WholePiece& whole = sample_of(addend.payload).whole)
      non_zeros.push_back({addend.form, whole});
  }
  for (const Rank rank : ranks) {
    if (WholePiece whole = owned.input(rank)) non_zeros.push_back({sum::Form::kRaw, whole});
  }
  WholePiece whole = owned.combine(non_zeros, exact, form);
  const uint64_t bytes = owned.bytes_of(whole);
  const uint64_t raw_bytes = piece.elements.count * sizeof(double);
  return {raw ? raw_bytes : bytes, raw && bytes < raw_bytes ? bytes : 0, 0, std::move(whole)};
}

Payload Values::combine(const PieceId& piece, std::span<const Addend> addends,
                        std::span<const Rank> ranks, sum::Reduction reduction, sum::Form form) {
  Sample total = sample_for(size_of(piece, addends, ranks, reduction, form));
  for (const Rank rank : ranks) total.checksum += weight_of(rank);
  total.checksum *= piece.key();
  for (const Addend& addend : addends) total.checksum += sample_of(addend.payload).checksum;
  if (piece.sampled == 0) return make_recycled_ref(std::move(total));

  operands.clear();
  uint64_t inputs = ranks.size();
  for (const Addend& addend : addends) {
    operands.push_back({addend.form, sample_of(addend.payload).values});
    inputs += addend.ranks;
  }
  drawn.resize(ranks.size() * piece.sampled);
  for (size_t i = 0; i < ranks.size(); ++i) {
    const std::span<double> values = std::span(drawn).subspan(i * piece.sampled, piece.sampled);
    draw(piece, ranks[i], values);
    operands.push_back({sum::Form::kRaw, bytes_of(values)});
  }
  output.resize(std::max(output.size(), sum::partial_capacity_bytes({}, piece.sampled, inputs)));
  // Addends of different pieces may not fit together, and the checksum will tell.
  const auto size = sum::combine(reduction, piece.sampled, operands, form, output);
  if (size == 0U) total.bytes = 0;
  total.values.assign(output.begin(), output.begin() + size.value_or(0));
  return make_recycled_ref(std::move(total));
}

// MPFR shares no code with the library. The precision spans every double, with room for carries.
Values::Reference Values::make_reference(const PieceId& piece) const {
  constexpr mpfr_prec_t kPrecision = 2176;
  MPFR_DECL_INIT(total, kPrecision);
  Reference reference;
  for (uint32_t sample = 0; sample < piece.sampled; ++sample) {
    double magnitudes = 0;
    mpfr_set_zero(total, -1);
    for (Rank rank = 0; rank < ranks_; ++rank) {
      const double value = draw(piece, rank, sample);
      mpfr_add_d(total, total, value, MPFR_RNDN);
      magnitudes += std::abs(value);
    }
    reference.sums.push_back(mpfr_get_d(total, MPFR_RNDN));
    reference.tolerances.push_back(magnitudes * ranks_ * 0x1p-53);
  }
  return reference;
}

const Values::Reference& Values::reference_for(const PieceId& piece) {
  std::unique_lock lock(references_mutex_);
  auto& entry = references_[piece.key()];
  lock.unlock();
  std::call_once(entry.first, [&] { entry.second = make_reference(piece); });
  return entry.second;
}

Exactness Values::judge(const PieceId& piece, ByteView values) {
  if (values.size() != piece.sampled * sizeof(double)) return Exactness::kWrong;
  if (values.empty()) return Exactness::kExact;
  const Reference& reference = reference_for(piece);
  if (std::ranges::equal(values, bytes_of(reference.sums))) return Exactness::kExact;
  for (size_t i = 0; i < piece.sampled; ++i) {
    double value = 0;
    std::memcpy(&value, &values[i * sizeof value], sizeof value);
    if (!(std::abs(value - reference.sums[i]) <= reference.tolerances[i])) return Exactness::kWrong;
  }
  return Exactness::kInexact;
}

Exactness Values::judge(const PieceId& piece, const Sample& result) {
  if (result.checksum != weight_of_all_ * piece.key()) return Exactness::kWrong;
  return judge(piece, result.values);
}

uint64_t Values::halo_checksum(Rank from, uint32_t step, size_t direction) {
  return mix(from, step, direction);
}

}  // namespace lc::sim
