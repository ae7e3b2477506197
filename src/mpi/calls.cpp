#include "mpi/calls.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/environment.hpp"
#include "base/error.hpp"

namespace lc::mpi {

namespace {

constexpr std::array<std::string_view, kCalls> kCallNames{
    "allreduce", "reduce",  "reduce_scatter_block", "bcast",
    "allgather", "barrier", "neighbor_alltoall"};

constexpr std::array<std::string_view, kFates> kFateTexts{
    "taken",
    "passed on: left out by LATECOMER_MPI_CALLS",
    "passed on: a product, or an operation of the program's own",
    "passed on: a datatype that Latecomer cannot reduce with that operation",
    "passed on: no data",
    "passed on: 2 GiB or more to copy",
    "passed on: invalid arguments",
    "passed on: a communicator of one rank",
    "passed on: an intercommunicator, or ranks from outside MPI_COMM_WORLD",
    "passed on: no blocking collective had set the communicator up yet",
    "passed on: too many communicators at once"};

[[noreturn]] void reject(std::string_view entry, std::string_view why) {
  throw Error(LC_ERR_ARGUMENT, fmt::format("LATECOMER_MPI_CALLS has \"{}\", but {}", entry, why));
}

// NAME, NAME:BYTES or ^NAME.
void apply(std::string_view entry, Choice& choice) {
  const bool excluded = entry.starts_with('^');
  const size_t colon = excluded ? entry.npos : entry.find(':');
  const std::string_view name = entry.substr(excluded ? 1 : 0, colon);
  int64_t bytes = excluded ? Choice::kNever : 0;
  if (colon != entry.npos) {
    bytes = parse_number<int64_t>(entry.substr(colon + 1)).value_or(-1);
    if (bytes < 0) reject(entry, "a size must be a whole number of bytes");
  }
  if (name == "all" && colon == entry.npos) return choice.least_bytes.fill(bytes);

  const size_t call = std::ranges::find(kCallNames, name) - kCallNames.begin();
  const bool sized = call < static_cast<size_t>(Call::kBarrier);
  if (colon != entry.npos && !sized && (call < kCalls || name == "all")) {
    reject(entry, "only a call with one size on all ranks can be chosen by size");
  }
  if (call == kCalls)
    reject(entry, fmt::format("the names are all, {}", fmt::join(kCallNames, ", ")));
  choice.least_bytes[call] = bytes;
}

}  // namespace

Choice Choice::parse(std::string_view text) {
  Choice choice;
  choice.least_bytes.fill(text.starts_with('^') ? 0 : kNever);
  for (size_t start = 0; start <= text.size();) {
    const size_t end = std::min(text.find(',', start), text.size());
    apply(text.substr(start, end - start), choice);
    start = end + 1;
  }
  return choice;
}

Tally::Counts Tally::counts() const {
  Counts counts{};
  std::ranges::copy(counts_, counts.begin());
  return counts;
}

std::string Tally::describe(const Counts& counts) {
  std::string text;
  for (size_t call = 0; call < kCalls; ++call) {
    for (const bool nonblocking : {false, true}) {
      const std::string name = fmt::format("{}{}", nonblocking ? "i" : "", kCallNames[call]);
      for (size_t fate = 0; fate < kFates; ++fate) {
        if (const uint64_t count = counts[index(call, nonblocking, fate)]) {
          text += fmt::format("latecomer: {:<21} {:>10} {}\n", name, count, kFateTexts[fate]);
        }
      }
    }
  }
  return text;
}

}  // namespace lc::mpi
