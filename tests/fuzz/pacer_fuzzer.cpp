// The heads of frames between engines: the decoder, and a pacer that is fed whatever gets past it.

#include <fuzzer/FuzzedDataProvider.h>

#include "base/check.hpp"
#include "protocol/flow/pacer.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace lc;
  FuzzedDataProvider input(data, size);
  protocol::Pacer pacer({});
  for (Time now{0}; input.remaining_bytes() > 0;) {
    now += Duration(input.ConsumeIntegral<uint32_t>());
    const auto peer = input.ConsumeIntegralInRange<JobRank>(0, 3);
    const auto head = input.ConsumeBytes<std::byte>(input.ConsumeIntegral<uint8_t>());
    protocol::Envelope arrived{};
    protocol::MessageParts parts;
    if (!decode(head, arrived, parts)) arrived = {};
    const protocol::Stamp stamp = arrived.stamp;
    // Often enough for the link to be measured.
    for (int i = 0; i < 8; ++i) pacer.handle_arrival(now, peer, stamp, head.size() * kKiB);
    if (input.ConsumeBool()) pacer.handle_loss(peer);
    pacer.handle_caught_up(now);
    pacer.push({peer, 1, protocol::Urgency::kHalo, {.payload = make_ref<protocol::Block>(1)}});
    while (auto envelope = pacer.poll(now, 0)) LC_CHECK(envelope->to <= 3);
  }
  return 0;
}
