// Control datagrams: the decoder, and a supervisor that is fed whatever gets past it.

#include <fuzzer/FuzzedDataProvider.h>

#include "base/check.hpp"
#include "protocol/supervisor.hpp"
#include "recovery/node_memory.hpp"

namespace lc::protocol::recovery {
namespace {

using namespace std::chrono_literals;

// Whatever a supervisor has been told, what it says must be readable.
struct CheckingSink : DatagramSink {
  void send(JobRank /*to*/, ByteView datagram) override {
    const std::optional<Message> message = decode_message(datagram);
    LC_CHECK(message);
    if (const Inquiry* inquiry = std::get_if<Inquiry>(&*message))
      answer = encode(Inquiry{inquiry->comm, inquiry->began_at, true});
  }

  Bytes answer;  // To its latest inquiry, which the fuzzer would not guess.
};

void check_round_trip(ByteView datagram) {
  const std::optional<Message> message = decode_message(datagram);
  if (const StateGossip* gossip = message ? std::get_if<StateGossip>(&*message) : nullptr) {
    LC_CHECK(from_bytes<RecoveryState>(encode(gossip->state)) == gossip->state);
  }
}

void run(FuzzedDataProvider& input) {
  static const std::vector<JobRank> members{0, 1, 2, 3, 4};
  static const auto layout = std::make_shared<Layout>(std::vector<uint32_t>{0, 0, 1, 1, 2});
  NodeMemory memory(*layout, 0);
  CheckingSink sink;
  Supervisor supervisor(Timing(2s, 2s), sink);
  supervisor.watch({0, 0, layout, members, &memory.ledger(), memory.board()});
  // Answers to an inquiry count only after two long pauses.
  for (Time now{0}; input.remaining_bytes() > 0; now += input.ConsumeBool() ? 1600ms : 150ms) {
    const auto from = input.ConsumeIntegralInRange<JobRank>(1, 5);
    const auto datagram = input.ConsumeBytes<std::byte>(input.ConsumeIntegral<uint8_t>());
    check_round_trip(datagram);
    supervisor.handle_datagram(from, datagram.empty() ? Bytes(sink.answer) : datagram, now);
    supervisor.advance(now);
  }
}

}  // namespace
}  // namespace lc::protocol::recovery

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  lc::protocol::recovery::check_round_trip(std::as_bytes(std::span(data, size)));
  FuzzedDataProvider input(data, size);
  lc::protocol::recovery::run(input);
  return 0;
}
