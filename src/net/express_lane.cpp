#include "net/express_lane.hpp"

#include <utility>

#include "net/auth.hpp"

namespace lc::net {
namespace {

// Heads share a packet only while it would pass a 1,500-byte link, or a tunnel, in one piece.
constexpr size_t kSharedPacketBytes = 1300;
constexpr int kMaxPacketsPerReceive = 64;
// In place of the first head's size. The time of the ping follows.
constexpr uint32_t kPing = UINT32_MAX;
constexpr uint32_t kPong = UINT32_MAX - 1;
// So do a lane and a Receipt after these.
constexpr uint32_t kReceiptRequest = UINT32_MAX - 2;
constexpr uint32_t kReceipt = UINT32_MAX - 3;
// A DatagramCopies::Header follows this, and then one head.
constexpr uint32_t kNumbered = UINT32_MAX - 4;
// A time and a rail follow these.
constexpr uint32_t kRailTrial = UINT32_MAX - 8;
constexpr uint32_t kReturned = UINT32_MAX - 9;

}  // namespace

void ExpressLane::start(JobRank self, DatagramSocket::Directory directory, const JobKey& key) {
  // With the job's own key, a packet could be replayed to the process's other DatagramSocket.
  socket_.start(self, std::move(directory), derive_key(key, "express lane"));
}

void ExpressLane::queue(JobRank to, ByteView head) {
  const size_t bytes = sizeof(uint32_t) + head.size();
  if (bytes <= DatagramSocket::kMaxBytes) WireWriter(packet_for(to, bytes).bytes).put_sized(head);
}

bool ExpressLane::fits_packet(ByteView head, size_t packet_bytes) {
  return sizeof kNumbered + sizeof(DatagramCopies::Header) + head.size() <=
         std::max(kSharedPacketBytes, DatagramSocket::payload_bytes(packet_bytes));
}

bool ExpressLane::send_and_keep_copy(Time now, JobRank to, Rail rail, ByteView head) {
  const std::optional<DatagramCopies::Header> header = copies_.keep(now, to, head);
  if (!header) return false;
  own_packet_.clear();
  WireWriter out(own_packet_);
  out.put(kNumbered, *header);
  out.put_raw(head);
  socket_.send(to, own_packet_, rail);
  return true;
}

ExpressLane::Packet& ExpressLane::packet_for(JobRank to, size_t bytes) {
  for (size_t i = packets_used_; i-- > 0;) {
    if (packets_[i].to != to) continue;
    if (packets_[i].bytes.size() + bytes <= kSharedPacketBytes) return packets_[i];
    break;
  }
  if (packets_used_ == packets_.size()) packets_.emplace_back();
  Packet& packet = packets_[packets_used_++];
  packet.to = to;
  packet.bytes.clear();
  return packet;
}

bool ExpressLane::flush() {
  for (size_t i = 0; i < packets_used_; ++i) socket_.send(packets_[i].to, packets_[i].bytes);
  return std::exchange(packets_used_, 0) > 0;
}

bool ExpressLane::receive(Receiver& receiver, Prober& prober) {
  int packets = 0;
  for (; packets < kMaxPacketsPerReceive; ++packets) {
    const auto datagram = socket_.receive();
    if (!datagram) break;
    handle_packet(*datagram, receiver, prober);
  }
  return packets > 0;
}

void ExpressLane::handle_packet(const DatagramSocket::Datagram& packet, Receiver& receiver,
                                Prober& prober) {
  WireReader probe(packet.bytes);
  const auto kind = probe.get<uint32_t>();
  if (kind == kNumbered) {
    const auto header = probe.get<DatagramCopies::Header>();
    if (!probe.ok()) return;
    receiver.on_frame(packet.from, probe.rest(), {});
    // Only now, since the receiver may have thrown.
    return copies_.handle_header(packet.from, header);
  }
  const auto pinged_at = probe.get<Time>();
  if (kind == kPong) return prober.on_pong(packet.from, pinged_at);
  if (kind == kPing) {
    send_probe(packet.from, kPong, pinged_at);
    return prober.on_ping(packet.from);
  }
  if (kind == kReturned) return prober.on_returned(packet.from, probe.get<Rail>(), pinged_at);
  if (kind == kRailTrial)
    return send_on_rail(packet.from, probe.get<Rail>(), kReturned, pinged_at, packet.bytes.size());
  if (kind == kReceipt || kind == kReceiptRequest) {
    const ChannelId channel{packet.from,
                            kReliableLanes[probe.get<uint8_t>() % kReliableLanes.size()]};
    if (kind == kReceipt) return prober.on_receipt(channel, pinged_at, probe.get<Receipt>());
    if (const auto receipt = prober.receipt_for(channel))
      send_receipt(channel, kReceipt, pinged_at, *receipt);
    return;
  }
  WireReader in(packet.bytes);
  for (ByteView head = in.get_sized(); in.ok(); head = in.get_sized())
    receiver.on_frame(packet.from, head, {});
}

void ExpressLane::ping(JobRank to, Time now, uint32_t packet_bytes) {
  send_probe(to, kPing, now, DatagramSocket::payload_bytes(packet_bytes));
}

void ExpressLane::try_rail(JobRank to, Rail rail, Time now, size_t bytes) {
  send_on_rail(to, rail, kRailTrial, now, bytes);
}

void ExpressLane::send_on_rail(JobRank to, Rail rail, uint32_t kind, Time sent_at, size_t size) {
  own_packet_.clear();
  WireWriter(own_packet_).put(kind, sent_at, rail);
  own_packet_.resize(size);
  socket_.send(to, own_packet_, rail);
}

void ExpressLane::ask_for_receipt(ChannelId channel, Time now) {
  send_receipt(channel, kReceiptRequest, now, {});
}

void ExpressLane::send_receipt(ChannelId channel, uint32_t kind, Time asked_at, Receipt receipt) {
  own_packet_.clear();
  WireWriter(own_packet_).put(kind, asked_at, static_cast<uint8_t>(channel.lane), receipt);
  socket_.send(channel.peer, own_packet_);
}

void ExpressLane::send_probe(JobRank to, uint32_t kind, Time pinged_at, size_t least_bytes) {
  own_packet_.clear();
  WireWriter(own_packet_).put(kind, pinged_at);
  own_packet_.resize(std::max(own_packet_.size(), least_bytes));
  socket_.send(to, own_packet_);
}

}  // namespace lc::net
