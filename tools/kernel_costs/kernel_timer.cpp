#include "kernel_costs/kernel_timer.hpp"

#include <algorithm>
#include <cstring>
#include <numeric>
#include <random>

#include "base/cache.hpp"
#include "base/hash.hpp"
#include "sum/packing.hpp"
#include "sum/unaligned.hpp"
#include "workload/inputs.hpp"

namespace lc::kernel_costs {
namespace {

using sum::Form;

constexpr uint64_t kSeed = 20;
constexpr size_t kDrawnValues = size_t{1} << 20;
// Of each operand: more blocks than a branch predictor can learn by heart.
constexpr size_t kDistinctPieces = 8;
// Rounds are short and many, so that on a shared machine plenty of them go undisturbed.
constexpr size_t kRounds = 200;
constexpr size_t kRoundBytes = 4 * kMiB;
constexpr size_t kMostCallsInRound = 1000;

Bytes as_type(lc_type type, std::span<const double> values) {
  Bytes raw(values.size() * sum::element_bytes(type));
  if (type == LC_FLOAT32) {
    for (size_t i = 0; i < values.size(); ++i)
      sum::store(static_cast<float>(values[i]), raw.data(), i);
  } else {
    std::memcpy(raw.data(), values.data(), raw.size());
  }
  return raw;
}

// The partial of `ranks` pieces from `next_raw`.
template <typename NextRaw>
Bytes partial_of(sum::Reduction reduction, uint64_t ranks, size_t count, NextRaw next_raw) {
  constexpr uint64_t kRanksAtOnce = 16;
  Bytes total;
  Bytes room(sum::partial_capacity_bytes(reduction, count, ranks));
  for (uint64_t first = 0; first < ranks; first += kRanksAtOnce) {
    std::vector<Bytes> raws(std::min(kRanksAtOnce, ranks - first));
    std::vector<sum::Operand> operands;
    if (first > 0) operands.push_back({Form::kPartial, total});
    for (Bytes& raw : raws) operands.push_back({Form::kRaw, raw = next_raw()});
    const size_t bytes = sum::combine(reduction, count, operands, Form::kPartial, room).value();
    total.assign(room.begin(), room.begin() + bytes);
  }
  return total;
}

// The bytes written.
size_t call(const CallShape& shape, size_t count, std::span<const sum::Operand> operands,
            std::span<std::byte> out) {
  if (shape.task == Task::kCombine)
    return sum::combine(shape.reduction, count, operands, shape.out_form, out).value();
  if (shape.task == Task::kPack) return sum::pack(operands[0].bytes, out).value_or(0);
  if (shape.task == Task::kStream) {
    copy_lines(out.data(), operands[0].bytes, CachePath::kToMemory);
    return out.size();
  }
  return sum::unpack(operands[0].bytes, out) ? out.size() : 0;
}

// Times rounds of call(piece), going on through the pieces from one round to the next.
class Rounds {
 public:
  Rounds(size_t pieces, size_t footprint_bytes)
      : pieces_(pieces),
        calls_(std::min(kMostCallsInRound, ceil_div(kRoundBytes * pieces, footprint_bytes))) {}

  template <typename Call>
  void run(Call call) {
    const auto start = std::chrono::steady_clock::now();
    for (size_t i = 0; i < calls_; ++i) {
      call(next_);
      next_ = next_ + 1 == pieces_ ? 0 : next_ + 1;
    }
    const std::chrono::duration<double, std::nano> taken = std::chrono::steady_clock::now() - start;
    call_ns_.push_back(taken.count() / calls_);
  }

  size_t calls_made() const { return calls_ * call_ns_.size(); }
  double lower_quartile_ns() {
    std::ranges::sort(call_ns_);
    return call_ns_[call_ns_.size() / 4];
  }

 private:
  size_t pieces_;
  size_t calls_;
  size_t next_ = 0;
  std::vector<double> call_ns_;
};

}  // namespace

// The successive pieces of an operand, or the room for those of the output.
struct KernelTimer::Stream {
  Form form;
  std::vector<Bytes> distinct;
  size_t stride = 0;
  std::vector<std::span<std::byte>> pieces;
};

KernelTimer::KernelTimer(workload::DataKind kind) {
  const workload::Inputs inputs(kind, kSeed);
  for (Rank rank = 0; rank < drawn_.size(); ++rank) {
    for (size_t slot = 0; slot < kDrawnValues; ++slot)
      drawn_[rank].push_back(inputs.draw(rank, slot));
  }
}

Bytes KernelTimer::raw_piece(const CallShape& shape, size_t count) {
  if (shape.zeros) return Bytes(count * sum::element_bytes(shape.reduction.type));
  const uint64_t rank = next_rank_++;
  const size_t first = mix(rank / 2) % (kDrawnValues - count);
  return as_type(shape.reduction.type, std::span(drawn_[rank % 2]).subspan(first, count));
}

Bytes KernelTimer::operand_piece(const CallShape& shape, Form form, size_t count) {
  const auto next_raw = [&] { return raw_piece(shape, count); };
  if (form == Form::kPartial)
    return partial_of(shape.reduction, shape.ranks_per_partial, count, next_raw);
  const Bytes raw = next_raw();
  Bytes packed(raw.size());
  const std::optional<size_t> bytes = shape.packed_raws ? sum::pack(raw, packed) : std::nullopt;
  return bytes ? Bytes(packed.begin(), packed.begin() + *bytes) : raw;
}

// The output is the last stream.
std::vector<KernelTimer::Stream> KernelTimer::lay_out(const CallShape& shape, Regime regime) {
  std::vector<Stream> streams(shape.partials, {Form::kPartial});
  streams.resize(shape.partials + shape.raws, {Form::kRaw});
  for (size_t piece = 0; piece < kDistinctPieces; ++piece) {
    next_rank_ = round_up(next_rank_, 2);
    for (Stream& stream : streams) {
      const Bytes& bytes =
          stream.distinct.emplace_back(operand_piece(shape, stream.form, regime.piece_count));
      stream.stride = std::max(stream.stride, round_up(bytes.size(), kCacheLineBytes));
    }
  }
  // No partial of these data has four times the bytes of the raw piece, even in float32.
  const size_t raw_bytes = regime.piece_count * sum::element_bytes(shape.reduction.type);
  const size_t out_room = shape.out_form == Form::kRaw ? raw_bytes : 4 * raw_bytes + 64;
  streams.push_back({shape.out_form, {Bytes(out_room)}, round_up(out_room, kCacheLineBytes)});

  size_t call_bytes = 0;
  for (const Stream& stream : streams) call_bytes += stream.stride;
  const size_t pieces = ceil_div(regime.footprint_bytes, call_bytes);
  memory_.resize(std::max(memory_.size(), (pieces + 1) * call_bytes + kCacheLineBytes));
  std::byte* at = memory_.data() + -reinterpret_cast<uintptr_t>(memory_.data()) % kCacheLineBytes;
  for (Stream& stream : streams) {
    for (size_t piece = 0; piece < pieces; ++piece, at += stream.stride) {
      const Bytes& bytes = stream.distinct[piece % stream.distinct.size()];
      stream.pieces.emplace_back(at, std::ranges::copy(bytes, at).out);
    }
    // Ranks claim pieces in turn, so a call does not find its piece prefetched by the one before.
    std::ranges::shuffle(stream.pieces, std::mt19937(kSeed));
  }
  return streams;
}

Timing KernelTimer::time(const CallShape& shape, Regime regime) {
  const std::vector<Stream> streams = lay_out(shape, regime);
  const size_t count = regime.piece_count;
  const size_t pieces = streams.back().pieces.size();
  std::vector<sum::Operand> operands(streams.size() - 1);
  size_t out_bytes = 0;
  const auto reduce = [&](size_t piece) {
    for (size_t i = 0; i < operands.size(); ++i)
      operands[i] = {streams[i].form, streams[i].pieces[piece]};
    out_bytes += call(shape, count, operands, streams.back().pieces[piece]);
  };

  const size_t raw_bytes = count * sum::element_bytes(shape.reduction.type);
  const size_t copy_pieces = ceil_div(regime.footprint_bytes, 2 * raw_bytes);
  copy_memory_.resize(std::max(copy_memory_.size(), 2 * copy_pieces * raw_bytes), std::byte{1});
  std::vector<size_t> copy_order(copy_pieces);
  std::iota(copy_order.begin(), copy_order.end(), 0);
  std::ranges::shuffle(copy_order, std::mt19937(kSeed));
  const auto copy = [&](size_t turn) {
    const size_t piece = copy_order[turn];
    std::memcpy(&copy_memory_[(copy_pieces + piece) * raw_bytes], &copy_memory_[piece * raw_bytes],
                raw_bytes);
  };

  Rounds copies(copy_pieces, regime.footprint_bytes);
  Rounds calls(pieces, regime.footprint_bytes);
  for (size_t round = 0; round < kRounds; ++round) {
    copies.run(copy);
    calls.run(reduce);
  }
  const double partial_bytes = shape.partials > 0 ? streams[0].distinct[0].size() : 0;
  return {calls.lower_quartile_ns(), copies.lower_quartile_ns(), partial_bytes / count,
          static_cast<double>(out_bytes) / (calls.calls_made() * count)};
}

double partial_bytes_per_element(workload::DataKind kind, uint64_t ranks, lc_type type) {
  constexpr size_t kSampleCount = 4096;
  const workload::Inputs inputs(kind, kSeed);
  Rank rank = 0;
  const Bytes partial = partial_of({type}, ranks, kSampleCount, [&] {
    std::vector<double> values(kSampleCount);
    for (size_t slot = 0; slot < kSampleCount; ++slot) values[slot] = inputs.draw(rank, slot);
    ++rank;
    return as_type(type, values);
  });
  return static_cast<double>(partial.size()) / kSampleCount;
}

}  // namespace lc::kernel_costs
