#pragma once

#include <mutex>

#include "status/report.hpp"

namespace lc::status {

// Keeps the reports of a process's communicators as they end, and prints them when it ends itself.
class ExitSummary {
 public:
  explicit ExitSummary(bool wanted) : wanted_(wanted) {}
  ExitSummary(const ExitSummary&) = delete;
  ~ExitSummary();

  // Thread-safe.
  void add(const shm::CommMemory::Place& place, const CallPattern& calls);

 private:
  bool wanted_;
  std::mutex mutex_;
  std::vector<CommReport> reports_;
};

}  // namespace lc::status
