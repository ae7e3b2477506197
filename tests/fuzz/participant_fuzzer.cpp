// Feeds arbitrary messages to a node that is in the middle of a step.

#include <numeric>

#include "base/wire.hpp"
#include "protocol/participant.hpp"
#include "protocol/planner.hpp"

namespace lc::protocol {
namespace {

struct IdleHost : Host {
  void send(NodeId /*to*/, Urgency /*urgency*/, Message /*message*/) override {}
  void store_result(Seq /*seq*/, uint32_t /*piece*/, const Payload& /*payload*/) override {}
  void store_halo(Seq /*seq*/, Rank /*rank*/, uint32_t /*index*/, const Payload&) override {}
  void committed(Seq /*seq*/) override {}
  std::vector<Rank> absent_ranks(Seq /*seq*/) override { return {}; }
  void complain(Complaint /*complaint*/) override {}
};

void feed(ByteView input) {
  std::vector<uint32_t> labels(20);
  std::iota(labels.begin(), labels.end(), 0);
  const Layout layout(labels);
  Ledger ledger{};
  IdleHost host;
  Participant participant(layout, 0, ledger, host, {});
  const std::array calls{Call{.kind = Kind::kHalo},
                         Call{1, 0, Kind::kAllreduce, LC_FLOAT64, LC_SUM},
                         Call{1024, 0, Kind::kAllreduce, LC_FLOAT64, LC_SUM}};
  Time now{0};
  std::vector<Operation> operations;
  for (const Call& call : calls) {
    operations.push_back(plan_operation(call, 0, layout, {512, 4, 3, 4}));
    participant.handle_entry(now, operations.size(), operations.back());
  }
  participant.handle_halo(now, 1, 0, {});
  participant.handle_arrival(now, 1, {});

  for (WireReader reader(input); reader.ok(); now += std::chrono::microseconds(150)) {
    const auto from = reader.get<uint8_t>();
    const auto payload_bytes = reader.get<uint16_t>();
    std::optional<Message> message = decode(reader.get_raw(reader.get<uint8_t>()));
    if (!message) continue;
    // The fuzzer would rarely guess the operation, and nothing else gets past the first check.
    if (from % 2 == 0) message->operation = operations[message->seq % operations.size()];
    message->seq = message->seq % operations.size() + 1;
    if (payload_bytes > 0) message->payload = std::make_shared<Block>(Block{payload_bytes});
    participant.handle_message(now, from / 2, std::move(*message));
    while (const auto job = participant.poll_job(Priority::kNeeded)) {
      participant.handle_job_done(now, *job, std::make_shared<Block>());
    }
    participant.handle_timeout(now);
  }
}

}  // namespace
}  // namespace lc::protocol

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  lc::protocol::feed(std::as_bytes(std::span(data, size)));
  return 0;
}
