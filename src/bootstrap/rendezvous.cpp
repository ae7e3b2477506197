#include "bootstrap/rendezvous.hpp"

#include <fmt/format.h>

#include <set>

#include "base/checksum.hpp"
#include "base/clock.hpp"
#include "base/error.hpp"
#include "base/hash.hpp"
#include "bootstrap/call.hpp"
#include "bootstrap/identity.hpp"
#include "bootstrap/interface.hpp"
#include "bootstrap/rank_list.hpp"
#include "bootstrap/rendezvous_host.hpp"
#include "bootstrap/secret.hpp"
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

// A launcher is not watched for stops: its ranks may have other settings than it has.
Join first_join_of(const Rendezvous& rendezvous, const Settings& settings) {
  Join join = join_of(rendezvous);
  join.caller = WireReader(net::bytes_of(net::random_key())).get<uint64_t>() | 1;
  if (rendezvous.noun == std::string_view("rank") && !settings.wait_for_stopped) {
    const Identity own = own_identity(settings);
    join.pid_space = mix(own.network, own.unnamed, own.container) | 1;
    join.pid = ::getpid();
  }
  return join;
}

// A member other than the host.
class Visitor {
 public:
  Visitor(const Rendezvous& rendezvous, Link host, const net::JobKey& key,
          const std::optional<Vigil>& vigil)
      : rendezvous_(rendezvous), host_(std::move(host), key, vigil), vigil_(vigil) {}

  Welcome join(const Join& own, Time deadline) {
    host_.send(own);
    auto welcome = await_welcome(deadline);
    if (!welcome) {
      host_.send(GiveUp{});
      welcome = await_welcome(monotonic_now() + kAnswerTimeout);
    }
    if (!welcome) throw_hosts_failure();
    return *welcome;
  }

  // If `host_waits`, it meanwhile passes on the news of a loss, and is sent an Attach at the end.
  JoinResult attach(Welcome welcome, Fd listening, Duration time_limit, bool host_waits) {
    host_waits_ = host_waits;
    JoinResult mine{.welcome = std::move(welcome)};
    const Time deadline = monotonic_now() + time_limit;
    std::optional<Call> other;
    if (const uint32_t parent = (rendezvous_.member - 1) / kFanout; parent != 0)
      other = call_parent(parent, mine.welcome, deadline);
    Call& parent = other ? *other : host_;
    try {
      if (listening) accept_children(std::move(listening), mine.welcome, deadline);
      if (host_waits) {
        host_.send(Attach{rendezvous_.member});
        host_.await_delivery(deadline);
        if (!other && host_.is_cut()) throw_hosts_failure();
      }
    } catch (const Error& error) {
      // They may have left the host, and would take our end for a reset.
      if (other) other->send(Failure{error.what()});
      for (auto& [member, child] : children_) child.send(Failure{error.what()});
      throw;
    }
    for (auto& [member, child] : children_) {
      if (vigil_) child.make_lasting();
      mine.tree.children.push_back(std::move(child));
    }
    mine.tree.parent = std::move(parent.link());
    mine.tree.vigil = std::move(vigil_);
    return mine;
  }

 private:
  [[noreturn]] void throw_hosts_failure() {
    const Link& link = host_.link();
    std::string what = "has stopped answering";
    if (link.state() == Link::State::kClosed) what = describe_early_end(link.was_reset());
    if (link.state() == Link::State::kRefused) {
      what =
          fmt::format("refused us: its LATECOMER_SECRET differs ({}), or it belongs to another job",
                      kHowToShareASecret);
    }
    throw Error(LC_ERR_STARTUP,
                fmt::format("{} 0, the rendezvous at {}:{}, {}", rendezvous_.noun,
                            rendezvous_.address.host, rendezvous_.address.port, what));
  }

  std::optional<Welcome> await_welcome(Time deadline) {
    do {
      const std::optional<Message> message = host_.await_message(deadline);
      if (!message) {
        if (!host_.goes_on()) throw_hosts_failure();
        if (const auto stop = vigil_ ? vigil_->find_stopped() : std::nullopt) fail(*stop);
      } else if (const auto* welcome = std::get_if<Welcome>(&*message)) {
        return *welcome;
      } else if (const auto* failure = std::get_if<Failure>(&*message)) {
        throw Error(LC_ERR_STARTUP, failure->reason);
      } else if (const auto* beside = std::get_if<Neighbour>(&*message); beside && vigil_) {
        vigil_->watch(beside->rank, beside->pid);
      } else {
        throw_hosts_failure();
      }
    } while (monotonic_now() < deadline);
    return std::nullopt;
  }

  // Only the host can tell that a neighbour has ended before it could be connected to.
  void check_host() {
    if (host_waits_) await_welcome(Time(0));
  }

  [[noreturn]] void fail(const std::string& reason) {
    host_.send(Failure{reason});
    throw Error(LC_ERR_STARTUP, reason);
  }

  Call call_parent(uint32_t parent, const Welcome& welcome, Time deadline) {
    const std::string whom =
        fmt::format("{} {} from {}", rendezvous_.noun, parent, ip_to_string(welcome.route_ip));
    Call call(dial(welcome.parent, welcome.tree_key, deadline, whom, [&] { check_host(); }),
              welcome.tree_key, vigil_, [this] { check_host(); });
    call.send(Attach{rendezvous_.member});
    while (!call.await_delivery(monotonic_now() + Vigil::kPeriod) && monotonic_now() < deadline)
      check_host();
    if (call.is_cut())
      fail(fmt::format("{} {} has lost {}", rendezvous_.noun, rendezvous_.member, whom));
    return call;
  }

  void accept_children(Fd listening, const Welcome& welcome, Time deadline) {
    Listener listener(std::move(listening), welcome.tree_key, kFanout);
    for (std::set<uint32_t> absent = children_of(rendezvous_); !absent.empty();) {
      check_host();
      const auto event = listener.await_event(std::min(deadline, monotonic_now() + Vigil::kPeriod));
      if (!event && monotonic_now() < deadline) continue;
      if (!event) {
        fail(fmt::format("{} could not connect to {} {} at {} within the start-up timeout",
                         name_all(rendezvous_.noun, std::vector(absent.begin(), absent.end())),
                         rendezvous_.noun, rendezvous_.member, ip_to_string(welcome.route_ip)));
      }
      const auto* attach = event->message ? std::get_if<Attach>(&*event->message) : nullptr;
      if (attach && (absent.erase(attach->member) > 0 || children_.contains(attach->member)))
        children_.insert_or_assign(attach->member, listener.release(event->client));
    }
  }

  const Rendezvous& rendezvous_;
  Call host_;
  std::optional<Vigil> vigil_;
  std::map<uint32_t, Link> children_;
  bool host_waits_ = false;
};

JoinResult visit_host(const Rendezvous& rendezvous, const Settings& settings,
                      const net::JobKey& key, Time deadline) {
  Visitor visitor(rendezvous, dial(rendezvous.address, key, deadline, "the rendezvous"), key,
                  Vigil(settings));
  Fd listening = listen_for_children(rendezvous, settings);
  Join join = first_join_of(rendezvous, settings);
  join.port = net::local_endpoint(listening.get()).port;
  return visitor.attach(visitor.join(join, deadline), std::move(listening),
                        settings.startup_timeout, is_deep(rendezvous));
}

}  // namespace

Join join_of(const Rendezvous& rendezvous) {
  const std::string address =
      fmt::format("{}:{}", rendezvous.address.host, rendezvous.address.port);
  return {.member = rendezvous.member,
          .members = rendezvous.members,
          .ranks = rendezvous.ranks,
          .nodes = rendezvous.nodes,
          .name = rendezvous.name,
          .spelling = checksum_of(std::as_bytes(std::span(address)))};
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
                          Duration time_limit) {
  return Visitor(rendezvous, std::move(host), {}, std::nullopt)
      .attach(std::move(welcome), std::move(listening), time_limit, /*host_waits=*/false);
}

JoinResult form_tree(const Rendezvous& rendezvous, const Settings& settings) {
  if (rendezvous.members == 1) {
    const Join alone{.ranks = rendezvous.ranks, .nodes = rendezvous.nodes};
    Welcome welcome = RendezvousHost::number_ranks({&alone, 1}).front();
    welcome.tree_key = net::random_key();  // The job's id is made from it.
    return {.welcome = std::move(welcome), .tree = {.vigil = Vigil(settings)}};
  }
  const Time deadline = monotonic_now() + settings.startup_timeout;
  const net::JobKey key = rendezvous_key(rendezvous, settings);
  if (rendezvous.member != 0) return visit_host(rendezvous, settings, key, deadline);

  KeptPort port = take_hosts_port(rendezvous);
  JoinResult mine = RendezvousHost(rendezvous, first_join_of(rendezvous, settings), port.listen(),
                                   key, Vigil(settings))
                        .run(deadline, settings.startup_timeout);
  port.stop_listening();
  mine.port = std::move(port);
  return mine;
}

}  // namespace lc::bootstrap
