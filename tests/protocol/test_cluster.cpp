#include "protocol/test_cluster.hpp"

#include "base/check.hpp"
#include "protocol/grid.hpp"

namespace lc::protocol {

namespace {

struct DataBlock : Block {
  Bytes data;
};

const Bytes& data_of(const Payload& payload) {
  return static_cast<const DataBlock&>(*payload).data;
}

Layout make_layout(const std::vector<uint32_t>& ranks_by_node) {
  std::vector<uint32_t> labels;
  for (NodeId node = 0; node < ranks_by_node.size(); ++node) {
    labels.insert(labels.end(), ranks_by_node[node], node);
  }
  return Layout(labels);
}

}  // namespace

Payload TestCluster::payload_of(Bytes bytes) {
  return std::make_shared<DataBlock>(DataBlock{{bytes.size()}, std::move(bytes)});
}

class TestCluster::Node : public Host {
 public:
  Node(TestCluster& cluster, NodeId self)
      : participant(cluster.layout_, self, ledger, *this, cluster.options_),
        cluster_(cluster),
        self_(self) {}

  void send(NodeId to, Urgency urgency, Message message) override {
    LC_CHECK(to != self_);
    cluster_.sent_.push_back({cluster_.now_, self_, to, urgency, message});
    if (urgency == Urgency::kExpress && cluster_.random_() % 2 == 0) return;
    const Time arrival = cluster_.now_ + cluster_.jitter();
    if (message.payload) {
      cluster_.at(arrival, self_,
                  [this, seq = message.seq] { participant.handle_sent(now(), seq); });
    }
    Bytes wire;
    encode(message, wire);
    cluster_.at(arrival, to, [this, to, wire, payload = message.payload] {
      Message received = decode(wire).value();
      received.payload = payload;
      cluster_.nodes_[to]->participant.handle_message(now(), self_, std::move(received));
    });
  }

  void store_result(Seq seq, uint32_t piece, const Payload& payload) override {
    const Operation& operation = operations.at(seq);
    results[seq].resize(operation.bytes());
    const size_t offset =
        (operation.piece(piece).first - operation.first) * operation.element_bytes();
    std::ranges::copy(data_of(payload), results[seq].begin() + offset);
  }

  void store_halo(Seq seq, Rank /*rank*/, uint32_t /*index*/, const Payload& payload) override {
    results[seq].insert(results[seq].end(), data_of(payload).begin(), data_of(payload).end());
  }

  void committed(Seq seq) override {
    results.try_emplace(seq, ledger.result(seq).begin(), ledger.result(seq).end());
  }

  std::vector<Rank> absent_ranks(Seq seq) override {
    const auto ranks = cluster_.layout_.ranks_on(self_);
    return operations.contains(seq) ? std::vector<Rank>{} : std::vector(ranks.begin(), ranks.end());
  }

  void complain(Complaint complaint) override { cluster_.complaints_.push_back(complaint); }

  void arrive(Seq seq, const std::vector<Bytes>& inputs) {
    const Operation operation = operations.at(seq);
    if (!is_scheduled(cluster_.options_.algorithm, operation)) {
      return participant.handle_arrival(now(), seq, fold(operation, 0, inputs));
    }
    participant.handle_arrival(now(), seq, {});
    const Layout& layout = cluster_.layout_;
    const PieceOrder order(operation, layout.node_count(), self_, cluster_.options_.algorithm);
    for (uint32_t position = 0; position < operation.piece_count(); ++position) {
      const uint32_t piece = order.piece_at(position);
      if (!operation.sources(piece, layout).contains(self_)) continue;
      const uint32_t ranks = layout.ranks_on(self_).size();
      participant.handle_local(
          now(), seq, piece,
          {payload_of(fold(operation, piece, inputs)), sum::Form::kPartial, ranks});
    }
  }

  // After every event.
  void settle() {
    for (const Priority priority : {Priority::kNeeded, Priority::kSpare}) {
      while (const std::optional<Job> job = participant.poll_job(priority)) {
        cluster_.at(now() + cluster_.jitter(), self_,
                    [this, job] { participant.handle_job_done(now(), *job, run(*job)); });
      }
    }
    const Time timeout = participant.poll_timeout();
    if (timeout >= alarm_) return;
    alarm_ = timeout;
    cluster_.at(timeout, self_, [this] {
      alarm_ = kNever;
      participant.handle_timeout(now());
    });
  }

  Ledger ledger{};
  Participant participant;
  std::map<Seq, Operation> operations;
  std::map<Seq, Bytes> results;

 private:
  Time now() const { return cluster_.now_; }

  Bytes combine(const Operation& operation, uint32_t piece, std::span<const sum::Operand> operands,
                sum::Form form) const {
    sum::Reduction reduction = operation.call.reduction();
    reduction.exact = !is_baseline(cluster_.options_.algorithm);
    const size_t count = operation.piece(piece).count;
    Bytes out(
        std::max(count * operation.element_bytes(),
                 sum::partial_capacity_bytes(reduction, count, cluster_.layout_.rank_count())));
    out.resize(sum::combine(reduction, count, operands, form, out).value());
    return out;
  }

  Bytes fold(const Operation& operation, uint32_t piece, const std::vector<Bytes>& inputs) const {
    const ElementRange range = operation.piece(piece);
    const size_t size = operation.element_bytes();
    std::vector<sum::Operand> operands;
    for (const Rank rank : cluster_.layout_.ranks_on(self_)) {
      operands.push_back({sum::Form::kRaw,
                          ByteView(inputs[rank]).subspan(range.first * size, range.count * size)});
    }
    return combine(operation, piece, operands, sum::Form::kPartial);
  }

  Payload run(const Job& job) const {
    std::vector<sum::Operand> operands;
    operands.reserve(job.addends.size());
    for (const Addend& addend : job.addends)
      operands.push_back({addend.form, data_of(addend.payload)});
    const sum::Form form = job.final ? sum::Form::kRaw : sum::Form::kPartial;
    return payload_of(combine(operations.at(job.seq), job.piece, operands, form));
  }

  TestCluster& cluster_;
  NodeId self_;
  Time alarm_ = kNever;
};

TestCluster::TestCluster(const std::vector<uint32_t>& ranks_by_node, uint64_t seed,
                         Participant::Options options)
    : layout_(make_layout(ranks_by_node)), options_(options), random_(seed) {
  for (NodeId node = 0; node < layout_.node_count(); ++node) {
    nodes_.push_back(std::make_unique<Node>(*this, node));
  }
}

TestCluster::~TestCluster() = default;

void TestCluster::issue(NodeId node, Seq seq, const Operation& operation,
                        const std::vector<Bytes>& inputs, Time entry, Time arrival) {
  Node& self = *nodes_[node];
  at(entry, node, [=, this, &self] {
    self.operations[seq] = operation;
    self.participant.handle_entry(now_, seq, operation);
  });
  at(arrival, node, [seq, &self, &inputs] { self.arrive(seq, inputs); });
}

void TestCluster::issue_halo(NodeId node, Seq seq, HaloLists lists, Time at_time) {
  Node& self = *nodes_[node];
  at(at_time, node, [this, node, seq, &self, lists = std::move(lists)] {
    self.operations[seq] = {{.kind = Kind::kHalo}};
    self.participant.handle_entry(now_, seq, self.operations[seq]);
    self.participant.handle_halo(now_, seq, layout_.ranks_on(node)[0], lists);
    self.participant.handle_arrival(now_, seq, {});
  });
}

void TestCluster::run(Time limit) {
  while (!events_.empty() && events_.begin()->first <= limit) {
    const auto event = events_.extract(events_.begin());
    now_ = event.key();
    event.mapped().second();
    nodes_[event.mapped().first]->settle();
  }
}

Seq TestCluster::committed(NodeId node) const { return nodes_[node]->ledger.committed(); }

const Bytes& TestCluster::result(NodeId node, Seq seq) const {
  return nodes_[node]->results.at(seq);
}

void TestCluster::at(Time when, NodeId node, std::function<void()> action) {
  events_.emplace(when, std::pair(node, std::move(action)));
}

Duration TestCluster::jitter() { return std::chrono::microseconds(1 + random_() % 40); }

}  // namespace lc::protocol
