#include "sim/footprint.hpp"

#include <fmt/format.h>
#include <malloc.h>
#include <sys/mman.h>

#include <cmath>

#include "base/error.hpp"
#include "baselines/baselines.hpp"
#include "protocol/recovery/rank_set.hpp"
#include "sim/results/outcome.hpp"

namespace lc::sim {
namespace {

// Fitted to the peaks of the runs in journal/simulator.md.
constexpr double kProcessBytes = 32 * kMiB;
constexpr double kThreadBytes = 6 * kMiB;
constexpr double kNodeBytes = 22 * kKiB;
constexpr double kRankBytes = 1 * kKiB;
constexpr double kRankBytesForHalo = 6 * kKiB;
constexpr double kRankBytesForFaults = 48 * kKiB;
constexpr double kRankBytesForEachLost = 24;  // Every rank has several copies of the verdict.
constexpr double kMessageBytes = 400;
constexpr double kScriptedMessageBytes = 800;  // Rows, their lines, and their outcomes.
constexpr double kRecordedMessageBytes = 800;
constexpr double kTrainBytes = 64;
constexpr double kStepBytes = 3 * sizeof(StepOutcome);  // While their list is moved to grow.

constexpr double kGiB = 1024.0 * kMiB;

double vectors_sent(const Scenario& scenario) {
  const bool doubling = scenario.algorithm() == baselines::kDoubling;
  return doubling ? std::log2(scenario.nodes()) + 1 : 2;
}

double rank_bytes_for_faults(const Scenario& scenario) {
  if (scenario.faults.empty()) return 0;
  double lost = 0;
  for (const Fault& fault : scenario.faults) {
    if (fault.end - fault.start <= scenario.timeout / 4) continue;
    const uint32_t each = fault.kind == Fault::Kind::kCut ? scenario.workload.ranks_per_node : 1;
    lost += (fault.last - fault.first + 1.0) * each;
  }
  return kRankBytesForFaults +
         std::min<double>(lost, scenario.workload.ranks) * kRankBytesForEachLost;
}

}  // namespace

uint64_t footprint_bytes(const Scenario& scenario) {
  const workload::Workload& workload = scenario.workload;
  const double sent_bytes = vectors_sent(scenario) * workload.vector_bytes;
  const double messages = sent_bytes / scenario.choices.tuning.piece_bytes;
  const double trains = sent_bytes / scenario.machine.fabric.packet_bytes / scenario.train_packets;
  const double node_bytes =
      kNodeBytes + trains * kTrainBytes +
      messages * (kMessageBytes + (scenario.has_scripts() ? kScriptedMessageBytes : 0) +
                  (scenario.recorded_step ? kRecordedMessageBytes : 0));
  const double rank_bytes = kRankBytes + (workload.halo_bytes > 0 ? kRankBytesForHalo : 0) +
                            rank_bytes_for_faults(scenario) +
                            (scenario.recorded_step ? 8 * kRecordedMessageBytes : 0);
  const double total = kProcessBytes + (scenario.threads - 1) * kThreadBytes +
                       workload.nodes() * node_bytes + workload.ranks * rank_bytes +
                       scenario.turns() * kStepBytes;
  return std::min(total, 0x1p63);
}

void prefer_huge_pages(uint64_t bytes) {
  mallopt(M_MMAP_MAX, 0);
  mallopt(M_TRIM_THRESHOLD, -1);
  advise_huge_pages(bytes);
}

void advise_huge_pages(uint64_t bytes) {
  constexpr uint64_t kHugePageBytes = 2 * kMiB;
  void* room = std::aligned_alloc(kHugePageBytes, round_up(bytes, kHugePageBytes));
  if (room) madvise(room, bytes, MADV_HUGEPAGE);
  std::free(room);
}

void refuse_if_too_large(const Scenario& scenario, uint64_t available_bytes) {
  if (!scenario.faults.empty() && scenario.workload.ranks > protocol::recovery::kMaxRanks) {
    throw Error(LC_ERR_ARGUMENT, fmt::format("--fault: recovery is built for {} ranks at most",
                                             protocol::recovery::kMaxRanks));
  }
  const uint64_t needed = footprint_bytes(scenario);
  if (needed <= available_bytes) return;
  throw Error(LC_ERR_RESOURCE,
              fmt::format("simulating {} ranks with a vector of {} bytes takes about {:.1f} GiB of "
                          "memory for {} steps, and {:.1f} GiB are available",
                          scenario.workload.ranks, scenario.workload.vector_bytes, needed / kGiB,
                          scenario.turns(), available_bytes / kGiB));
}

}  // namespace lc::sim
