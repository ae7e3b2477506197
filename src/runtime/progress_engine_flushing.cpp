// The kernel delivers what a process has written to a connection even if that exits. A lost
// datagram needs the copy that the engine keeps (net/datagram_copies.hpp). So the copies are
// written when a communicator has been freed, and at exit.

#include <unistd.h>

#include "runtime/progress_engine.hpp"

namespace lc::runtime {

namespace {

using namespace std::chrono_literals;

// The engine may have failed, or the caller be a signal's handler that has interrupted a turn.
constexpr Duration kLongestFlush = 250ms;
constexpr Duration kLookEvery = 20us;

// Never destroyed. A forked child has none of its parent's engines, and must not take this lock.
struct Engines {
  const pid_t process = ::getpid();
  std::mutex mutex;
  std::vector<ProgressEngine*> all;
};
std::atomic<Engines*> engines;

bool are_ours(const Engines* some) { return some != nullptr && some->process == ::getpid(); }

// After the program's own handlers, which may still make calls.
[[gnu::destructor]] void flush_all() {
  Engines* ours = engines;
  if (!are_ours(ours)) return;
  const std::lock_guard lock(ours->mutex);
  for (ProgressEngine* engine : ours->all) engine->flush();
}

}  // namespace

void ProgressEngine::enlist_for_exit() {
  if (Engines* known = engines; !are_ours(known)) {
    auto* made = new Engines;
    if (!engines.compare_exchange_strong(known, made)) delete made;
  }
  const std::lock_guard lock(engines.load()->mutex);
  engines.load()->all.push_back(this);
}

void ProgressEngine::delist_for_exit() {
  const std::lock_guard lock(engines.load()->mutex);
  std::erase(engines.load()->all, this);
}

void ProgressEngine::flush() {
  // A script's commit does not wait for its frames to leave the pacer or the transport.
  if (!has_served_) return;
  const uint64_t number = ++flushes_wanted_;
  hand_back();
  deps_.self.wake_engine();
  const Time limit = monotonic_now() + kLongestFlush;
  while (flushes_done_ < number && monotonic_now() < limit) std::this_thread::sleep_for(kLookEvery);
}

void ProgressEngine::flush_in_turn() {
  const uint64_t wanted = flushes_wanted_;
  players_.send_again();
  pace_rows();
  send_envelopes();
  if (!transport_->drained()) transport_->flush();
  flushes_done_ = wanted;
}

}  // namespace lc::runtime
