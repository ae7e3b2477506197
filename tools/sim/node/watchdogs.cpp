#include "sim/node/watchdogs.hpp"

#include <numeric>

#include "base/hash.hpp"

namespace lc::sim {

namespace recovery = protocol::recovery;

namespace {

size_t most_ranks(const protocol::Layout& layout) {
  size_t most = 0;
  for (NodeId node = 0; node < layout.node_count(); ++node)
    most = std::max(most, layout.ranks_on(node).size());
  return most;
}

}  // namespace

Watchdogs::Watchdogs(World& world, std::span<const std::unique_ptr<Node>> nodes)
    : world_(world),
      nodes_(nodes),
      timing_(world.scenario.timeout, world.scenario.timeout),
      members_(world.layout.rank_count()),
      board_bytes_(recovery::RecoveryBoard::bytes_for(most_ranks(world.layout), members_.size())),
      boards_(nodes.size() * board_bytes_) {
  std::iota(members_.begin(), members_.end(), 0);
  const auto layout = std::make_shared<protocol::Layout>(world.layout);
  for (const Rank rank : members_) {
    const auto& node = nodes[layout->node_of(rank)];
    const std::span board(boards_.as<std::byte>() + node->id * board_bytes_, board_bytes_);
    Watchdog& watchdog = watchdogs_.emplace_back(*this, rank);
    watchdog.supervisor.watch({kComm, rank, layout, members_, &node->ledger, board});
    // Real processes do not send their heartbeats at the same moment.
    const Duration phase(mix(world.scenario.workload.seed, rank) >> 1);
    wake_at(watchdog, world.now() + phase % timing_.heartbeat);
  }
}

void Watchdogs::suspend(Rank rank, Time end) {
  watchdogs_[rank].suspended_until = std::max(watchdogs_[rank].suspended_until, end);
}

void Watchdogs::send(Rank from, Rank to, ByteView datagram) {
  auto copy = std::make_unique<Datagram>(Datagram{from, to, {datagram.begin(), datagram.end()}});
  const NodeId source = world_.layout.node_of(from);
  const NodeId target = world_.layout.node_of(to);
  if (source == target) {
    world_.events.schedule<&Watchdogs::on_datagram>(source, this, std::move(copy));
  } else {
    world_.fabric.send({.from = source,
                        .to = target,
                        .bytes = datagram.size(),
                        .datagram = true,
                        .content = std::move(copy)});
  }
}

void Watchdogs::receive(Datagram datagram) {
  Watchdog& watchdog = watchdogs_[datagram.to];
  if (watchdog.suspended_until == kNever) return;
  watchdog.socket.push(std::move(datagram));
  wake_at(watchdog, world_.now() + world_.host.wake);
}

void Watchdogs::wake_at(Watchdog& watchdog, Time time) {
  if (time >= watchdog.alarm) return;
  watchdog.alarm = time;
  const NodeId node = world_.layout.node_of(watchdog.rank);
  world_.events.schedule<&Watchdogs::on_alarm>(node, this, watchdog.rank,
                                               Leg{time, Stage::kTimer, node});
}

void Watchdogs::on_alarm(Rank rank) {
  Watchdog& watchdog = watchdogs_[rank];
  const Time now = world_.now();
  if (watchdog.alarm != now) return;
  watchdog.alarm = kNever;
  if (watchdog.suspended_until > now) return wake_at(watchdog, watchdog.suspended_until);

  while (!watchdog.socket.empty()) {
    const Datagram datagram = watchdog.socket.pop();
    watchdog.supervisor.handle_datagram(datagram.from, datagram.bytes, now);
  }
  wake_at(watchdog, std::max(watchdog.supervisor.advance(now), now + Duration(1)));
  for (const auto& [comm, outcome] : watchdog.supervisor.take_outcomes()) {
    nodes_[world_.layout.node_of(rank)]->ranks.fail(rank, outcome);
  }
}

}  // namespace lc::sim
