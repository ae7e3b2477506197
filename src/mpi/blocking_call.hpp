#pragma once

// How the shim makes a call of the real MPI that may wait for other ranks.

#include "mpi/group_calls.hpp"
#include "mpi/loss_alarm.hpp"
#include "mpi/wait_clock.hpp"

namespace lc::mpi {

inline bool must_poll() { return LossAlarm::instance().has_handler() || !Backlog::empty(); }

// `polled` does what `blocking` does, through LossAlarm::poll.
template <typename Blocking, typename Polled>
int block_in_mpi(Blocking blocking, Polled polled) {
  LossAlarm& alarm = LossAlarm::instance();
  return wait_clock.time([&] {
    if (must_poll()) return polled(alarm);
    const Backlog::Blocked blocked;
    return blocking();
  });
}

// For a call that cannot be made by polling.
template <typename Blocking>
int block_in_mpi(Blocking blocking) {
  return wait_clock.time([&] { return watch_over(blocking); });
}

// For a call that looks once and sets `found`. MPI reads what has arrived only after it has looked.
// Its own collectives read too, and programs count on finding what was sent before one of those.
template <typename Look>
int look_twice(const int* found, Look look) {
  Backlog::advance();
  const int code = look();
  return code != MPI_SUCCESS || *found != 0 ? code : look();
}

}  // namespace lc::mpi

#define LC_BLOCKING(call) lc::mpi::block_in_mpi([&] { return call; })
