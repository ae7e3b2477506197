// The transports' decoders. The first byte chooses one. Where a MAC would stop the fuzzer at the
// door, the input is also given the key, as a broken rank would have it.

#include <fuzzer/FuzzedDataProvider.h>

#include "base/check.hpp"
#include "net/datagram_seal.hpp"
#include "net/fabric/link.hpp"
#include "net/frames.hpp"
#include "net/handshake.hpp"
#include "net/rig.hpp"
#include "net/unkind_fabric.hpp"

namespace lc::net {
namespace {

constexpr JobKey kKey{1};
const DigestKey kBodyKey;
const StreamKey kStreamKey{kBodyKey};

struct WaryRecorder : Recorder {
  WaryRecorder() {
    place = [](uint64_t bytes) { return bytes > 64 * kKiB ? Body{} : body_of(Bytes(bytes)); };
  }
};

Bytes take_bytes(FuzzedDataProvider& input, size_t count) {
  return input.ConsumeBytes<std::byte>(count);
}

template <WireField T>
T take(FuzzedDataProvider& input) {
  return WireReader(take_bytes(input, sizeof(T))).get<T>();
}

// What a broken rank might send: any fields at all, but mostly with the right checksums.
Bytes take_stream(FuzzedDataProvider& input) {
  Bytes stream;
  for (uint64_t number = 0; input.remaining_bytes() > 0;) {
    const Bytes head = take_bytes(input, input.ConsumeIntegral<uint8_t>() % 32);
    const Bytes body = take_bytes(input, input.ConsumeIntegral<uint8_t>());
    FramePrefix prefix{.head_checksum = kStreamKey.of_head(head, number),
                       .body_checksum = digest_of(kBodyKey, body),
                       .body_bytes = body.size(),
                       .received = input.ConsumeIntegral<uint8_t>(),
                       .head_bytes = static_cast<uint32_t>(head.size()),
                       .kind = FrameKind(input.ConsumeIntegral<uint8_t>() % 6),
                       .in_parts = input.ConsumeBool()};
    if (input.ConsumeBool()) prefix.body_bytes = input.ConsumeIntegral<uint64_t>();
    if (input.ConsumeBool()) prefix.head_bytes = input.ConsumeIntegral<uint32_t>();
    prefix.checksum = prefix.expected_checksum(kStreamKey);
    number += prefix.kind == FrameKind::kResume ? 0 : 1;
    for (const ByteView part : {bytes_of(prefix), ByteView(head), ByteView(body)})
      WireWriter(stream).put_raw(part);
  }
  return stream;
}

// However a stream is cut, and whichever way its bodies come in, it gives the same frames.
void fuzz_frames(FuzzedDataProvider& input) {
  const size_t chunk = input.ConsumeIntegralInRange(1, 64);
  const Bytes stream = take_stream(input);
  WaryRecorder whole;
  const bool well_formed = FrameParser(0, kStreamKey).feed(stream, whole);

  WaryRecorder cut;
  FrameParser parser(0, kStreamKey);
  bool still_well_formed = true;
  for (ByteView rest = stream; !rest.empty();) {
    const std::span<std::byte> room = parser.body_room();
    const ByteView next = rest.first(std::min(room.empty() ? chunk : room.size(), rest.size()));
    if (room.empty()) {
      still_well_formed = parser.feed(next, cut);
    } else {
      std::ranges::copy(next, room.begin());
      parser.body_arrived(next.size(), cut);
      still_well_formed = !parser.broken();
    }
    rest = rest.subspan(next.size());
  }
  LC_CHECK(well_formed == still_well_formed && whole.frames == cut.frames);
}

// A stream whose connections end, or damage it, wherever the input says.
class FaultyStream {
 public:
  void push(size_t head_bytes, size_t body_bytes) {
    const Frame& frame =
        sent_.emplace_back(0, pattern(head_bytes, sent_.size()), pattern(body_bytes, 1));
    queue_.push(frame.head, body_of(frame.body));
  }
  void carry(size_t bytes, std::byte damage = {}) {
    iovec piece{};
    if (queue_.gather({&piece, 1}, bytes).bytes == 0) return;
    Bytes carried;
    WireWriter(carried).put_raw({static_cast<std::byte*>(piece.iov_base), piece.iov_len});
    queue_.pop(carried.size());
    carried.back() ^= damage;
    std::ignore = parser_.feed(carried, recorder_);
  }
  void acknowledge() { LC_CHECK(queue_.acknowledge(parser_.received())); }
  void reconnect() {
    parser_.restart();
    acknowledge();
    queue_.rewind(parser_.kept_bytes());
  }
  void finish() {
    for (reconnect(); queue_.bytes() > 0;) carry(kMiB);
    LC_CHECK(recorder_.frames == sent_);
  }

 private:
  std::vector<Frame> sent_;
  FrameQueue queue_{kStreamKey};
  FrameParser parser_{0, kStreamKey};
  Recorder recorder_;
};

// Each frame is still delivered once, intact and in order.
void fuzz_resending(FuzzedDataProvider& input) {
  FaultyStream stream;
  while (input.remaining_bytes() > 0) {
    const size_t size = input.ConsumeIntegral<uint8_t>();
    switch (input.ConsumeIntegral<uint8_t>() % 5) {
      case 0:
        stream.push(size % 16, size / 16 * (size % 2 == 0 ? 70 : 700));
        break;
      case 1:
        stream.carry(1 + size * size / 8);
        break;
      case 2:
        stream.carry(1 + size, take<std::byte>(input));
        break;
      case 3:
        stream.acknowledge();
        break;
      default:
        stream.reconnect();
    }
  }
  stream.finish();
}

void fuzz_handshake(FuzzedDataProvider& input) {
  const Handshake handshake(1, kKey);
  const auto challenge = take<Challenge>(input);
  const auto forged = take<Hello>(input);
  LC_CHECK(!handshake.check_hello(challenge, forged));
  LC_CHECK(!handshake.check_relay_request(challenge, forged));
  LC_CHECK(!handshake.check_welcome(forged, take<Welcome>(input)));

  const ChannelId wanted{forged.to, static_cast<Lane>(forged.lane)};
  const auto hello = Handshake(forged.from, kKey).hello(challenge, wanted, forged.via);
  LC_CHECK(!hello ||
           handshake.check_relay_request(challenge, *hello) == (forged.via == 1 && forged.to != 1));
  const auto channel = hello ? handshake.check_hello(challenge, *hello) : std::nullopt;
  LC_CHECK(!channel || (forged.to == 1 && channel->peer != 1 && channel->lane != Lane::kExpress));
}

void fuzz_datagrams(FuzzedDataProvider& input) {
  LC_CHECK(!DatagramSeal(1, kKey).open(take_bytes(input, input.ConsumeIntegral<uint8_t>())));
  ReplayWindow window;
  std::map<uint64_t, int> admissions;
  for (uint64_t counter = 0; input.remaining_bytes() > 0;) {
    counter += input.ConsumeIntegral<int16_t>() % 1200;
    if (window.admit(counter)) LC_CHECK(++admissions[counter] == 1);
  }
}

// As the trailer of a write, whose body is whatever lies in its slot.
bool land_sealed(fabric::Station& station, fabric::Link& link, const fabric::Parsed& parsed,
                 ByteView packet, Receiver& receiver) {
  const uint32_t slot = fabric::slot_of(parsed.header.ticket);
  auto* trailer = const_cast<std::byte*>(station.grants.trailer_in(slot));
  const ByteView front = packet.first(packet.size() - parsed.rest.size());
  const uint64_t body_bytes =
      std::min<uint64_t>(parsed.header.body_bytes, fabric::kMostBytesInSlot);
  copy_bytes(front, trailer);
  fabric::Header header = parsed.header;
  header.password = link.peers_password();
  header.body_digest = station.seals.checksum({trailer - body_bytes, trailer});
  copy_bytes(bytes_of(header), trailer);
  station.seals.seal({trailer, front.size()});
  return link.handle_landed(slot, receiver);
}

// Keeps some of the bodies that land, and settles or discards them whenever the input says.
class FickleKeeper : public WaryRecorder {
 public:
  explicit FickleKeeper(FuzzedDataProvider& input) : input_(input) {
    place = [](uint64_t bytes) { return bytes > 256 * kKiB ? Body{} : body_of(Bytes(bytes)); };
  }

  bool on_landed(JobRank /*from*/, ByteView /*head*/, const Landed& landed) override {
    LC_CHECK(open_.contains(landed.landing) == (landed.offset > 0));
    LC_CHECK(landed.offset + landed.bytes.size() <= landed.body_bytes);
    if (landed.offset == 0 && input_.ConsumeBool()) return false;
    LC_CHECK(std::exchange(open_[landed.landing], landed.bytes).empty());
    return true;
  }

  void act(fabric::Station& station, fabric::Link& link) {
    if (const auto one = open_.find(input_.ConsumeIntegral<uint8_t>() % 4); one != open_.end()) {
      const ByteView bytes = std::exchange(one->second, {});
      const bool discards = bytes.empty() || input_.ConsumeBool();
      const Checksum digest = station.seals.checksum(bytes) + input_.ConsumeBool();
      if (discards) link.end_landing(one->first);
      if (discards || link.settle(one->first, digest) == Verdict::kSound) open_.erase(one);
    }
    while (station.landings.has_due() && !input_.ConsumeBool())
      link.follow_up(station.landings.pop_due());
  }

 private:
  FuzzedDataProvider& input_;
  std::map<Landing, ByteView> open_;  // With what waits to be settled.
};

// A rank that has the key, and sends any packet or write at all.
void fuzz_fabric_link(FuzzedDataProvider& input) {
  using namespace fabric;
  FickleKeeper recorder(input);
  UnkindFabric unkind(0);
  const auto card = unkind.open_card();
  Station station(*card);
  Link link(*card->route_to(0, card->address()), station);
  uint64_t serial = 0;
  for (bool sound = true; sound && input.remaining_bytes() > 0;) {
    recorder.act(station, link);
    link.send({}, body_of(Bytes(5 * kKiB)));
    const Bytes notes = take_bytes(input, input.ConsumeIntegral<uint8_t>() % 64);
    Bytes packet;
    const uint32_t slot = input.ConsumeIntegral<uint8_t>();
    WireWriter(packet).put(Header{.serial = ++serial,
                                  .serials_taken = input.ConsumeIntegral<uint8_t>(),
                                  .ticket = station.grants.of_slot(slot).ticket,
                                  .frame = input.ConsumeIntegral<uint8_t>(),
                                  .number = input.ConsumeIntegral<uint8_t>(),
                                  .packets_taken = input.ConsumeIntegral<uint8_t>(),
                                  .body_bytes = input.ConsumeIntegral<uint32_t>() % (1U << 17),
                                  .notes_bytes = static_cast<uint16_t>(notes.size()),
                                  .head_bytes = input.ConsumeIntegral<uint8_t>(),
                                  .content = Content(input.ConsumeIntegral<uint8_t>() % 6)});
    WireWriter(packet).put_raw(notes);
    WireWriter(packet).put_raw(take_bytes(input, input.ConsumeIntegral<uint8_t>()));
    const std::optional<Parsed> parsed = Parsed::from(packet);
    if (!parsed) continue;
    sound = station.grants.of_slot(slot).holder == &link && input.ConsumeBool()
                ? land_sealed(station, link, *parsed, packet, recorder)
                : link.handle_packet(*parsed, packet, recorder);
  }
}

}  // namespace
}  // namespace lc::net

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace lc::net;
  if (size == 0) return 0;
  constexpr std::array kTargets{fuzz_frames, fuzz_resending, fuzz_handshake, fuzz_datagrams,
                                fuzz_fabric_link};
  FuzzedDataProvider input(data + 1, size - 1);
  kTargets[data[0] % kTargets.size()](input);
  return 0;
}
