#pragma once

#include "mpi/call_counts.hpp"
#include "mpi/requests.hpp"

namespace lc::mpi {

// The shim's state that needs no MPI_COMM_WORLD, and so also serves a program that uses only MPI's
// sessions. The rest is in Session.
class Process {
 public:
  // Never destroyed: a program may call MPI in a handler that runs at its exit.
  static Process& instance() {
    static auto* const only = new Process;
    return *only;
  }

  // Reads the settings, the first time. Throws if they are malformed.
  void start();
  // Before that, every call goes to the real MPI.
  bool has_started() const { return started_; }
  // Collective on the world. A launcher may forward a variable to some machines only.
  void agree_on_settings();

  const Choice& choice() const { return choice_; }
  // Null unless a summary is wanted.
  CallCounts* call_counts() { return summary_ ? &call_counts_ : nullptr; }
  // Whether any rank has LATECOMER_TRACE.
  bool is_recorded() const { return recorded_ != 0; }
  Requests& requests() { return requests_; }

  void note_mpi_session_opened(int job_size) {
    job_size_ = job_size;
    ++mpi_sessions_;
  }
  // As a session has told it.
  int job_size() const { return job_size_; }
  // Returns whether it was the last.
  bool note_mpi_session_closed() { return --mpi_sessions_ == 0; }
  int mpi_sessions() const { return mpi_sessions_; }

 private:
  std::mutex start_mutex_;
  std::atomic<bool> started_ = false;
  std::atomic<int> mpi_sessions_ = 0;
  std::atomic<int> job_size_ = 0;
  Choice choice_;
  int summary_ = 0;
  int recorded_ = 0;
  CallCounts call_counts_;
  Requests requests_;
};

}  // namespace lc::mpi
