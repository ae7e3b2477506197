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
  kShared,   // Allocated by the library, with one result for each node.
  kPrivate,  // The program's own.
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
  std::string baseline;  // As for lc_comm_dup_baseline; empty for the library itself.
  Buffers buffers = Buffers::kShared;
  Order order = Order::kOverlapped;
  Completion completion = Completion::kAgreed;
  std::string pacing;                    // As LATECOMER_PACING; empty for the default.
  std::optional<Duration> victim_pause;  // Between the calls of a second communicator, if any.
  bool json = false;
  bool order_given = false;  // On the command line.
  bool buffers_given = false;
  std::optional<Compute> chosen_compute;

  Compute compute() const {
    const bool local = completion == Completion::kLocal;
    return chosen_compute.value_or(local ? Compute::kWork : Compute::kDeadline);
  }
};

const char* name_of(Buffers buffers);
const char* name_of(Order order);
const char* name_of(Completion completion);
const char* name_of(Compute compute);
// The baseline, or "latecomer".
std::string schedule_name(const PlayOptions& options);

// Blocks, or uses private buffers, if the recorded program did and the user has not said otherwise.
void follow_recording(PlayOptions& options, const Workload& workload);

// --order, --completion, --compute and --json, which mean something to any library.
void add_step_options(CLI::App& command, PlayOptions& options);
// Those four, --baseline, --buffers, --pacing and --victim-us.
void add_play_options(CLI::App& command, PlayOptions& options);

}  // namespace lc::workload
