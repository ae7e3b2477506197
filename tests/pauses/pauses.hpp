#pragma once

// Where the library's threads pause, and for how long.
//
// A *point* is the gap between two accesses to shared memory that one thread makes in a row. It is
// named by the two instructions. The points are dealt into slices, and each job takes one slice, so
// kSlices jobs try every point. A thread pauses at the n-th visit of such a point with a
// chance that falls as 1/n: a rare branch is paused nearly every time, and a polling loop does not
// use up the time. A pause lasts until the rest of the job has stopped writing to shared memory,
// that is, until it has got as far ahead as it can.

#include <array>
#include <atomic>
#include <stop_token>
#include <string>

#include "base/types.hpp"

namespace lc::pauses {

inline constexpr uint32_t kSlices = 16;
inline constexpr size_t kMostPoints = 1 << 16;  // Points whose hashes collide count as one.

// Over all jobs. Like the next, it lies in memory that their processes share.
struct Coverage {
  std::array<std::atomic<bool>, kMostPoints> visited;
  std::array<std::atomic<bool>, kMostPoints> paused;
  std::atomic<uint64_t> pauses;
  // Of reads from another process's slot.
  std::atomic<uint64_t> slot_reads;
  std::atomic<uint64_t> damaged_reads;
  std::atomic<uint64_t> stalled_reads;
};

struct JobPauses {
  struct Pause {
    int rank;
    const void* instruction;
    Duration length;
  };

  std::atomic<uint64_t> writes;
  std::array<std::atomic<uint32_t>, kMostPoints> visits;
  std::atomic<uint32_t> slot_reads;
  std::atomic<uint32_t> count;
  std::atomic<uint32_t> prolonged_count;  // The pauses before this number last longer.
  std::array<Pause, 12> latest;
};

// From now on, this process's threads pause. Each kSlices values of `round` share out the points.
void start_pausing(uint64_t round, int rank, JobPauses& job, Coverage& coverage);
// Waits for the next pause anywhere in the job, and makes it long enough for the other ranks to be
// given an error meanwhile. Returns false if it is stopped first.
bool prolong_next_pause(const std::stop_token& stop);
// The lines of source at which the job paused last.
std::string describe_latest(const JobPauses& job);

// For hooks.cpp. An atomic access is no `plain_write`, because threads that only poll make those.
void before_shared_access(const void* instruction, bool plain_write);
void before_private_access();

// Lives while a thread reads from a slot, which may change at any moment. Now and then it changes
// one of the bytes, for good or only for this reading. And now and then it first pauses the thread
// for so long that the body is sent again over TCP.
class SlotRead {
 public:
  // `bytes` are those that are read, in a mapping that can be written. They may be none.
  SlotRead(std::span<std::byte> bytes, bool is_own_slot, const void* instruction);
  SlotRead(const SlotRead&) = delete;
  ~SlotRead();

 private:
  std::byte* to_restore_ = nullptr;
};

// What the library is told of `ulimit -v`. A low limit lets it post only one part of a vector at a
// time, which a real limit would do only for vectors too long for this test.
void pretend_address_space(uint64_t bytes);
// Tells it of so many more cores. Ranks take bodies out of slots only if they have one each.
void pretend_cores(int count);

}  // namespace lc::pauses
