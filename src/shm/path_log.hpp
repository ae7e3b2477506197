#pragma once

#include <memory>
#include <string>

#include "base/log_file.hpp"
#include "base/types.hpp"

namespace lc::shm {

// A record of the way that every piece and value took, one CSV file for each process. Thread-safe.
class PathLog {
 public:
  struct Event {
    CommId comm;
    Seq seq;
    std::string_view what;
    uint32_t piece = 0;
    int64_t peer = -1;   // A node.
    uint32_t ranks = 0;  // Whose inputs it holds.
    uint64_t bytes = 0;
  };

  // Records nothing if no folder is named.
  PathLog(const LogFolder& folder, JobRank self, LogFile::Need need = LogFile::Need::kRequired);

  bool enabled() const { return file_ != nullptr; }
  void record(const Event& event) {
    if (enabled()) write(event);
  }
  void flush() {
    if (enabled()) file_->flush(Spool::Wait::kToTheEnd);
  }
  void hurry(bool on) {
    if (enabled()) file_->hurry(on);
  }

 private:
  void write(const Event& event);

  std::unique_ptr<LogFile> file_;
};

}  // namespace lc::shm
