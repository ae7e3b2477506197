#include "mpi/meter.hpp"

#include <fmt/format.h>

#include <numeric>
#include <utility>

namespace lc::mpi {

namespace {

constexpr std::array<std::string_view, kRoutes> kRouteTexts{
    "taken",
    "carried by MPI",
    "passed on: collectives that LATECOMER_MPI_CALLS=all would take",
    "passed on: other collectives",
    "passed on: sends, receives, and waits for MPI's requests",
    "passed on: one-sided calls"};

constinit Time started_at{};
constinit std::array<std::atomic<int64_t>, kRoutes> total_ns{};
constinit std::array<std::atomic<int64_t>, kRoutes> total_bytes{};
constinit std::atomic<int64_t> unseen_bytes = 0;
constinit std::atomic<int64_t> sends = 0;
constinit std::atomic<int64_t> sent_bytes = 0;

[[gnu::tls_model("initial-exec")]] constinit thread_local std::optional<Route> innermost;
[[gnu::tls_model("initial-exec")]] constinit thread_local Time innermost_since{};

// Returns the route that the thread was on.
std::optional<Route> switch_to(std::optional<Route> route) {
  const Time now = monotonic_now();
  const Duration time = now - std::exchange(innermost_since, now);
  if (innermost) total_ns[static_cast<size_t>(*innermost)] += time.count();
  return std::exchange(innermost, route);
}

double percent(int64_t part, int64_t whole) { return whole > 0 ? 100.0 * part / whole : 0; }

}  // namespace

Route route_of(Disposition disposition) {
  using enum Disposition;
  if (disposition == kTaken) return Route::kTaken;
  if (disposition == kCarried) return Route::kCarried;
  return disposition == kSlower || disposition == kNotChosen ? Route::kCouldBeTaken
                                                             : Route::kOtherCollective;
}

std::string Totals::describe() const {
  const int64_t all_ns = std::reduce(ns.begin(), ns.end());
  const int64_t all_bytes = std::reduce(bytes.begin(), bytes.end());
  std::string text = fmt::format(
      "latecomer: communication took {:.1f}% of the run, waiting included, and had {:.1f} MB\n"
      "latecomer:    time    bytes\n",
      percent(all_ns, run_ns), all_bytes / 1e6);
  for (size_t route = 0; route < kRoutes; ++route) {
    if (ns[route] == 0 && route != static_cast<size_t>(Route::kTaken)) continue;
    text += fmt::format("latecomer: {:6.2f}%  {:6.2f}%  {}\n", percent(ns[route], all_ns),
                        percent(bytes[route], all_bytes), kRouteTexts[route]);
  }
  return text;
}

void Meter::Scope::enter(Route route) {
  entered_ = true;
  outer_ = switch_to(route);
}

void Meter::Scope::leave() const { switch_to(outer_); }

void Meter::Scope::add_bytes(int64_t bytes) {
  if (innermost) total_bytes[static_cast<size_t>(*innermost)] += bytes;
  if (innermost == Route::kPointToPoint) {
    sends += bytes > 0;
    sent_bytes += bytes;
  } else if (innermost != Route::kTaken) {
    unseen_bytes += bytes;
  }
}

void Meter::Scope::reroute_innermost(Route route) {
  if (innermost) innermost = route;
}

void Meter::start() {
  if (!on.exchange(true)) started_at = monotonic_now();
}

Totals Meter::totals() {
  Totals totals{.run_ns = (monotonic_now() - started_at).count()};
  std::copy(total_ns.begin(), total_ns.end(), totals.ns.begin());
  std::copy(total_bytes.begin(), total_bytes.end(), totals.bytes.begin());
  return totals;
}

Meter::Unseen Meter::take_unseen() {
  return {sends.exchange(0), sent_bytes.exchange(0), unseen_bytes.exchange(0)};
}

}  // namespace lc::mpi
