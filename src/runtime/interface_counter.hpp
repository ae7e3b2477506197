#pragma once

#include <cstdint>
#include <string>

namespace lc::runtime {

// How many bytes one of this machine's interfaces has received.
class InterfaceCounter {
 public:
  // Of the one that has this address. Loopback has no queue, and counts as idle.
  explicit InterfaceCounter(uint32_t ip);

  // Zero if it is not known. It takes none of the kernel's locks, so the watchdog may ask.
  uint64_t received_bytes() const;

 private:
  std::string name_;
};

}  // namespace lc::runtime
