#include "bench/path_events.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <map>

#include "base/clock.hpp"
#include "base/settings.hpp"
#include "workload/csv_reader.hpp"

namespace lc::bench {
namespace {

using workload::CsvReader;
using workload::to_us;

constexpr std::string_view kHeader = "time_ns,comm,seq,what,piece,peer,ranks,bytes";
enum Column : uint8_t { kTime, kComm, kSeq, kWhat, kPiece, kPeer, kRanks, kBytes };

constexpr std::string_view kSent = "sent_";
constexpr std::string_view kReceived = "received_";

// The library is still writing, so whatever comes after `until` may end in half a row.
template <typename Visit>
void for_each_row(const std::string& path, Time until, const Visit& visit) {
  for (CsvReader csv(path, kHeader, CsvReader::Source::kRecording); csv.next();) {
    const Time at(static_cast<int64_t>(csv.number(kTime, 0x1p62)));
    if (at > until) return;
    visit(csv, at, csv.text(kComm) + ':' + csv.text(kSeq));
  }
}

// A step enters its halo, its scalar and the parts of its vector in that order.
std::pair<std::string, uint32_t> call_and_part(const workload::Workload& workload,
                                               uint32_t operation) {
  const uint32_t scalar = workload.halo_bytes > 0 ? 1 : 0;
  if (operation > scalar) return {"vector", operation - scalar - 1};
  return {operation == scalar ? "scalar" : "halo", 0};
}

// Messages that look alike are taken to arrive in the order in which they were sent.
void add_messages(record::Record& record, const workload::Workload& workload,
                  std::span<const PathEvent> events) {
  using Likeness = std::tuple<NodeId, NodeId, uint32_t, uint32_t, std::string_view>;
  std::map<Likeness, std::deque<Time>> receipts;
  for (const PathEvent& event : events) {
    const std::string_view what = event.what.data();
    if (!what.starts_with(kReceived)) continue;
    receipts[{event.peer, event.node, event.operation, event.piece, what.substr(kReceived.size())}]
        .push_back(event.at);
  }
  for (const PathEvent& event : events) {
    const std::string_view what = event.what.data();
    if (!what.starts_with(kSent)) continue;
    const std::string_view topic = what.substr(kSent.size());
    auto& times = receipts[{event.node, event.peer, event.operation, event.piece, topic}];
    if (times.empty()) continue;
    const auto [call, part] = call_and_part(workload, event.operation);
    // Two machines' clocks are aligned only as well as a barrier can.
    record.messages.push_back({call, part, std::string(topic), event.node, event.peer, event.piece,
                               event.ranks, event.bytes, to_us(event.at),
                               to_us(std::max(event.at, times.front())), 0});
    times.pop_front();
  }
}

// The file says when a sum ended, but not when it began.
void add_work(record::Record& record, const workload::Workload& workload,
              std::span<const PathEvent> events) {
  static const std::map<std::string_view, std::string> names = {{"entered", "post"},
                                                                {"fold_early", "fold_early"},
                                                                {"fold_final", "fold_final"},
                                                                {"combined", "sum"},
                                                                {"unpacked", "sum"}};
  for (const PathEvent& event : events) {
    const auto name = names.find(event.what.data());
    if (name == names.end()) continue;
    const auto [call, part] = call_and_part(workload, event.operation);
    const int64_t rank = name->second == "sum" ? -1 : int64_t{event.rank};
    record.work.push_back({call, part, name->second, event.node, rank, event.piece, to_us(event.at),
                           to_us(event.at)});
  }
}

}  // namespace

std::vector<PathEvent> read_path_events(Collectives& job, Time begin, Time end) {
  const Rank rank = job.rank();
  const NodeId node = job.node();
  const Time flushed_at = monotonic_now();
  job.flush_paths();
  const std::string directory = read_settings().paths_dir;
  const std::string path = fmt::format("{}/paths-{}.csv", directory, rank);
  if (directory.empty() || !std::filesystem::exists(path)) return {};

  std::map<std::string, uint32_t> operations;
  for_each_row(path, flushed_at, [&](const CsvReader& csv, Time at, const std::string& operation) {
    if (csv.text(kWhat) != "entered" || at < begin || at > end) return;
    operations.emplace(operation, operations.size());
  });
  std::vector<PathEvent> events;
  for_each_row(path, flushed_at, [&](const CsvReader& csv, Time at, const std::string& operation) {
    const auto found = operations.find(operation);
    if (found == operations.end()) return;
    const NodeId peer = csv.text(kPeer) == "-1" ? node : csv.index(kPeer, UINT32_MAX);
    PathEvent& event = events.emplace_back(
        PathEvent{at, rank, node, peer, found->second, csv.index(kPiece, UINT32_MAX),
                  csv.index(kRanks, UINT32_MAX),
                  static_cast<uint64_t>(csv.number(kBytes, workload::kMaxBytes))});
    csv.text(kWhat).copy(event.what.data(), event.what.size() - 1);
  });
  return events;
}

void add_path_events(record::Record& record, const workload::Workload& workload,
                     std::vector<PathEvent> events) {
  std::ranges::stable_sort(events, {}, &PathEvent::at);
  add_messages(record, workload, events);
  add_work(record, workload, events);
}

}  // namespace lc::bench
