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

// After a loss that has taken most of the timeout to find.
constexpr Duration kShortLinger = std::chrono::milliseconds(50);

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

std::string describe_early_end(bool was_reset) {
  return was_reset ? "ended before the job had formed, or a firewall keeps resetting its connection"
                   : "ended before the job had formed";
}

RendezvousHost::RendezvousHost(Rendezvous rendezvous, const Join& own, Fd listener,
                               const net::JobKey& key, Vigil vigil)
    : rendezvous_(std::move(rendezvous)),
      listener_(std::move(listener), key, rendezvous_.members),
      joins_(rendezvous_.members),
      vigil_(std::move(vigil)),
      ranks_(rendezvous_.ranks) {
  joins_[0] = own;
  introduce_to_neighbour(own);
}

JoinResult RendezvousHost::run(Time deadline, Duration time_to_attach) {
  while (member_.size() + 1 < joins_.size()) serve(deadline, [&] { return describe_absent(); });
  JoinResult mine;
  if (is_deep(rendezvous_)) {
    welcomes_ = send_welcomes(listener_, joins_, member_);
    deadline = monotonic_now() + time_to_attach + kAnswerTimeout;
    while (!member_.empty() || !time_to_return_.empty()) {
      serve(deadline, [&] {
        return describe(member_.empty() ? time_to_return_.begin()->first : member_.begin()->second,
                        "did not reach its neighbours within the start-up timeout");
      });
    }
    mine.welcome = welcomes_[0];
    for (auto& [member, child] : children_) mine.tree.children.push_back(std::move(child));
  } else {
    mine = welcome_all(listener_, joins_, member_);
  }
  mine.tree.vigil = std::move(vigil_);
  return mine;
}

// Handles one event at most.
void RendezvousHost::serve(Time deadline, const std::function<std::string()>& describe_timeout) {
  keep_vigil();
  const auto event = listener_.await_event(std::min(deadline, checked_at_ + Vigil::kPeriod));
  if (!event && monotonic_now() >= deadline) fail(describe_timeout());
  if (!event) return;
  if (!event->message) return handle_end(*event);
  const Message& message = *event->message;
  if (const auto* join = std::get_if<Join>(&message)) return admit(event->client, *join);
  if (!member_.contains(event->client)) return;
  if (const auto* failure = std::get_if<Failure>(&message)) fail(failure->reason, kShortLinger);
  if (std::holds_alternative<GiveUp>(message) && welcomes_.empty()) fail(describe_absent());
  if (!std::holds_alternative<Attach>(message) || welcomes_.empty()) return;
  const uint32_t member = member_.extract(event->client).mapped();
  Link link = listener_.release(event->client);
  if (member <= kFanout) children_.insert_or_assign(member, std::move(link));
}

void RendezvousHost::keep_vigil() {
  const Duration elapsed = std::min(monotonic_now() - checked_at_, 4 * Vigil::kPeriod);
  if (elapsed < Vigil::kPeriod) return;
  for (auto& [member, time_left] : time_to_return_) {
    time_left -= elapsed;
    if (time_left <= Duration(0)) fail(describe(member, describe_early_end(true)), kShortLinger);
  }
  for (const auto& [client, member] : member_) {
    if (vigil_.is_cut(listener_.link(client)))
      fail(describe(member, "has been cut off from the rendezvous"), kShortLinger);
  }
  if (const auto stop = vigil_.find_stopped()) fail(*stop, kShortLinger);
  checked_at_ = monotonic_now();
}

void RendezvousHost::handle_end(const Listener::Event& event) {
  const auto lost = member_.extract(event.client);
  if (!lost) return;
  if (!event.was_reset) fail(describe(lost.mapped(), describe_early_end(false)));
  time_to_return_[lost.mapped()] = vigil_.patience();
}

// Its old link may still look open here.
void RendezvousHost::readmit(Listener::ClientId client, uint32_t member) {
  const auto old = member_.find(std::exchange(client_[member], client));
  if (old != member_.end() && old->second == member) listener_.release(member_.extract(old).key());
  time_to_return_.erase(member);
  member_[client] = member;
  listener_.link(client).make_lasting();
  if (!welcomes_.empty()) listener_.link(client).send(welcomes_[member]);
}

// It and the one that came before it from its machine watch each other.
void RendezvousHost::introduce_to_neighbour(const Join& join) {
  const auto [latest, is_first] = latest_in_.try_emplace(join.pid_space, join.member);
  if (is_first || join.pid_space == 0) return;
  const auto tell = [&](uint32_t watcher, uint32_t watched) {
    if (watcher == 0) return vigil_.watch(watched, joins_[watched].pid);
    if (!time_to_return_.contains(watcher))
      listener_.link(client_[watcher]).send(Neighbour{watched, joins_[watched].pid});
  };
  tell(join.member, latest->second);
  tell(std::exchange(latest->second, join.member), join.member);
}

void RendezvousHost::admit(Listener::ClientId client, const Join& join) {
  if (join.caller != 0 && client_.contains(join.member) && !member_.contains(client) &&
      joins_[join.member].caller == join.caller) {
    return readmit(client, join.member);
  }
  if (!welcomes_.empty()) return;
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
  client_[join.member] = client;
  listener_.link(client).make_lasting();
  introduce_to_neighbour(join);
}

std::string RendezvousHost::describe(uint32_t member, std::string_view fate) const {
  return fmt::format("{} {} {}", rendezvous_.noun, member, fate);
}

std::string RendezvousHost::describe_absent() const {
  const auto absent = [&](uint32_t member) { return joins_[member].ranks == 0; };
  std::string text = name_those(rendezvous_.noun, joins_.size(), absent) +
                     " did not come to the rendezvous within the start-up timeout";
  if (listener_.refusals() > 0) {
    text += fmt::format(" (callers refused for having another LATECOMER_SECRET: {})",
                        listener_.refusals());
  }
  if (listener_.has_met_another_version())
    text += ", and a caller has another version of Latecomer";
  if (!last_mismatch_.empty()) text += ", and a caller belongs to another job: " + last_mismatch_;
  return text;
}

// Stays a little for those who are still on their way, who would otherwise wait out their timeout.
void RendezvousHost::fail(const std::string& reason, Duration linger) {
  for (const auto& [client, member] : member_) listener_.link(client).send(Failure{reason});
  for (auto& [member, child] : children_) child.send(Failure{reason});
  const Time deadline = monotonic_now() + linger;
  while (const auto event = listener_.await_event(deadline)) {
    if (event->message) listener_.link(event->client).send(Failure{reason});
  }
  throw Error(LC_ERR_STARTUP, reason);
}

std::vector<Welcome> RendezvousHost::number_ranks(std::span<const Join> joins) {
  std::vector<Welcome> welcomes;
  std::vector<NodeRun> runs;
  Welcome next{.spelling = joins.front().spelling};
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

std::vector<Welcome> RendezvousHost::send_welcomes(
    Listener& listener, std::span<const Join> joins,
    const std::map<Listener::ClientId, uint32_t>& members) {
  std::vector<Welcome> welcomes = number_ranks(joins);
  const std::vector<uint32_t> ips = route_ips(listener, members);
  const net::JobKey tree_key = net::random_key();
  Duration round_trip{0};
  for (const auto& [client, member] : members)
    round_trip = std::max(round_trip, net::round_trip_of(listener.link(client).fd()));
  for (Welcome& welcome : welcomes)
    welcome.round_trip_ms = round_trip / std::chrono::milliseconds(1);
  for (const auto& [client, member] : members) {
    const uint32_t parent = (member - 1) / kFanout;
    Welcome& welcome = welcomes[member];
    welcome.route_ip = ips[member];
    welcome.parent = {ips[parent], joins[parent].port};
    welcome.tree_key = tree_key;
    listener.link(client).send(welcome);
  }
  welcomes[0].route_ip = ips[0];
  welcomes[0].tree_key = tree_key;
  return welcomes;
}

JoinResult RendezvousHost::welcome_all(Listener& listener, std::span<const Join> joins,
                                       const std::map<Listener::ClientId, uint32_t>& members) {
  JoinResult mine{.welcome = send_welcomes(listener, joins, members).front()};
  const Time deadline = monotonic_now() + kAnswerTimeout;
  for (const auto& [client, member] : members) {
    // The host's own children keep the links that they have.
    Link link = listener.release(client);
    member <= kFanout ? mine.tree.children.push_back(std::move(link)) : link.drain(deadline);
  }
  return mine;
}

}  // namespace lc::bootstrap
