#pragma once

// What a builder writes a script with. It adds up the ranks and votes of each row, and asserts what
// one node can know: that a result counts all ranks, and that a commit has every witness's vote.
// tests/script/check.hpp checks the scripts of all nodes together.
//
// A player may look no further than the first free row of a queue. So write the rows stage by
// stage, in an order of stages that is the same on all nodes.

#include "script/script.hpp"

namespace lc::script {

// What a commit needs. Every quorum has a witness, and recovery takes any frozen witness's last
// vote as the limit of what can have succeeded.
Votes all_votes(const protocol::Layout& layout);

class Writer {
 public:
  // What a message stands for.
  struct Expected {
    NodeId from;
    NodeId origin;
    uint32_t ranks = 0;
    Votes votes = 0;
    uint16_t senders = 1;  // These two as in a Row.
    InplaceVector<NodeId, 2> or_from{};
  };
  // The rest of a label.
  struct Step {
    uint8_t stage;
    uint16_t piece = 0;
    std::optional<NodeId> origin{};  // Of a row that is no message, if that is not this node.
  };

  Writer(const protocol::Layout& layout, NodeId self, Topic topic)
      : layout_(layout), self_(self), topic_(topic) {}

  RowId expect(Action action, Step step, const Expected& message, Guard guard = {});
  // Any other row.
  RowId add(Action action, Step step, std::vector<RowId> needs, QueueId queue = kCommonQueue,
            Guard guard = {});
  // A row that reads the inputs, and speaks for further ranks, which give nothing to its piece.
  RowId give(Action action, Step step, QueueId queue, uint32_t ranks);
  // It follows the notices, and `summons` is one of those. The node is `member` of its row.
  RowId add_decision(Step step, uint16_t member, RowId summons);
  void count_as_sign(RowId take) { signs_.push_back(take); }
  // A kPass under the label of `row`.
  RowId pass(RowId row, QueueId queue);
  // The last row of an agreement.
  void commit(Step step, std::vector<RowId> needs, uint8_t hops);
  // In the order of these calls.
  void send(RowId row, NodeId to, Urgency urgency, Guard guard = {});
  size_t size() const { return drafts_.size(); }
  const Row& row(RowId id) const { return drafts_[id].row; }
  // The rows that no other needs so far. The last row must need them.
  std::vector<RowId> loose_ends() const;

  Script finish() &&;

 private:
  struct Draft {
    Row row;
    std::vector<RowId> needs;
    std::vector<RowId> followers;
    std::vector<Send> sends;
    std::vector<Guard> send_guards;
  };

  Label label_of(NodeId origin, Step step) const {
    return {origin, step.piece, step.stage, topic_};
  }
  uint32_t count_ranks(const Row& row) const;
  void check_agreement() const;
  static void index_messages(Script& script);

  const protocol::Layout& layout_;
  NodeId self_;
  Topic topic_;
  std::vector<Draft> drafts_;
  std::optional<RowId> summons_;
  std::vector<RowId> signs_;
};

}  // namespace lc::script
