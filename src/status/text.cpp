#include "status/text.hpp"

#include <fmt/format.h>

#include "status/advice.hpp"

namespace lc::status {

namespace {

using namespace std::chrono_literals;

constexpr CommId kWorld = 1;
constexpr size_t kMostCommunicators = 8;
constexpr size_t kMostRows = 5;

std::string show(Duration time) {
  const double seconds = std::chrono::duration<double>(time).count();
  if (time < 1ms) return fmt::format("{:.0f} us", seconds * 1e6);
  if (time < 1s) return fmt::format("{:.1f} ms", seconds * 1e3);
  return time < 1h ? fmt::format("{:.2f} s", seconds) : fmt::format("{:.1f} h", seconds / 3600);
}

std::string show_bytes(uint64_t bytes) {
  if (bytes < kKiB) return fmt::format("{} B", bytes);
  return bytes < kMiB ? fmt::format("{:.4g} KiB", 1.0 * bytes / kKiB)
                      : fmt::format("{:.3g} MiB", 1.0 * bytes / kMiB);
}

std::string count_of(uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string name(const Who& who) {
  const std::string in_job =
      who.job_rank == who.rank ? "" : fmt::format(" ({} in the job)", who.job_rank);
  return fmt::format("rank {}{} on {}", who.rank, in_job, who.host);
}

std::string name(const RankScore& row) { return name(row.who); }
std::string name(const HostScore& row) { return fmt::format("{} (node {})", row.host, row.node); }

std::string describe_wait(const Wait& wait) {
  std::string text = fmt::format("  Now: in {} for {}", wait.call, show(wait.so_far));
  if (wait.absent.empty()) {
    return text +
           (wait.complete ? ", which every rank has entered\n" : ", waiting for other machines\n");
  }
  text += fmt::format(", waiting for {}{}\n", wait.complete ? "" : "at least ",
                      count_of(wait.absent.size(), "rank"));
  for (const Who& who : std::span(wait.absent).first(std::min(wait.absent.size(), 2 * kMostRows)))
    text += fmt::format("    {}{}{}\n", name(who), who.pid ? fmt::format(", pid {}", who.pid) : "",
                        who.waits_in_mpi ? ", which is itself waiting in MPI" : "");
  return text;
}

std::string describe_present(const CommReport& report) {
  if (report.wait) return describe_wait(*report.wait);
  return fmt::format("  Now: no rank here is in a collective; the last was entered {} ago\n",
                     show(report.since_last_entry));
}

std::string share_of(Duration time, const CommReport& report) {
  return fmt::format("{:.1f}%", 100.0 * time.count() / std::max(report.age, 1ns).count());
}

// `costs_in` is null unless the totals are time that the job has lost.
template <typename Scored>
std::string table(std::string_view title, const std::vector<Scored>& rows,
                  const CommReport* costs_in) {
  constexpr std::string_view kLine = "  {:<40} {:>9} {:>9} {:>9} {:>9} {:>6}";
  const auto line = [&](const auto&... cells) {
    const std::string text = fmt::format(fmt::runtime(kLine), cells...);
    return text.substr(0, text.find_last_not_of(' ') + 1) + "\n";
  };
  if (rows.empty()) return "";
  std::string text =
      line(title, "times", "mean", "worst", costs_in ? "cost" : "", costs_in ? "share" : "");
  for (const Scored& row : std::span(rows).first(std::min(rows.size(), kMostRows))) {
    const protocol::Score& score = row.score;
    text += line("  " + name(row), score.times, show(Duration(score.total.count() / score.times)),
                 show(score.worst), costs_in ? show(score.total) : "",
                 costs_in ? share_of(score.total, *costs_in) : "");
  }
  return text;
}

std::string describe_choice(const protocol::CommStats::Choice& choice) {
  const std::string route =
      choice.row_nodes == 0 ? "a butterfly" : fmt::format("rows of {} nodes", choice.row_nodes);
  std::string text = fmt::format("  Plan for allreduces of {}: pieces of {}, {}, after {}\n",
                                 show_bytes(choice.bytes), show_bytes(choice.piece_bytes), route,
                                 count_of(choice.operations, "operation"));
  if (choice.conditions.exposed > Duration::zero()) {
    text += fmt::format("    chosen for calls that end {} after the last arrival{}\n",
                        show(choice.conditions.exposed),
                        choice.conditions.one_node_late ? ", with one node late" : "");
  }
  if (choice.with_straggler > 0) {
    text += fmt::format("    node {} {} the root, for being last so regularly: {} in all\n",
                        choice.straggler, choice.straggler_in_use ? "is" : "was",
                        count_of(choice.with_straggler, "operation"));
  }
  return text;
}

std::string describe_relieved(std::span<const RelievedHost> hosts) {
  std::string text = hosts.empty() ? "" : "  Relieved of work, which other nodes did instead\n";
  for (const RelievedHost& row : hosts.first(std::min(hosts.size(), kMostRows))) {
    // All that is known of a slow link is that the time was not spent on sums.
    const bool is_link = row.cause == protocol::Observation::Relieved::Cause::kSlowLink;
    text += fmt::format("    {} (node {}): {}{}, in {}", row.host, row.node, row.reason(),
                        is_link ? ", or cores too busy to serve it" : "",
                        count_of(row.operations, "operation"));
    if (row.slowdown > 0)
      text += fmt::format("; took {:.1f} times as long as the others", row.slowdown);
    text += '\n';
  }
  return text;
}

std::string describe_network(const CommReport& report) {
  std::string text = table("Longest queue, on the link into", report.queues, nullptr);
  if (report.queues.empty()) text = "  No link has queued.\n";
  for (const DamagedLink& link : report.damaged_links) {
    text += fmt::format("  Damaged frames from {} (node {}) to {} (node {}): sent again in {}\n",
                        link.from_host, link.from_node, link.to_host, link.to_node,
                        count_of(link.operations, "operation"));
  }
  text += describe_relieved(report.relieved);
  for (const auto& choice : report.choices) text += describe_choice(choice);
  if (report.late_threshold == 0s) return text;
  return text +
         fmt::format("  Late threshold: a node counts as late after {}, the measured round trip\n",
                     show(report.late_threshold));
}

std::string describe(const CommReport& report, Occasion occasion) {
  std::string text = fmt::format(
      "{}: {} on {}, {} in {}{}\n",
      report.comm == kWorld ? "World" : fmt::format("Communicator {:016x}", report.comm),
      count_of(report.ranks, "rank"), count_of(report.nodes, "node"),
      count_of(report.operations, "operation"), show(report.age), report.failed ? ", FAILED" : "");
  if (occasion == Occasion::kRunning) text += describe_present(report);
  text += fmt::format("  The first rank to arrive has waited {} for the last: {} of the time\n",
                      show(report.waited), share_of(report.waited, report));
  text += table("Late, after all other ranks", report.late_ranks, &report);
  text += table("Late, after all other hosts", report.late_hosts, &report);
  if (report.nodes > 1) text += describe_network(report);
  return occasion == Occasion::kExit ? text + advise(report) : text;
}

}  // namespace

void keep_busiest(std::vector<CommReport>& reports) {
  std::ranges::stable_sort(reports, std::greater(), &CommReport::operations);
  if (reports.size() > kMostCommunicators) reports.resize(kMostCommunicators);
}

std::string to_text(std::vector<CommReport> reports, Occasion occasion) {
  const std::string ranks = count_of(reports.front().job_ranks, "rank");
  std::string text = occasion == Occasion::kExit
                         ? fmt::format("latecomer: summary of a job of {}\n", ranks)
                         : fmt::format("Job of {}, with pid {} here\n", ranks, reports.front().pid);
  const size_t all = reports.size();
  // One that is stuck is never left out.
  const auto stuck = std::ranges::stable_partition(reports, [&](auto& some) {
    return occasion == Occasion::kExit || !some.wait || some.wait->so_far < 1s;
  });
  std::vector<CommReport> shown(stuck.begin(), stuck.end());
  reports.erase(stuck.begin(), stuck.end());
  keep_busiest(reports);
  shown.insert(shown.end(), reports.begin(), reports.end());
  for (const CommReport& report : shown) text += describe(report, occasion);
  if (shown.size() < all)
    text += fmt::format("And {} more, with fewer operations.\n", all - shown.size());
  return text;
}

}  // namespace lc::status
