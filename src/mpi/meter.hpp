#pragma once

// Where a program's communication goes: the time in its calls and their bytes, by who did the work.
// It runs only for a summary or a trace, since timing a call costs about 40 ns.

#include <array>
#include <atomic>
#include <optional>
#include <string>

#include "base/clock.hpp"
#include "mpi/calls.hpp"

namespace lc::mpi {

enum class Route : uint8_t {
  kTaken,
  kCarried,
  kCouldBeTaken,
  kOtherCollective,
  kPointToPoint,  // Also the waits for MPI's own requests, which do not tell what they are of.
  kOneSided,
};
inline constexpr size_t kRoutes = static_cast<size_t>(Route::kOneSided) + 1;

Route route_of(Disposition disposition);

// Ranks add them up number by number.
struct Totals {
  // A table of each route's shares.
  std::string describe() const;

  int64_t run_ns = 0;
  std::array<int64_t, kRoutes> ns{};
  std::array<int64_t, kRoutes> bytes{};
};

// Thread-safe.
class Meter {
 public:
  // Lasts as long as a call, or a part of one. Its time is not also that of the scope around it.
  class Scope {
   public:
    explicit Scope(Route route) {
      if (is_on()) enter(route);
    }
    Scope(const Scope&) = delete;
    ~Scope() {
      if (entered_) leave();
    }

    // MPI, and the shim, make calls of their own to move the program's bytes.
    bool counts_bytes() const { return entered_ && !outer_; }
    static void add_bytes(int64_t bytes);
    // For a collective, once the shim has decided.
    static void reroute_innermost(Route route);

   private:
    void enter(Route route);
    void leave() const;

    bool entered_ = false;
    // By value, because an error handler may jump out of a call.
    std::optional<Route> outer_;
  };

  static void start();
  static bool is_on() { return on.load(std::memory_order_relaxed); }
  static Totals totals();
  // What the library has not seen, since the last time that this was called.
  struct Unseen {
    int64_t sends;
    int64_t sent_bytes;
    int64_t other_bytes;
  };
  static Unseen take_unseen();

 private:
  static inline std::atomic<bool> on = false;
};

// Returns the code of `call`. Only after a success are the arguments fit for `bytes` to look at.
template <typename Call, typename Bytes>
int metered(Route route, Bytes bytes, Call call) {
  const Meter::Scope scope(route);
  const int code = call();
  if (code == 0 && scope.counts_bytes()) Meter::Scope::add_bytes(bytes());
  return code;
}

}  // namespace lc::mpi

#define LC_METERED(route, bytes, ...)                            \
  lc::mpi::metered(                                              \
      lc::mpi::Route::route, [&]() -> int64_t { return bytes; }, \
      [&]() -> int { return __VA_ARGS__; })
