#include "mpi/calls.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/environment.hpp"
#include "base/error.hpp"

namespace lc::mpi {

namespace {

constexpr std::array<std::string_view, kCalls> kCallNames{
    "allreduce", "reduce",    "reduce_scatter", "reduce_scatter_block",
    "bcast",     "allgather", "barrier",        "neighbor_alltoall"};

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

std::string_view name_of(Call call) { return kCallNames[static_cast<size_t>(call)]; }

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

}  // namespace lc::mpi
