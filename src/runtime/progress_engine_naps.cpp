// How the engine's thread keeps out of the ranks' way between calls: see engine/driver_lease.hpp.

#include <poll.h>

#include "base/clock.hpp"
#include "runtime/progress_engine.hpp"

namespace lc::runtime {

// It only reads for its rank, while that is away: see scripts/readers.hpp.
void ProgressEngine::stand_by() {
  // Or a rank's turn could drain the doorbell that ends the standby.
  const std::lock_guard lock(turn_mutex_);
  pollfd wakers{.fd = players_.wake_fd(), .events = POLLIN};
  for (deps_.self.set_engine_asleep(true); !has_served_ && !stopping_;
       deps_.self.set_engine_asleep(true)) {
    if (players_.needs_reader()) {
      deps_.watchdog.await_reading(monotonic_now());
      if (players_.take_turn(monotonic_now(), Players::Caller::kEngine)) continue;
    }
    players_.leave_to_socket();
    ::poll(&wakers, 1, -1);
    deps_.self.drain_doorbell();
  }
  deps_.self.set_engine_asleep(false);
}

// Whether the thread only serves its own rank's halos, on a core that others want. A node may have
// dozens of those.
bool ProgressEngine::is_bystander() const {
  return !deps_.core_budget.own_core && !has_drivers_ && over_tcp_ &&
         !deps_.tuning.scripted.long_sums;
}

// Returns whether the thread may nap.
bool ProgressEngine::work(Spinner& spinner) {
  // Without the lock: a rank that is given the core may keep it for milliseconds, and meanwhile
  // come to drive.
  const bool has_spun = is_bystander() || !spinner.spin(monotonic_now());
  const Time now = monotonic_now();
  if (is_leased(now)) return false;
  const std::lock_guard lock(turn_mutex_);
  try {
    // Between calls, it would spin on the core of a rank that computes.
    // A spare core is for a process that has a driver.
    const bool in_the_way =
        deps_.core_budget.own_core && (!deps_.core_budget.spare_cores || drivers_.size() == 0);
    const bool naps = lease_.allows_nap(now) && !has_work();
    if (take_threads_turn(!naps && (has_spun || (in_the_way && !has_work()))))
      spinner.note_progress();
    if (naps && !has_work()) return true;
  } catch (const std::exception& error) {
    abort_all(error);
  }
  if (failure_) std::this_thread::sleep_for(kLongestSleep);
  return false;
}

bool ProgressEngine::has_work() const {
  const auto is_busy = [](CommDriver& driver) { return driver.engine().busy(); };
  return failure_ || players_.needs_thread() || std::ranges::any_of(drivers_.awake(), is_busy) ||
         has_unsent();
}

bool ProgressEngine::has_unsent() const {
  return players_.has_unsent() || pacer_.has_envelopes() || transport_->backlog_bytes() > 0;
}

// What has been written waits in the receivers' sockets, and needs no thread at this end.
bool ProgressEngine::lets_plays_wait() {
  if (!players_.are_put_off()) return false;
  const std::unique_lock lock(turn_mutex_, std::try_to_lock);
  const auto is_busy = [](CommDriver& driver) { return driver.engine().busy(); };
  if (lock ? has_unsent() || std::ranges::any_of(drivers_.awake(), is_busy) : players_.has_unsent())
    return false;
  const Time now = monotonic_now();
  lease_.renew(now);
  // If the thread has the turn, it must first leave its wait for the network.
  lock ? lease_.extend(now + Exchanges::kPutOffFor) : wake();
  return true;
}

// Some providers of libfabric move nothing unless they are polled.
void ProgressEngine::note_call(bool brief) {
  if (lease_.note_call(brief && over_tcp_)) lease_given_back_.wake();
}

void ProgressEngine::note_short_parcel() {
  if (!sends_short_parcels_.load() && !sends_short_parcels_.exchange(true)) wake();
}

// Another node may wait for a commit that this one has yet to pass on.
void ProgressEngine::note_return() {
  if (!lease_.has_only_brief_calls()) return;
  const std::unique_lock lock(turn_mutex_, std::try_to_lock);
  if (lock && has_unsent()) hand_back();
}

// A report tells how long ago its ranks arrived. If it has lain in the socket while this node's
// rank was late, they would seem as late.
void ProgressEngine::age_report(Time now) {
  protocol::Message& message = incoming_.message;
  if (!message.annex || !std::holds_alternative<protocol::Report>(message.topic)) return;
  protocol::Observer seen;
  seen.add(now - pacer_.time_unread(now, incoming_.stamp), message.seen());
  message.annex = incoming_parts_.annex(message.value(), seen.at(now));
}

}  // namespace lc::runtime
