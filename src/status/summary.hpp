#pragma once

#include <mutex>

#include "status/report.hpp"

namespace lc::status {

// Keeps the reports of a process's communicators as they end, and prints them when it ends itself.
class Summary {
 public:
  explicit Summary(bool wanted) : wanted_(wanted) {}
  Summary(const Summary&) = delete;
  ~Summary();

  // Thread-safe.
  void add(const node::CommMemory::Place& place);

 private:
  bool wanted_;
  std::mutex mutex_;
  std::vector<Report> reports_;
};

}  // namespace lc::status
