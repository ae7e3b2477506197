#include "kernel_costs/kernel_timer.hpp"

#include <algorithm>
#include <cstring>
#include <numeric>
#include <random>

#include "base/hash.hpp"
#include "sum/unaligned.hpp"
#include "workload/inputs.hpp"

namespace lc::kernel_costs {
namespace {

using sum::Form;

constexpr uint64_t kSeed = 20;
constexpr size_t kDrawnValues = size_t{1} << 20;
// Of each operand: more blocks than a branch predictor can learn by heart.
constexpr size_t kDistinctPieces = 8;
constexpr size_t kRounds = 5;
constexpr size_t kLeastRoundBytes = 32 * kMiB;

Bytes as_type(lc_type type, std::span<const double> values) {
  Bytes raw(values.size() * sum::element_bytes(type));
  if (type == LC_FLOAT32) {
    for (size_t i = 0; i < values.size(); ++i) sum::store(static_cast<float>(values[i]), raw.data(), i);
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

// The mean nanoseconds of call(piece), going round the pieces.
template <typename Call>
double time_calls(size_t calls, size_t pieces, Call call) {
  const auto start = std::chrono::steady_clock::now();
  for (size_t i = 0, piece = 0; i < calls; ++i, piece = piece + 1 == pieces ? 0 : piece + 1) call(piece);
  const std::chrono::duration<double, std::nano> taken = std::chrono::steady_clock::now() - start;
  return taken.count() / calls;
}

double median(std::vector<double> values) {
  std::ranges::sort(values);
  return values[values.size() / 2];
}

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
    for (size_t slot = 0; slot < kDrawnValues; ++slot) drawn_[rank].push_back(inputs.draw(rank, slot));
  }
}

Bytes KernelTimer::raw_piece(lc_type type, size_t count) {
  const uint64_t rank = next_rank_++;
  const size_t first = mix(rank / 2) % (kDrawnValues - count);
  return as_type(type, std::span(drawn_[rank % 2]).subspan(first, count));
}

Bytes KernelTimer::partial_piece(sum::Reduction reduction, uint64_t ranks, size_t count) {
  return partial_of(reduction, ranks, count, [&] { return raw_piece(reduction.type, count); });
}

// The output is the last stream.
std::vector<KernelTimer::Stream> KernelTimer::lay_out(const Shape& shape, Regime regime) {
  std::vector<Stream> streams(shape.partials, {Form::kPartial});
  streams.resize(shape.partials + shape.raws, {Form::kRaw});
  for (size_t piece = 0; piece < kDistinctPieces; ++piece) {
    next_rank_ = round_up(next_rank_, 2);
    for (Stream& stream : streams) {
      const Bytes& bytes = stream.distinct.emplace_back(
          stream.form == Form::kRaw ? raw_piece(shape.reduction.type, regime.piece_count)
                                    : partial_piece(shape.reduction, shape.ranks_per_partial, regime.piece_count));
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

Timing KernelTimer::time(const Shape& shape, Regime regime) {
  const std::vector<Stream> streams = lay_out(shape, regime);
  const size_t count = regime.piece_count;
  const size_t pieces = streams.back().pieces.size();
  std::vector<sum::Operand> operands(streams.size() - 1);
  size_t out_bytes = 0;
  const auto reduce = [&](size_t piece) {
    for (size_t i = 0; i < operands.size(); ++i) operands[i] = {streams[i].form, streams[i].pieces[piece]};
    out_bytes += sum::combine(shape.reduction, count, operands, shape.out_form, streams.back().pieces[piece]).value();
  };

  const size_t raw_bytes = count * sum::element_bytes(shape.reduction.type);
  const size_t copy_pieces = ceil_div(regime.footprint_bytes, 2 * raw_bytes);
  copy_memory_.resize(std::max(copy_memory_.size(), 2 * copy_pieces * raw_bytes), std::byte{1});
  std::vector<size_t> copy_order(copy_pieces);
  std::iota(copy_order.begin(), copy_order.end(), 0);
  std::ranges::shuffle(copy_order, std::mt19937(kSeed));
  const auto copy = [&](size_t turn) {
    const size_t piece = copy_order[turn];
    std::memcpy(&copy_memory_[(copy_pieces + piece) * raw_bytes], &copy_memory_[piece * raw_bytes], raw_bytes);
  };

  const size_t laps = ceil_div(kLeastRoundBytes, regime.footprint_bytes);
  std::vector<double> call_ns, memcpy_ns, ratios;
  for (size_t round = 0; round < kRounds; ++round) {
    memcpy_ns.push_back(time_calls(laps * copy_pieces, copy_pieces, copy));
    call_ns.push_back(time_calls(laps * pieces, pieces, reduce));
    ratios.push_back(call_ns.back() / memcpy_ns.back());
  }
  const double partial_bytes = shape.partials > 0 ? streams[0].distinct[0].size() : 0;
  return {median(call_ns), median(memcpy_ns), median(ratios), partial_bytes / count,
          static_cast<double>(out_bytes) / (kRounds * laps * pieces * count)};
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
