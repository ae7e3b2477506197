#include "calibrate/network_probes.hpp"

#include <sched.h>

#include "base/clock.hpp"
#include "calibrate/core_usage.hpp"
#include "calibrate/samples.hpp"

namespace lc::calibrate {
namespace {

using namespace std::chrono_literals;
using Kind = Party::Kind;

constexpr size_t kMostPings = 20'000;
// More would fill a port no further, and their socket buffers would take longer to drain.
constexpr uint32_t kMostIncastSenders = 4;
// A round trip's two exponential delays of mean 1 add up to these, at three quantiles.
constexpr double kTwoDelaysP10 = 0.532;
constexpr double kTwoDelaysP50 = 1.678;
constexpr double kTwoDelaysP90 = 3.890;

// Returns how long the poll took that brought the frame.
Duration spin_for(Party& party, NodeId from, Kind kind) {
  Duration last_poll{0};
  for (const Time since = monotonic_now(); !party.take(from, kind, since);) {
    ::sched_yield();
    const Time start = monotonic_now();
    party.poll(0ns);
    last_poll = monotonic_now() - start;
  }
  return last_poll;
}

SmallMessages ping(Party& party, NodeId peer, Duration length) {
  party.send(peer, Kind::kPing);  // This one connects.
  party.await(peer, Kind::kPong);
  Samples trips;
  Samples work;
  const Time end = monotonic_now() + length;
  do {
    const Time start = monotonic_now();
    party.send(peer, Kind::kPing);
    party.poll(0ns);
    const Duration sending = monotonic_now() - start;
    work.add(sending + spin_for(party, peer, Kind::kPong));
    trips.add(monotonic_now() - start);
  } while (monotonic_now() < end && trips.size() < kMostPings);
  party.send(peer, Kind::kEnd);

  const double in_network = std::max(0.0, trips.median() - 2 * work.median());
  const double spread = trips.quantile(0.9) - trips.quantile(0.1);
  // A tail too long for an exponential, as on a busy machine, must not slow the typical trip.
  const double jitter =
      std::min(spread / (kTwoDelaysP90 - kTwoDelaysP10), in_network / kTwoDelaysP50);
  const double latency = (in_network - kTwoDelaysP50 * jitter) / 2;
  return {work.median() / 2, std::max(latency, kLeastLatencyNs), jitter};
}

// Returns the number of frames, which is at least two.
uint64_t flood(Party& party, NodeId to, Duration length) {
  uint64_t frames = 0;
  for (const Time end = monotonic_now() + length; frames == 0 || monotonic_now() < end;) {
    for (; party.backlog_bytes() < 4 * Party::kLoadBytes; ++frames)
      party.send_load(to, Party::kLoadBytes);
    party.poll(10ms);
  }
  party.send(to, Kind::kEnd);
  return frames;
}

}  // namespace

SmallMessages time_small_messages(Party& party, Duration length) {
  const uint32_t pairs = party.nodes() / 2;
  std::optional<SmallMessages> seen;
  if (party.node() < pairs) {
    seen = ping(party, party.node() + pairs, length);
  } else if (party.node() < 2 * pairs) {
    spin_for(party, party.node() - pairs, Kind::kEnd);
  }
  const auto median = [&](double SmallMessages::*figure) {
    return party.median(seen ? std::optional(*seen.*figure) : std::nullopt);
  };
  return {median(&SmallMessages::cpu), median(&SmallMessages::latency),
          median(&SmallMessages::jitter)};
}

Stream time_stream(Party& party, Duration length) {
  party.take_intake();
  party.barrier();
  const Duration cpu_before = thread_cpu_time();
  const uint64_t sent = flood(party, (party.node() + 1) % party.nodes(), length);
  party.await((party.node() + party.nodes() - 1) % party.nodes(), Kind::kEnd);
  const Duration cpu = thread_cpu_time() - cpu_before;
  const Party::Intake intake = party.take_intake();
  const double frame_ns = 1.0 * (intake.last - intake.first).count() / (intake.frames - 1);
  return {Party::kLoadBytes / party.median(frame_ns),
          party.median(1.0 * cpu.count() / (sent + intake.frames) / Party::kLoadBytes)};
}

double time_congested_round_trip(Party& party, Duration length) {
  const uint32_t senders = std::min(party.nodes() - 1, kMostIncastSenders);
  if (party.node() != 0) {
    if (party.node() <= senders) flood(party, 0, length);
    return party.median(std::nullopt);
  }
  Samples trips;
  const Time end = monotonic_now() + length;
  do {
    const Time start = monotonic_now();
    party.send(1, Kind::kPing);
    party.await(1, Kind::kPong);
    trips.add(monotonic_now() - start);
    // Evenly spaced, or the many quick trips before the queue has grown would outnumber the rest.
    for (const Time next = start + length / 100; monotonic_now() < next;) party.poll(1ms);
  } while (monotonic_now() < end);
  for (NodeId sender = 1; sender <= senders; ++sender) party.await(sender, Kind::kEnd);
  return party.median(trips.quantile(0.9));
}

}  // namespace lc::calibrate
