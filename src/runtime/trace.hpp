#pragma once

// LATECOMER_TRACE: notes when this rank enters its collectives, so that the program can be replayed
// as a workload. workload/trace.hpp reads the files.
//
// Machines' clocks differ, so no time is ever compared with another rank's. Each rank keeps a
// *busy clock*, which stands still while the rank is inside the library. Its advance from one step
// to the next is the rank's compute time, and that is all that a workload holds.

#include <mutex>
#include <optional>

#include "base/log_file.hpp"
#include "bootstrap/roster.hpp"
#include "runtime/request.hpp"

namespace lc::runtime {

// Thread-safe.
class Trace {
 public:
  // Stops the busy clock of a trace, if there is one, for as long as it lives.
  class InLibrary {
   public:
    // The short gaps between the stays of a rank that polls are waiting too.
    explicit InLibrary(Trace* trace, bool polling = false) : trace_(trace) {
      if (trace_) trace_->enter(polling);
    }
    ~InLibrary() {
      if (trace_) trace_->leave();
    }
    InLibrary(const InLibrary&) = delete;
    InLibrary& operator=(const InLibrary&) = delete;

    // `ranks` is the size of the request's communicator.
    void note(const Request& request, size_t ranks, bool blocking) const {
      if (trace_) trace_->note(request, ranks, blocking);
    }

   private:
    Trace* trace_;
  };

  Trace(const LogFolder& folder, const bootstrap::Roster& roster, LogFile::Need need);
  Trace(const Trace&) = delete;
  ~Trace();

  // The rank has spent `time` waiting outside the library, since it last left it.
  void note_wait(Duration time);
  // Traffic that a workload has no place for. It gets one row, before the next call that has one.
  void note_other_bytes(uint64_t bytes);
  // Likewise, but a workload may take these for a halo.
  void note_sends(uint64_t sends, uint64_t bytes);
  void flush() { file_->flush(); }
  void hurry(bool on) { file_->hurry(on); }

 private:
  void enter(bool polling);
  void leave();
  void note(const Request& request, size_t ranks, bool blocking);
  void write_other_bytes();

  const size_t job_ranks_;
  std::optional<LogFile> file_;

  std::mutex mutex_;
  Duration busy_{0};
  Time left_at_;
  uint32_t threads_inside_ = 0;
  bool was_polling_ = false;
  uint64_t rows_ = 0;
  uint64_t other_bytes_ = 0;
  uint64_t sends_ = 0;
  uint64_t sent_bytes_ = 0;
};

}  // namespace lc::runtime
