#include "bench/breakdown.hpp"

#include <fmt/ostream.h>
#include <fmt/ranges.h>

#include <algorithm>

namespace lc::bench {
namespace {

// The kinds of a time sheet, and then two moments.
constexpr auto kNames =
    std::to_array<std::string_view>({"halo", "stage", "fold", "sum", "put", "send", "receive",
                                     "verify", "copy-out", "poll", "return", "arrival"});
constexpr size_t kReturn = TimeSheet::kKinds;
constexpr size_t kArrival = kReturn + 1;
static_assert(kNames.size() == kArrival + 1);

// What a line shows of one step. The first seven are sums over the ranks.
enum Column : uint8_t {
  kOwn,
  kOthers,
  kWaited,
  kBytes,
  kTimes,
  kOwnOfLast,  // Of the rank that has returned last.
  kWaitedOfLast,
  kHalf,
  kNineTenths,
  kAll,
  kColumns
};
constexpr auto kTitles = std::to_array<std::string_view>(
    {"rank", "threads", "waited", "KiB", "times", "last:did", "waited", "half", "90%", "all"});
using Figures = std::array<int64_t, kColumns>;
using Table = std::array<Figures, kNames.size() + 1>;  // The last line is the processors' time.

Table sum_over_ranks(Collectives& job, const TimeSheet& sheet, bool is_last) {
  std::vector<TimeSheet::Line> lines(sheet.lines.begin(), sheet.lines.end());
  lines.insert(lines.end(),
               {{.waited = sheet.waited_at_end}, {}, {sheet.own_cpu, sheet.others_cpu}});
  std::vector<int64_t> all;
  for (const TimeSheet::Line& line : lines) {
    all.insert(all.end(),
               {line.own.count(), line.others.count(), line.waited.count(), line.bytes, line.count,
                is_last ? line.own.count() : 0, is_last ? line.waited.count() : 0});
  }
  job.combine(all, Combine::kSum);
  Table table{};
  for (size_t i = 0; i < all.size(); ++i) table[i / kHalf][i % kHalf] = all[i];
  return table;
}

// Among the ranks that have done any of it.
void add_finishes(Figures& figures, std::span<int64_t> ends, int64_t last_arrival) {
  ends = ends.first(std::ranges::remove(ends, 0).begin() - ends.begin());
  std::ranges::sort(ends);
  for (const auto& [column, tenths] : {std::pair(kHalf, 5), {kNineTenths, 9}, {kAll, 10}}) {
    if (!ends.empty())
      figures[column] = ends[ceil_div(ends.size() * tenths, 10) - 1] - last_arrival;
  }
}

Table table_of_step(Collectives& job, const Performance& own, size_t step) {
  const size_t ranks = job.size();
  const TimeSheet& sheet = own.sheets[step];
  std::vector<int64_t> ends(kNames.size() * ranks);
  const auto ends_of = [&](size_t kind) { return std::span(ends).subspan(kind * ranks, ranks); };
  for (size_t kind = 0; kind < kReturn; ++kind) {
    if (const Time end = sheet.lines[kind].last_end; end != Time(0))
      ends_of(kind)[job.rank()] = (end - own.origin).count();
  }
  ends_of(kReturn)[job.rank()] = own.ends[step].count();
  ends_of(kArrival)[job.rank()] = own.arrivals[step].count();
  job.combine(ends, Combine::kSum);

  const auto last = std::ranges::max_element(ends_of(kReturn)) - ends_of(kReturn).begin();
  Table table = sum_over_ranks(job, sheet, last == job.rank());
  const int64_t last_arrival = std::ranges::max(ends_of(kArrival));
  for (size_t kind = 0; job.rank() == 0 && kind < kNames.size(); ++kind)
    add_finishes(table[kind], ends_of(kind), last_arrival);
  return table;
}

}  // namespace

void print_breakdown(Collectives& job, const Performance& own, std::ostream& out) {
  constexpr double kNsInUs = 1000;
  std::vector<Table> steps;
  for (size_t step = 0; step < own.sheets.size(); ++step)
    steps.push_back(table_of_step(job, own, step));
  if (job.rank() != 0) return;

  fmt::print(out, "# {:9} {:>8}\n", "us", fmt::join(kTitles, " "));
  for (size_t line = 0; line < steps[0].size(); ++line) {
    fmt::print(out, "# {:9}", line < kNames.size() ? kNames[line] : "cpu");
    for (size_t column = 0; column < kColumns; ++column) {
      const auto figure = [&](const Table& step) { return step[line][column]; };
      const auto median = steps.begin() + std::ssize(steps) / 2;
      std::ranges::nth_element(steps, median, {}, figure);
      const double unit = column == kBytes ? kKiB : column == kTimes ? 1 : kNsInUs;
      fmt::print(out, " {:8.0f}", figure(*median) / unit / (column < kOwnOfLast ? job.size() : 1));
    }
    out << std::endl;
  }
}

}  // namespace lc::bench
