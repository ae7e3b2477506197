// What it costs to hash, copy and sum pieces that have just landed, by where their bytes lie.
// It needs two cores. landed_results.txt is its output.

#include <fmt/format.h>
#include <hwy/targets.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <functional>
#include <map>
#include <thread>

#include "base/cache.hpp"
#include "base/check.hpp"
#include "sum/packing.hpp"
#include "sum/reduction.hpp"
#include "workload/inputs.hpp"

namespace lc {
namespace {

using sum::Form;
using sum::Operand;
using Out = std::span<std::byte>;
using Kernel = std::function<uint64_t(std::span<const Operand>, Out)>;

constexpr size_t kCount = 4096;
constexpr size_t kSlotBytes = 100 * kKiB + kCacheLineBytes;
constexpr size_t kRounds = 1001;
// Of each operand: more blocks than a branch predictor can learn by heart.
constexpr size_t kDistinctPieces = 16;

enum Place : uint8_t { kOwnCache, kOtherCore, kMemory };

class OtherCore {
 public:
  void run(const std::function<void()>& work) {
    for (work_ = &work; work_ != nullptr;) relax();
  }

 private:
  std::atomic<const std::function<void()>*> work_{};
  std::jthread thread_{[this](const std::stop_token& stop) {
    for (; !stop.stop_requested(); relax()) {
      if (work_ == nullptr) continue;
      (*work_)();
      work_ = nullptr;
    }
  }};
};

// The partials are landed, and so are the raw vectors if there are no partials.
struct Shape {
  size_t partials = 0;
  size_t raws = 0;
  Form out_form = Form::kPartial;
  bool packed = false;
};

class Bench {
 public:
  explicit Bench(workload::DataKind kind) : inputs_(kind, 1) {}

  // Prints each kernel's median time. They take turns.
  void compare(const std::string& title, Shape shape,
               const std::vector<std::pair<std::string, Kernel>>& kernels) {
    std::vector<std::vector<Bytes>> pieces(kDistinctPieces);
    for (std::vector<Bytes>& operands : pieces) operands = operands_for(shape);
    std::vector<std::array<std::vector<double>, 3>> times_us(kernels.size());
    for (const Place place : {kOwnCache, kOtherCore, kMemory}) {
      for (size_t call = 0; call < kRounds * kernels.size(); ++call) {
        const size_t k = call % kernels.size();
        const size_t piece = (call / kernels.size() + 5 * k) % pieces.size();
        times_us[k][place].push_back(time_us(kernels[k].second, shape, pieces[piece], place));
      }
    }
    for (size_t k = 0; k < kernels.size(); ++k) {
      fmt::print("{:34}{:22}", k == 0 ? title : "", kernels[k].first);
      for (std::vector<double>& each : times_us[k]) {
        std::ranges::sort(each);
        fmt::print("{:12.2f}", each[kRounds / 2]);
      }
      fmt::print("\n");
    }
  }

 private:
  Bytes raw() {
    std::vector<double> values(kCount);
    for (size_t i = 0; i < kCount; ++i) values[i] = inputs_.draw(next_rank_, i);
    ++next_rank_;
    const ByteView bytes = std::as_bytes(std::span(values));
    return {bytes.begin(), bytes.end()};
  }

  Bytes partial_of_eight() {
    std::array<Bytes, 8> raws;
    std::vector<Operand> operands;
    operands.reserve(raws.size());
    for (Bytes& each : raws) operands.push_back({Form::kRaw, each = raw()});
    Bytes partial(kSlotBytes);
    partial.resize(sum::combine({}, kCount, operands, Form::kPartial, partial).value());
    return partial;
  }

  std::vector<Bytes> operands_for(Shape shape) {
    std::vector<Bytes> operands;
    while (operands.size() < shape.partials) operands.push_back(partial_of_eight());
    while (operands.size() < shape.partials + shape.raws) {
      const Bytes doubles = raw();
      Bytes& operand = operands.emplace_back(doubles);
      if (shape.packed) operand.resize(sum::pack(doubles, operand).value_or(0));
    }
    return operands;
  }

  std::byte* slot(size_t i) { return slots_[i].bytes; }

  // The output's lines lie where the operands do.
  double time_us(const Kernel& kernel, Shape shape, const std::vector<Bytes>& piece, Place place) {
    std::vector<Operand> operands;
    for (size_t i = 0; i < piece.size(); ++i) {
      const bool is_partial = i < shape.partials;
      operands.push_back({is_partial ? Form::kPartial : Form::kRaw,
                          {slot(i + 1), piece[i].size()},
                          is_partial || shape.partials == 0});
    }
    const auto land = [&] {
      const CachePath path = place == kMemory ? CachePath::kToMemory : CachePath::kThroughCache;
      for (size_t i = 0; i < piece.size(); ++i) copy_lines(slot(i + 1), piece[i], path);
      if (place == kMemory) return copy_lines(slot(0), zeros_, path);
      checksum_of({slot(0), zeros_.size()});
    };
    place == kOwnCache ? land() : other_core_.run(land);
    const auto start = std::chrono::steady_clock::now();
    kernel(operands, {slot(0), kSlotBytes});
    std::atomic_thread_fence(std::memory_order_seq_cst);
    return std::chrono::duration<double, std::micro>(std::chrono::steady_clock::now() - start)
        .count();
  }

  struct alignas(kCacheLineBytes) Slot {
    std::byte bytes[kSlotBytes];
  };

  workload::Inputs inputs_;
  Rank next_rank_ = 0;
  std::vector<Slot> slots_{33};
  Bytes zeros_ = Bytes(kSlotBytes / 2);
  OtherCore other_core_;
};

void compare_hashes(Bench& bench, const DigestKey& key) {
  bench.compare(
      "32 KiB", {.raws = 1},
      {{"XXH3", [](auto in, Out) { return checksum_of(in[0].bytes); }},
       {"digest", [&](auto in, Out) { return digest_of(key, in[0].bytes); }},
       {"memcpy",
        [](auto in, Out out) { return copy_bytes(in[0].bytes, out.data()) - out.data(); }},
       {"memcpy, then XXH3",
        [](auto in, Out out) {
          return checksum_of({out.data(), copy_bytes(in[0].bytes, out.data())});
        }},
       {"copy and digest",
        [&](auto in, Out out) { return copy_and_digest(key, in[0].bytes, out.data()); }}});
  constexpr size_t kRawBytes = kCount * sizeof(double);
  Checksum digest = 0;
  bench.compare("unpack", {.raws = 1, .packed = true},
                {{"unverified",
                  [](auto in, Out out) { return sum::unpack(in[0].bytes, out.first(kRawBytes)); }},
                 {"verified", [&](auto in, Out out) {
                    return sum::unpack(in[0].bytes, out.first(kRawBytes), key, digest);
                  }}});
}

void compare_sums(Bench& bench, const DigestKey& key, Shape shape) {
  std::vector<Checksum> of_operands(shape.partials + shape.raws);
  Checksum of_output = 0;
  Bytes scratch(sum::kUsualScratchBytes);
  const sum::Digests digests{key, of_operands, &of_output, scratch};
  const Form form = shape.out_form;
  bench.compare(
      fmt::format("{} partial + {} raw -> {}", shape.partials, shape.raws,
                  form == Form::kRaw ? "raw" : "partial"),
      shape,
      {{"unverified",
        [&](auto in, Out out) { return sum::combine({}, kCount, in, form, out).value(); }},
       {"verified and sealed", [&](auto in, Out out) {
          return sum::combine({}, kCount, in, form, out, digests).value();
        }}});
}

}  // namespace
}  // namespace lc

int main(int argc, char** argv) {
  using namespace lc;
  const std::map<std::string, int64_t> targets{
      {"best", 1}, {"avx2", HWY_AVX2}, {"portable", HWY_STATIC_TARGET}};
  const std::vector<std::string> kinds(workload::kDataKindNames.begin(),
                                       workload::kDataKindNames.end());
  std::string data = kinds.front();
  std::string target = "best";

  CLI::App app("Times verified sums against unverified ones");
  app.add_option("--data", data, "The kind of data")->check(CLI::IsMember(kinds));
  app.add_option("--kernels", target, "The newest instructions to use")
      ->check(CLI::IsMember(targets));
  CLI11_PARSE(app, argc, argv);

  // Highway gives newer instruction sets lower bits.
  hwy::DisableTargets(targets.at(target) - 1);
  Bench bench(*workload::data_kind_named(data));
  const DigestKey key;
  fmt::print("{:56}{:>12}{:>12}{:>12}\n",
             fmt::format("us for {} doubles of {}, {}", kCount, data, sum::kernel_set()),
             "own cache", "other core", "memory");
  compare_hashes(bench, key);
  for (const Shape shape :
       {Shape{8}, Shape{8, 0, Form::kRaw}, Shape{2}, Shape{16}, Shape{32, 0, Form::kRaw},
        Shape{1, 1}, Shape{1, 1, Form::kRaw}, Shape{0, 2}, Shape{0, 8}})
    compare_sums(bench, key, shape);
}
