#include "protocol/recovery/courier.hpp"

#include "protocol/recovery/bundle.hpp"

namespace lc::protocol::recovery {

namespace {

constexpr size_t kParcelHeaderBytes = 16;
constexpr size_t kPartBytes = kShortDatagramBytes - kParcelHeaderBytes;
static_assert(kParcelHeaderBytes + max_state_bytes(kMaxRanks) <= UINT8_MAX * kPartBytes);
// It passes a 1,500-byte link, or a tunnel, in one piece.
constexpr size_t kLongestBundleBytes = 1300;
// A peer that has had nothing to say so far may answer these, so all communicators share them.
constexpr size_t kFreeDatagrams = 2;

// Takes one datagram's worth from the front of `rest`.
Bytes pack_next(std::span<const ByteView>& rest, size_t most_bytes) {
  const std::span<const ByteView> all = rest;
  Bytes bundle = pack_bundle(rest, most_bytes);
  if (all.size() - rest.size() > 1) return encode(Parcel{Parcel::Bundle{std::move(bundle)}});
  rest = all.subspan(1);
  return {all.front().begin(), all.front().end()};
}

std::vector<Bytes> pack(std::span<const ByteView> rest, size_t most_bytes) {
  std::vector<Bytes> datagrams;
  while (!rest.empty()) datagrams.push_back(pack_next(rest, most_bytes));
  return datagrams;
}

template <typename Content>
Content* content_of(std::optional<Message>& message) {
  Parcel* parcel = message ? std::get_if<Parcel>(&*message) : nullptr;
  return parcel == nullptr ? nullptr : std::get_if<Content>(&parcel->content);
}

}  // namespace

void Courier::send(JobRank to, CommId comm, Bytes message, Try which) {
  outbox_[to].push_back({comm, std::move(message), which});
}

void Courier::flush() {
  for (auto at = outbox_.begin(); at != outbox_.end(); at = outbox_.erase(at))
    deliver(at->first, at->second);
}

void Courier::deliver(JobRank to, std::span<const Letter> letters) {
  Peer& peer = peers_[to];
  const bool silent = clock_.now() - peer.heard_at >= timing_.overdue;
  // One communicator's messages are few, and should not be lost together.
  const bool bundled = std::ranges::any_of(
      letters, [&](const Letter& letter) { return letter.comm != letters.front().comm; });
  for (const Try which : {Try::kFirst, Try::kLast, Try::kOneOfMany}) {
    std::vector<ByteView> messages;
    for (const Letter& letter : letters) {
      if (letter.which == which) messages.emplace_back(letter.message);
    }
    if (messages.empty()) continue;
    const bool rationed = silent && which == Try::kOneOfMany;
    transmit(to,
             rationed ? ration(peer, letters, bundled)
                      : pack(messages, bundled ? kLongestBundleBytes : 0),
             which == Try::kLast);
  }
}

// The speaker keeps its place for as long as it has something to say.
std::vector<Bytes> Courier::ration(Peer& peer, std::span<const Letter> letters, bool bundled) {
  const bool is_new = peer.unanswered < kFreeDatagrams;
  const bool vacant = is_new || clock_.now() - peer.spoke_at >= timing_.indirect;
  const auto speaks = [&](const Letter& letter) {
    return letter.which == Try::kOneOfMany && letter.comm == peer.speaker;
  };
  if (std::ranges::none_of(letters, speaks)) {
    if (!vacant) return {};
    peer.speaker = std::ranges::find(letters, Try::kOneOfMany, &Letter::which)->comm;
  }
  peer.spoke_at = clock_.now();
  std::vector<ByteView> messages;
  size_t own = 0;
  for (const Letter& letter : letters) {
    if (letter.which != Try::kOneOfMany) continue;
    messages.emplace_back(letter.message);
    if (speaks(letter)) std::swap(messages[own++], messages.back());
  }
  std::vector<Bytes> datagrams;
  for (std::span<const ByteView> rest = messages; messages.size() - rest.size() < own;) {
    Bytes& next = datagrams.emplace_back(pack_next(rest, bundled && is_new ? kPartBytes : 0));
    if (next.size() > kShortDatagramBytes && ++peer.long_unanswered > kFreeDatagrams)
      next = encode(Parcel{Parcel::Receipt{}});
  }
  return datagrams;
}

void Courier::transmit(JobRank to, std::span<const Bytes> datagrams, bool is_last_try) {
  Peer& peer = peers_[to];
  size_t longest = 0;
  for (const Bytes& datagram : datagrams) {
    sink_.send(to, datagram);
    longest = std::max(longest, datagram.size());
  }
  peer.unanswered += datagrams.size();
  if (longest <= kShortDatagramBytes) return;
  if (is_last_try || clock_.now() < peer.needs_parts_until) {
    for (const Bytes& datagram : datagrams) {
      if (datagram.size() > kShortDatagramBytes) send_parts(to, datagram);
    }
  } else if (clock_.now() >= peer.receipt_due_at) {
    sink_.send(to, encode(Parcel{Parcel::Receipt{static_cast<uint32_t>(longest)}}));
    peer.receipt_due_at = clock_.now() + timing_.probe;
  }
}

void Courier::send_parts(JobRank to, const Bytes& datagram) {
  if (datagram != last_split_) {
    ++last_split_serial_;
    last_split_ = datagram;
  }
  const auto count = static_cast<uint8_t>(ceil_div(datagram.size(), kPartBytes));
  for (uint8_t index = 0; index < count; ++index) {
    const ByteView rest = ByteView(datagram).subspan(index * kPartBytes);
    const ByteView bytes = rest.first(std::min(rest.size(), kPartBytes));
    sink_.send(to, encode(Parcel{Parcel::Part{
                       last_split_serial_, index, count, {bytes.begin(), bytes.end()}}}));
  }
}

std::vector<Message> Courier::open(JobRank from, ByteView datagram) {
  Peer& peer = peers_[from];
  peer.heard_at = clock_.now();
  peer.unanswered = peer.long_unanswered = 0;
  peer.longest_received = std::max(peer.longest_received, datagram.size());
  std::optional<Message> message = decode_message(datagram);
  if (const auto* receipt = content_of<Parcel::Receipt>(message)) handle_receipt(from, *receipt);
  if (auto* part = content_of<Parcel::Part>(message)) message = assemble(peer, std::move(*part));
  std::vector<Message> messages;
  if (const auto* bundle = content_of<Parcel::Bundle>(message)) {
    for (const Bytes& bytes : unpack_bundle(bundle->bytes)) {
      if (auto each = decode_message(bytes)) messages.push_back(std::move(*each));
    }
  } else if (message) {
    messages.push_back(std::move(*message));
  }
  return messages;
}

// A path that is too narrow one way is likely to be so the other way too.
void Courier::handle_receipt(JobRank from, Parcel::Receipt receipt) {
  Peer& peer = peers_[from];
  if (!std::exchange(receipt.is_answer, true)) {
    if (receipt.bytes > 0 && std::exchange(peer.longest_received, 0) >= receipt.bytes) return;
    sink_.send(from, encode(Parcel{receipt}));
  }
  if (receipt.bytes > 0) peer.needs_parts_until = clock_.now() + timing_.silence + timing_.give_up;
}

std::optional<Message> Courier::assemble(Peer& peer, Parcel::Part part) {
  if (part.index >= part.count || part.serial < peer.parts_serial) return std::nullopt;
  if (part.serial > peer.parts_serial || part.count != peer.parts.size()) {
    peer.parts.clear();
    peer.parts_serial = part.serial;
    peer.parts.resize(part.count);
  }
  peer.parts[part.index] = std::move(part.bytes);
  if (std::ranges::any_of(peer.parts, &Bytes::empty)) return std::nullopt;
  Bytes datagram;
  for (const Bytes& bytes : std::exchange(peer.parts, {}))
    datagram.insert(datagram.end(), bytes.begin(), bytes.end());
  return decode_message(datagram);
}

}  // namespace lc::protocol::recovery
