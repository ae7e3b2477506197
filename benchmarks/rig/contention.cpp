// What it costs when many cores go for one word of a node's memory, for tools/sim/host/contention.
// Each thread takes a core of those that the process may use, which should be idle.
// The last columns are the other figures that a model of a node of those cores needs.

#include <fmt/format.h>
#include <sched.h>

#include <thread>

#include "base/cache.hpp"
#include "base/clock.hpp"
#include "calibrate/host_probes.hpp"
#include "engine/take_queue.hpp"
#include "engine/teams.hpp"

namespace lc::rig {
namespace {

using namespace std::chrono_literals;

constexpr int kRounds = 2000;

std::vector<int> usable_cores() {
  cpu_set_t all{};
  ::sched_getaffinity(0, sizeof all, &all);
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &all)) cores.push_back(core);
  }
  return cores;
}

template <typename Body>
void on_cores(std::span<const int> cores, Body body) {
  std::vector<std::jthread> threads;
  for (uint32_t index = 0; index < cores.size(); ++index) {
    threads.emplace_back([=] {
      cpu_set_t own{};
      CPU_SET(cores[index], &own);
      ::sched_setaffinity(0, sizeof own, &own);
      body(index);
    });
  }
}

void spin_until(Time time) {
  while (monotonic_now() < time) continue;
}

double median_us(std::vector<Duration> times) {
  std::ranges::sort(times);
  return times[times.size() / 2].count() / 1e3;
}

// All draw a ticket at the same instant. Until the last has its own.
double tickets_us(std::span<const int> cores) {
  alignas(2 * kCacheLineBytes) static std::atomic<uint64_t> tickets;
  std::vector waits(cores.size(), std::vector<Duration>(kRounds));
  const Time start = monotonic_now() + 20ms;
  on_cores(cores, [&](uint32_t index) {
    for (int round = 0; round < kRounds; ++round) {
      const Time due = start + round * 50us;
      spin_until(due);
      ++tickets;
      waits[index][round] = monotonic_now() - due;
    }
  });
  for (const std::vector<Duration>& own : waits)
    std::ranges::transform(own, waits[0], waits[0].begin(), std::ranges::max);
  return median_us(waits[0]);
}

// The first core posts a burst of takes. Until it has seen them all finished, less one's work.
double takes_us(std::span<const int> cores, bool paced) {
  constexpr uint64_t kBurst = 3;
  constexpr Duration kWork = 4us;
  const auto queue = std::make_unique<engine::TakeQueue>();
  std::atomic<bool> over = false;
  const auto take = [&](Duration look_period) {
    for (Time next_look{}; !over; relax()) {
      const Time now = monotonic_now();
      if (now < next_look) continue;
      const std::optional<uint64_t> number = queue->claim();
      next_look = number ? now : now + look_period;
      if (!number) continue;
      spin_until(monotonic_now() + kWork);
      queue->finish(*number, 1);
    }
  };
  std::vector<Duration> times(kRounds);
  on_cores(cores, [&](uint32_t index) {
    if (index > 0) return take(paced ? engine::look_period(index, cores.size()) : 0us);
    uint64_t posted = 0;
    for (Duration& time : times) {
      spin_until(monotonic_now() + 30us);
      const Time start = monotonic_now();
      for (uint64_t each = 0; each < kBurst; ++each) queue->post(posted++, {});
      for (uint64_t each = posted - kBurst; each < posted; ++each) {
        while (!queue->digest_in(each % engine::TakeQueue::kPlaces)) relax();
      }
      time = monotonic_now() - start - kWork;
    }
    over = true;
  });
  return median_us(times);
}

}  // namespace
}  // namespace lc::rig

int main() {
  using namespace lc::rig;
  using namespace lc::calibrate;
  constexpr auto kLength = std::chrono::milliseconds(200);
  const std::vector<int> all = usable_cores();
  fmt::print(
      "cores,tickets_us,takes_us,paced_takes_us,core_copy_gbyte,node_memory_gbyte,shared_memory_"
      "latency_us\n");
  for (size_t count = 4; count <= all.size(); count += std::min<size_t>(count, 8)) {
    const auto cores = std::span(all).first(count);
    fmt::print("{},{:.2f},{:.2f},{:.2f},{:.1f},{:.0f},{:.2f}\n", count, tickets_us(cores),
               takes_us(cores, false), takes_us(cores, true), time_copying(cores.first(1), kLength),
               2 * time_copying(cores, kLength), time_handoff(cores, kLength) / 1e3);
  }
}
