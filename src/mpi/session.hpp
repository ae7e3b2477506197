#pragma once

#include "mpi/directory.hpp"
#include "mpi/process.hpp"

namespace lc::mpi {

// Collective. Starts a job of the library's with the ranks of `comm`, and with lc_config's idle
// hook. Null if lc_init fails.
lc_comm* join_library(MPI_Comm comm, void (*idle)(void*), void* idle_context);

// The shim's state that depends on the world, from MPI_Init to MPI_Finalize.
class Session {
 public:
  // After the real MPI has started. Returns an MPI code.
  static int start();
  // Null outside that time, when no call is taken.
  static Session* current() { return running; }

  Directory& directory() { return *directory_; }
  lc_comm* world() const { return pool_->world(); }
  // For persistent sums, so that they do not crowd out the program's communicators.
  const std::shared_ptr<CommPool>& request_pool() const { return request_pool_; }
  // Null under ULFM, where a loss would fail its probes.
  Mailbox* mailbox() { return mailbox_ ? &*mailbox_ : nullptr; }
  Duration deadline() const { return deadline_; }
  void keep_mpi_moving() const;
  // The same in a call in which MPI itself makes no progress. For copies, see requests.hpp.
  void nudge_mpi() const {
    if (!Process::instance().requests().has_open_copies()) keep_mpi_moving();
  }
  // A program may count on a collective to free the room of the buffered sends that were received
  // before it. One of ours can end before MPI has heard of that, and Open MPI would refuse the
  // next.
  static void free_buffer_room() {
    if (running) running->nudge_mpi();
  }

 private:
  enum class Question : uint8_t { kHasCome, kIsCut };

  Session();
  void agree_on_settings();
  lc_comm* join();
  lc_comm* join_own_node();
  // Waits for all ranks. False if one is lost or late, and under ULFM.
  bool is_true_anywhere(Question question, bool own, Duration deadline = Duration(0));
  void free_spare();
  void free_world();
  void stop();
  static void print_summary(CallCounts& counts, const std::string& transport);

  static inline Session* running = nullptr;

  Duration deadline_{0};
  std::atomic<bool> has_stopped_ = false;  // MPI may then be gone before the library.
  // Carries only letters, so a probe of it for another tag always polls. It is never freed: a
  // meeting that was given up leaves letters unread, and MPICH 5 then makes the free an error.
  MPI_Comm own_comm_ = MPI_COMM_NULL;
  std::optional<Mailbox> mailbox_;
  std::shared_ptr<CommPool> pool_;
  std::shared_ptr<CommPool> request_pool_;
  // See LossAlarm::watch.
  lc_comm* spare_ = nullptr;
  lc_comm* node_ = nullptr;
  std::optional<Directory> directory_;
};

}  // namespace lc::mpi
