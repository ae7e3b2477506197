#pragma once

// How the shim makes a call of the real MPI that may wait for other ranks.

#include "mpi/loss_alarm.hpp"
#include "mpi/wait_clock.hpp"

namespace lc::mpi {

// `polled` does what `blocking` does, through LossAlarm::poll.
template <typename Blocking, typename Polled>
int block_in_mpi(Blocking blocking, Polled polled) {
  LossAlarm& alarm = LossAlarm::instance();
  return wait_clock.time(
      [&] { return alarm.program_handles_errors() ? polled(alarm) : blocking(); });
}

// For a call that cannot be made by polling.
template <typename Blocking>
int block_in_mpi(Blocking blocking) {
  return wait_clock.time([&] { return LossAlarm::instance().watch_over(blocking); });
}

}  // namespace lc::mpi

#define LC_BLOCKING(call) lc::mpi::block_in_mpi([&] { return call; })
