#include "net/socket.hpp"

#include <fmt/format.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <cerrno>
#include <climits>
#include <optional>

#include "base/environment.hpp"
#include "base/error.hpp"
#include "base/hash.hpp"

namespace lc::net {
namespace {

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;
// The kernel caps this at net.core.somaxconn. A full backlog drops SYNs, which costs a second.
constexpr int kListenBacklog = 65535;

std::optional<uint16_t> parse_port(std::string_view text) {
  const auto port = parse_number<uint16_t>(text);
  return port == 0 ? std::nullopt : port;
}

template <typename Open>
Fd open_within_limit(Open open) {
  Fd fd = Fd::opened_by(open);
  if (fd || errno != EMFILE) return fd;
  if (raise_open_file_limit()) return Fd::opened_by(open);
  errno = EMFILE;
  return fd;
}

// TCP_RTO_MIN_US, of Linux 6.15. Otherwise losing the end of a burst costs 200 ms. It must be set
// before the first round trip, or it takes dozens to have its effect. A listener passes it on.
constexpr int kMinRetransmitOption = 45;
constexpr int kMinRetransmitUs = 20'000;

// No packet of ours sets out with this time to live, so a socket that asks for it gets none
// (RFC 5082).
constexpr int kUnusedTtl = 255;

// A listener passes this on too.
void avoid_unused_ttl(int socket) {
  int ttl = 0;
  socklen_t size = sizeof ttl;
  ::getsockopt(socket, IPPROTO_IP, IP_TTL, &ttl, &size);
  if (ttl == kUnusedTtl) try_socket_option(socket, IPPROTO_IP, IP_TTL, kUnusedTtl - 1);
}

Fd open_socket(int type) {
  Fd socket = open_within_limit([&] { return ::socket(AF_INET, type | kSocketFlags, 0); });
  if (socket && type == SOCK_STREAM) {
    try_socket_option(socket.get(), IPPROTO_TCP, kMinRetransmitOption, kMinRetransmitUs);
    avoid_unused_ttl(socket.get());
  }
  return socket;
}

// Returns no socket if the port is in use.
Fd try_port(int type, Endpoint where) {
  Fd socket = open_socket(type);
  if (!socket) throw_errno(LC_ERR_STARTUP, "open a socket");
  // Lets a job take the port of one that has just ended. For UDP it would share a live port.
  if (type == SOCK_STREAM) try_socket_option(socket.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  const sockaddr_in address = to_sockaddr(where);
  if (::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 &&
      (type != SOCK_STREAM || ::listen(socket.get(), kListenBacklog) == 0)) {
    return socket;
  }
  if (errno != EADDRINUSE) throw_errno(LC_ERR_STARTUP, "listen on " + to_string(where));
  return {};
}

Fd take_port(int type, uint32_t ip, PortRange ports) {
  // The ranks of a machine start at different places, so that most succeed at the first try.
  const uint32_t count = ports.last - ports.first + 1;
  const uint32_t start = mix(::getpid()) % count;
  for (uint32_t i = 0; i < count; ++i) {
    const auto port = static_cast<uint16_t>(ports.first + (start + i) % count);
    if (Fd socket = try_port(type, {ip, port})) return socket;
  }
  const char* protocol = type == SOCK_STREAM ? "TCP" : "UDP";
  if (count == 1) {
    throw Error(LC_ERR_STARTUP, fmt::format("cannot listen on {}: the {} port is in use",
                                            to_string({ip, ports.first}), protocol));
  }
  throw Error(LC_ERR_STARTUP,
              fmt::format("cannot listen on {}-{}: every {} port is in use; widen LATECOMER_PORTS",
                          to_string({ip, ports.first}), ports.last, protocol));
}

template <typename Query>
Endpoint query_endpoint(int socket, Query query) {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  if (query(socket, reinterpret_cast<sockaddr*>(&address), &size) != 0) return {};
  return from_sockaddr(address);
}

tcp_info info_of(int socket) {
  tcp_info info{.tcpi_state = TCP_CLOSE};
  socklen_t size = sizeof info;
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

PortRange parse_port_range(std::string_view text) {
  if (text.empty()) return {};
  const size_t dash = text.find('-');
  const auto first = parse_port(text.substr(0, dash));
  const auto last = dash == std::string_view::npos ? first : parse_port(text.substr(dash + 1));
  if (!first || !last || *first > *last) {
    throw Error(
        LC_ERR_ARGUMENT,
        fmt::format("'{}' is not a range of ports: write FIRST-LAST, within 1-65535", text));
  }
  return {*first, *last};
}

uint32_t resolve_host(const std::string& host) {
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = ::getaddrinfo(host.c_str(), nullptr, &hints, &found); error != 0) {
    throw Error(LC_ERR_STARTUP, fmt::format("cannot find an IPv4 address for '{}': {}", host,
                                            ::gai_strerror(error)));
  }
  const uint32_t ip = from_sockaddr(*reinterpret_cast<const sockaddr_in*>(found->ai_addr)).ip;
  ::freeaddrinfo(found);
  return ip;
}

Fd listen_tcp(uint32_t ip, PortRange ports) { return take_port(SOCK_STREAM, ip, ports); }

Fd bind_udp(uint32_t ip, PortRange ports) { return take_port(SOCK_DGRAM, ip, ports); }

Connecting connect_tcp(Endpoint to, std::string_view congestion_control, uint32_t from_ip,
                       int segment_bytes) {
  Fd socket = open_socket(SOCK_STREAM);
  if (!socket) return {.error = errno};
  try_socket_option(socket.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  if (!congestion_control.empty()) set_congestion_control(socket.get(), congestion_control);
  if (segment_bytes != 0) try_socket_option(socket.get(), IPPROTO_TCP, TCP_MAXSEG, segment_bytes);
  // The port is chosen with the destination in view, or a machine would soon run out of them.
  try_socket_option(socket.get(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
  const sockaddr_in source = to_sockaddr({from_ip, 0});
  if (::bind(socket.get(), reinterpret_cast<const sockaddr*>(&source), sizeof source) != 0)
    return {.error = errno};
  const sockaddr_in address = to_sockaddr(to);
  if (::connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 &&
      errno != EINPROGRESS) {
    return {.error = errno};
  }
  return {std::move(socket)};
}

int take_socket_error(int socket) {
  int error = 0;
  socklen_t size = sizeof error;
  return ::getsockopt(socket, SOL_SOCKET, SO_ERROR, &error, &size) == 0 ? error : errno;
}

Fd accept_tcp(int listener) {
  Fd socket =
      open_within_limit([&] { return ::accept4(listener, nullptr, nullptr, kSocketFlags); });
  if (socket) try_socket_option(socket.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  return socket;
}

// The kernel makes room for a low-water mark, and leaves that room. SO_RCVBUF would end its tuning,
// and is usually capped at 208 KiB.
void grow_receive_buffer(int socket, int bytes) {
  try_socket_option(socket, SOL_SOCKET, SO_RCVLOWAT, bytes);
  try_socket_option(socket, SOL_SOCKET, SO_RCVLOWAT, 1);
}

// Of a listener, the kernel gives the queue's length and its limit under these names.
int callers_beyond_half(int listener) {
  const tcp_info info = info_of(listener);
  return static_cast<int>(info.tcpi_unacked) - static_cast<int>(info.tcpi_sacked / 2);
}

ssize_t send_some(int socket, ByteView bytes) {
  return ::send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
}

void limit_silence(int socket, Duration timeout) {
  const auto ms = std::min<int64_t>(timeout / std::chrono::milliseconds(1), INT_MAX);
  try_socket_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(ms));
  try_socket_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 1);
  try_socket_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 1);
  try_socket_option(socket, SOL_SOCKET, SO_KEEPALIVE, ms > 0);
}

void reset_on_close(int socket) {
  const linger none{.l_onoff = 1, .l_linger = 0};
  ::setsockopt(socket, SOL_SOCKET, SO_LINGER, &none, sizeof none);
}

bool set_deaf(int socket, bool deaf) {
  const int least_ttl = deaf ? kUnusedTtl : 0;
  return ::setsockopt(socket, IPPROTO_IP, IP_MINTTL, &least_ttl, sizeof least_ttl) == 0;
}

uint64_t queued_in_kernel(int socket, unsigned long which) {
  int bytes = 0;
  return ::ioctl(socket, which, &bytes) == 0 ? bytes : 0;
}

bool is_established(int socket) { return remote_endpoint(socket).port != 0; }

bool is_over(int socket) { return info_of(socket).tcpi_state == TCP_CLOSE; }

bool waits_for_reader(int socket) {
  const tcp_info info = info_of(socket);
  return info.tcpi_unacked == 0 && info.tcpi_probes <= 1 && queued_in_kernel(socket, TIOCOUTQ) > 0;
}

Duration round_trip_of(int socket) { return std::chrono::microseconds(info_of(socket).tcpi_rtt); }

WindowScales window_scales(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return {};
  return {info.tcpi_rcv_wscale, info.tcpi_snd_wscale};
}

Duration time_since_last_send(int socket) {
  return std::chrono::milliseconds(info_of(socket).tcpi_last_data_sent);
}

Duration time_since_heard(int socket) {
  const tcp_info info = info_of(socket);
  return std::chrono::milliseconds(std::min(info.tcpi_last_data_recv, info.tcpi_last_ack_recv));
}

Fd connect_udp(Endpoint to, uint32_t from_ip) {
  Fd socket = open_socket(SOCK_DGRAM);
  const sockaddr_in source = to_sockaddr({from_ip, 0});
  if (::bind(socket.get(), reinterpret_cast<const sockaddr*>(&source), sizeof source) != 0)
    return {};
  const sockaddr_in address = to_sockaddr(to);
  const bool connected =
      ::connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
  return connected ? std::move(socket) : Fd();
}

Endpoint local_endpoint(int socket) { return query_endpoint(socket, ::getsockname); }

Endpoint remote_endpoint(int socket) { return query_endpoint(socket, ::getpeername); }

sockaddr_in to_sockaddr(Endpoint endpoint) {
  return {
      .sin_family = AF_INET, .sin_port = htons(endpoint.port), .sin_addr = {htonl(endpoint.ip)}};
}

Endpoint from_sockaddr(const sockaddr_in& address) {
  return {ntohl(address.sin_addr.s_addr), ntohs(address.sin_port)};
}

void try_socket_option(int socket, int level, int name, int value) {
  ::setsockopt(socket, level, name, &value, sizeof value);
}

bool set_congestion_control(int socket, std::string_view name) {
  return ::setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0;
}

std::string congestion_control_of(int socket) {
  std::array<char, 32> name{};
  socklen_t size = name.size() - 1;
  ::getsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size);
  return name.data();
}

bool raise_open_file_limit() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0 || limit.rlim_cur >= limit.rlim_max) return false;
  limit.rlim_cur = limit.rlim_max;
  return ::setrlimit(RLIMIT_NOFILE, &limit) == 0;
}

}  // namespace lc::net
