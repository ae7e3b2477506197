#include "script/job.hpp"

#include <gtest/gtest.h>

#include "base/check.hpp"
#include "base/hash.hpp"
#include "script/agreement_script.hpp"
#include "script/grid_script.hpp"
#include "support/oracle.hpp"

namespace lc::script {

using protocol::Operation;

// One play's buffers, for all players of a node. An outcome's place is the number of its row.
class Job::Vectors final : public Buffers {
 public:
  Vectors(const Job& job, NodeId node, Seq seq, const Script& script, const Play* pieces)
      : job_(job),
        node_(node),
        seq_(seq),
        operation_(job.operations_[seq - 1]),
        is_empty_(script.topic() == Topic::kAgreement && operation_.is_bulk()),
        pieces_(pieces),
        rooms_(script.rows().size()),
        result_(operation_.count) {}

  const std::vector<double>& result() const { return result_; }

  bool has_inputs(const Row& /*row*/) override {
    const auto has_entered = [&](Rank rank) { return job_.entered_[rank] >= seq_; };
    return std::ranges::all_of(job_.layout_.ranks_on(node_), has_entered) &&
           (pieces_ == nullptr || pieces_->board.is_done(pieces_->script->last_row()));
  }

  // A node whose ranks are all there lags for a random while, as if its link were slow.
  bool lags() override {
    const auto has_entered = [&](Rank rank) { return job_.entered_[rank] >= seq_; };
    return !std::ranges::all_of(job_.layout_.ranks_on(node_), has_entered) ||
           looks_++ < mix(node_, seq_) % 4 * 40;
  }

  std::optional<Outcome> reduce(RowId id, const Row& row,
                                std::span<const Outcome> addends) override {
    if (is_empty_) return Outcome{{}, id};
    const protocol::ElementRange range = operation_.piece(row.label.piece);
    std::vector<sum::Operand> operands;
    for (const Outcome& addend : addends)
      operands.push_back({addend.content.form, bytes_of(addend)});
    for (const Rank rank : job_.layout_.ranks_on(node_)) {
      const auto input = std::span(job_.inputs_[seq_ - 1][rank]).subspan(range.first, range.count);
      if (row.reads_inputs()) operands.push_back({sum::Form::kRaw, std::as_bytes(input)});
    }
    const sum::Form form = row.action == Action::kRound ? sum::Form::kRaw : sum::Form::kPartial;
    rooms_[id].resize(sum::partial_capacity_bytes({}, range.count, row.ranks));
    const uint32_t bytes = sum::combine({}, range.count, operands, form, rooms_[id]).value();
    return Outcome{{bytes, form}, id};
  }

  std::optional<uint64_t> place_for(RowId id, const Row& /*row*/, const Content& content) override {
    if (content.bytes > kMiB) return std::nullopt;
    rooms_[id].resize(content.bytes);
    return id;
  }
  std::span<std::byte> bytes_of(const Outcome& outcome) override {
    return std::span(rooms_[outcome.place]).first(outcome.content.bytes);
  }

  void keep(const Row& row, const Outcome& outcome) override {
    if (is_empty_ || !operation_.is_bulk()) return;
    const auto place = std::span(result_).subspan(operation_.piece(row.label.piece).first);
    copy_bytes(bytes_of(outcome), std::as_writable_bytes(place).data());
  }
  std::optional<ByteView> decide(const Row& row, const Outcome& outcome) override {
    if (!is_empty_ && row.action == Action::kCommit)
      copy_bytes(bytes_of(outcome), std::as_writable_bytes(std::span(result_)).data());
    return bytes_of(outcome);
  }

 private:
  const Job& job_;
  NodeId node_;
  Seq seq_;
  const Operation& operation_;
  bool is_empty_;
  const Play* pieces_;
  std::atomic<uint32_t> looks_ = 0;
  std::vector<Bytes> rooms_;
  std::vector<double> result_;
};

struct Job::Node final : Carrier {
  static constexpr size_t kLines = 512;

  Node(Job& its_job, NodeId its_node) : job(its_job), node(its_node) {
    for (Seq seq = 1; seq <= job.last_seq(); ++seq) {
      const Operation& operation = job.operations_[seq - 1];
      const auto add = [&](const auto& script, size_t board, const Play* pieces) {
        Vectors& buffers = vectors.emplace_back(job, node, seq, *script, pieces);
        const auto own = std::span(lines).subspan(board * kLines, kLines);
        return &plays.emplace_back(Play{1, seq, operation, script, {own, seq}, &buffers, this});
      };
      const Play* pieces = nullptr;
      if (operation.is_bulk()) {
        pieces = add(std::make_shared<const Script>(grid_script(job.layout_, node, operation)),
                     kAgreementsKept + seq % protocol::kWindow, nullptr);
      }
      add(std::make_shared<const Script>(agreement_script(job.layout_, node, operation.plan)),
          seq % kAgreementsKept, pieces);
    }
  }

  void send(const Head& head, const Body& body, std::span<const Send> sends) override {
    const Script& script = *std::ranges::find(plays, head.seq, &Play::seq)->script;
    if (script.decision() && sends.data() == script.rows()[*script.decision()].sends.data()) {
      const std::lock_guard lock(job.outs_mutex_);
      job.outs_[head.seq].insert(node);
    }
    for (const Send& each : sends)
      job.post(each.to, {head, {body.bytes.begin(), body.bytes.end()}});
  }

  Job& job;
  NodeId node;
  std::unique_ptr<protocol::Ledger> ledger = std::make_unique<protocol::Ledger>();
  std::vector<Board::Line> lines{(kAgreementsKept + protocol::kWindow) * kLines};
  std::deque<Vectors> vectors;  // These two run in step.
  std::deque<Play> plays;
  std::mutex mutex;
  std::vector<Message> bag;
};

Job::Job(protocol::Layout layout, std::vector<Operation> operations, std::mt19937& random)
    : layout_(std::move(layout)),
      operations_(std::move(operations)),
      entered_(layout_.rank_count()),
      completed_(layout_.rank_count()) {
  std::normal_distribution<double> normal;
  for (const Operation& operation : operations_) {
    for (std::vector<double>& input : inputs_.emplace_back(layout_.rank_count())) {
      for (uint32_t i = 0; i < operation.count; ++i)
        input.push_back(std::ldexp(normal(random), static_cast<int>(random() % 60)));
    }
  }
  for (NodeId node = 0; node < layout_.node_count(); ++node)
    nodes_.push_back(std::make_unique<Node>(*this, node));
}

Job::~Job() = default;

protocol::Ledger& Job::ledger(NodeId node) { return *nodes_[node]->ledger; }

std::deque<Play>& Job::plays(NodeId node) { return nodes_[node]->plays; }

bool Job::may_enter(Rank rank) const {
  const Seq next = entered_[rank] + 1;
  return next <= last_seq() &&
         std::ranges::all_of(layout_.ranks_on(layout_.node_of(rank)), [&](Rank other) {
           return next <= completed_[other] + protocol::kWindow;
         });
}

void Job::enter(Rank rank, Player& player, Player* engine) {
  const Seq seq = entered_[rank] + 1;
  for (const Play& play : nodes_[layout_.node_of(rank)]->plays) {
    if (play.seq != seq) continue;
    player.join(play);
    if (engine != nullptr) engine->join(play);
  }
  entered_[rank] = seq;
}

void Job::complete(Rank rank) {
  const Node& node = *nodes_[layout_.node_of(rank)];
  const Seq committed = node.ledger->committed();
  for (Seq seq = completed_[rank] + 1; seq <= committed; ++seq) {
    if (operations_[seq - 1].is_bulk()) continue;
    const std::vector<double> made = result(layout_.node_of(rank), seq);
    EXPECT_TRUE(std::ranges::equal(node.ledger->result(seq), std::as_bytes(std::span(made))));
  }
  completed_[rank] = committed;
}

bool Job::has_completed_all(Rank rank) const { return completed_[rank] == last_seq(); }

std::optional<Job::Message> Job::take_message(NodeId node, size_t lot) {
  const std::lock_guard lock(nodes_[node]->mutex);
  std::vector<Message>& bag = nodes_[node]->bag;
  if (bag.empty()) return std::nullopt;
  std::swap(bag[lot % bag.size()], bag.back());
  Message message = std::move(bag.back());
  bag.pop_back();
  return message;
}

void Job::post(NodeId node, Message message) {
  const std::lock_guard lock(nodes_[node]->mutex);
  nodes_[node]->bag.push_back(std::move(message));
}

void Job::send_again(NodeId node) {
  for (const Play& play : nodes_[node]->plays) script::send_again(play, *nodes_[node]);
}

uint32_t Job::unconfirmed_bytes(NodeId node) {
  uint32_t bytes = 0;
  for (Seq seq = ledger(node).committed(); seq < ledger(node).promises().acked; ++seq)
    bytes += protocol::window_share(operations_[seq].small_result_bytes());
  return bytes;
}

std::vector<double> Job::result(NodeId node, Seq seq) const {
  const std::deque<Play>& plays = nodes_[node]->plays;
  return nodes_[node]->vectors[std::ranges::find(plays, seq, &Play::seq) - plays.begin()].result();
}

std::vector<double> Job::reference(Seq seq) const { return test::exact_sum(inputs_[seq - 1]); }

}  // namespace lc::script
