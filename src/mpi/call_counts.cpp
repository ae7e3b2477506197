#include "mpi/call_counts.hpp"

#include <fmt/format.h>

#include <sstream>

namespace lc::mpi {

namespace {

constexpr std::array<std::string_view, kDispositions> kDispositionTexts{
    "taken",
    "carried by MPI: exact",
    "MPI may be faster",
    "left out by LATECOMER_MPI_CALLS",
    "Latecomer has no such collective",
    "a product, or an operation of the program's own",
    "a datatype that Latecomer cannot reduce with that operation",
    "no data",
    "invalid arguments",
    "a communicator of one rank",
    "2 GiB or more to copy",
    "the program uses MPI's sessions",
    "an intercommunicator, or ranks from outside MPI_COMM_WORLD",
    "no blocking collective had set the communicator up yet",
    "a rank lacked the resources to set the communicator up",
    "too many communicators at once"};

}  // namespace

std::string_view text_of(Disposition disposition) {
  return kDispositionTexts[static_cast<size_t>(disposition)];
}

void CallCounts::count(Call call, bool nonblocking, Disposition disposition,
                       std::string type_and_op, uint64_t times) {
  const std::lock_guard lock(mutex_);
  counts_[{call, nonblocking, disposition, std::move(type_and_op)}] += times;
}

std::string CallCounts::serialise() const {
  const std::lock_guard lock(mutex_);
  std::string text;
  for (const auto& [key, times] : counts_) {
    const auto& [call, nonblocking, disposition, type_and_op] = key;
    text += fmt::format("{} {:d} {} {} {}\n", static_cast<int>(call), nonblocking,
                        static_cast<int>(disposition), times, type_and_op);
  }
  return text;
}

void CallCounts::clear() {
  const std::lock_guard lock(mutex_);
  counts_.clear();
}

void CallCounts::add(const std::string& serialised) {
  std::istringstream lines(serialised);
  int call = 0;
  bool nonblocking = false;
  int disposition = 0;
  uint64_t times = 0;
  std::string type_and_op;
  while (std::getline((lines >> call >> nonblocking >> disposition >> times).ignore(), type_and_op))
    count(static_cast<Call>(call), nonblocking, static_cast<Disposition>(disposition), type_and_op,
          times);
}

std::string CallCounts::describe() const {
  const std::lock_guard lock(mutex_);
  std::string text;
  for (const auto& [key, times] : counts_) {
    const auto& [call, nonblocking, disposition, type_and_op] = key;
    text +=
        fmt::format("latecomer: {:<21} {:>10} {}{}{}\n",
                    fmt::format("{}{}", nonblocking ? "i" : "", name_of(call)), times,
                    disposition > Disposition::kCarried ? "passed on: " : "", text_of(disposition),
                    type_and_op.empty() ? "" : fmt::format(" ({})", type_and_op));
  }
  return text;
}

}  // namespace lc::mpi
