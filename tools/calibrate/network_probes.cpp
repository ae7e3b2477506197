#include "calibrate/network_probes.hpp"

#include <sched.h>

#include "base/clock.hpp"
#include "calibrate/core_usage.hpp"
#include "calibrate/samples.hpp"

namespace lc::calibrate {
namespace {

using namespace std::chrono_literals;
using Kind = ProbeGroup::Kind;

constexpr size_t kMostPings = 20'000;
// More would fill a port no further, and their socket buffers would take longer to drain.
constexpr uint32_t kMostIncastSenders = 4;
// A round trip's two exponential delays of mean 1 add up to these, at three quantiles.
constexpr double kTwoDelaysP10 = 0.532;
constexpr double kTwoDelaysP50 = 1.678;
constexpr double kTwoDelaysP90 = 3.890;

// Returns how long the poll took that brought the frame.
Duration spin_for(ProbeGroup& group, NodeId from, Kind kind) {
  Duration last_poll{0};
  for (const Time since = monotonic_now(); !group.take(from, kind, since);) {
    ::sched_yield();
    const Time start = monotonic_now();
    group.poll(0ns);
    last_poll = monotonic_now() - start;
  }
  return last_poll;
}

SmallMessages ping(ProbeGroup& group, NodeId peer, Duration length) {
  group.send(peer, Kind::kPing);  // This one connects.
  group.await(peer, Kind::kPong);
  Samples trips;
  Samples work;
  const Time end = monotonic_now() + length;
  do {
    const Time start = monotonic_now();
    group.send(peer, Kind::kPing);
    group.poll(0ns);
    const Duration sending = monotonic_now() - start;
    work.add(sending + spin_for(group, peer, Kind::kPong));
    trips.add(monotonic_now() - start);
  } while (monotonic_now() < end && trips.size() < kMostPings);
  group.send(peer, Kind::kEnd);

  const double in_network = std::max(0.0, trips.median() - 2 * work.median());
  const double spread = trips.quantile(0.9) - trips.quantile(0.1);
  // A tail too long for an exponential, as on a busy machine, must not slow the typical trip.
  const double jitter =
      std::min(spread / (kTwoDelaysP90 - kTwoDelaysP10), in_network / kTwoDelaysP50);
  const double latency = (in_network - kTwoDelaysP50 * jitter) / 2;
  return {work.median() / 2, std::max(latency, kLeastLatencyNs), jitter};
}

// Returns the number of frames, which is at least two.
uint64_t flood(ProbeGroup& group, NodeId to, Duration length) {
  uint64_t frames = 0;
  for (const Time end = monotonic_now() + length; frames == 0 || monotonic_now() < end;) {
    for (; group.backlog_bytes() < 4 * ProbeGroup::kLoadBytes; ++frames)
      group.send_load(to, ProbeGroup::kLoadBytes);
    group.poll(10ms);
  }
  group.send(to, Kind::kEnd);
  return frames;
}

}  // namespace

SmallMessages time_small_messages(ProbeGroup& group, Duration length) {
  const uint32_t pairs = group.nodes() / 2;
  std::optional<SmallMessages> seen;
  if (group.node() < pairs) {
    seen = ping(group, group.node() + pairs, length);
  } else if (group.node() < 2 * pairs) {
    spin_for(group, group.node() - pairs, Kind::kEnd);
  }
  const auto median = [&](double SmallMessages::*figure) {
    return group.median(seen ? std::optional(*seen.*figure) : std::nullopt);
  };
  return {median(&SmallMessages::cpu), median(&SmallMessages::latency),
          median(&SmallMessages::jitter)};
}

Stream time_stream(ProbeGroup& group, Duration length) {
  group.take_intake();
  group.barrier();
  const Duration cpu_before = thread_cpu_time();
  const uint64_t sent = flood(group, (group.node() + 1) % group.nodes(), length);
  group.await((group.node() + group.nodes() - 1) % group.nodes(), Kind::kEnd);
  const Duration cpu = thread_cpu_time() - cpu_before;
  const ProbeGroup::Intake intake = group.take_intake();
  const double frame_ns = 1.0 * (intake.last - intake.first).count() / (intake.frames - 1);
  return {ProbeGroup::kLoadBytes / group.median(frame_ns),
          group.median(1.0 * cpu.count() / (sent + intake.frames) / ProbeGroup::kLoadBytes)};
}

double time_congested_round_trip(ProbeGroup& group, Duration length) {
  const uint32_t senders = std::min(group.nodes() - 1, kMostIncastSenders);
  if (group.node() != 0) {
    if (group.node() <= senders) flood(group, 0, length);
    return group.median(std::nullopt);
  }
  Samples trips;
  const Time end = monotonic_now() + length;
  do {
    const Time start = monotonic_now();
    group.send(1, Kind::kPing);
    group.await(1, Kind::kPong);
    trips.add(monotonic_now() - start);
    // Evenly spaced, or the many quick trips before the queue has grown would outnumber the rest.
    for (const Time next = start + length / 100; monotonic_now() < next;) group.poll(1ms);
  } while (monotonic_now() < end);
  for (NodeId sender = 1; sender <= senders; ++sender) group.await(sender, Kind::kEnd);
  return group.median(trips.quantile(0.9));
}

}  // namespace lc::calibrate
