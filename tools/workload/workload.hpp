#pragma once

// A workload says what a job does in each step and what disturbs it. The benchmark plays it on real
// ranks and the simulator on modelled ones; the library itself never sees it.

#include <array>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/types.hpp"
#include "workload/play_options.hpp"

namespace lc::workload {

enum class DataKind : uint8_t {
  kForces,      // Normal, sigma 1.
  kWide,        // Either sign, log-uniform over 1e-12 to 1e12.
  kCancelling,  // Pairs of ranks hold nearly opposite large values.
  kSparse,      // Each element is non-zero on 2% of the ranks.
  kOwned,       // Normal in a rank's own block and its neighbours', else zero (ownership.hpp).
};

inline constexpr std::array<std::string_view, 5> kDataKindNames = {"forces", "wide", "cancelling",
                                                                   "sparse", "owned"};
inline std::string_view name_of(DataKind kind) { return kDataKindNames[static_cast<size_t>(kind)]; }
std::optional<DataKind> data_kind_named(std::string_view name);

// Extra compute time of one rank in one step.
struct Lateness {
  uint32_t step;
  Rank rank;
  Duration late;
  auto operator<=>(const Lateness&) const = default;
};

// Other traffic takes `share` of the node's link, both ways, and does not back off.
struct Burst {
  Time start;
  Duration duration;
  NodeId node;
  double share;
  auto operator<=>(const Burst&) const = default;
};

// The defaults are those of the public workloads.
struct Workload {
  std::string name;
  uint32_t ranks = 8192;
  uint32_t ranks_per_node = 8;  // The last node may have fewer.
  uint32_t steps = 200;
  Duration compute = std::chrono::microseconds(700);  // Of a rank that is on time.
  uint64_t halo_bytes = 16 * kKiB;                    // To each of six neighbours; 0 for no halo.
  uint64_t vector_bytes = 4 * kMiB;                   // Of doubles; 0 for no vector.
  DataKind data = DataKind::kForces;
  uint64_t seed = 1;
  // How a recorded program made its calls. See follow_recording.
  Order order = Order::kOverlapped;
  Buffers buffers = Buffers::kShared;
  double left_out_share = 0;   // Of a recorded program's bytes, those that no step has.
  std::vector<Lateness> late;  // Ascending by step, then by rank.
  std::vector<Burst> bursts;   // Ascending by start.
  // Each link's bursts begin again after this, or after its last one if that is later. 0 for never.
  Duration burst_period{0};
  std::vector<uint32_t> node_ranks{};  // Each node's, if `ranks_per_node` does not tell them.
  std::string no_hours{};              // Why a recorded step may not be the program's, if so.
  bool sends_are_halo = false;         // The halo stands for a recorded program's own sends too.

  uint32_t nodes() const {
    return node_ranks.empty() ? ceil_div(ranks, ranks_per_node) : node_ranks.size();
  }
  NodeId node_of(Rank rank) const;
  // Then a step may be many of the program's, and its time says little about the program's own.
  bool leaves_out_most() const { return left_out_share > 0.5; }
  uint64_t vector_count() const { return vector_bytes / sizeof(double); }
  std::span<const Lateness> late_in(uint32_t step) const;
  Duration lateness(uint32_t step, Rank rank) const;
  Duration worst_lateness(uint32_t step) const;

  bool operator==(const Workload&) const = default;
};

// What a workload may ask for. Beyond these, sizes and times would overflow.
inline constexpr uint32_t kMaxRanks = 1U << 30;
inline constexpr uint32_t kMaxSteps = 1U << 30;
inline constexpr uint64_t kMaxBytes = uint64_t{1} << 40;
inline constexpr double kMaxTimeUs = 1e12;

inline double to_us(Duration time) {
  return std::chrono::duration<double, std::micro>(time).count();
}
inline Duration from_us(double us) {
  return std::chrono::round<Duration>(std::chrono::duration<double, std::micro>(us));
}

}  // namespace lc::workload
