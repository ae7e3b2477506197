#pragma once

#include <span>

#include "base/types.hpp"

namespace lc::calibrate {

Duration thread_cpu_time();

// Running totals of what some cores have done.
struct CoreUsage {
  // Reads the kernel's accounts, which are in hundredths of a second.
  static CoreUsage of(std::span<const int> cpus);

  Duration thread;  // The calling thread's share.
  Duration busy;  // All but their idle time: also interrupts, and any daemon that carries packets.
  Duration stolen;  // The part of that for which a hypervisor ran something else.

  CoreUsage operator-(const CoreUsage& earlier) const {
    return {thread - earlier.thread, busy - earlier.busy, stolen - earlier.stolen};
  }
};

}  // namespace lc::calibrate
