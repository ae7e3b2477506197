// Measures the rig for the simulator, without the library or any collective. check_model.py starts
// one of these for each node, on the cores of that node's ranks. Each prints its figures as JSON.

#include <fmt/format.h>
#include <sched.h>

#include "base/cache.hpp"
#include "base/clock.hpp"
#include "calibrate/host_probes.hpp"
#include "rig/endpoint.hpp"
#include "rig/folding_load.hpp"
#include "rig/setup.hpp"

namespace lc::rig {
namespace {

using namespace std::chrono_literals;

constexpr Duration kProbeLength = 300ms;
constexpr size_t kPieceBytes = 32 * kKiB;
constexpr size_t kVectorBytes = 8 * kMiB;
constexpr uint32_t kWritesInFlight = 16;

std::vector<int> own_cores() {
  cpu_set_t set{};
  ::sched_getaffinity(0, sizeof set, &set);
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores.push_back(core);
  }
  return cores;
}

double ns_since(Time start) { return static_cast<double>((monotonic_now() - start).count()); }

// Nodes are known by their endpoints here.
class Prober {
 public:
  explicit Prober(uint32_t nodes) : nodes_(nodes), targets_(nodes) {
    std::fill_n(source_.data(), kVectorBytes, std::byte{1});
    for (Greeting& greeting : greetings_) post_receive(greeting);
    while (Wire::of_job().open_inboxes() < nodes) continue;
    meet();
  }

  // Returns when every node has called it. It also tells each where it may write.
  void meet() {
    const Greeting own{endpoint_.id(), target_.data()};
    for (uint32_t hop = 1; hop < nodes_; ++hop) {
      Request request{.kind = Transfer::Kind::kSend, .peer = peer(hop), .completes = false};
      request.local.add(&own, sizeof own);
      while (!endpoint_.start(request)) poll();
    }
    while (greeted_ < nodes_ - 1) poll();
    greeted_ -= nodes_ - 1;
  }

  // From the start of one short write to its completion, which is two ways. Each node takes its
  // own.
  double time_round_trip_ns() {
    const Time start = monotonic_now();
    uint64_t trips = 0;
    for (; monotonic_now() < start + kProbeLength; ++trips) {
      write(peer(1), 0, 64);
      while (in_flight_ > 0) poll();
    }
    return ns_since(start) / trips;
  }

  struct Stream {
    double bytes_per_ns;
    double cpu_ns;  // For each end of a message, in the calls that did anything.
  };

  // Every node writes to all the others in turn.
  Stream time_stream() {
    const Time start = monotonic_now();
    busy_ns_ = 0;
    uint64_t pieces = 0;
    while (monotonic_now() < start + kProbeLength) {
      for (; in_flight_ < kWritesInFlight; ++pieces)
        write(peer(1 + pieces % (nodes_ - 1)), pieces * kPieceBytes % kVectorBytes, kPieceBytes);
      poll();
    }
    while (in_flight_ > 0) poll();
    return {pieces * kPieceBytes / ns_since(start), busy_ns_ / pieces / 2};
  }

 private:
  struct Greeting {
    EndpointId from;
    std::byte* target;
  };

  EndpointId peer(uint32_t hop) const { return (endpoint_.id() + hop) % nodes_; }

  void post_receive(Greeting& greeting) {
    endpoint_.post_receive(std::as_writable_bytes(std::span(&greeting, 1)), &greeting);
  }

  void write(EndpointId to, size_t offset, size_t bytes) {
    const Time start = monotonic_now();
    Request request{.kind = Transfer::Kind::kWrite, .peer = to, .data = 0};
    request.local.add(source_.data() + offset, bytes);
    request.local_file = source_file_;
    request.remote.add(targets_[to] + offset, bytes);
    in_flight_ += endpoint_.start(request);
    busy_ns_ += ns_since(start);
  }

  void poll() {
    const Time start = monotonic_now();
    std::array<Endpoint::Completion, 16> completions;
    const size_t count = endpoint_.poll(completions);
    if (count > 0) busy_ns_ += ns_since(start);
    for (const Endpoint::Completion& completion : std::span(completions).first(count)) {
      in_flight_ -= (completion.flags & FI_WRITE) != 0;
      if ((completion.flags & FI_RECV) == 0) continue;
      auto& greeting = *static_cast<Greeting*>(completion.op_context);
      targets_[greeting.from] = greeting.target;
      ++greeted_;
      post_receive(greeting);
    }
  }

  uint32_t nodes_;
  Fd file_ = shm::create_shared_file("rig-source");
  shm::Mapping source_{file_.get(), 0, kVectorBytes};
  MappedFile source_file_ = MappedFile::behind(source_.data());
  Bytes target_ = Bytes(kVectorBytes);
  std::vector<std::byte*> targets_;
  std::array<Greeting, 16> greetings_{};
  uint32_t greeted_ = 0;
  uint32_t in_flight_ = 0;
  double busy_ns_ = 0;
  Endpoint endpoint_;
};

// A core's speed, while its node folds, the cards carry, and other nodes' cores spin as waiting
// ranks do: two virtual cores may be one real one. If those folded too, this would time the queue
// for their memory, which the model adds by itself.
double time_core(Prober& prober, std::span<const int> cores) {
  FoldingLoad load(cores.subspan(1));
  prober.meet();
  load.take_copy_rate();
  prober.time_stream();
  return load.take_copy_rate();
}

void keep_busy(Prober& prober, std::span<const int> cores) {
  std::vector<std::jthread> spinners(cores.size() - 1);
  for (std::jthread& spinner : spinners) {
    spinner = std::jthread([](const std::stop_token& stop) {
      while (!stop.stop_requested()) relax();
    });
  }
  prober.meet();
  prober.time_stream();
}

void measure(uint32_t nodes) {
  const std::vector<int> cores = own_cores();
  Prober prober(nodes);
  // All nodes do the same at once, since they share the machine's memory.
  const auto together = [&](auto probe) {
    const auto figure = probe();
    prober.meet();
    return figure;
  };
  const double round_trip_ns = together([&] { return prober.time_round_trip_ns(); });
  const auto stream = together([&] { return prober.time_stream(); });
  const double all_copy = together([&] { return calibrate::time_streaming(cores, kProbeLength); });
  double copy = 0;
  double alone_copy = 0;
  for (uint32_t node = 0; node < nodes; ++node) {
    if (node == setup().node) {
      copy = time_core(prober, cores);
    } else {
      keep_busy(prober, cores);
    }
    prober.meet();
    alone_copy += together(
        [&] { return node == setup().node ? calibrate::time_streaming(cores, kProbeLength) : 0; });
  }
  const double handoff_ns = together([&] { return calibrate::time_handoff(cores, kProbeLength); });
  const auto waking = together([&] { return calibrate::time_waking(cores, kProbeLength); });
  fmt::print(
      R"({{"round_trip_us": {}, "payload_gbit": {}, "message_cpu_us": {}, "core_copy_gbyte": {}, )"
      R"("all_copy_gbyte": {}, "alone_copy_gbyte": {}, "handoff_us": {}, "wake_us": {}}})"
      "\n",
      round_trip_ns / 1e3, 8 * stream.bytes_per_ns, stream.cpu_ns / 1e3, copy, all_copy, alone_copy,
      handoff_ns / 1e3, waking.delay / 1e3);
  std::fflush(stdout);
  prober.meet();
}

}  // namespace
}  // namespace lc::rig

int main() {
  const auto nodes = lc::parse_number<uint32_t>(lc::environment_value("WORLD_SIZE").value_or(""));
  if (nodes.value_or(0) < 2) return EXIT_FAILURE;
  lc::rig::measure(*nodes);
}
