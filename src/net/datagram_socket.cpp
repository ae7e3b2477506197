#include "net/datagram_socket.hpp"

#include <linux/errqueue.h>
#include <linux/pkt_sched.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "base/check.hpp"
#include "base/flat_map.hpp"
#include "net/datagram_seal.hpp"
#include "net/poller.hpp"
#include "net/socket.hpp"

#include "runtime/probe.hpp"
namespace lc::net {
namespace {

// Room for a burst from every peer while the reader is off its core. The kernel caps it at
// net.core.rmem_max or wmem_max, and charges only for what is queued.
constexpr int kSocketBufferBytes = 4 * kMiB;
// So that a flood of garbage cannot keep the caller from its timers.
constexpr int kMaxRefusalsPerReceive = 1024;

constexpr size_t kIpAndUdpHeaderBytes = 28;
// The kernel charges up to twice a datagram's length for it.
constexpr size_t kBufferBytesPerSafeByte = 256;

}  // namespace

struct DatagramSocket::State {
  // It alone is asked about its buffer and about closed peers.
  int first() const { return sockets.front().get(); }
  // Like recv(2). The sockets take turns.
  ssize_t receive() {
    ssize_t count = -1;
    for (size_t tries = 0; tries < sockets.size() && count < 0; ++tries) {
      if (++turn == sockets.size()) turn = 0;
      socklen_t size = sizeof source;
      count = ::recvfrom(sockets[turn].get(), packet.data(), packet.size(), 0,
                         reinterpret_cast<sockaddr*>(&source), &size);
    }
    return count;
  }
  void for_each_way(JobRank to, std::optional<Rail> only_on, const auto& use) const {
    const Endpoint endpoint = directory(to);
    for (size_t i = 0; i < sockets.size(); ++i) {
      const Rail rail = rails.own()[i];
      if (rail == only_on.value_or(rail) && rails.reaches(to, rail))
        use(sockets[i].get(), to_sockaddr(rails.locate(to, rail, endpoint)));
    }
  }
  // One for each way, or none.
  std::span<const Fd> connected_to(JobRank to) {
    if (const std::vector<Fd>* known = connected.find(to)) return *known;
    if (peers_to_connect == 0) return {};
    --peers_to_connect;
    std::vector<Fd> ways;
    for_each_way(to, std::nullopt, [&](int socket, const sockaddr_in& address) {
      ways.push_back(connect_udp(from_sockaddr(address), local_endpoint(socket).ip));
    });
    if (std::ranges::any_of(ways, [](const Fd& way) { return !way; })) ways.clear();
    return connected.find_or_add(to, std::move(ways));
  }

  Rails rails;
  std::vector<Fd> sockets;      // As `rails.own()`.
  std::unique_ptr<Poller> all;  // Of those, if there are several.
  FlatMap<std::vector<Fd>> connected;
  uint32_t peers_to_connect = 0;
  size_t turn = 0;
  sockaddr_in source{};
  Directory directory;
  std::optional<DatagramSeal> seal;
  bool keeps_returned = false;
  std::array<std::byte, DatagramSeal::kMostOverheadBytes + kMaxBytes> packet;
};

DatagramSocket::DatagramSocket(const Settings& settings, const Rails& rails)
    : state_(std::make_unique<State>()) {
  state_->rails = rails;
  state_->sockets = rails.open_on_each(bind_udp, parse_port_range(settings.ports));
  if (rails.are_several()) state_->all = std::make_unique<Poller>();
  for (const Fd& socket : state_->sockets) {
    try_socket_option(socket.get(), SOL_SOCKET, SO_RCVBUF, kSocketBufferBytes);
    try_socket_option(socket.get(), SOL_SOCKET, SO_SNDBUF, kSocketBufferBytes);
    if (state_->all) state_->all->add(socket.get(), EPOLLIN, 0);
  }
}

DatagramSocket::~DatagramSocket() = default;

Endpoint DatagramSocket::endpoint() const { return local_endpoint(state_->first()); }

int DatagramSocket::fd() const { return state_->all ? state_->all->fd() : state_->first(); }

size_t DatagramSocket::payload_bytes(size_t packet_bytes) {
  return packet_bytes - std::min(packet_bytes, kIpAndUdpHeaderBytes + DatagramSeal::kOverheadBytes);
}

uint32_t DatagramSocket::safe_bytes(uint32_t mtu_bytes) const {
  int buffer_bytes = 0;
  socklen_t size = sizeof buffer_bytes;
  ::getsockopt(state_->first(), SOL_SOCKET, SO_RCVBUF, &buffer_bytes, &size);
  return payload_bytes(std::min<size_t>(mtu_bytes, buffer_bytes / kBufferBytesPerSafeByte));
}

void DatagramSocket::go_first() {
  for (const Fd& socket : state_->sockets)
    try_socket_option(socket.get(), SOL_SOCKET, SO_PRIORITY, TC_PRIO_INTERACTIVE);
}

void DatagramSocket::start(JobRank self, Directory directory, const JobKey& key, Cipher cipher) {
  state_->directory = std::move(directory);
  if (!state_->seal) state_->seal.emplace(self, key, cipher);
}

void DatagramSocket::connect_to_first(uint32_t peers) { state_->peers_to_connect = peers; }

void DatagramSocket::send(JobRank to, ByteView bytes, std::optional<Rail> only_on) {
  LC_CHECK(state_->seal);
  LC_CHECK(bytes.size() <= kMaxBytes);
  const ByteView packet = state_->seal->seal(to, bytes);
  // An error here is one more way of losing a datagram.
  const std::span<const Fd> connected = only_on ? std::span<const Fd>() : state_->connected_to(to);
  if (!connected.empty()) probe(14);
  for (const Fd& socket : connected) ::send(socket.get(), packet.data(), packet.size(), 0);
  if (!connected.empty()) return;
  state_->for_each_way(to, only_on, [&](int socket, const sockaddr_in& address) {
    ::sendto(socket, packet.data(), packet.size(), 0, reinterpret_cast<const sockaddr*>(&address),
             sizeof address);
  });
}

void DatagramSocket::seal_for_later(JobRank to, ByteView bytes, std::vector<Sealed>& packets) {
  LC_CHECK(state_->seal);
  const ByteView packet = state_->seal->seal(to, bytes);
  state_->for_each_way(to, std::nullopt, [&](int socket, const sockaddr_in& address) {
    packets.push_back({socket, address, {packet.begin(), packet.end()}});
  });
}

std::optional<DatagramSocket::Datagram> DatagramSocket::receive() {
  LC_CHECK(state_->seal);
  for (int refusals = 0; refusals < kMaxRefusalsPerReceive; ++refusals) {
    const ssize_t count = state_->receive();
    if (count < 0) break;
    if (state_->peers_to_connect) probe(15);
    if (auto datagram = state_->seal->open(ByteView(state_->packet).first(count))) return datagram;
  }
  return std::nullopt;
}

Duration DatagramSocket::age_of_latest() const {
  timespec came{};
  if (::ioctl(state_->sockets[state_->turn].get(), SIOCGSTAMPNS, &came) != 0) return {};
  const Duration age = std::chrono::system_clock::now().time_since_epoch() -
                       std::chrono::seconds(came.tv_sec) - Duration(came.tv_nsec);
  return std::max(age, Duration(0));
}

void DatagramSocket::reply(JobRank to, ByteView bytes) {
  const ByteView packet = state_->seal->seal(to, bytes);
  ::sendto(state_->sockets[state_->turn].get(), packet.data(), packet.size(), 0,
           reinterpret_cast<const sockaddr*>(&state_->source), sizeof state_->source);
}

void DatagramSocket::keep_returned(bool on) {
  if (std::exchange(state_->keeps_returned, on) != on)
    try_socket_option(state_->first(), IPPROTO_IP, IP_RECVERR, on ? 1 : 0);
}

// Anybody can send ICMP, but only one who has seen our packet can quote it.
std::optional<JobRank> DatagramSocket::take_closed_peer() {
  for (int i = 0; state_->keeps_returned && i < kMaxRefusalsPerReceive; ++i) {
    iovec quoted{state_->packet.data(), state_->packet.size()};
    alignas(cmsghdr) char control[CMSG_SPACE(sizeof(sock_extended_err) + sizeof(sockaddr_in))];
    msghdr message{.msg_iov = &quoted,
                   .msg_iovlen = 1,
                   .msg_control = control,
                   .msg_controllen = sizeof control};
    const ssize_t count = ::recvmsg(state_->first(), &message, MSG_ERRQUEUE);
    if (count < 0) break;
    const cmsghdr* header = CMSG_FIRSTHDR(&message);
    if (header == nullptr || header->cmsg_type != IP_RECVERR) continue;
    sock_extended_err error{};
    std::memcpy(&error, CMSG_DATA(header), sizeof error);
    if (error.ee_errno != ECONNREFUSED) continue;
    if (auto peer = state_->seal->addressee(ByteView(state_->packet).first(count))) return peer;
  }
  return std::nullopt;
}

}  // namespace lc::net
