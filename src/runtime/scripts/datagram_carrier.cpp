#include "runtime/scripts/datagram_carrier.hpp"

#include <utility>

#include "base/check.hpp"
#include "base/out_of_memory.hpp"

namespace lc::runtime {

namespace {

using bootstrap::BusinessCard;

// A rank has a few usual receivers in each communicator. Any others cost it a tenth more.
constexpr uint32_t kMostConnectedPeers = 16;
// With this socket, and in a job that rejoins.
constexpr size_t kUdpPortsOfRank = 6;
// One machine may hold several nodes.
constexpr size_t kMostRanksOnMachine = 512;

}  // namespace

std::unique_ptr<net::DatagramSocket> DatagramCarrier::open_socket(const Settings& settings,
                                                                  const net::Rails& rails,
                                                                  size_t ranks) {
  const net::PortRange ports = net::parse_port_range(settings.ports);
  const size_t needed = kUdpPortsOfRank * std::min(ranks, kMostRanksOnMachine);
  if (ports.first != 0 && ports.last - ports.first + size_t{1} < needed) return nullptr;
  return std::make_unique<net::DatagramSocket>(settings, rails);
}

std::unique_ptr<DatagramCarrier> DatagramCarrier::start(std::unique_ptr<net::DatagramSocket> socket,
                                                        const Settings& settings,
                                                        const bootstrap::Roster& roster) {
  const auto least = [&](auto field) { return std::ranges::min(roster.cards, {}, field).*field; };
  if (!socket || least(&BusinessCard::agreement_port) == 0) return nullptr;
  const auto locate = [&roster](JobRank rank) {
    const BusinessCard& card = roster.cards.at(rank);
    return net::Endpoint{card.control.ip, card.agreement_port};
  };
  socket->start(roster.self, locate, net::derive_key(roster.key, "agreement"),
                least(&BusinessCard::cipher));
  socket->age_of_latest();
  // A firewall may look at the sender's port too.
  if (settings.ports.empty()) socket->connect_to_first(kMostConnectedPeers);
  constexpr size_t kLongerTagBytes = net::CipherKey::kMostTagBytes - sizeof(net::Mac);
  const size_t safe_bytes = std::clamp<size_t>(least(&BusinessCard::safe_datagram_bytes),
                                               kLongerTagBytes, net::DatagramSocket::kMaxBytes);
  return std::make_unique<DatagramCarrier>(std::move(socket), safe_bytes - kLongerTagBytes);
}

void DatagramCarrier::send(JobRank to, const script::Head& head, ByteView body) {
  LC_CHECK(fits(head) && body.size() == head.content.bytes);
  WireWriter writer(packet_for(to, kWireHeadBytes + body.size()).bytes);
  put_head(writer, head);
  writer.put_raw(body);
}

DatagramCarrier::Packet& DatagramCarrier::packet_for(JobRank to, size_t bytes) {
  for (Packet& packet : std::span(packets_).first(packets_used_)) {
    if (packet.to == to && packet.bytes.size() + bytes <= most_bytes_) return packet;
  }
  if (packets_used_ == packets_.size()) packets_.emplace_back();
  Packet& packet = packets_[packets_used_++];
  packet.to = to;
  packet.bytes.clear();
  return packet;
}

Time DatagramCarrier::time_arrival(Time now) {
  if (now - none_before_ < kBriefWait) return now;
  return none_before_ = now - socket_->age_of_latest();
}

// A lack of memory is one more way of losing a datagram.
void DatagramCarrier::flush() noexcept {
  for (const Packet& packet : std::span(packets_).first(std::exchange(packets_used_, 0)))
    if_memory_allows([&] { socket_->send(packet.to, packet.bytes); });
}

}  // namespace lc::runtime
