// The transports' decoders. The first byte chooses one. Where a MAC would stop the fuzzer at the
// door, the input is also given the key, as a broken rank would have it.

#include <fuzzer/FuzzedDataProvider.h>

#include "base/check.hpp"
#include "net/datagram_seal.hpp"
#include "net/fake_carrier.hpp"
#include "net/handshake.hpp"
#include "net/rig.hpp"

namespace lc::net {
namespace {

constexpr JobKey kKey{1};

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

// However a stream is cut, and whichever way its bodies come in, it gives the same frames.
void fuzz_frames(FuzzedDataProvider& input) {
  const size_t chunk = input.ConsumeIntegralInRange(1, 64);
  const Bytes stream = take_bytes(input, input.remaining_bytes());
  WaryRecorder whole;
  const bool well_formed = FrameParser(0).feed(stream, whole);

  WaryRecorder cut;
  FrameParser parser(0);
  bool still_well_formed = true;
  for (ByteView rest = stream; !rest.empty();) {
    const std::span<std::byte> room = parser.body_room();
    const ByteView next = rest.first(std::min(room.empty() ? chunk : room.size(), rest.size()));
    if (room.empty()) {
      still_well_formed = parser.feed(next, cut);
    } else {
      std::ranges::copy(next, room.begin());
      parser.body_arrived(next.size(), cut);
    }
    rest = rest.subspan(next.size());
  }
  LC_CHECK(well_formed == still_well_formed && whole.frames == cut.frames);
}

void fuzz_handshake(FuzzedDataProvider& input) {
  const Handshake handshake(1, kKey);
  const auto challenge = take<Challenge>(input);
  const auto forged = take<Hello>(input);
  LC_CHECK(!handshake.check_hello(challenge, forged));
  LC_CHECK(!handshake.check_welcome(forged, take<Welcome>(input)));

  const ChannelId wanted{forged.to, static_cast<Lane>(forged.lane)};
  const auto hello = Handshake(forged.from, kKey).hello(challenge, wanted);
  const auto channel = hello ? handshake.check_hello(challenge, *hello) : std::nullopt;
  LC_CHECK(!channel || (forged.to == 1 && channel->peer != 1 && channel->lane != Lane::kExpress));
}

void fuzz_datagrams(FuzzedDataProvider& input) {
  LC_CHECK(!DatagramSeal(1, kKey).open(take_bytes(input, input.ConsumeIntegral<uint8_t>())));
  ReplayWindow window;
  std::map<uint64_t, int> admissions;
  for (uint64_t counter = 0; input.remaining_bytes() > 0;) {
    counter += input.ConsumeIntegral<int16_t>() % 300;
    if (window.admit(counter)) LC_CHECK(++admissions[counter] == 1);
  }
}

void fuzz_fabric_link(FuzzedDataProvider& input) {
  const fabric::Credentials credentials{1, kKey};
  LC_CHECK(!credentials.open(take_bytes(input, input.ConsumeIntegral<uint8_t>())));
  fabric::FakeCarrier carrier;
  fabric::Link link({0, Lane::kBulk}, credentials, carrier);
  link.queue({}, body_of(Bytes(20 * kKiB)));
  WaryRecorder recorder;
  while (input.remaining_bytes() > 0) {
    const fabric::PacketHeader header{.number = input.ConsumeIntegral<uint8_t>(),
                                      .taken = input.ConsumeIntegral<uint8_t>(),
                                      .offer = {.bytes = input.ConsumeIntegral<uint8_t>()}};
    link.handle_packet({header, take_bytes(input, input.ConsumeIntegral<uint8_t>())}, recorder);
    link.advance();
    if (carrier.pull_offer && input.ConsumeBool()) {
      std::memset(carrier.pull_target.bytes.data(), 0, carrier.pull_offer->bytes);
      carrier.pull_offer.reset();
      link.handle_pulled(recorder);
    }
  }
}

}  // namespace
}  // namespace lc::net

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace lc::net;
  if (size == 0) return 0;
  constexpr std::array kTargets{fuzz_frames, fuzz_handshake, fuzz_datagrams, fuzz_fabric_link};
  FuzzedDataProvider input(data + 1, size - 1);
  kTargets[data[0] % kTargets.size()](input);
  return 0;
}
