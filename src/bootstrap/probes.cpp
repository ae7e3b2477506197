#include "bootstrap/probes.hpp"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <algorithm>

#include "base/clock.hpp"
#include "base/error.hpp"
#include "base/out_of_memory.hpp"

namespace lc::bootstrap {
namespace {

using namespace std::chrono_literals;
using Tcp = ProbeResult::Tcp;

// Longer than a jumbo frame, so that an MTU that is too large for the path shows.
constexpr std::array<std::byte, 10'000> kTcpCall{};
constexpr Duration kRetryPeriod = 100ms;
constexpr size_t kMostFurtherCalls = 8;
constexpr size_t kMostCallers = 256;

// Another machine may have the same address, and any program that port.
net::Mac call_for(JobRank rank, const net::JobKey& key) {
  return net::compute_mac(key, "probe", {net::bytes_of(rank)});
}
net::Mac answer_of(JobRank rank, const net::JobKey& key) {
  return net::compute_mac(key, "probe's answer", {net::bytes_of(rank)});
}

bool would_block() { return errno == EAGAIN || errno == EINTR; }

void send_to(const Fd& socket, net::Endpoint to, const net::Mac& token) {
  const sockaddr_in address = net::to_sockaddr(to);
  ::sendto(socket.get(), token.data(), token.size(), 0, reinterpret_cast<const sockaddr*>(&address),
           sizeof address);
}

std::optional<std::pair<net::Endpoint, net::Mac>> receive_from(const Fd& socket) {
  sockaddr_in from{};
  socklen_t size = sizeof from;
  net::Mac token{};
  if (::recvfrom(socket.get(), token.data(), token.size(), 0, reinterpret_cast<sockaddr*>(&from),
                 &size) < 0)
    return std::nullopt;
  return std::pair(net::from_sockaddr(from), token);
}

struct Caller {
  Fd socket;
  size_t received = 0;

  // Returns whether it is done with.
  bool serve(const net::Mac& answer) {
    std::array<std::byte, kTcpCall.size()> call;
    const ssize_t count = ::recv(socket.get(), call.data(), call.size(), 0);
    if (count < 0) return !would_block();
    received += count;
    if (count > 0 && received < call.size()) return false;
    net::send_some(socket.get(), answer);
    return true;
  }
};

// One pair of addresses.
class Probe {
 public:
  Probe(JobRank rank, uint32_t from, const Fd& datagrams, ProbeAddress to, const net::JobKey& key)
      : rank_(rank), from_(from), datagrams_(datagrams), to_(to), key_(key) {}

  JobRank rank() const { return rank_; }
  const ProbeResult& result() const { return result_; }
  pollfd interest() const {
    return {connection_.get(), static_cast<short>(sent_ < kTcpCall.size() ? POLLOUT : POLLIN)};
  }

  // Even a refusal may be of a link that is just coming up.
  void retry() {
    if (!result_.udp_answered) send_to(datagrams_, {to_.ip, to_.udp_port}, call_for(rank_, key_));
    if (result_.udp_answered && result_.tcp != Tcp::kAnswered) make_further_calls();
    if (connection_ || result_.tcp == Tcp::kAnswered) return;
    net::Connecting attempt = net::connect_tcp({to_.ip, to_.tcp_port}, {}, from_);
    connection_ = std::move(attempt.socket);
    sent_ = 0;
    if (attempt.error != 0) fail(attempt.error);
  }

  void handle_datagram(const Fd& socket, net::Endpoint from, const net::Mac& token) {
    result_.udp_answered |= &socket == &datagrams_ && from == net::Endpoint{to_.ip, to_.udp_port} &&
                            net::same_mac(token, answer_of(rank_, key_));
  }

  void handle_connection() {
    if (sent_ < kTcpCall.size()) {
      const ssize_t count = net::send_some(connection_.get(), ByteView(kTcpCall).subspan(sent_));
      if (count < 0) return would_block() ? void() : fail(errno);
      sent_ += count;
      result_.tcp = std::max(result_.tcp, Tcp::kStalled);
      return;
    }
    net::Mac answer{};
    if (::recv(connection_.get(), answer.data(), answer.size(), 0) < 0 && would_block()) return;
    result_.tcp = net::same_mac(answer, answer_of(rank_, key_)) ? Tcp::kAnswered : Tcp::kRefused;
    connection_ = {};
  }

 private:
  struct FurtherCall {
    Fd socket;
    bool is_short = false;  // It is only the end of its stream.
    bool is_sent = false;
  };

  // On a lossy path, any one connection may back off for seconds.
  void make_further_calls() {
    for (auto& [socket, is_short, is_sent] : further_calls_) {
      if (net::is_established(socket.get()) && !std::exchange(is_sent, true))
        is_short ? ::shutdown(socket.get(), SHUT_WR) : net::send_some(socket.get(), kTcpCall);
      net::Mac answer{};
      ::recv(socket.get(), answer.data(), answer.size(), 0);
      if (net::same_mac(answer, answer_of(rank_, key_)))
        result_.tcp = std::max(result_.tcp, is_short ? Tcp::kShortOnly : Tcp::kAnswered);
    }
    if (result_.tcp == Tcp::kAnswered) connection_ = {};
    if (++retries_ % 2 == 1) return;
    if (further_calls_.size() == kMostFurtherCalls) further_calls_.erase(further_calls_.begin());
    further_calls_.push_back(
        {net::connect_tcp({to_.ip, to_.tcp_port}, {}, from_).socket, retries_ % 4 == 0});
  }

  void fail(int error) {
    if (error == EMFILE || error == ENFILE || error == ENOMEM || error == ENOBUFS) {
      errno = error;
      throw_errno(LC_ERR_RESOURCE, "try the way to another machine");
    }
    result_.tcp = error == ECONNREFUSED || error == ECONNRESET ? Tcp::kRefused : Tcp::kUnroutable;
    connection_ = {};
  }

  JobRank rank_;
  uint32_t from_;
  const Fd& datagrams_;
  ProbeAddress to_;
  const net::JobKey& key_;
  ProbeResult result_;
  Fd connection_;
  size_t sent_ = 0;
  uint32_t retries_ = 0;
  std::vector<FurtherCall> further_calls_;
};

Duration time_to_give(const std::vector<Probe>& probes, const Prober::Patience& patience) {
  const auto works = [](const Probe& probe) { return probe.result().works(); };
  if (std::ranges::all_of(probes, works)) return 0s;
  Duration longest = patience.once_some_work;
  for (const Probe& probe : probes) {
    const auto serves = [&](const Probe& other) {
      return other.rank() == probe.rank() && works(other);
    };
    if (std::ranges::any_of(probes, serves)) continue;
    const bool is_stalled = probe.result().tcp == Tcp::kStalled;
    longest = std::max(longest, is_stalled ? patience.while_stalled : patience.usual);
  }
  return longest;
}

}  // namespace

Prober::Prober(JobRank self, std::span<const uint32_t> ips, net::PortRange ports,
               const net::JobKey& key)
    : self_(self), key_(key), stop_(::eventfd(0, EFD_CLOEXEC)) {
  if (!stop_) throw_errno(LC_ERR_RESOURCE, "create an event descriptor");
  const bool has_one_port = ports.first != 0 && ports.first == ports.last;
  for (const uint32_t ip : ips) {
    Sockets& own = sockets_.emplace_back(net::listen_tcp(ip, ports), net::bind_udp(ip, ports));
    own.caller = net::bind_udp(ip, has_one_port ? net::PortRange{} : ports);
    addresses_.push_back({ip, net::local_endpoint(own.listener.get()).port,
                          net::local_endpoint(own.datagrams.get()).port});
  }
  thread_.start("lc-probes", [this] {
    // Without the memory to answer, this machine cannot be reached, and the others will say so.
    if_memory_allows([&] { answer(); });
  });
}

Prober::~Prober() {
  ::eventfd_write(stop_.get(), 1);
  thread_.join();
}

void Prober::answer() const {
  const net::Mac call = call_for(self_, key_);
  const net::Mac answer = answer_of(self_, key_);
  std::vector<Caller> callers;
  for (std::vector<pollfd> fds;; fds.clear()) {
    fds.push_back({stop_.get(), POLLIN});
    for (const Sockets& own : sockets_) {
      fds.push_back({own.listener.get(), POLLIN});
      fds.push_back({own.datagrams.get(), POLLIN});
    }
    for (const Caller& caller : callers) fds.push_back({caller.socket.get(), POLLIN});
    ::poll(fds.data(), fds.size(), -1);
    if (fds[0].revents != 0) return;
    for (const Sockets& own : sockets_) {
      if (Fd socket = net::accept_tcp(own.listener.get())) callers.push_back({std::move(socket)});
      const auto datagram = receive_from(own.datagrams);
      if (datagram && net::same_mac(datagram->second, call))
        send_to(own.datagrams, datagram->first, answer);
    }
    for (Caller& caller : callers) {
      if (caller.serve(answer)) caller.socket = {};
    }
    std::erase_if(callers, [](const Caller& caller) { return !caller.socket; });
    if (callers.size() > kMostCallers) callers.erase(callers.begin());
  }
}

std::vector<ProbeResult> Prober::probe(std::span<const Target> targets, const Patience& patience,
                                       Duration slice,
                                       const std::function<void()>& interlude) const {
  std::vector<Probe> probes;
  for (const Target& target : targets) {
    for (size_t own = 0; own < addresses_.size(); ++own) {
      for (const ProbeAddress& to : target.addresses)
        probes.emplace_back(target.rank, addresses_[own].ip, sockets_[own].caller, to, key_);
    }
  }
  Duration slice_end = slice;
  // Time is counted in retries, so that a pause of this process uses up none.
  for (Duration waited = 0s; waited < time_to_give(probes, patience); waited += kRetryPeriod) {
    if (waited >= slice_end) {
      interlude();
      slice_end = waited + slice;
    }
    for (Probe& probe : probes) probe.retry();
    const Time next = monotonic_now() + kRetryPeriod;
    while (monotonic_now() < next && waited < time_to_give(probes, patience)) {
      std::vector<pollfd> fds;
      fds.reserve(probes.size() + sockets_.size());
      for (const Probe& probe : probes) fds.push_back(probe.interest());
      for (const Sockets& own : sockets_) fds.push_back({own.caller.get(), POLLIN});
      ::poll(fds.data(), fds.size(), kRetryPeriod / 4ms);
      for (size_t index = 0; index < probes.size(); ++index) {
        if (fds[index].revents != 0) probes[index].handle_connection();
      }
      for (const Sockets& own : sockets_) {
        const auto datagram = receive_from(own.caller);
        for (size_t index = 0; datagram && index < probes.size(); ++index)
          probes[index].handle_datagram(own.caller, datagram->first, datagram->second);
      }
    }
  }
  std::vector<ProbeResult> results(probes.size());
  std::ranges::transform(probes, results.begin(), &Probe::result);
  return results;
}

}  // namespace lc::bootstrap
