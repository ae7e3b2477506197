// Plays the same traffic in ns-3 and in the simulator's fabric, and prints a table. Fails if a
// finish time or a queue delay differs by more than a tenth.

#include <fmt/core.h>

#include <cmath>

#include "base/hash.hpp"
#include "sim/network/fabric.hpp"
#include "traffic.hpp"

namespace lc::validation {
namespace {

using namespace std::chrono_literals;
using workload::to_us;

constexpr uint32_t kNodes = 32;
constexpr uint64_t kPieceBytes = 128 * kKiB;
constexpr double kTolerance = 0.1;

// Every node sends a piece to node 0.
Traffic incast() {
  Traffic traffic{kNodes};
  for (NodeId from = 1; from < kNodes; ++from) traffic.messages.push_back({from, 0, kPieceBytes});
  return traffic;
}

// Every node sends a piece to every other, as a row of the grid does. Without a burst, no two
// pieces would meet.
Traffic exchange_in_a_burst() {
  Traffic traffic{.nodes = kNodes, .bursts = {{20us, 200us, 0, 0.6}}};
  for (NodeId shift = 1; shift < kNodes; ++shift) {
    for (NodeId from = 0; from < kNodes; ++from) {
      traffic.messages.push_back({from, (from + shift) % kNodes, kPieceBytes});
    }
  }
  return traffic;
}

// The same in no particular order, so that small incasts come and go everywhere.
Traffic shuffled_exchange_in_a_burst() {
  Traffic traffic = exchange_in_a_burst();
  std::ranges::sort(traffic.messages, {},
                    [](const Message& message) { return mix(message.from, message.to); });
  return traffic;
}

class FabricPlayer final : sim::Fabric::Listener {
 public:
  FabricPlayer(const Traffic& traffic, const sim::FabricFigures& figures)
      : events_(traffic.nodes, sim::Fabric::lookahead_for(figures)),
        fabric_(figures,
                sim::spare_capacities(
                    {.ranks = traffic.nodes, .ranks_per_node = 1, .bursts = traffic.bursts}),
                {}, events_, *this) {
    for (const auto& [from, to, bytes] : traffic.messages) {
      const uint32_t number = deliveries_.size();
      deliveries_.emplace_back();
      fabric_.send({.from = from,
                    .to = to,
                    .bytes = bytes,
                    .bulk = true,
                    .content = std::make_shared<uint32_t>(number)});
    }
  }

  std::vector<Delivery> run() && {
    while (events_.run_window()) {
    }
    return std::move(deliveries_);
  }

 private:
  void on_sent(NodeId /*node*/, uint32_t /*receipt*/) override {}
  void on_delivered(const sim::Transfer& transfer) override {
    deliveries_[transfer.as<uint32_t>()] = {to_us(events_.now()), to_us(transfer.queued)};
  }

  sim::Events events_;
  sim::Fabric fabric_;
  std::vector<Delivery> deliveries_;
};

// In microseconds. The queue is that of node 0's port.
struct Figures {
  double finish = 0;
  double mean_delivery = 0;
  double mean_queue = 0;
  double longest_queue = 0;
};

Figures figures_of(const Traffic& traffic, std::span<const Delivery> played) {
  Figures figures;
  const auto to_first = std::ranges::count(traffic.messages, 0, &Message::to);
  for (size_t number = 0; number < played.size(); ++number) {
    figures.finish = std::max(figures.finish, played[number].at_us);
    figures.mean_delivery += played[number].at_us / played.size();
    if (traffic.messages[number].to != 0) continue;
    figures.mean_queue += played[number].queued_us / to_first;
    figures.longest_queue = std::max(figures.longest_queue, played[number].queued_us);
  }
  return figures;
}

bool agrees(std::string_view label, const Traffic& traffic, const sim::FabricFigures& fabric) {
  const Figures theirs = figures_of(traffic, play_in_ns3(traffic, fabric));
  const Figures ours = figures_of(traffic, FabricPlayer(traffic, fabric).run());
  bool close = true;
  fmt::print("| {} |", label);
  for (const auto which :
       {&Figures::finish, &Figures::mean_delivery, &Figures::mean_queue, &Figures::longest_queue}) {
    const double error = ours.*which / theirs.*which - 1;
    fmt::print(" {:.1f} / {:.1f} ({:+.1f}%) |", ours.*which, theirs.*which, 100 * error);
    close &= std::abs(error) <= kTolerance;
  }
  fmt::print("\n");
  return close;
}

int compare(const sim::FabricFigures& machine) {
  sim::FabricFigures unlimited = machine;
  unlimited.port_buffer_bytes = workload::kMaxBytes;
  fmt::print(
      "| traffic | ports | finish | mean delivery | mean queue | longest queue |\n"
      "|---|---|--:|--:|--:|--:|\n");
  bool close = true;
  for (const auto& [name, traffic] : {std::pair("incast", incast()),
                                      {"burst", exchange_in_a_burst()},
                                      {"burst, shuffled", shuffled_exchange_in_a_burst()}}) {
    close &= agrees(fmt::format("{} | unlimited", name), traffic, unlimited);
    close &= agrees(fmt::format("{} | {} KiB", name, machine.port_buffer_bytes / kKiB), traffic,
                    machine);
  }
  return close ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace lc::validation

int main() { return lc::validation::compare(lc::sim::read_machine(MACHINE).fabric); }
