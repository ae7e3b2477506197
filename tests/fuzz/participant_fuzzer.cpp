// Feeds arbitrary messages to a node that is in the middle of a step, between the things that its
// own ranks and cores do. The host checks all that a real one takes on trust.

#include <utility>

#include "base/check.hpp"
#include "base/wire.hpp"
#include "baselines/baselines.hpp"
#include "protocol/participant.hpp"
#include "protocol/plan/planner.hpp"

namespace lc::protocol {
namespace {

constexpr uint32_t kNodes = 20;
constexpr uint32_t kRanksOnANode = 2;

Layout make_layout() {
  std::vector<uint32_t> labels;
  for (Rank rank = 0; rank < kNodes * kRanksOnANode; ++rank) labels.push_back(rank / kRanksOnANode);
  return Layout(labels);
}

Payload block_of(uint64_t bytes) { return make_ref<Block>(Block{bytes}); }

// All of one size, so that a mutation changes one event and leaves the rest as they were.
struct Event {
  uint8_t what;
  uint8_t pause;
  uint8_t operation;
  uint8_t from;
  uint8_t topic;
  uint8_t wildness;
  uint16_t size;
  std::array<std::byte, 120> fields;
};

class Node : NodeIo {
 public:
  Node(NodeId self, Algorithm algorithm)
      : self_(self),
        participant_(layout_, self, ledger_, *this, {.algorithm = algorithm, .stats = &stats_}) {
    for (const Call& call :
         {Call{64, 0, Kind::kAllreduce, LC_FLOAT64, LC_SUM}, Call{.kind = Kind::kBarrier},
          Call{.kind = Kind::kHalo}, Call{1, 0, Kind::kAllreduce, LC_FLOAT64, LC_SUM},
          Call{2560, 0, Kind::kAllreduce, LC_FLOAT64, LC_SUM},
          Call{64, 0, Kind::kAllgather, LC_FLOAT64},
          Call{256, 3, Kind::kReduce, LC_INT32, LC_MAX}}) {
      const Operation operation = plan_operation(call, 0, layout_, {512, 4, 3, 4}, algorithm);
      operations_.push_back({operation, is_scheduled(algorithm, operation)});
    }
  }

  void enter_next() {
    if (entered_ == operations_.size()) return;
    const Operation& operation = operations_[entered_++].operation;
    participant_.handle_entry(now_, entered_, operation);
    if (operation.call.kind == Kind::kHalo) {
      for (const Rank rank : layout_.ranks_on(self_))
        participant_.handle_halo(now_, entered_, rank, {});
    }
    participant_.handle_arrival(now_, entered_, {});
  }

  void handle(const Event& event) {
    now_ += event.pause * event.pause * std::chrono::microseconds(5);
    const Seq seq = event.operation % operations_.size() + 1;
    switch (event.what % 8) {
      case 0:
        return receive(seq, event);
      case 1:
        return give_piece(seq);
      case 2:
        return run_task(/*in_doubt=*/event.wildness % 4 == 0);
      case 3:
        if (event.wildness % 8 == 0) participant_.decline_share(seq, 1 + event.from % 2);
        return participant_.handle_timeout(now_);
      case 4:
        enter_next();
        return finish_sending();
      default:
        return receive(seq, event);
    }
  }

 private:
  struct Local {
    Operation operation;
    bool scheduled;
    uint32_t next_piece = 0;
  };

  void give_piece(Seq seq) {
    Local& local = operations_[seq - 1];
    if (seq > entered_ || !local.scheduled || local.next_piece == local.operation.piece_count())
      return;
    const uint32_t piece = local.next_piece++;
    if (local.operation.sources(piece, layout_).contains(self_))
      participant_.handle_local(now_, seq, piece,
                                {block_of(8), sum::Form::kPartial, kRanksOnANode});
  }

  // A task stays under way until the next one is run, so anything can come in between.
  void run_task(bool in_doubt) {
    if (const auto done = std::exchange(job_, std::nullopt)) {
      in_doubt &= done->final && done->kind == ReduceTask::Kind::kSum;
      participant_.handle_task_done(now_, *done,
                                    block_of(in_doubt ? 0 : raw_bytes(done->seq, done->piece)));
    }
    job_ = participant_.poll_task(Priority::kNeeded);
    if (!job_) job_ = participant_.poll_task(Priority::kSpare);
    if (!job_) return;
    LC_CHECK(job_->addends.size() <= ReduceTask::kMaxAddends);
    for (const Addend& addend : job_->addends) LC_CHECK(addend.payload != nullptr);
  }

  void finish_sending() {
    for (const Seq seq : std::exchange(unsent_, {})) participant_.handle_sent(now_, seq);
  }

  // The fuzzer would rarely guess an operation, a piece or a node, and nothing else gets far.
  void receive(Seq seq, const Event& event) {
    const auto topic = static_cast<uint8_t>(event.topic % std::variant_size_v<Message::Topic>);
    Bytes bytes;
    if (event.wildness < 240) WireWriter(bytes).put(seq, operations_[seq - 1].operation, topic);
    WireWriter(bytes).put_raw(event.fields);
    Message message;
    if (!decode(bytes, message, parts())) return;
    if (event.size > 0) message.payload = block_of(event.size);
    resize_value(message, event.size % 512);
    if (event.wildness < 200)
      std::visit([&](auto& some) { make_likely(some, message); }, message.topic);
    participant_.handle_message(now_, event.from % (kNodes + 1), std::move(message));
  }

  void resize_value(Message& message, size_t bytes) {
    Ref<Annex> annex = parts().annex(message.value(), message.seen());
    annex->value.resize(bytes);
    message.annex = std::move(annex);
  }

  void make_likely(auto& topic, Message& message) {
    const Operation& operation = message.operation;
    if constexpr (requires { topic.piece; }) {
      topic.piece %= std::max(1U, operation.piece_count());
      message.payload = block_of(operation.piece(topic.piece).count * operation.element_bytes());
    }
    if constexpr (requires { topic.ranks; }) topic.ranks = topic.ranks % kNodes * kRanksOnANode;
    if constexpr (requires { topic.duty; }) topic.duty = Result::Duty(uint32_t(topic.duty) % 3);
    if constexpr (requires { topic.end; }) topic = {topic.first % 4, topic.end % 8};
    if (!std::holds_alternative<Halo>(message.topic))
      resize_value(message, operation.small_result_bytes());
  }

  uint64_t raw_bytes(Seq seq, uint32_t piece) const {
    const Operation& operation = operations_.at(seq - 1).operation;
    LC_CHECK(piece < operation.piece_count());
    return operation.piece(piece).count * operation.element_bytes();
  }

  void send(NodeId to, Urgency urgency, Message&& message) override {
    LC_CHECK(to < kNodes && to != self_);
    LC_CHECK(!message.payload || urgency > Urgency::kControl);
    if (message.payload) unsent_.push_back(message.seq);
  }
  Payload input(Seq seq, uint32_t index, uint32_t piece) override {
    LC_CHECK(seq > ledger_.committed() && seq <= entered_ && index < kRanksOnANode);
    return block_of(raw_bytes(seq, piece));
  }
  void store_result(Seq seq, uint32_t piece, const Payload& payload) override {
    LC_CHECK(seq > ledger_.committed() && seq <= entered_);
    LC_CHECK(payload->bytes == raw_bytes(seq, piece));
  }
  void store_halo(Seq /*seq*/, Rank /*rank*/, uint32_t /*index*/, const Payload&,
                  uint64_t /*offset*/) override {
    LC_CHECK(!"no block is expected");
  }
  void committed(Seq seq) override {
    LC_CHECK(ledger_.result(seq).size() <= kSmallBytes && seq <= entered_);
  }
  std::vector<Rank> absent_ranks(Seq /*seq*/) override { return {}; }
  void complain(Complaint complaint) override {
    for (const Rank rank : complaint.blamed) LC_CHECK(rank < layout_.rank_count());
  }

  const Layout layout_ = make_layout();
  NodeId self_;
  Ledger ledger_{};
  CommStats stats_{};
  Participant participant_;
  std::vector<Local> operations_;
  Seq entered_ = 0;
  Time now_{0};
  std::optional<ReduceTask> job_;
  std::vector<Seq> unsent_;
};

void feed(ByteView input) {
  static const std::array kAlgorithms{Algorithm::kLatecomer, Algorithm::kLatecomer,
                                      baselines::kGrid,      baselines::kBinomial,
                                      baselines::kDoubling,  baselines::kHalving};
  WireReader reader(input);
  const auto [self, algorithm, waiting] = reader.get<std::array<uint8_t, 3>>();
  Node node(self % kNodes, kAlgorithms[algorithm % kAlgorithms.size()]);
  for (int i = waiting % 8; i < 8; ++i) node.enter_next();
  while (reader.ok()) node.handle(reader.get<Event>());
}

}  // namespace
}  // namespace lc::protocol

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  lc::protocol::feed(std::as_bytes(std::span(data, size)));
  return 0;
}
