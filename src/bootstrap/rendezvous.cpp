#include "bootstrap/rendezvous.hpp"

#include <fmt/format.h>

#include <set>

#include "base/clock.hpp"
#include "base/error.hpp"
#include "bootstrap/interface.hpp"
#include "bootstrap/rank_list.hpp"
#include "bootstrap/rendezvous_host.hpp"
#include "net/auth.hpp"
#include "net/socket.hpp"

namespace lc::bootstrap {
namespace {

// A name may stand for loopback here and for a real address elsewhere, so it rules nothing out.
uint32_t listening_ip(const std::string& host) {
  const auto literal = host == "localhost" ? kLoopbackIp : parse_ip(host);
  return literal && is_loopback(*literal) ? *literal : INADDR_ANY;
}

std::set<uint32_t> children_of(const Rendezvous& rendezvous) {
  std::set<uint32_t> children;
  for (uint32_t i = 1; i <= kFanout; ++i) {
    const uint32_t child = rendezvous.member * kFanout + i;
    if (child < rendezvous.members) children.insert(child);
  }
  return children;
}

Welcome await_welcome(Link& host, const Rendezvous& rendezvous, Time deadline) {
  auto answer = host.await_message(deadline);
  if (!answer && host.state() == Link::State::kOpen) {
    host.send(GiveUp{});
    answer = host.await_message(monotonic_now() + kAnswerTimeout);
  }
  if (answer && std::holds_alternative<Welcome>(*answer)) return std::get<Welcome>(*answer);
  if (answer && std::holds_alternative<Failure>(*answer)) {
    throw Error(LC_ERR_STARTUP, std::get<Failure>(*answer).reason);
  }
  const char* what = "has stopped answering";
  if (host.state() == Link::State::kClosed) what = "ended before the job had formed";
  if (host.state() == Link::State::kRefused) {
    what = "refused us: its LATECOMER_SECRET differs, or it belongs to another job";
  }
  throw Error(LC_ERR_STARTUP, fmt::format("{} 0, the rendezvous at {}:{}, {}", rendezvous.noun,
                                          rendezvous.address.host, rendezvous.address.port, what));
}

void accept_children(Fd listening, const Rendezvous& rendezvous, Time deadline, JoinResult& mine) {
  Listener listener(std::move(listening), mine.welcome.tree_key, kFanout);
  for (std::set<uint32_t> absent = children_of(rendezvous); !absent.empty();) {
    const auto event = listener.await_event(deadline);
    if (!event) {
      const Failure failure{
          fmt::format("{} could not connect to {} {} at {} within the start-up timeout",
                      name_all(rendezvous.noun, std::vector(absent.begin(), absent.end())),
                      rendezvous.noun, rendezvous.member, ip_to_string(mine.welcome.route_ip))};
      mine.tree.parent->send(failure);
      for (Link& child : mine.tree.children) child.send(failure);
      throw Error(LC_ERR_STARTUP, failure.reason);
    }
    const auto* attach = event->message ? std::get_if<Attach>(&*event->message) : nullptr;
    if (attach != nullptr && absent.erase(attach->member) > 0) {
      mine.tree.children.push_back(listener.release(event->client));
    }
  }
}

JoinResult visit_host(const Rendezvous& rendezvous, const Settings& settings,
                      const net::JobKey& key, Time deadline) {
  const net::Endpoint address{net::resolve_host(rendezvous.address.host), rendezvous.address.port};
  Link host = dial(address, key, deadline, "the rendezvous");
  Fd listening;
  if (!children_of(rendezvous).empty()) {
    const uint32_t ip =
        is_loopback(listening_ip(rendezvous.address.host)) ? kLoopbackIp : INADDR_ANY;
    listening = net::listen_tcp(ip, net::parse_port_range(settings.ports));
  }
  host.send(Join{rendezvous.member, rendezvous.members, rendezvous.ranks, rendezvous.nodes,
                 net::local_endpoint(listening.get()).port});
  JoinResult mine{.welcome = await_welcome(host, rendezvous, deadline)};

  deadline = monotonic_now() + settings.startup_timeout;
  if (const uint32_t parent = (rendezvous.member - 1) / kFanout; parent == 0) {
    mine.tree.parent = std::move(host);
  } else {
    mine.tree.parent = dial(
        mine.welcome.parent, mine.welcome.tree_key, deadline,
        fmt::format("{} {} from {}", rendezvous.noun, parent, ip_to_string(mine.welcome.route_ip)));
    mine.tree.parent->send(Attach{rendezvous.member});
  }
  if (listening) accept_children(std::move(listening), rendezvous, deadline, mine);
  return mine;
}

}  // namespace

JoinResult form_tree(const Rendezvous& rendezvous, const Settings& settings) {
  if (rendezvous.members == 1) {
    const Join alone{.ranks = rendezvous.ranks, .nodes = rendezvous.nodes};
    return {.welcome = RendezvousHost::number_ranks({&alone, 1}).front()};
  }
  const Time deadline = monotonic_now() + settings.startup_timeout;
  const net::JobKey key = net::key_from_secret(settings.secret);
  if (rendezvous.member != 0) return visit_host(rendezvous, settings, key, deadline);

  const uint32_t ip = listening_ip(rendezvous.address.host);
  Fd listening = net::listen_tcp(ip, {rendezvous.address.port, rendezvous.address.port});
  if (settings.secret.empty() && !is_loopback(ip)) {
    fmt::print(stderr,
               "latecomer: warning: LATECOMER_SECRET is not set, so until the job has formed, "
               "anyone who can reach port {} can join it\n",
               rendezvous.address.port);
  }
  return RendezvousHost(rendezvous, std::move(listening), key).run(deadline);
}

}  // namespace lc::bootstrap
