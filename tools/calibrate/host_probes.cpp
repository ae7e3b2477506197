#include "calibrate/host_probes.hpp"

#include <sched.h>

#include <atomic>
#include <barrier>
#include <cstring>
#include <numeric>
#include <thread>

#include "base/cache.hpp"
#include "base/checksum.hpp"
#include "base/clock.hpp"
#include "calibrate/core_usage.hpp"
#include "calibrate/samples.hpp"
#include "shm/wait_queue.hpp"

namespace lc::calibrate {
namespace {

using namespace std::chrono_literals;

// The sources and targets of all threads, and the least for one. The pieces are those against which
// the kernels' costs were measured.
constexpr size_t kFootprintBytes = 256 * kMiB;
constexpr size_t kLeastThreadBytes = 16 * kMiB;
constexpr size_t kPieceBytes = 64 * kKiB;

constexpr size_t kMostSamples = 2000;
constexpr int kTripsPerSample = 16;
// A handoff takes fewer looks than this, unless the two threads are taking turns on one core.
constexpr int kLooksPerYield = 4096;
// Long enough for the sleeper's core to become idle.
constexpr Duration kSleep = 2ms;

// Runs `body(index)` on each of the cores, and waits for all.
template <typename Body>
void run_on(std::span<const int> cpus, Body body) {
  std::vector<std::jthread> threads;
  threads.reserve(cpus.size());
  for (size_t index = 0; index < cpus.size(); ++index) {
    threads.emplace_back([&, index] {
      cpu_set_t set{};
      CPU_SET(cpus[index], &set);
      ::sched_setaffinity(0, sizeof set, &set);
      body(index);
    });
  }
}

template <typename Done>
void spin_until(Done done) {
  for (int looks = 1; !done(); ++looks) {
    if (looks % kLooksPerYield == 0) ::sched_yield();
  }
}

// Two threads that pass a count back and forth: the asker makes it odd, and the other even.
class PingPong {
 public:
  void ask() { count_.fetch_add(1); }
  void await_answer() const {
    spin_until([&] { return !is_asked(); });
  }
  void finish() {
    finished_ = true;
    ask();
  }
  bool is_asked() const { return count_.load() % 2 == 1; }
  // Returns false at the finish.
  bool answer() {
    const bool more = !finished_;
    count_.fetch_add(1);
    return more;
  }

 private:
  alignas(kCacheLineBytes) std::atomic<uint64_t> count_ = 0;
  alignas(kCacheLineBytes) std::atomic<bool> finished_ = false;
};

// The median of what `sample` returns on the first core, while `serve` runs on the last.
template <typename Sample, typename Serve>
double play(std::span<const int> cpus, Duration length, PingPong& ping_pong, Sample sample,
            Serve serve) {
  Samples samples;
  run_on(std::array{cpus.front(), cpus.back()}, [&](size_t index) {
    if (index == 1) return serve();
    const Time end = monotonic_now() + length;
    do {
      samples.add(sample());
    } while (monotonic_now() < end && samples.size() < kMostSamples);
    ping_pong.finish();
  });
  return samples.median();
}

template <typename Copy>
double time_copies(std::span<const int> cpus, Duration length, Copy copy) {
  const size_t half =
      round_up(std::max(kFootprintBytes / cpus.size(), kLeastThreadBytes) / 2, kPieceBytes);
  std::vector<double> rates(cpus.size());
  std::barrier all_ready(std::ssize(cpus));
  run_on(cpus, [&](size_t index) {
    Bytes memory(2 * half, std::byte{1});
    all_ready.arrive_and_wait();
    const Time start = monotonic_now();
    size_t copied = 0;
    do {
      copy(&memory[half + copied % half], ByteView(&memory[copied % half], kPieceBytes));
      copied += kPieceBytes;
    } while (monotonic_now() < start + length);
    rates[index] = 1.0 * copied / (monotonic_now() - start).count();
  });
  return std::reduce(rates.begin(), rates.end());
}

}  // namespace

double time_copying(std::span<const int> cpus, Duration length) {
  return time_copies(cpus, length, [](std::byte* to, ByteView from) {
    std::memcpy(to, from.data(), from.size());
  });
}

double time_streaming(std::span<const int> cpus, Duration length) {
  return time_copies(cpus, length, [](std::byte* to, ByteView from) {
    copy_lines(to, from, CachePath::kToMemory);
  });
}

double time_checksum(Duration length) {
  const Bytes piece(kPieceBytes, std::byte{1});
  Samples samples;
  const Time end = monotonic_now() + length;
  do {
    const Time start = monotonic_now();
    checksum_of(piece);
    samples.add(monotonic_now() - start);
  } while (monotonic_now() < end && samples.size() < kMostSamples);
  return kPieceBytes / std::max(samples.median(), 1.0);
}

double time_handoff(std::span<const int> cpus, Duration length) {
  PingPong ping_pong;
  const auto sample = [&] {
    const Time start = monotonic_now();
    for (int trip = 0; trip < kTripsPerSample; ++trip) {
      ping_pong.ask();
      ping_pong.await_answer();
    }
    return (monotonic_now() - start) / (2 * kTripsPerSample);
  };
  return play(cpus, length, ping_pong, sample, [&] {
    do {
      spin_until([&] { return ping_pong.is_asked(); });
    } while (ping_pong.answer());
  });
}

Waking time_waking(std::span<const int> cpus, Duration length) {
  PingPong ping_pong;
  shm::WaitQueue wait_queue{};
  Samples waker_cpu;
  Samples sleeper_cpu;
  const auto sample = [&] {
    std::this_thread::sleep_for(kSleep);
    const Duration cpu_before = thread_cpu_time();
    const Time start = monotonic_now();
    ping_pong.ask();
    wait_queue.wake();
    waker_cpu.add(thread_cpu_time() - cpu_before);
    ping_pong.await_answer();
    return monotonic_now() - start;
  };
  const double delay = play(cpus, length, ping_pong, sample, [&] {
    for (bool more = true; more;) {
      const Duration cpu_before = thread_cpu_time();
      // Nobody wakes the others at the end.
      while (!ping_pong.is_asked())
        wait_queue.sleep_unless([&] { return ping_pong.is_asked(); }, 50 * kSleep);
      more = ping_pong.answer();
      sleeper_cpu.add(thread_cpu_time() - cpu_before);
    }
  });
  return {delay, waker_cpu.median() + sleeper_cpu.median()};
}

}  // namespace lc::calibrate
