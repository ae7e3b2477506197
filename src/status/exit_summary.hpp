#pragma once

#include <mutex>

#include "status/report.hpp"

namespace lc::status {

// Keeps the reports of a process's communicators as they end, and prints them when it ends itself.
class ExitSummary {
 public:
  // `transport` says which the nodes use, and why. It is empty if there is only one node.
  ExitSummary(bool wanted, std::string transport)
      : wanted_(wanted), transport_(std::move(transport)) {}
  ExitSummary(const ExitSummary&) = delete;
  ~ExitSummary();

  // Thread-safe. Once all have passed the last barrier, a node that leaves may freeze the ledger.
  void add(const shm::CommMemory::Place& place, const CallPattern& calls, bool passed_last_barrier);

 private:
  bool wanted_;
  std::string transport_;
  std::mutex mutex_;
  std::vector<CommReport> reports_;
};

}  // namespace lc::status
