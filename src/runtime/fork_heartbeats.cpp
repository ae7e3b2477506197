#include "runtime/fork_heartbeats.hpp"

#include <alloca.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
#if __has_include(<sys/rseq.h>)
#include <sys/rseq.h>
#endif

#include <cstdlib>
#include <set>
#include <thread>

#include "base/clock.hpp"
#include "net/poller.hpp"
#include "protocol/recovery/message.hpp"

namespace lc::runtime {

namespace {

// That is 25 ms for each GiB of small pages.
constexpr Duration kTimeForAKiBOfPageTables = std::chrono::microseconds(12);
// With the default timeout, enough for a terabyte.
constexpr int kMostRounds = 300;
constexpr int kNapsInARound = 20;
constexpr size_t kUncopiedPages = 3;

size_t page_bytes() { return ::getpagesize(); }

// It allocates nothing, since an allocator's own fork handler may have locked that.
Duration estimate_fork_time() {
  constexpr std::string_view kLabel = "VmPTE:";
  const int file = ::open("/proc/thread-self/status", O_RDONLY | O_CLOEXEC);
  static std::array<char, 64 * kKiB> text;  // One thread forks at a time, perhaps on a small stack.
  const ssize_t bytes = std::max<ssize_t>(::read(file, text.data(), text.size() - 1), 0);
  ::close(file);
  const size_t at = std::string_view(text.data(), bytes).find(kLabel);
  if (at == std::string_view::npos) return Duration(0);
  return std::strtol(&text[at + kLabel.size()], nullptr, 10) * kTimeForAKiBOfPageTables;
}

// For restartable sequences, the kernel writes to a thread's own variables whenever it wakes. The C
// library does without them if they are gone.
void end_restartable_sequences() {
#ifdef RSEQ_SIG
  ::syscall(SYS_rseq, static_cast<char*>(__builtin_thread_pointer()) + __rseq_offset,
            std::max(__rseq_size, 32U), RSEQ_FLAG_UNREGISTER, RSEQ_SIG);
#endif
}

}  // namespace

// The wait is bounded, since the watchdog may need a lock that this thread holds.
void ForkHeartbeats::before_fork() noexcept {
  if (estimate_fork_time() < timing_.heartbeat) return;
  under_way_ = ++long_forks_;
  wake_watchdog_();
  const Time limit = monotonic_now() + timing_.longest_unread;
  while (ready_for_ != long_forks_ && monotonic_now() < limit)
    std::this_thread::sleep_for(timing_.unit);
}

// A child may start a thread on the watchdog's old stack, and fork from that.
void ForkHeartbeats::after_fork(bool in_child) noexcept {
  under_way_ = 0;
  if (in_child) copy_stack_again();
}

// Any node's data may stall at this process, so probes are answered unread, as from behind a queue.
std::vector<ForkHeartbeats::Round> ForkHeartbeats::seal_rounds(
    net::DatagramSocket& socket, std::span<const JobRank> peers,
    std::span<const JobRank> others) const {
  std::vector<Round> rounds(kMostRounds);
  Time due_at = monotonic_now();
  size_t turn = 0;
  for (Round& round : rounds) {
    std::set<JobRank> recipients(peers.begin(), peers.end());
    for (size_t i = 0; i < std::min(others.size(), protocol::recovery::kMostDatagramsAtOnce); ++i)
      recipients.insert(others[turn++ % others.size()]);
    const Bytes reply = encode(protocol::recovery::Heartbeat{
        .serial = static_cast<uint64_t>(due_at.count()), .is_reply = true});
    for (const JobRank to : recipients) socket.seal_for_later(to, reply, round.packets);
    round.ends_at = due_at += timing_.heartbeat;
  }
  return rounds;
}

void ForkHeartbeats::send_while_forking(net::DatagramSocket& socket, std::span<const JobRank> peers,
                                        std::span<const JobRank> others) {
  const uint64_t fork = under_way_;
  if (fork == 0 || fork == ready_for_) return;
  const std::vector<Round> rounds = seal_rounds(socket, peers, others);
  end_restartable_sequences();
  // The child needs what the C library keeps at the top of each thread's stack.
  [[maybe_unused]] void* volatile distance = alloca(kUncopiedPages * page_bytes());
  send_from_uncopied_stack(rounds, fork);
}

[[gnu::noinline]] void ForkHeartbeats::send_from_uncopied_stack(std::span<const Round> rounds,
                                                                uint64_t fork) {
  auto* frame = static_cast<std::byte*>(__builtin_frame_address(0));
  uncopied_stack_ = frame - reinterpret_cast<uintptr_t>(frame) % page_bytes() - page_bytes();
  ::madvise(uncopied_stack_, kUncopiedPages * page_bytes(), MADV_WIPEONFORK);
  send_without_writing(rounds, fork);
  copy_stack_again();
}

// A call that fails sets `errno`, and so waits for the fork like any other write. A SIGSTOP is left
// to the thread that forks, unless another changes its signal mask, as each nap does.
void ForkHeartbeats::send_without_writing(std::span<const Round> rounds, uint64_t fork) {
  const timespec nap = net::to_timespec(timing_.heartbeat / kNapsInARound);
  const uint64_t all_signals = UINT64_MAX;
  ready_for_ = fork;
  for (const Round& round : rounds) {
    if (monotonic_now() >= round.ends_at) continue;
    for (const auto& [socket, address, packet] : round.packets)
      ::syscall(SYS_sendto, socket, packet.data(), packet.size(), 0, &address, sizeof address);
    while (monotonic_now() < round.ends_at) {
      if (under_way_ != fork) return;
      timespec left = nap;
      ::syscall(SYS_ppoll, nullptr, 0, &left, &all_signals, sizeof all_signals);
    }
  }
}

void ForkHeartbeats::copy_stack_again() const {
  if (std::byte* stack = uncopied_stack_)
    ::madvise(stack, kUncopiedPages * page_bytes(), MADV_KEEPONFORK);
}

}  // namespace lc::runtime
