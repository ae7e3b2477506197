#pragma once

#include <string>

#include "base/types.hpp"

namespace lc::launch {

enum class Binding {
  kShare,  // The cores are divided evenly; ranks that outnumber the hardware threads are left free.
  kCore,   // One core each, in order, starting again if there are too few.
  kNone,
};

// Whose lines of output begin with their rank.
enum class Labels {
  kOthers,  // All but rank 0's, which is usually the program's result.
  kAll,
  kNone,
};

// What `latecomer run` was asked to do on this machine.
struct Options {
  std::vector<std::string> command;
  uint32_t ranks = 1;
  uint32_t emulated_nodes = 1;
  uint32_t launcher = 0;      // --node
  uint32_t launchers = 1;     // --nodes
  std::string rendezvous;     // HOST:PORT
  uint32_t max_restarts = 0;  // Of each rank.
  bool replacement = false;
  Binding binding = Binding::kShare;
  Labels labels = Labels::kOthers;
  // How long ranks get to end after a signal, or to be resumed when only stopped ones are left.
  Duration grace = std::chrono::seconds(10);
};

}  // namespace lc::launch
