#include "script/check.hpp"

#include <fmt/format.h>

#include <bitset>
#include <set>
#include <stdexcept>

#include "script/writer.hpp"

namespace lc::script {

namespace {

constexpr size_t kMostNodes = 1024;
using Nodes = std::bitset<kMostNodes>;

struct Fault : std::runtime_error {
  using std::runtime_error::runtime_error;
};

struct Known {
  bool done = false;
  Votes votes = 0;
  bool is_rounded = false;
  Nodes inputs;
};

class Checker {
 public:
  Checker(const protocol::Layout& layout, std::span<const Script> scripts,
          std::span<const NodeId> outs, const protocol::Operation* operation)
      : layout_(layout), scripts_(scripts), outs_(outs), operation_(operation) {
    for (const Script& script : scripts) {
      known_.emplace_back(script.rows().size());
      passed_.emplace_back(script.queue_count());
    }
  }

  void check() {
    while (play_what_is_ready()) {
    }
    for (NodeId node = 0; node < scripts_.size(); ++node) {
      for (RowId id = 0; id < known_[node].size(); ++id)
        require(known_[node][id].done || !is_in_force(node, id), node, id, "is never done");
      if (operation_ != nullptr) {
        check_results_of_sink(node);
      } else if (scripts_[node].topic() == Topic::kPieces && results_of(node) != results_of(0)) {
        throw Fault(fmt::format("node {} has other pieces than node 0", node));
      }
    }
  }

 private:
  static void require(bool holds, NodeId node, RowId id, std::string_view otherwise) {
    if (!holds) throw Fault(fmt::format("row {} of node {} {}", id, node, otherwise));
  }

  bool holds(NodeId node, Premise premise) const {
    if (premise.member == Premise::kNone) return true;
    const Row& notice = scripts_[node].rows()[premise.notice];
    const auto is_meant = [&](NodeId out) {
      const uint32_t member = out - notice.label.origin + 1;
      return premise.member == Premise::kAnyone ? member - 1 < notice.ranks
                                                : member == premise.member;
    };
    return std::ranges::any_of(outs_, is_meant) == premise.is_out;
  }
  bool holds(NodeId node, const Guard& guard) const {
    return holds(node, guard.own) && holds(node, guard.other);
  }
  bool is_out(NodeId node) const { return std::ranges::find(outs_, node) != outs_.end(); }
  bool is_in_force(NodeId node, RowId id) const {
    const Row& row = scripts_[node].rows()[id];
    if (row.action != Action::kNotice) return holds(node, row.guard);
    return holds(node, Premise{id, Premise::kAnyone, true}) &&
           !(is_out(node) && id == scripts_[node].summons());
  }

  std::set<uint16_t> results_of(NodeId node) const {
    std::set<uint16_t> pieces;
    for (RowId id = 0; id < known_[node].size(); ++id) {
      const Row& row = scripts_[node].rows()[id];
      if (row.yields_result() && known_[node][id].done)
        require(pieces.insert(row.label.piece).second, node, id, "writes a result again");
    }
    return pieces;
  }

  void check_results_of_sink(NodeId node) const {
    const std::set<uint16_t> results = results_of(node);
    for (uint32_t piece = 0; piece < operation_->piece_count(); ++piece) {
      if (operation_->sinks(piece, layout_).contains(node) && !results.contains(piece))
        throw Fault(fmt::format("node {} lacks piece {}", node, piece));
    }
  }

  Nodes sources_of(uint16_t piece) const {
    const auto [first, end] =
        operation_ != nullptr ? operation_->sources(piece, layout_) : layout_.all_nodes();
    return ~Nodes() >> (kMostNodes - (end - first)) << first;
  }

  bool play_what_is_ready() {
    bool any = false;
    for (NodeId node = 0; node < scripts_.size(); ++node) {
      const auto is_done = [&](RowId id) {
        return known_[node][id].done || !is_in_force(node, id);
      };
      for (size_t queue = 0; queue < scripts_[node].queue_count(); ++queue) {
        const std::span<const RowId> rows = scripts_[node].queue(queue);
        for (size_t& next = passed_[node][queue]; next < rows.size(); ++next, any = true) {
          if (!is_in_force(node, rows[next])) continue;
          if (!std::ranges::all_of(scripts_[node].rows()[rows[next]].needs, is_done)) break;
          finish(node, rows[next], make(node, rows[next]));
        }
      }
    }
    return any;
  }

  Known make(NodeId node, RowId id) const {
    const Row& row = scripts_[node].rows()[id];
    Known made = row.forwards() ? known_[node][row.needs.front()] : Known{};
    if (row.reads_inputs()) made.inputs.set(node);
    for (const RowId need : row.needs) {
      const Known& part = known_[node][need];
      made.votes |= part.votes;
      if (!row.reduces() || !part.done) continue;
      require((made.inputs & part.inputs).none(), node, id, "counts an input twice");
      require(!part.is_rounded, node, id, "sums what has been rounded");
      require(scripts_[node].rows()[need].label.piece == row.label.piece, node, id, "mixes pieces");
      made.inputs |= part.inputs;
    }
    made.is_rounded |= row.action == Action::kRound;
    const auto witnesses = layout_.witnesses();
    if (row.action == Action::kVote)
      made.votes |= 1U << (std::ranges::find(witnesses, node) - witnesses.begin());
    return made;
  }

  void finish(NodeId node, RowId id, const Known& made) {
    const Row& row = scripts_[node].rows()[id];
    if (row.yields_result() || row.action == Action::kVote || row.action == Action::kCommit) {
      require(made.is_rounded && made.inputs == sources_of(row.label.piece), node, id,
              "lacks the result");
    }
    require(made.votes == row.votes, node, id, "is wrong about its votes");
    require(row.action != Action::kCommit || made.votes == all_votes(layout_), node, id,
            "lets a quorum miss a success");
    known_[node][id] = made;
    known_[node][id].done = true;
    if (row.action == Action::kDecide && !is_out(node)) return;
    for (size_t index = 0; index < row.sends.size(); ++index) {
      if (!row.send_guards.empty() && !holds(node, row.send_guards[index])) continue;
      const Send& send = row.sends[index];
      const std::optional<RowId> there = scripts_[send.to].find_message(row.label);
      require(there.has_value(), node, id, "sends what nobody expects");
      const Row& expected = scripts_[send.to].rows()[*there];
      require(!known_[send.to][*there].done, node, id, "sends what has come before");
      require(is_in_force(send.to, *there), node, id, "sends what is not needed");
      const bool is_its_sender =
          node - expected.from < expected.senders || std::ranges::count(expected.or_from, node) > 0;
      const bool fits =
          expected.is_spare() ? row.ranks <= expected.ranks : row.ranks == expected.ranks;
      require(is_its_sender && fits, node, id, "sends something other than is expected");
      finish(send.to, *there, made);
    }
  }

  const protocol::Layout& layout_;
  std::span<const Script> scripts_;
  std::span<const NodeId> outs_;
  const protocol::Operation* operation_;
  std::vector<std::vector<Known>> known_;    // By node and row.
  std::vector<std::vector<size_t>> passed_;  // By node and queue.
};

std::string fault_of(Checker checker) {
  try {
    checker.check();
  } catch (const Fault& fault) {
    return fault.what();
  }
  return "";
}

}  // namespace

std::string find_fault(const protocol::Layout& layout, std::span<const Script> scripts,
                       std::span<const NodeId> outs) {
  return fault_of({layout, scripts, outs, nullptr});
}

std::string find_fault(const protocol::Layout& layout, std::span<const Script> scripts,
                       const protocol::Operation& operation) {
  return fault_of({layout, scripts, {}, &operation});
}

}  // namespace lc::script
