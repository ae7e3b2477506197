#include "bootstrap/rendezvous_host.hpp"

#include <fmt/format.h>

#include "base/clock.hpp"
#include "base/error.hpp"
#include "bootstrap/interface.hpp"
#include "bootstrap/rank_list.hpp"
#include "net/auth.hpp"
#include "net/socket.hpp"

namespace lc::bootstrap {
namespace {

// Those on the host's machine may have called over loopback, because many systems map their own
// name to it. They, and the host, get the address at which the other machines have reached it.
std::vector<uint32_t> route_ips(Listener& listener,
                                const std::map<Listener::ClientId, uint32_t>& members) {
  std::vector<uint32_t> ips(members.size() + 1, kLoopbackIp);
  uint32_t host_ip = kLoopbackIp;
  for (const auto& [client, member] : members) {
    const int fd = listener.link(client).fd();
    ips[member] = net::remote_endpoint(fd).ip;
    if (!is_loopback(ips[member])) host_ip = net::local_endpoint(fd).ip;
  }
  std::ranges::replace_if(ips, is_loopback, host_ip);
  return ips;
}

}  // namespace

RendezvousHost::RendezvousHost(Rendezvous rendezvous, Fd listener, const net::JobKey& key)
    : rendezvous_(std::move(rendezvous)),
      listener_(std::move(listener), key, rendezvous_.members),
      joins_(rendezvous_.members),
      ranks_(rendezvous_.ranks) {
  joins_[0] = join_of(rendezvous_);
}

JoinResult RendezvousHost::run(Time deadline, Duration time_to_attach) {
  while (member_.size() + 1 < joins_.size()) {
    const auto event = listener_.await_event(deadline);
    if (!event) fail(describe_absent());
    require_alive(*event);
    if (!event->message) continue;
    if (const auto* join = std::get_if<Join>(&*event->message)) admit(event->client, *join);
    if (std::holds_alternative<GiveUp>(*event->message) && member_.contains(event->client))
      fail(describe_absent());
  }
  if (!is_deep(rendezvous_)) return welcome_all(listener_, joins_, member_);
  JoinResult mine = send_welcomes(listener_, joins_, member_);
  await_attachments(monotonic_now() + time_to_attach + kAnswerTimeout);
  mine.tree.children = std::move(children_);
  return mine;
}

void RendezvousHost::await_attachments(Time deadline) {
  while (!member_.empty()) {
    const auto event = listener_.await_event(deadline);
    if (!event) {
      fail(fmt::format("{} {} did not reach its neighbours within the start-up timeout",
                       rendezvous_.noun, member_.begin()->second));
    }
    require_alive(*event);
    if (!event->message || !member_.contains(event->client)) continue;
    if (const auto* failure = std::get_if<Failure>(&*event->message)) fail(failure->reason);
    if (!std::holds_alternative<Attach>(*event->message)) continue;
    Link link = listener_.release(event->client);
    if (member_.extract(event->client).mapped() <= kFanout) children_.push_back(std::move(link));
  }
}

void RendezvousHost::require_alive(const Listener::Event& event) {
  if (event.message) return;
  if (const auto lost = member_.extract(event.client))
    fail(fmt::format("{} {} ended before the job had formed", rendezvous_.noun, lost.mapped()));
}

void RendezvousHost::admit(Listener::ClientId client, const Join& join) {
  if (auto mismatch = name_mismatch(join.name, joins_[0].name);
      mismatch && !member_.contains(client)) {
    last_mismatch_ = std::move(*mismatch);
    return listener_.link(client).send(
        Failure{"the rendezvous is that of another job: " + last_mismatch_});
  }
  const char* noun = rendezvous_.noun;
  const std::string caller = ip_to_string(net::remote_endpoint(listener_.link(client).fd()).ip);
  const bool first_join = member_.emplace(client, join.member).second;
  ranks_ += join.ranks;
  if (join.members != joins_.size()) {
    fail(fmt::format("{0} {1} (at {2}) says that the job has {3} {0}s, but {0} 0 says {4}", noun,
                     join.member, caller, join.members, joins_.size()));
  }
  if (!first_join || join.member >= join.members || join.nodes == 0 || join.nodes > join.ranks ||
      ranks_ > kMaxRanks) {
    fail(fmt::format("{} {} (at {}) asks for an impossible place", noun, join.member, caller));
  }
  if (joins_[join.member].ranks != 0) {
    fail(fmt::format("two processes claim to be {} {}; the second is at {}", noun, join.member,
                     caller));
  }
  joins_[join.member] = join;
}

std::string RendezvousHost::describe_absent() const {
  const auto absent = [&](uint32_t member) { return joins_[member].ranks == 0; };
  std::string text = name_those(rendezvous_.noun, joins_.size(), absent) +
                     " did not come to the rendezvous within the start-up timeout";
  if (listener_.refusals() > 0) {
    text += fmt::format(" (callers refused for having another LATECOMER_SECRET: {})",
                        listener_.refusals());
  }
  if (!last_mismatch_.empty()) text += ", and a caller belongs to another job: " + last_mismatch_;
  return text;
}

// Stays a little for those who are still on their way, who would otherwise wait out their timeout.
void RendezvousHost::fail(const std::string& reason) {
  for (const auto& [client, member] : member_) listener_.link(client).send(Failure{reason});
  for (Link& child : children_) child.send(Failure{reason});
  const Time deadline = monotonic_now() + std::chrono::seconds(1);
  while (const auto event = listener_.await_event(deadline)) {
    if (event->message) listener_.link(event->client).send(Failure{reason});
  }
  throw Error(LC_ERR_STARTUP, reason);
}

std::vector<Welcome> RendezvousHost::number_ranks(std::span<const Join> joins) {
  std::vector<Welcome> welcomes;
  std::vector<NodeRun> runs;
  Welcome next;
  for (const Join& join : joins) {
    welcomes.push_back(next);
    next.first_rank += join.ranks;
    next.first_node += join.nodes;
    for (uint32_t node = 0; node < join.nodes; ++node) {
      const uint32_t ranks = ranks_on_node(join.ranks, join.nodes, node);
      if (runs.empty() || runs.back().ranks_each != ranks) runs.push_back({.ranks_each = ranks});
      ++runs.back().nodes;
    }
  }
  for (Welcome& welcome : welcomes) welcome.nodes = runs;
  return welcomes;
}

JoinResult RendezvousHost::send_welcomes(Listener& listener, std::span<const Join> joins,
                                         const std::map<Listener::ClientId, uint32_t>& members) {
  std::vector<Welcome> welcomes = number_ranks(joins);
  const std::vector<uint32_t> ips = route_ips(listener, members);
  const net::JobKey tree_key = net::random_key();
  for (const auto& [client, member] : members) {
    const uint32_t parent = (member - 1) / kFanout;
    Welcome& welcome = welcomes[member];
    welcome.route_ip = ips[member];
    welcome.parent = {ips[parent], joins[parent].port};
    welcome.tree_key = tree_key;
    listener.link(client).send(welcome);
  }
  JoinResult mine{.welcome = welcomes[0]};
  mine.welcome.route_ip = ips[0];
  mine.welcome.tree_key = tree_key;
  return mine;
}

JoinResult RendezvousHost::welcome_all(Listener& listener, std::span<const Join> joins,
                                       const std::map<Listener::ClientId, uint32_t>& members) {
  JoinResult mine = send_welcomes(listener, joins, members);
  const Time deadline = monotonic_now() + kAnswerTimeout;
  for (const auto& [client, member] : members) {
    // The host's own children keep the links that they have.
    Link link = listener.release(client);
    member <= kFanout ? mine.tree.children.push_back(std::move(link)) : link.drain(deadline);
  }
  return mine;
}

}  // namespace lc::bootstrap
