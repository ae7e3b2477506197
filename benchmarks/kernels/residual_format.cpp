// A rival wire form, for comparison on the late path (a partial and a raw vector give a partial).
// Each element is its rounded sum and a residual, which is a 16-bit multiple of the block's unit if
// all of the block's fit, and otherwise a 32-bit one. It handles only finite data that two terms
// hold, and checks for nothing else, so its times are a lower bound on a complete codec's.
//
//   g++ -std=c++20 -O3 -march=native -mprefer-vector-width=512 -ffp-contract=off FILE

#include <algorithm>
#include <bit>
#include <chrono>
#include <cmath>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <numeric>
#include <random>
#include <vector>

namespace {

constexpr size_t kBlock = 256;
constexpr size_t kPiece = 8192;

struct Block {
  double high[kBlock];
  int32_t unit;
  int32_t is_wide;
  union {
    int16_t narrow[kBlock];
    int32_t wide[kBlock];
  };
  size_t bytes() const { return sizeof high + 8 + (is_wide ? sizeof wide : sizeof narrow); }
};

double power_of_two(int exponent) { return std::bit_cast<double>(uint64_t(exponent + 1023) << 52); }

void add(const Block& __restrict in, const double* __restrict raw, Block& __restrict out) {
  double low[kBlock];
  const double unit = power_of_two(in.unit);
  for (size_t i = 0; i < kBlock; ++i) low[i] = (in.is_wide ? in.wide[i] : in.narrow[i]) * unit;
  uint64_t least = ~uint64_t{0};
  for (size_t line = 0; line < kBlock; line += 8) {
    __builtin_prefetch(raw + line + kBlock);
    __builtin_prefetch(in.high + line + kBlock);
    __builtin_prefetch(out.high + line + kBlock);
  }
  for (size_t i = 0; i < kBlock; ++i) {
    const double sum = in.high[i] + raw[i];
    const double added = sum - in.high[i];
    const double error = (in.high[i] - (sum - added)) + (raw[i] - added) + low[i];
    out.high[i] = sum + error;
    low[i] = error - (out.high[i] - sum);
    least = std::min(least, (std::bit_cast<uint64_t>(raw[i]) << 1) - 1);
  }
  out.unit = std::min(in.unit, static_cast<int>(least >> 53) - 1075);
  const double scale = power_of_two(-out.unit);
  int32_t residuals[kBlock];
  int32_t magnitudes = 0;
  for (size_t i = 0; i < kBlock; ++i) {
    residuals[i] = static_cast<int32_t>(low[i] * scale);
    magnitudes |= residuals[i] ^ residuals[i] >> 31;
  }
  out.is_wide = magnitudes > INT16_MAX;
  if (out.is_wide) {
    std::copy_n(residuals, kBlock, out.wide);
  } else {
    std::copy_n(residuals, kBlock, out.narrow);
  }
}

template <typename Call>
double us_for_4_mib(const std::vector<size_t>& order, Call call) {
  std::vector<double> rounds;
  for (size_t round = 0, turn = 0; round < 200; ++round) {
    const auto start = std::chrono::steady_clock::now();
    for (int i = 0; i < 64; ++i) call(order[turn++ % order.size()]);
    rounds.push_back(
        std::chrono::duration<double, std::micro>(std::chrono::steady_clock::now() - start)
            .count());
  }
  std::ranges::sort(rounds);
  return rounds[rounds.size() / 4];
}

}  // namespace

int main() {
  constexpr size_t kBlocksInPiece = kPiece / kBlock;
  std::mt19937_64 random(1);
  std::normal_distribution<double> normal;
  std::vector<double> raw(kPiece);
  std::vector<Block> sum(kBlocksInPiece);
  std::vector<Block> of_seven;
  for (int ranks = 1; ranks <= 8192; ++ranks) {
    for (double& value : raw) value = normal(random);
    size_t bytes = 0;
    for (size_t b = 0; b < kBlocksInPiece; ++b) {
      add(Block(sum[b]), &raw[b * kBlock], sum[b]);
      bytes += sum[b].bytes();
    }
    if (ranks == 7) of_seven = sum;
    if (ranks == 8 || ranks == 256 || ranks == 8192)
      std::printf("%d ranks: %.2f bytes\n", ranks, 1.0 * bytes / kPiece);
  }
  for (const size_t pieces : {2, 2048}) {
    std::vector<double> raws;
    std::vector<Block> ins;
    for (size_t piece = 0; piece < pieces; ++piece) {
      raws.insert(raws.end(), raw.begin(), raw.end());
      ins.insert(ins.end(), of_seven.begin(), of_seven.end());
    }
    std::vector<Block> outs = ins;
    std::vector<size_t> order(pieces);
    std::iota(order.begin(), order.end(), 0);
    std::ranges::shuffle(order, random);
    std::printf("%s cache: %.0f us\n", pieces == 2 ? "in" : "out of",
                us_for_4_mib(order, [&](size_t piece) {
                  for (size_t b = piece * kBlocksInPiece; b < (piece + 1) * kBlocksInPiece; ++b)
                    add(ins[b], &raws[b * kBlock], outs[b]);
                }));
  }
}
