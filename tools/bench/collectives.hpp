#pragma once

// What the step player needs from a communication library. Latecomer, its baselines and its peers
// all sit behind this, so that they are timed and checked by the same code.

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/types.hpp"
#include "bench/phases.hpp"
#include "bench/single_call.hpp"
#include "record/record.hpp"
#include "workload/play_options.hpp"

namespace lc::bench {

struct HaloBlock {
  Rank peer;
  std::span<std::byte> bytes;
};

// What every step of a run exchanges.
struct ExchangePlan {
  std::vector<HaloBlock> sends;     // Empty if there is no halo.
  std::vector<HaloBlock> receives;  // Receive n is the peer's send n.
  bool has_scalar = true;
  size_t vector_count = 0;
  workload::Order order = workload::Order::kOverlapped;
  workload::Buffers buffers =
      workload::Buffers::kShared;  // Other libraries have only private ones.
  // A library that has no agreement completes locally either way.
  workload::Completion completion = workload::Completion::kAgreed;
  // Only Latecomer's player has parts. It calls `work_on_part` between two of them.
  uint32_t parts = 1;
  std::function<void()> work_on_part;
  // If there is one, Latecomer's player waits for each call in turn, and notes that here.
  PhaseLog* phases = nullptr;
};

struct Sums {
  double scalar = 0;
  std::span<const double> vector;
  std::span<const std::span<const double>> later_parts;  // If `vector` is only the first.
};

// The exchange that ends a step, with the buffers of its vector.
class StepExchange {
 public:
  virtual ~StepExchange() = default;

  // Where to write the next vector. The sums of the step before stay intact meanwhile.
  virtual std::span<double> input() = 0;
  // The halo, then the sum of `scalar`, then the sum of the vector.
  virtual Sums run(double scalar) = 0;
  // Waits until the latest run has succeeded, if it was only ready. The next run does this first.
  virtual void confirm() {}
  // Says that the latest sums are no longer needed.
  virtual void release() {}
};

enum class Combine : uint8_t { kSum, kMax };

class Collectives {
 public:
  virtual ~Collectives() = default;

  virtual Rank rank() const = 0;
  virtual uint32_t size() const = 0;
  // Names this rank's node by a number below size().
  virtual NodeId node() const = 0;
  // Whether a sum must equal the reference in every bit, or only within the error of rounding.
  virtual bool sums_exactly() const = 0;

  // Collective.
  virtual std::unique_ptr<StepExchange> prepare(const ExchangePlan& plan) = 0;
  // Null if only the library's allreduce can be timed. See library_call.hpp.
  virtual std::unique_ptr<SingleCall> prepare_call(const std::string& /*name*/,
                                                   uint64_t /*count*/) {
    return nullptr;
  }
  // An allreduce in place. All of the player's bookkeeping goes through it, outside the timing.
  virtual void combine(std::span<int64_t> values, Combine how) = 0;

  // Collective, and only for a library that has one: see victim.hpp. The times are those of rank 0.
  virtual void start_victim(Duration /*pause*/) {}
  virtual std::vector<Duration> finish_victim() { return {}; }
  // The nodes whose work others have done so far. Not collective.
  virtual std::vector<record::RelievedRow> relieved_nodes() const { return {}; }
  // Before the file of LATECOMER_PATHS is read. Not collective.
  virtual void flush_paths() {}

  int64_t combined(int64_t value, Combine how) {
    combine({&value, 1}, how);
    return value;
  }
  void barrier() { combined(0, Combine::kMax); }
  bool all_equal(int64_t value) {
    int64_t extremes[] = {value, ~value};
    combine(extremes, Combine::kMax);
    return extremes[0] == ~extremes[1];
  }
};

}  // namespace lc::bench
