#include "bootstrap/rendezvous.hpp"

#include <fmt/format.h>

#include <set>

#include "base/clock.hpp"
#include "base/error.hpp"
#include "bootstrap/interface.hpp"
#include "bootstrap/rank_list.hpp"
#include "bootstrap/rendezvous_host.hpp"
#include "bootstrap/secret.hpp"
#include "net/auth.hpp"
#include "net/socket.hpp"

namespace lc::bootstrap {
namespace {

constexpr Duration kHostCheckPeriod = std::chrono::milliseconds(100);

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

[[noreturn]] void throw_hosts_failure(const Link& host, const std::optional<Message>& answer,
                                      const Rendezvous& rendezvous) {
  if (answer && std::holds_alternative<Failure>(*answer)) {
    throw Error(LC_ERR_STARTUP, std::get<Failure>(*answer).reason);
  }
  std::string what = "has stopped answering";
  if (host.state() == Link::State::kClosed) what = "ended before the job had formed";
  if (host.state() == Link::State::kRefused) {
    what =
        fmt::format("refused us: its LATECOMER_SECRET differs ({}), or it belongs to another job",
                    kHowToShareASecret);
  }
  throw Error(LC_ERR_STARTUP, fmt::format("{} 0, the rendezvous at {}:{}, {}", rendezvous.noun,
                                          rendezvous.address.host, rendezvous.address.port, what));
}

Welcome await_welcome(Link& host, const Rendezvous& rendezvous, Time deadline) {
  auto answer = host.await_message(deadline);
  if (!answer && host.state() == Link::State::kOpen) {
    host.send(GiveUp{});
    answer = host.await_message(monotonic_now() + kAnswerTimeout);
  }
  if (answer && std::holds_alternative<Welcome>(*answer)) return std::get<Welcome>(*answer);
  throw_hosts_failure(host, answer, rendezvous);
}

// Only the host can tell that a neighbour has ended before it could be connected to.
void check_host(Link* host, const Rendezvous& rendezvous) {
  if (host == nullptr) return;
  const std::optional<Message> message = host->receive();
  if (message || host->state() != Link::State::kOpen)
    throw_hosts_failure(*host, message, rendezvous);
}

void accept_children(Fd listening, const Rendezvous& rendezvous, Time deadline, JoinResult& mine,
                     Link* host) {
  Listener listener(std::move(listening), mine.welcome.tree_key, kFanout);
  for (std::set<uint32_t> absent = children_of(rendezvous); !absent.empty();) {
    check_host(host, rendezvous);
    const auto event = listener.await_event(std::min(deadline, monotonic_now() + kHostCheckPeriod));
    if (!event && monotonic_now() < deadline) continue;
    if (!event) {
      const Failure failure{
          fmt::format("{} could not connect to {} {} at {} within the start-up timeout",
                      name_all(rendezvous.noun, std::vector(absent.begin(), absent.end())),
                      rendezvous.noun, rendezvous.member, ip_to_string(mine.welcome.route_ip))};
      mine.tree.parent->send(failure);
      if (host != nullptr) host->send(failure);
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
  Link host = dial(rendezvous.address, key, deadline, "the rendezvous");
  Fd listening = listen_for_children(rendezvous, settings);
  Join join = join_of(rendezvous);
  join.port = net::local_endpoint(listening.get()).port;
  host.send(join);
  Welcome welcome = await_welcome(host, rendezvous, deadline);
  return attach_to_tree(rendezvous, std::move(welcome), std::move(host), std::move(listening),
                        settings.startup_timeout, is_deep(rendezvous));
}

}  // namespace

Join join_of(const Rendezvous& rendezvous) {
  return {rendezvous.member, rendezvous.members, rendezvous.ranks, rendezvous.nodes, 0,
          rendezvous.name};
}

KeptPort take_hosts_port(const Rendezvous& rendezvous) {
  if (rendezvous.member != 0 || rendezvous.members == 1) return {};
  return KeptPort(net::listen_tcp(listening_ip(rendezvous.address.host),
                                  {rendezvous.address.port, rendezvous.address.port}));
}

net::JobKey rendezvous_key(const Rendezvous& rendezvous, const Settings& settings) {
  return rendezvous.members == 1 ? net::JobKey{} : net::key_from_secret(shared_secret(settings));
}

Fd listen_for_children(const Rendezvous& rendezvous, const Settings& settings) {
  if (children_of(rendezvous).empty()) return {};
  const uint32_t ip = is_loopback(listening_ip(rendezvous.address.host)) ? kLoopbackIp : INADDR_ANY;
  return net::listen_tcp(ip, net::parse_port_range(settings.ports));
}

JoinResult attach_to_tree(const Rendezvous& rendezvous, Welcome welcome, Link host, Fd listening,
                          Duration time_limit, bool host_waits) {
  JoinResult mine{.welcome = std::move(welcome)};
  const Time deadline = monotonic_now() + time_limit;
  Link* waiting_host = host_waits ? &host : nullptr;
  if (const uint32_t parent = (rendezvous.member - 1) / kFanout; parent == 0) {
    mine.tree.parent = std::move(host);
    if (host_waits) waiting_host = &*mine.tree.parent;
  } else {
    mine.tree.parent = dial(
        mine.welcome.parent, mine.welcome.tree_key, deadline,
        fmt::format("{} {} from {}", rendezvous.noun, parent, ip_to_string(mine.welcome.route_ip)),
        [&] { check_host(waiting_host, rendezvous); });
    mine.tree.parent->send(Attach{rendezvous.member});
  }
  if (listening) accept_children(std::move(listening), rendezvous, deadline, mine, waiting_host);
  if (host_waits) waiting_host->send(Attach{rendezvous.member});
  return mine;
}

JoinResult form_tree(const Rendezvous& rendezvous, const Settings& settings) {
  if (rendezvous.members == 1) {
    const Join alone{.ranks = rendezvous.ranks, .nodes = rendezvous.nodes};
    Welcome welcome = RendezvousHost::number_ranks({&alone, 1}).front();
    welcome.tree_key = net::random_key();  // The job's id is made from it.
    return {.welcome = std::move(welcome)};
  }
  const Time deadline = monotonic_now() + settings.startup_timeout;
  const net::JobKey key = rendezvous_key(rendezvous, settings);
  if (rendezvous.member != 0) return visit_host(rendezvous, settings, key, deadline);

  KeptPort port = take_hosts_port(rendezvous);
  JoinResult mine =
      RendezvousHost(rendezvous, port.listen(), key).run(deadline, settings.startup_timeout);
  port.stop_listening();
  mine.port = std::move(port);
  return mine;
}

}  // namespace lc::bootstrap
