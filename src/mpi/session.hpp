#pragma once

#include "mpi/call_counts.hpp"
#include "mpi/directory.hpp"
#include "mpi/requests.hpp"

namespace lc::mpi {

// The shim's state, from MPI_Init to MPI_Finalize.
class Session {
 public:
  // After the real MPI has started. Returns an MPI code.
  static int start();
  // Null outside that time, when every call goes to the real MPI.
  static Session* current() { return running; }

  Directory& directory() { return *directory_; }
  lc_comm* world() const { return pool_->world(); }
  const Choice& choice() const { return choice_; }
  // Null unless a summary is wanted.
  CallCounts* call_counts() { return summary_ ? &call_counts_ : nullptr; }
  Requests& requests() { return requests_; }
  void keep_mpi_moving() const;

 private:
  Session();
  void agree_on_settings();
  lc_comm* join();
  lc_comm* copy_world() const;
  void free_world();
  void stop();
  void print_summary(const std::string& transport) const;

  static inline Session* running = nullptr;

  Choice choice_;
  int summary_ = 0;
  int wait_for_stopped_ = 0;
  MPI_Comm silent_comm_ = MPI_COMM_NULL;  // Carries no message, so a probe of it always polls.
  std::shared_ptr<CommPool> pool_;
  lc_comm* spare_ = nullptr;  // See LossAlarm::watch.
  std::optional<Directory> directory_;
  CallCounts call_counts_;
  Requests requests_;
};

}  // namespace lc::mpi
