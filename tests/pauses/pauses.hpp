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
};

struct JobPauses {
  struct Pause {
    int rank;
    const void* instruction;
    Duration length;
  };

  std::atomic<uint64_t> writes;
  std::array<std::atomic<uint32_t>, kMostPoints> visits;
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

// What the library is told of `ulimit -v`. A low limit lets it post only one part of a vector at a
// time, which a real limit would do only for vectors too long for this test.
void pretend_address_space(uint64_t bytes);

}  // namespace lc::pauses
