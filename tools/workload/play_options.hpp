#pragma once

// The choices that the benchmark and the simulator share, so that the command for a real run and
// for its prediction differ in one word.

#include <cstdint>
#include <optional>
#include <string>

#include "base/types.hpp"

namespace CLI {
class App;
}

namespace lc::workload {

struct Workload;

enum class Buffers : uint8_t {
  kShared,       // Allocated by the library, with one result for each node.
  kSharedInput,  // Only the input is the library's, as from MPI_Alloc_mem.
  kInPlace,      // The same, and the result replaces it.
  kPrivate,      // The program's own.
};

enum class Order : uint8_t {
  kOverlapped,  // Halo, 8-byte value and vector are issued in that order, then waited for together.
  kBlocking,    // Each completes before the next is issued.
};

enum class Completion : uint8_t {
  kAgreed,  // A step ends with success.
  kLocal,   // It ends when its results are ready, and is confirmed before the next one is posted.
};

enum class Compute : uint8_t {
  kDeadline,  // Ends on time, whatever else the core did meanwhile.
  kWork,      // Takes longer by that much. See bench/fixed_work.hpp.
};

struct PlayOptions {
  // One of baselines/baselines.hpp; empty for the library itself. Modelled, the fixed grid takes
  // `karsvik` 1,806 us, and the library 1,947 (journal/what-the-fixes-cost.md). Off because all but
  // grid-agreed give up exact sums and the agreement. Name one only to compare. See
  // journal/baselines.md.
  std::string baseline;
  Buffers buffers = Buffers::kShared;
  Order order = Order::kOverlapped;
  // kLocal is off as it is in the library: lc_wait_local in latecomer.h has the gain and the
  // reason. Choose it to play a program that can roll back. See journal/background-work.md.
  Completion completion = Completion::kAgreed;
  // The program finishes its vector, and uses the sum, in so many parts, each a call of its own. It
  // starts each but the last before the end of its compute, and waits for them one by one. Between
  // two starts, and between two waits, it does `part_work` of that compute.
  // Modelled with one engine, quarters took 1,822 us against 1,812 whole, and 1,484 against 1,573
  // with messages at half the cost. No gain was measured. So it is off; try it where a node has
  // time to spare for messages. See journal/ordinary-programs.md.
  uint32_t parts = 1;
  std::optional<Duration> chosen_part_work;
  std::string pacing;  // As LATECOMER_PACING; empty for the default.
  // Between the calls of a second communicator, if any. It gains no time, but shows how the step
  // delays a bystander: modelled, a p99 of 92 us paced and 156 unpaced. Off because its calls
  // disturb the step. Turn it on to judge pacing. See journal/three-failures.md.
  std::optional<Duration> victim_pause;
  bool json = false;
  bool order_given = false;  // On the command line.
  bool buffers_given = false;
  std::optional<Compute> chosen_compute;

  Compute compute() const {
    const bool local = completion == Completion::kLocal;
    return chosen_compute.value_or(local ? Compute::kWork : Compute::kDeadline);
  }
  Duration part_work(const Workload& workload) const;
  // The rest of the compute, without any lateness.
  Duration main_work(const Workload& workload) const;
};

const char* name_of(Buffers buffers);
const char* name_of(Order order);
const char* name_of(Completion completion);
const char* name_of(Compute compute);
// The baseline, or "latecomer".
std::string schedule_name(const PlayOptions& options);

// Blocks, or uses private buffers, if the recorded program did and the user has not said otherwise.
void follow_recording(PlayOptions& options, const Workload& workload);

// Throws if the options do not fit each other or the workload.
void check(const PlayOptions& options, const Workload& workload);
// Where a part of the vector begins, in elements. The last ends where one more would begin.
inline uint64_t start_of_part(uint32_t part, uint32_t parts, uint64_t count) {
  return count * part / parts;
}

// --order, --completion, --compute and --json, which mean something to any library.
void add_step_options(CLI::App& command, PlayOptions& options);
// Those four, --baseline, --buffers, --parts, --part-work-us, --pacing and --victim-us.
void add_play_options(CLI::App& command, PlayOptions& options);

}  // namespace lc::workload
