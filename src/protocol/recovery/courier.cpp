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

std::vector<ByteView> messages_of(const auto& letters) {
  std::vector<ByteView> messages;
  messages.reserve(letters.size());
  for (const auto* letter : letters) messages.emplace_back(letter->message);
  return messages;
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
  std::erase_if(withheld_, [&](const auto& entry) {
    return clock_.now() - entry.second.added_at >= timing_.silence;
  });
  for (auto at = outbox_.begin(); at != outbox_.end(); at = outbox_.erase(at))
    deliver(at->first, at->second);
}

void Courier::deliver(JobRank to, std::span<const Letter> letters) {
  const bool silent = clock_.now() - peers_[to].heard_at >= timing_.overdue;
  // One communicator's messages are few, and should not be lost together.
  const bool bundled = std::ranges::any_of(
      letters, [&](const Letter& letter) { return letter.comm != letters.front().comm; });
  for (const Try which : {Try::kFirst, Try::kLast, Try::kOneOfMany}) {
    std::vector<const Letter*> some;
    for (const Letter& letter : letters) {
      if (letter.which == which) some.push_back(&letter);
    }
    if (some.empty()) continue;
    const std::vector<Bytes> datagrams =
        silent && which == Try::kOneOfMany
            ? ration(to, std::move(some), bundled)
            : pack(messages_of(some), bundled ? kLongestBundleBytes : 0);
    transmit(to, datagrams, which == Try::kLast);
  }
  if (silent) send_alarms(to, letters);
}

// They are short, since this process may be unable to hear the answer to a Receipt.
void Courier::send_alarms(JobRank to, std::span<const Letter> letters) {
  std::vector<ByteView> alarms;
  for (const Letter& letter : letters) {
    if (letter.which == Try::kAlarm) alarms.emplace_back(letter.message);
  }
  transmit(to, pack(alarms, kPartBytes), false);
}

// The speaker keeps its place for as long as it has something to say.
std::vector<Bytes> Courier::ration(JobRank to, std::vector<const Letter*> letters, bool bundled) {
  Peer& peer = peers_[to];
  const bool is_new = peer.unanswered < kFreeDatagrams;
  const bool vacant = is_new || clock_.now() - peer.spoke_at >= timing_.indirect;
  const auto speaks = [&](const Letter* letter) { return letter->comm == peer.speaker; };
  if (vacant && std::ranges::none_of(letters, speaks)) peer.speaker = letters.front()->comm;
  const size_t others = std::ranges::partition(letters, speaks).size();
  const std::vector<ByteView> messages = messages_of(letters);
  std::span<const ByteView> rest = messages;
  std::vector<Bytes> datagrams;
  while (rest.size() > others) {
    peer.spoke_at = clock_.now();
    Bytes& next = datagrams.emplace_back(pack_next(rest, bundled && is_new ? kPartBytes : 0));
    if (next.size() > kShortDatagramBytes && ++peer.long_unanswered > kFreeDatagrams)
      next = encode(Parcel{Parcel::Receipt{}});
  }
  if (!rest.empty()) withhold(to, std::span(letters).last(rest.size()));
  return datagrams;
}

void Courier::withhold(JobRank to, std::span<const Letter* const> letters) {
  Withheld& withheld = withheld_[to];
  withheld.added_at = clock_.now();
  for (const Letter* letter : letters) withheld.messages[letter->comm].clear();
  for (const Letter* letter : letters) withheld.messages[letter->comm].push_back(letter->message);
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
  if (auto withheld = withheld_.extract(from)) {
    for (auto& [comm, messages] : withheld.mapped().messages) {
      for (Bytes& message : messages) send(from, comm, std::move(message));
    }
  }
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
