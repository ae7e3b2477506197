#include "pauses/pauses.hpp"

#include <dlfcn.h>
#include <fmt/format.h>
#include <sched.h>

#include <thread>
#include <utility>

#include "base/clock.hpp"
#include "base/hash.hpp"
#include "latecomer/latecomer.h"
#include "recovery/sim/dice.hpp"

namespace lc::pauses {

namespace {

using namespace std::chrono_literals;

// A point is paused at about every other one of its first few visits.
constexpr uint32_t kEagerVisits = 4;
constexpr Duration kLongestPause = 20ms;
// Many jobs run at once, and each believes that its ranks may spin.
constexpr uint32_t kAccessesPerYield = 512;
// After damage, a link's frames go over TCP for good. So more of it would leave fewer slots to
// read.
constexpr uint32_t kReadsPerDamage = 100;
constexpr uint32_t kReadsPerStall = 100;
constexpr Duration kStall = 400ms;
constexpr std::byte kDamage{0x10};

struct Process {
  uint64_t round;
  int rank;
  uintptr_t library_start;
  JobPauses* job = nullptr;
  Coverage* coverage;
} process;

struct Thread {
  uintptr_t previous_instruction = 0;
  uint32_t accesses = 0;
  const void* pause_due = nullptr;  // Once this instruction's access has been made.
} thread_local thread;

Dl_info library() {
  Dl_info info{};
  dladdr(lc_version(), &info);
  return info;
}

void pause_at(const void* instruction, Duration least = 0ms) {
  JobPauses& job = *process.job;
  const uint32_t number = job.count++;
  ++process.coverage->pauses;
  // Some of what others do must wait for a timer.
  const Duration patience = 100us * (1 << mix(process.round, number) % 5);
  const Time start = monotonic_now();
  std::this_thread::sleep_for(least);
  uint64_t writes = job.writes;
  do {
    std::this_thread::sleep_for(patience);
  } while (std::exchange(writes, job.writes) != writes && monotonic_now() < start + kLongestPause);
  if (number < job.prolonged_count) std::this_thread::sleep_for(kLongestPause);
  job.latest[number % job.latest.size()] = {process.rank, instruction, monotonic_now() - start};
}

void mark(std::atomic<bool>& flag) {
  if (!flag.load(std::memory_order_relaxed)) flag = true;
}

}  // namespace

void start_pausing(uint64_t round, int rank, JobPauses& job, Coverage& coverage) {
  process = {round, rank, reinterpret_cast<uintptr_t>(library().dli_fbase), &job, &coverage};
}

bool prolong_next_pause(const std::stop_token& stop) {
  JobPauses& job = *process.job;
  for (const uint32_t before = job.count; job.count == before; std::this_thread::sleep_for(20us)) {
    if (stop.stop_requested()) return false;
  }
  job.prolonged_count = job.count.load();
  return true;
}

void before_private_access() {
  if (thread.pause_due != nullptr) pause_at(std::exchange(thread.pause_due, nullptr));
}

void before_shared_access(const void* instruction, bool plain_write) {
  if (process.job == nullptr) return;
  before_private_access();
  if (plain_write) process.job->writes.fetch_add(1, std::memory_order_relaxed);
  if (++thread.accesses % kAccessesPerYield == 0) ::sched_yield();

  const uintptr_t offset = reinterpret_cast<uintptr_t>(instruction) - process.library_start;
  const size_t point =
      mix(std::exchange(thread.previous_instruction, offset), offset) % kMostPoints;
  mark(process.coverage->visited[point]);
  if (mix(point, process.round / kSlices) % kSlices != process.round % kSlices) return;
  const uint32_t visit = process.job->visits[point]++;
  const uint64_t draw = mix(process.round, point, visit);
  if (draw / 2 % (visit + 2 * kEagerVisits) >= kEagerVisits) return;

  mark(process.coverage->paused[point]);
  // The sums and the system's calls have no hooks, so a gap may have two ends that differ.
  if (draw % 2 == 0) return pause_at(instruction);
  thread.pause_due = instruction;
}

SlotRead::SlotRead(std::span<std::byte> bytes, bool is_own_slot, const void* instruction) {
  if (bytes.empty()) return;
  faultsim::Dice dice(mix(process.round, process.rank, process.job->slot_reads++));
  const bool stalls = !is_own_slot && dice.below(kReadsPerStall) == 0;
  const bool damages = dice.below(stalls ? 3 : kReadsPerDamage * (is_own_slot ? 10 : 1)) == 0;
  if (!is_own_slot) {
    ++process.coverage->slot_reads;
    process.coverage->stalled_reads += stalls;
    process.coverage->damaged_reads += damages;
  }
  if (stalls) pause_at(instruction, kStall);
  if (!damages) return;
  std::byte& victim = bytes[dice.below(bytes.size())];
  victim ^= kDamage;
  if (dice.percent(50)) to_restore_ = &victim;
}

SlotRead::~SlotRead() {
  if (to_restore_ != nullptr) *to_restore_ ^= kDamage;
}

std::string describe_latest(const JobPauses& job) {
  std::string text =
      fmt::format("The latest pauses, for addr2line -ife {}:\n", library().dli_fname);
  const uint32_t count = job.count;
  for (uint32_t i = count - std::min<size_t>(count, job.latest.size()); i < count; ++i) {
    const JobPauses::Pause& pause = job.latest[i % job.latest.size()];
    const ptrdiff_t offset =
        static_cast<const char*>(pause.instruction) - static_cast<char*>(library().dli_fbase);
    text +=
        fmt::format("  rank {} at {:#x} for {} us\n", pause.rank, offset - 1, pause.length / 1us);
  }
  return text;
}

}  // namespace lc::pauses
