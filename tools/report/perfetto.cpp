#include "report/perfetto.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ostream>

namespace lc::report {
namespace {

using nlohmann::json;
using record::Record;

// Perfetto wants no negative times, no process 0, and thread numbers that are unique in the trace.
// So processes are numbered first, the critical path being one of them, and then threads.
class Timeline {
 public:
  Timeline(std::ostream& out, const Record& record) : out_(out), record_(record) {
    for (const record::RankRow& rank : record.ranks) nodes_ = std::max(nodes_, rank.node + 1);
    const auto earliest = [&](const auto& rows, auto time) {
      for (const auto& row : rows) origin_us_ = std::min(origin_us_, row.*time);
    };
    earliest(record.arrivals, &record::ArrivalRow::arrival_us);
    earliest(record.messages, &record::MessageRow::sent_us);
    earliest(record.work, &record::WorkRow::start_us);
    earliest(record.links, &record::LinkRow::at_us);
  }

  void write() {
    out_ << R"({"displayTimeUnit":"ns","metadata":)" << record_.summary << R"(,"traceEvents":[)";
    add_path();
    add_names();
    add_ranks();
    add_messages();
    add_links();
    out_ << "\n]}\n";
  }

 private:
  static constexpr int64_t kPathProcess = 1;
  static int64_t process_of(NodeId node) { return kPathProcess + 1 + node; }
  int64_t thread_of(NodeId node, int64_t rank) const {
    return rank < 0 ? process_of(node) : process_of(nodes_) + rank;
  }

  void add(const json& event) { out_ << std::exchange(separator_, ",\n") << event; }

  void add_name(const char* kind, int64_t process, int64_t thread, const std::string& name) {
    add({{"ph", "M"},
         {"name", kind},
         {"pid", process},
         {"tid", thread},
         {"args", {{"name", name}}}});
  }

  // Unlike the slices of a thread, these may overlap in any way.
  void add_span(int64_t process, const std::string& name, double start_us, double end_us,
                json args) {
    json event = {{"ph", "b"},      {"cat", "latecomer"}, {"name", name},
                  {"pid", process}, {"id", ++spans_},     {"ts", start_us - origin_us_}};
    event["args"] = std::move(args);
    add(event);
    event.erase("args");
    event.update({{"ph", "e"}, {"ts", end_us - origin_us_}});
    add(event);
  }

  void add_slice(int64_t process, int64_t thread, const std::string& name, double start_us,
                 double end_us, json args) {
    add({{"ph", "X"},
         {"name", name},
         {"pid", process},
         {"tid", thread},
         {"ts", start_us - origin_us_},
         {"dur", end_us - start_us},
         {"args", std::move(args)}});
  }

  std::string labelled(const std::string& name) const {
    return record_.summary.value("modelled", false) ? name + " (modelled)" : name;
  }

  void add_path() {
    if (record_.path.empty()) return;
    add_name("process_name", kPathProcess, kPathProcess, labelled("critical path"));
    double start_us = record_.steps.at(record_.chosen_step).last_arrival_us;
    for (const record::PathRow& row : record_.path) {
      add_slice(kPathProcess, kPathProcess, row.stage, start_us, row.end_us, {{"node", row.node}});
      start_us = row.end_us;
    }
  }

  void add_names() {
    for (NodeId node = 0; node < nodes_; ++node) {
      const int64_t process = process_of(node);
      add_name("process_name", process, process, labelled(fmt::format("node {}", node)));
      add_name("thread_name", process, thread_of(node, -1), "engine");
    }
    for (Rank rank = 0; rank < record_.ranks.size(); ++rank) {
      const NodeId node = record_.ranks[rank].node;
      add_name("thread_name", process_of(node), thread_of(node, rank),
               fmt::format("rank {}", rank));
    }
  }

  void add_ranks() {
    for (Rank rank = 0; rank < record_.arrivals.size(); ++rank) {
      const auto [arrival_us, end_us] = record_.arrivals[rank];
      add_span(process_of(record_.ranks.at(rank).node), "rank in collectives", arrival_us, end_us,
               {{"rank", rank}});
    }
    for (const record::WorkRow& row : record_.work) {
      add_slice(process_of(row.node), thread_of(row.node, row.rank), row.what, row.start_us,
                row.end_us, {{"call", row.call}, {"part", row.part}, {"piece", row.piece}});
    }
  }

  void add_messages() {
    for (const record::MessageRow& row : record_.messages) {
      add_span(process_of(row.from), row.call + ' ' + row.topic, row.sent_us, row.received_us,
               {{"to", row.to},
                {"part", row.part},
                {"piece", row.piece},
                {"ranks", row.ranks},
                {"bytes", row.bytes},
                {"queued_us", row.queued_us}});
    }
  }

  void add_links() {
    for (const record::LinkRow& row : record_.links) {
      add({{"ph", "C"},
           {"name", "link"},
           {"pid", process_of(row.node)},
           {"ts", row.at_us - origin_us_},
           {"args",
            {{"queue_us", row.queue_us},
             {"burst_share", row.burst_share},
             {"backlog_bytes", row.backlog_bytes},
             {"window_bytes", row.window_bytes}}}});
    }
  }

  std::ostream& out_;
  const Record& record_;
  NodeId nodes_ = 0;
  double origin_us_ = HUGE_VAL;
  uint64_t spans_ = 0;
  const char* separator_ = "\n";
};

}  // namespace

void write_perfetto(std::ostream& out, const Record& record) { Timeline(out, record).write(); }

}  // namespace lc::report
