#pragma once

// A whole job of sums in one process: real scripts, players, ledgers and kernels, with vectors for
// buffers and a bag of messages for each node. A test decides who moves when.

#include <deque>
#include <map>
#include <mutex>
#include <set>

#include "script/layouts.hpp"
#include "script/player.hpp"

namespace lc::script {

class Job {
 public:
  struct Message {
    Head head;
    Bytes body;
  };

  Job(protocol::Layout layout, std::vector<protocol::Operation> operations, std::mt19937& random);
  ~Job();

  const protocol::Layout& layout() const { return layout_; }
  Seq last_seq() const { return operations_.size(); }
  protocol::Ledger& ledger(NodeId node);
  // In order. A test may give them another carrier before any rank enters.
  std::deque<Play>& plays(NodeId node);

  // Whether the rank has a further operation, and room for it in the window.
  bool may_enter(Rank rank) const;
  // Its player joins the plays, and so does `engine` unless it is null.
  void enter(Rank rank, Player& player, Player* engine = nullptr);
  // Notes that the rank has seen what is committed, and no longer needs its boards.
  void complete(Rank rank);
  bool has_completed_all(Rank rank) const;

  // Any of those that wait for the node. Thread-safe, as is `post`.
  std::optional<Message> take_message(NodeId node, size_t lot);
  void post(NodeId node, Message message);
  // The node's latest messages.
  void send_again(NodeId node);

  // Of the short results that the node has acknowledged and not committed, as the window counts.
  uint32_t unconfirmed_bytes(NodeId node);
  // The nodes that have stepped out, by operation.
  const std::map<Seq, std::set<NodeId>>& outs() const { return outs_; }
  std::vector<double> result(NodeId node, Seq seq) const;
  std::vector<double> reference(Seq seq) const;

 private:
  class Vectors;
  struct Node;

  protocol::Layout layout_;
  std::vector<protocol::Operation> operations_;
  std::vector<std::vector<std::vector<double>>> inputs_;  // By operation and rank.
  std::deque<std::atomic<Seq>> entered_;                  // These two are by rank.
  std::deque<std::atomic<Seq>> completed_;
  std::vector<std::unique_ptr<Node>> nodes_;
  std::mutex outs_mutex_;
  std::map<Seq, std::set<NodeId>> outs_;
};

}  // namespace lc::script
