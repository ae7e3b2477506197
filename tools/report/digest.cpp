#include "report/digest.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>

namespace lc::report {
namespace {

using nlohmann::json;
using record::MessageRow;
using record::Record;

constexpr size_t kVectorTreesKept = 5;

double tenths(double us) { return std::round(us * 10) / 10; }

json step_times(const Record& record) {
  json times = json::array();
  double previous_us = 0;
  for (const record::StepRow& step : record.steps) {
    times.push_back(tenths(step.end_us - std::exchange(previous_us, step.end_us)));
  }
  return times;
}

json late_steps(const Record& record) {
  json rows = json::array();
  for (const record::StepRow& step : record.steps)
    rows.push_back({step.last_rank, tenths(step.last_arrival_us - step.median_arrival_us)});
  return rows;
}

json rank_rows(const Record& record) {
  json rows = json::array();
  for (const record::RankRow& rank : record.ranks) {
    rows.push_back({rank.node, rank.times_last, tenths(rank.total_late_us / record.steps.size()),
                    tenths(rank.worst_late_us)});
  }
  return rows;
}

json relieved_rows(const Record& record) {
  json rows = json::array();
  for (const record::RelievedRow& row : record.relieved)
    rows.push_back({row.node, row.reason, row.operations, tenths(row.slowdown)});
  return rows;
}

// Of the chosen step, and with times from its median arrival.
class StepDigest {
 public:
  explicit StepDigest(const Record& record)
      : record_(record),
        step_(record.steps.at(record.chosen_step)),
        late_node_(record.ranks.at(step_.last_rank).node) {}

  json to_json() const {
    return {{"number", record_.chosen_step},
            {"last_rank", step_.last_rank},
            {"late_node", late_node_},
            {"last_arrival_us", since(step_.last_arrival_us)},
            {"end_us", since(step_.end_us)},
            {"trees", trees()},
            {"links", links()}};
  }

 private:
  using Tree = std::vector<const MessageRow*>;

  double since(double us) const { return tenths(us - step_.median_arrival_us); }

  json tree_of(const std::string& name, const Tree& tree) const {
    json edges = json::array();
    for (const MessageRow* row : tree) {
      edges.push_back({row->topic, row->from, row->to, row->ranks, since(row->sent_us),
                       since(row->received_us)});
    }
    return {{"name", name}, {"edges", std::move(edges)}};
  }

  // The pieces range from the one that the late node had most to do with to the one it had least.
  json trees() const {
    Tree scalar;
    std::map<std::pair<uint32_t, uint32_t>, Tree> by_piece;
    for (const MessageRow& row : record_.messages) {
      if (row.call == "scalar") scalar.push_back(&row);
      if (row.call == "vector" &&
          (row.topic == "contribution" || row.topic.starts_with("result"))) {
        by_piece[{row.part, row.piece}].push_back(&row);
      }
    }
    std::multimap<ptrdiff_t, const Tree*, std::greater<>> by_involvement;
    for (const auto& [piece, tree] : by_piece) {
      const auto touches = [&](auto* row) {
        return row->from == late_node_ || row->to == late_node_;
      };
      by_involvement.emplace(std::ranges::count_if(tree, touches), &tree);
    }
    json trees = json::array();
    const size_t kept = std::min(by_piece.size(), kVectorTreesKept);
    for (size_t i = 0; i < kept; ++i) {
      const size_t place = i * (by_piece.size() - 1) / std::max<size_t>(kept - 1, 1);
      const Tree& tree = *std::next(by_involvement.begin(), place)->second;
      const std::string part = tree[0]->part == 0 ? "" : fmt::format(" of part {}", tree[0]->part);
      trees.push_back(tree_of(fmt::format("vector, piece {}{}", tree[0]->piece, part), tree));
    }
    if (!scalar.empty()) trees.push_back(tree_of("8-byte value", scalar));
    return trees;
  }

  json links() const {
    json rows = json::array();
    for (const record::LinkRow& link : record_.links) {
      rows.push_back({link.node, since(link.at_us), tenths(link.queue_us), link.burst_share,
                      link.backlog_bytes, link.window_bytes});
    }
    return rows;
  }

  const Record& record_;
  const record::StepRow& step_;
  const NodeId late_node_;
};

}  // namespace

json digest_of(const Record& record) {
  json digest = {{"summary", record.summary},
                 {"step_us", step_times(record)},
                 {"late_steps", late_steps(record)},
                 {"ranks", rank_rows(record)},
                 {"relieved", relieved_rows(record)}};
  // A run that failed may not have got that far.
  if (record.chosen_step < record.steps.size()) digest["step"] = StepDigest(record).to_json();
  return digest;
}

}  // namespace lc::report
