#include "rig/turn_log.hpp"

#include <x86intrin.h>

#include <algorithm>
#include <ctime>
#include <fstream>
#include <utility>

#include "rig/setup.hpp"
#include "runtime/turn_timer.hpp"

namespace lc::rig {
namespace {

// Nearly all turns are empty, and a sample of those will do.
constexpr uint64_t kTicksPerEmptyRow = 500'000;
constexpr size_t kMostRows = 1 << 20;

struct Turn {
  uint64_t start_ticks = 0;
  uint64_t end_ticks = 0;
  uint64_t provider_ticks = 0;
  uint64_t pass_ticks = 0;
  uint64_t pass_bytes = 0;
  uint64_t logging_ticks = 0;
  uint64_t gap_ticks = 0;
  uint32_t calls = 0;  // Of the provider, among which are the posts.
  uint32_t posts = 0;
  uint32_t completions = 0;
  uint32_t arrivals = 0;  // Among those.
  engine::Tally tally;

  bool empty() const { return posts + completions == 0 && std::ranges::max(tally.counts) == 0; }
};

double real_ns() {
  timespec now{};
  ::clock_gettime(CLOCK_MONOTONIC_RAW, &now);
  return 1e9 * now.tv_sec + now.tv_nsec;
}

const double kFirstNs = real_ns();
const uint64_t kFirstTicks = __rdtsc();

class TurnLog {
 public:
  TurnLog() {
    if (enabled) rows_.reserve(kMostRows);
  }
  ~TurnLog() {
    if (!rows_.empty()) write();
  }

  void begin() {
    const uint64_t now = __rdtsc();
    turn.gap_ticks = now - turn.end_ticks;
    const bool wanted = !turn.empty() || turn.start_ticks > next_empty_ticks_;
    if (wanted && turn.end_ticks != 0 && rows_.size() < kMostRows) {
      rows_.push_back(turn);
      if (turn.empty()) next_empty_ticks_ = now + kTicksPerEmptyRow;
      _mm_mfence();
    }
    turn = {};
    turn.start_ticks = __rdtsc();
  }

  void end(const engine::Tally& tally) {
    turn.end_ticks = __rdtsc();
    turn.tally = tally;
  }

  const bool enabled = !setup().turns_path.empty();
  Turn turn;

 private:
  // The least that the timing itself adds to a turn with so many calls of the provider, and its
  // gap.
  uint64_t overhead_ticks(int calls) {
    uint64_t least = UINT64_MAX;
    for (int trial = 0; trial < 1000; ++trial) {
      lc_turn_begins();
      for (int call = 0; call < calls; ++call) const ProviderTime time;
      lc_turn_ends(&turn.tally);
      least = std::min<uint64_t>(least, __rdtsc() - turn.start_ticks - turn.provider_ticks);
    }
    return least;
  }

  void write() {
    const std::vector<Turn> rows = std::move(rows_);
    const double turn_ticks = overhead_ticks(0);
    const double call_ticks = (overhead_ticks(8) - turn_ticks) / 8;
    const double tick_ns = ns_per_tick();
    std::ofstream file(setup().turns_path);
    file << "own_ns,timing_ns,provider_ns,gap_ns,pass_ns,pass_bytes,end_ticks,end_ns,posts,"
            "completions,arrivals";
    for (const std::string_view name : engine::kEventNames) file << ',' << name;
    for (size_t end = 0; end < engine::kMessageEvents; ++end)
      file << ",bytes_" << engine::kEventNames[end];
    for (const Turn& row : rows) {
      const double timing_ticks = turn_ticks + row.calls * call_ticks + row.logging_ticks;
      const double own_ticks =
          row.end_ticks - row.start_ticks - row.provider_ticks - row.pass_ticks - timing_ticks;
      file << '\n';
      for (const double ticks : {own_ticks, timing_ticks, 1.0 * row.provider_ticks,
                                 1.0 * row.gap_ticks, 1.0 * row.pass_ticks})
        file << static_cast<int64_t>(ticks * tick_ns) << ',';
      file << row.pass_bytes << ',' << row.end_ticks << ',';
      file << static_cast<int64_t>((row.end_ticks - kFirstTicks) * tick_ns) << ',';
      file << row.posts << ',' << row.completions << ',' << row.arrivals;
      for (const uint32_t count : row.tally.counts) file << ',' << count;
      for (const uint64_t bytes : row.tally.payload_bytes) file << ',' << bytes;
    }
    file << '\n';
  }

  uint64_t next_empty_ticks_ = 0;
  std::vector<Turn> rows_;
};

TurnLog turn_log;
[[gnu::tls_model("initial-exec")]] thread_local bool in_turn = false;

}  // namespace

double ns_per_tick() { return (real_ns() - kFirstNs) / (__rdtsc() - kFirstTicks); }

bool is_in_turn() { return in_turn; }

void take_out_of_turn(uint64_t bytes, uint64_t ticks, uint64_t logging_ticks) {
  turn_log.turn.pass_bytes += bytes;
  turn_log.turn.pass_ticks += ticks;
  turn_log.turn.logging_ticks += logging_ticks;
}

ProviderTime::ProviderTime(Kind kind) : kind_(kind) {
  if (!in_turn) return;
  if (kind_ == kRingsDoorbell) _mm_sfence();
  _mm_lfence();
  start_ticks_ = __rdtsc();
}

// The provider's own writes must not be left for the library to wait for.
ProviderTime::~ProviderTime() {
  if (!in_turn) return;
  ++turn_log.turn.calls;
  turn_log.turn.posts += kind_ == kRingsDoorbell;
  turn_log.turn.completions += completions_;
  turn_log.turn.arrivals += arrivals_;
  if (kind_ == kRingsDoorbell || completions_ > 0) _mm_mfence();
  _mm_lfence();
  turn_log.turn.provider_ticks += __rdtsc() - start_ticks_;
}

}  // namespace lc::rig

void lc_turn_begins() {
  lc::rig::in_turn = lc::rig::turn_log.enabled;
  if (lc::rig::in_turn) lc::rig::turn_log.begin();
}

void lc_turn_ends(const lc::engine::Tally* tally) {
  if (std::exchange(lc::rig::in_turn, false)) lc::rig::turn_log.end(*tally);
}
