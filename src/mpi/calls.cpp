#include "mpi/calls.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "base/environment.hpp"
#include "base/error.hpp"

namespace lc::mpi {

namespace {

constexpr std::array<std::string_view, kCalls> kCallNames{
    "allreduce", "reduce",     "reduce_scatter", "reduce_scatter_block", "bcast",
    "allgather", "allgatherv", "barrier",        "neighbor_alltoall"};

constexpr std::array<std::string_view, 9> kOtherNames{"gather",
                                                      "scatter",
                                                      "alltoall",
                                                      "neighbor_allgather",
                                                      "scan",
                                                      "allreduce_init",
                                                      "reduce_init",
                                                      "reduce_scatter_init",
                                                      "reduce_scatter_block_init"};

constexpr int64_t kKiB = 1024;
constexpr int64_t kNever = Choice::kNever;

// `auto` takes every floating-point sum, for its exactness, and the rest from the size at which it
// is no slower than Open MPI or MPICH. benchmarks/peers/shim_calls.cpp measures that, and
// journal/shim-default-choice.md has its tables.
constexpr std::array<Choice::Sizes, kCalls> kAutomaticBytes{{
    // Exact sum, one node, several nodes.
    {0, 0, kNever},               // allreduce
    {0, 16 * kKiB, kNever},       // reduce
    {0, kNever, kNever},          // reduce_scatter
    {0, 16 * kKiB, kNever},       // reduce_scatter_block
    {kNever, 16 * kKiB, kNever},  // bcast
    {kNever, 4 * kKiB, kNever},   // allgather
    {kNever, 4 * kKiB, kNever},   // allgatherv
    {kNever, 0, kNever},          // barrier
    {kNever, kNever, kNever},     // neighbor_alltoall
}};

[[noreturn]] void reject(std::string_view entry, std::string_view why) {
  throw Error(LC_ERR_ARGUMENT, fmt::format("LATECOMER_MPI_CALLS has \"{}\", but {}", entry, why));
}

Choice::Sizes in_every_case(int64_t bytes) { return {bytes, bytes, bytes}; }

// auto, NAME, NAME:BYTES or ^NAME.
void apply(std::string_view entry, Choice& choice) {
  if (entry == "auto") {
    choice = {kAutomaticBytes, 1};
    return;
  }
  const bool excluded = entry.starts_with('^');
  const size_t colon = excluded ? entry.npos : entry.find(':');
  const std::string_view name = entry.substr(excluded ? 1 : 0, colon);
  int64_t bytes = excluded ? kNever : 0;
  if (colon != entry.npos) {
    bytes = parse_number<int64_t>(entry.substr(colon + 1)).value_or(-1);
    if (bytes < 0) reject(entry, "a size must be a whole number of bytes");
  }
  if (name == "all" && colon == entry.npos) return choice.least_bytes.fill(in_every_case(bytes));

  const size_t call = std::ranges::find(kCallNames, name) - kCallNames.begin();
  const bool sized = call < static_cast<size_t>(Call::kBarrier);
  if (colon != entry.npos && !sized && (call < kCalls || name == "all")) {
    reject(entry, "only a call with one size on all ranks can be chosen by size");
  }
  if (call == kCalls)
    reject(entry, fmt::format("the names are all, {}", fmt::join(kCallNames, ", ")));
  choice.least_bytes[call] = in_every_case(bytes);
}

}  // namespace

std::string_view name_of(Call call) {
  const auto index = static_cast<size_t>(call);
  return index < kCalls ? kCallNames[index] : kOtherNames[index - kCalls];
}

Choice Choice::parse(std::string_view text) {
  Choice choice;
  choice.least_bytes.fill(in_every_case(text.starts_with('^') ? 0 : kNever));
  for (size_t start = 0; start <= text.size();) {
    const size_t end = std::min(text.find(',', start), text.size());
    apply(text.substr(start, end - start), choice);
    start = end + 1;
  }
  return choice;
}

Disposition Choice::disposition(Call call, Case which, int64_t bytes) const {
  const auto reaches = [&](const std::array<Sizes, kCalls>& least) {
    return bytes >= least[static_cast<size_t>(call)][static_cast<size_t>(which)];
  };
  if (reaches(least_bytes)) return Disposition::kTaken;
  return automatic && !reaches(kAutomaticBytes) ? Disposition::kSlower : Disposition::kNotChosen;
}

}  // namespace lc::mpi
