#pragma once

// The count of what became of a program's calls, for LATECOMER_MPI_SUMMARY.

#include <map>
#include <mutex>
#include <string>
#include <tuple>

#include "mpi/calls.hpp"

namespace lc::mpi {

std::string_view text_of(Disposition disposition);

// Thread-safe.
class CallCounts {
 public:
  // `type_and_op` names the operation and datatype in one line, or is empty.
  void count(Call call, bool nonblocking, Disposition disposition, std::string type_and_op,
             uint64_t times = 1);
  void clear();

  // `add` takes what `serialise` gave on any number of ranks, one after the other.
  std::string serialise() const;
  void add(const std::string& serialised);

  // A line for each kind of call that was counted.
  std::string describe() const;

 private:
  mutable std::mutex mutex_;
  std::map<std::tuple<Call, bool, Disposition, std::string>, uint64_t> counts_;
};

}  // namespace lc::mpi
