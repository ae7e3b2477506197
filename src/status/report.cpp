#include "status/report.hpp"

#include <set>

namespace lc::status {

namespace {

using protocol::HeavyHitters;

Who who_is(Rank rank, std::span<const NodeView> views) {
  const Directory& directory = views.front().directory();
  const Directory::Member& member = directory.members[rank];
  Who who{rank, member.job_rank, directory.hosts[member.node]};
  for (const NodeView& view : views) {
    const auto& locals = view.directory().locals;
    const auto local = std::ranges::find(locals, rank, &Directory::Local::rank);
    if (local != locals.end()) who.pid = local->pid;
  }
  return who;
}

template <typename Scored>
void put_largest_first(std::vector<Scored>& list) {
  std::erase_if(list, [](const Scored& row) { return row.score.times == 0; });
  std::ranges::sort(list, std::greater(), [](const Scored& row) { return row.score.total; });
}

std::vector<HostScore> by_host(const HeavyHitters& table, const Directory& directory) {
  std::vector<HostScore> list;
  for (const HeavyHitters::Row& row : table.rows()) {
    if (row.key < directory.hosts.size())
      list.push_back({static_cast<NodeId>(row.key), directory.hosts[row.key], row.score});
  }
  put_largest_first(list);
  return list;
}

std::vector<DamagedLink> by_link(const HeavyHitters& table, const Directory& directory) {
  const std::vector<std::string>& hosts = directory.hosts;
  std::vector<DamagedLink> list;
  for (const HeavyHitters::Row& row : table.rows()) {
    const auto from = static_cast<NodeId>(row.key >> 32);
    const auto to = static_cast<NodeId>(row.key);
    if (row.score.times > 0 && std::max(from, to) < hosts.size())
      list.push_back({from, hosts[from], to, hosts[to], row.score.times});
  }
  std::ranges::sort(list, std::greater(), &DamagedLink::operations);
  return list;
}

void add_stats(CommReport& report, std::span<const NodeView> views) {
  const protocol::CommStats stats = views.front().stats();
  report.waited = stats.waited;
  report.late_threshold = stats.late_threshold;
  for (const HeavyHitters::Row& row : stats.late_ranks.rows()) {
    if (row.key < report.ranks) report.late_ranks.push_back({who_is(row.key, views), row.score});
  }
  report.late_hosts = by_host(stats.late_nodes, views.front().directory());
  report.queues = by_host(stats.queues, views.front().directory());
  report.damaged_links = by_link(stats.damaged_links, views.front().directory());
  for (const protocol::RelievedNode& row : stats.relieved_nodes()) {
    if (row.node < report.nodes)
      report.relieved.push_back({row, views.front().directory().hosts[row.node]});
  }
  std::ranges::copy_if(stats.choices, std::back_inserter(report.choices),
                       [](const auto& choice) { return choice.operations > 0; });
}

void add_late_counts(CommReport& report, std::span<const NodeView> views) {
  const std::vector<shm::LateCount> counts = views.front().late_counts();
  for (size_t index = 0; index < counts.size(); ++index) {
    const Rank rank = views.front().directory().locals[index].rank;
    report.waited += counts[index].waited;
    report.late_ranks.push_back({who_is(rank, views), counts[index].cost});
  }
}

// This machine's own ranks are seen as they are now, and the others as of the latest status query.
void add_absent_elsewhere(Wait& wait, const protocol::AbsentRanks& found,
                          std::span<const NodeView> views) {
  wait.complete |= found.count < found.ranks.size();
  wait.so_far = std::max(wait.so_far, found.round * protocol::kStatusQueryPeriod);
  for (const Rank rank :
       std::span(found.ranks).first(std::min<size_t>(found.count, found.ranks.size()))) {
    if (rank >= views.front().directory().members.size()) continue;
    if (Who who = who_is(rank, views); who.pid == 0) wait.absent.push_back(std::move(who));
  }
}

std::optional<Wait> find_wait(std::span<const NodeView> views, Seq seq, Time now) {
  Time first = kNever;
  Wait wait{.call = "a collective on other machines",
            .complete = views.size() == views.front().directory().hosts.size()};
  for (const NodeView& view : views) {
    const NodeView::Attendance attendance = view.attendance(seq);
    if (attendance.first < first) wait.call = describe(attendance.call);
    first = std::min(first, attendance.first);
    for (const Directory::Local& local : attendance.absent)
      wait.absent.push_back(who_is(local.rank, views));
  }
  wait.so_far = now - std::min(now, first);
  const protocol::AbsentRanks found = views.front().stats().absentees;
  if (found.seq == seq) {
    add_absent_elsewhere(wait, found, views);
  } else if (first == kNever) {
    return std::nullopt;
  }
  std::ranges::sort(wait.absent, {}, &Who::rank);
  return wait;
}

// A rank that itself waits is hardly the cause, so it comes last.
void add_waits_in_mpi(std::optional<Wait>& wait, std::span<const NodeView> views, Time now) {
  Wait in_mpi{.call = "MPI's own calls",
              .so_far = {},
              .complete = views.size() == views.front().directory().hosts.size()};
  std::set<Rank> waiting;
  for (const NodeView& view : views) {
    const std::vector<Time> since = view.waits_in_mpi();
    for (size_t index = 0; index < since.size(); ++index) {
      const Rank rank = view.directory().locals[index].rank;
      if (since[index] == Time(0)) {
        in_mpi.absent.push_back(who_is(rank, views));
      } else {
        waiting.insert(rank);
        in_mpi.so_far = std::max(in_mpi.so_far, now - since[index]);
      }
    }
  }
  if (waiting.empty()) return;
  if (!wait) wait = std::move(in_mpi);
  for (Who& who : wait->absent) who.waits_in_mpi = waiting.contains(who.rank);
  std::ranges::sort(wait->absent, {},
                    [](const Who& who) { return std::pair(who.waits_in_mpi, who.rank); });
}

void add_present(CommReport& report, std::span<const NodeView> views, Time now) {
  for (const NodeView& view : views) {
    const NodeView::Progress progress = view.progress();
    report.operations = std::max(report.operations, progress.committed);
    report.failed |= progress.frozen;
    std::ranges::transform(report.mechanism_uses, view.mechanism_uses(),
                           report.mechanism_uses.begin(), std::plus());
  }
  report.wait = find_wait(views, report.operations + 1, now);
  Time last_entry = views.front().directory().head.created;
  for (const NodeView& view : views)
    last_entry = std::max(last_entry, view.attendance(report.operations).last);
  report.since_last_entry = now - std::min(now, last_entry);
  // A job that has moved on meanwhile may have overwritten the entries, and is anything but idle.
  if (views.front().progress().committed > report.operations + 1) {
    report.wait.reset();
    report.since_last_entry = {};
  } else {
    add_waits_in_mpi(report.wait, views, now);
  }
}

}  // namespace

CommReport make_report(std::span<const NodeView> views, Time now) {
  const Directory& directory = views.front().directory();
  CommReport report{.job_ranks = directory.head.job_ranks,
                    .comm = directory.head.comm,
                    .ranks = static_cast<uint32_t>(directory.members.size()),
                    .nodes = static_cast<uint32_t>(directory.hosts.size()),
                    .pid = directory.locals.front().pid,
                    .age = now - directory.head.created};
  add_present(report, views, now);
  if (report.nodes == 1) {
    add_late_counts(report, views);
  } else {
    add_stats(report, views);
  }
  put_largest_first(report.late_ranks);
  return report;
}

}  // namespace lc::status
