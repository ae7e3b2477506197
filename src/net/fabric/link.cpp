#include "net/fabric/link.hpp"

#include <algorithm>
#include <utility>

namespace lc::net::fabric {
namespace {

// Up to here, copying a body is taken to be cheaper than a pull's extra round trip.
constexpr size_t kCopiedBodyBytes = 4 * kKiB;
// Long enough to hide the round trip between two pulls; with the window, it bounds pinned memory.
constexpr size_t kMaxOfferBytes = kMiB;

}  // namespace

Mac Credentials::mac_for(JobRank to, const PacketHeader& header) const {
  PacketHeader addressed = header;
  addressed.mac = {};
  copy_bytes(bytes_of(to), addressed.mac.data());
  return compute_quick_mac(key, bytes_of(addressed));
}

std::optional<Packet> Credentials::open(ByteView bytes) const {
  WireReader in(bytes);
  const auto header = in.get<PacketHeader>();
  const ByteView payload = in.get_raw(header.payload_bytes);
  if (!in.finished() || header.lane >= kReliableLanes.size() || header.from == self ||
      !same_mac(header.mac, mac_for(self, header))) {
    return std::nullopt;
  }
  return Packet{header, payload};
}

bool Link::has_work() const {
  return !staged_.empty() || can_send_data() || acknowledge_now_ || (pull_ && !pull_started_);
}

bool Link::advance() {
  bool progressed = false;
  if (pull_ && !pull_started_) {
    const Body into{parser_.body_room().first(pull_->bytes), parser_.body_owner()};
    progressed = pull_started_ = carrier_.pull(id_, *pull_, into);
  }
  while ((!staged_.empty() || stage()) && carrier_.post(id_.peer, staged_)) {
    staged_.clear();
    progressed = true;
  }
  return progressed;
}

bool Link::stage() {
  if (!can_send_data() && !acknowledge_now_) return false;
  staged_.resize(sizeof(PacketHeader));
  PacketHeader header{.from = credentials_.self,
                      .lane = static_cast<uint16_t>(id_.lane),
                      .number = sent_,
                      .taken = taken_};
  if (can_send_data()) header.offer = fill_staged();
  queue_.acknowledge(queue_.written());  // Nothing is sent again over a fabric.
  header.payload_bytes = staged_.size() - sizeof header;
  const bool has_data = header.payload_bytes > 0 || header.offer.bytes > 0;
  if (!has_data && !acknowledge_now_) {  // The carrier could not expose a body.
    staged_.clear();
    return false;
  }
  header.mac = credentials_.mac_for(id_.peer, header);
  copy_bytes(bytes_of(header), staged_.data());
  sent_ += has_data ? 1 : 0;
  taken_told_ = taken_;
  acknowledge_now_ = false;
  return true;
}

// Copies from the queue until the packet is full or a large body is next, and offers that.
Offer Link::fill_staged() {
  while (queue_.bytes() > 0 && staged_.size() < kPacketBytes) {
    Body stretch = queue_.front_body();
    if (stretch.bytes.size() > kCopiedBodyBytes && carrier_.can_pull()) {
      stretch.bytes = stretch.bytes.first(std::min(stretch.bytes.size(), kMaxOfferBytes));
      const std::optional<Offer> offer = carrier_.expose(id_, sent_, std::move(stretch));
      if (!offer) break;
      queue_.pop(offer->bytes);
      offers_.emplace_back(sent_, *offer);
      offered_bytes_ += offer->bytes;
      return *offer;
    }
    iovec piece{};
    queue_.gather({&piece, 1}, kPacketBytes - staged_.size());
    WireWriter(staged_).put_raw({static_cast<const std::byte*>(piece.iov_base), piece.iov_len});
    queue_.pop(piece.iov_len);
  }
  return {};
}

void Link::handle_packet(const Packet& packet, Receiver& receiver) {
  const PacketHeader& header = packet.header;
  handle_acknowledgement(header.taken);
  const bool has_data = !packet.payload.empty() || header.offer.bytes > 0;
  const uint64_t next = taken_ + (pull_ ? 1 : 0);
  if (malformed() || !has_data || header.number < next) return;  // The last is a replay.
  if (header.number - taken_ >= kWindowPackets) {
    malformed_ = true;
  } else if (header.number == taken_) {
    take(packet.payload, header.offer, receiver);
    take_held(receiver);
  } else {
    held_.try_emplace(header.number,
                      Held{{packet.payload.begin(), packet.payload.end()}, header.offer});
  }
}

void Link::handle_acknowledgement(uint64_t taken) {
  malformed_ |= taken > sent_;
  if (malformed_) return;
  acknowledged_ = std::max(acknowledged_, taken);
  for (; !offers_.empty() && offers_.front().first < acknowledged_; offers_.pop_front()) {
    carrier_.withdraw(id_, offers_.front().first);
    offered_bytes_ -= offers_.front().second.bytes;
  }
}

void Link::handle_pulled(Receiver& receiver) {
  pull_started_ = false;
  parser_.body_arrived(std::exchange(pull_, std::nullopt)->bytes, receiver);
  finish_packet(true);
  take_held(receiver);
}

void Link::take(ByteView payload, const Offer& offer, Receiver& receiver) {
  malformed_ = !parser_.feed(payload, receiver) || offer.bytes > parser_.body_missing();
  if (malformed_) return;
  if (offer.bytes > 0 && !parser_.body_room().empty()) {
    pull_ = offer;
    return;
  }
  if (offer.bytes > 0) parser_.body_arrived(offer.bytes, receiver);  // A skipped frame.
  finish_packet(offer.bytes > 0);
}

void Link::take_held(Receiver& receiver) {
  while (!pull_ && !malformed_ && !held_.empty() && held_.begin()->first == taken_) {
    const auto next = held_.extract(held_.begin());
    take(next.mapped().payload, next.mapped().offer, receiver);
  }
}

void Link::finish_packet(bool had_offer) {
  ++taken_;
  acknowledge_now_ |= had_offer || taken_ - taken_told_ >= kWindowPackets / 2;
}

}  // namespace lc::net::fabric
