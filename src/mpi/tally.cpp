#include "mpi/tally.hpp"

#include <fmt/format.h>

#include <sstream>

namespace lc::mpi {

namespace {

constexpr std::array<std::string_view, kFates> kFateTexts{
    "taken",
    "passed on: MPI may be faster",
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

}  // namespace

void Tally::count(Call call, bool nonblocking, Fate fate, std::string subject, uint64_t times) {
  const std::lock_guard lock(mutex_);
  counts_[{call, nonblocking, fate, std::move(subject)}] += times;
}

std::string Tally::serialise() const {
  const std::lock_guard lock(mutex_);
  std::string text;
  for (const auto& [key, times] : counts_) {
    const auto& [call, nonblocking, fate, subject] = key;
    text += fmt::format("{} {:d} {} {} {}\n", static_cast<int>(call), nonblocking,
                        static_cast<int>(fate), times, subject);
  }
  return text;
}

void Tally::add(const std::string& serialised) {
  std::istringstream lines(serialised);
  int call = 0;
  bool nonblocking = false;
  int fate = 0;
  uint64_t times = 0;
  std::string subject;
  while (std::getline((lines >> call >> nonblocking >> fate >> times).ignore(), subject))
    count(static_cast<Call>(call), nonblocking, static_cast<Fate>(fate), subject, times);
}

std::string Tally::describe() const {
  const std::lock_guard lock(mutex_);
  std::string text;
  for (const auto& [key, times] : counts_) {
    const auto& [call, nonblocking, fate, subject] = key;
    text += fmt::format("latecomer: {:<21} {:>10} {}{}\n",
                        fmt::format("{}{}", nonblocking ? "i" : "", name_of(call)), times,
                        kFateTexts[static_cast<size_t>(fate)],
                        subject.empty() ? "" : fmt::format(" ({})", subject));
  }
  return text;
}

}  // namespace lc::mpi
