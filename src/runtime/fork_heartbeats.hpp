#pragma once

// Keeps a large process in its job while it forks.
//
// A fork write-protects all private memory, and a thread that then writes must wait until the fork
// is over, which can take seconds. So the watchdog thread seals its heartbeats beforehand, and
// sends them by bare system calls. It then writes only to a few pages of its stack, which it has
// told the kernel not to copy. It is still the process's own thread, so a kill or a stop silences
// it at once. To the Supervisor, that time is a pause.

#include <atomic>
#include <functional>

#include "net/datagram_socket.hpp"
#include "protocol/recovery/timing.hpp"
#include "runtime/fork.hpp"

namespace lc::runtime {

class ForkHeartbeats final : shm::CopiedAtFork {
 public:
  ForkHeartbeats(const protocol::recovery::Timing& timing, std::function<void()> wake_watchdog)
      : timing_(timing), wake_watchdog_(std::move(wake_watchdog)) {}

  // Whether a long fork is about to begin.
  bool are_needed() const { return under_way_ > ready_for_; }
  // For the watchdog thread, which must hold no lock. The `others` take turns.
  void send_while_forking(net::DatagramSocket& socket, std::span<const JobRank> peers,
                          std::span<const JobRank> others);

 private:
  struct Round {
    Time ends_at;
    std::vector<net::DatagramSocket::Sealed> packets;
  };

  std::vector<Round> seal_rounds(net::DatagramSocket& socket, std::span<const JobRank> peers,
                                 std::span<const JobRank> others) const;
  void before_fork() noexcept override;
  void after_fork(bool in_child) noexcept override;
  void send_from_uncopied_stack(std::span<const Round> rounds, uint64_t fork);
  void send_without_writing(std::span<const Round> rounds, uint64_t fork);
  void copy_stack_again() const;

  const protocol::recovery::Timing& timing_;
  const std::function<void()> wake_watchdog_;
  uint64_t long_forks_ = 0;
  std::atomic<uint64_t> under_way_ = 0;  // Which of those, if any.
  std::atomic<uint64_t> ready_for_ = 0;
  std::atomic<std::byte*> uncopied_stack_ = nullptr;
  ForkFollower follower_{*this, /*innermost=*/true};
};

}  // namespace lc::runtime
