#pragma once

// The descriptors that ranks inherit from us, by what a restarted rank would read from each.
// Whatever is not known to be safe is kUnknown.

#include <map>

namespace lc::launch {

enum class Inherited {
  kNoInput,   // It is for output or for a launcher, has make's tokens, or is like /dev/null.
  kFile,      // It can be rewound.
  kStream,    // A pipe or a device. It is safe until it has been read, which the kernel tells.
  kTerminal,  // Likewise.
  kUnknown,   // As a socket: nothing tells whether it has been read.
};

// The standard input is among them, but not the standard output and error.
std::map<int, Inherited> inherited_descriptors();

}  // namespace lc::launch
