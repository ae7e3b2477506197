#include "runtime/interface_counter.hpp"

#include <fstream>
#include <limits>

#include "bootstrap/interface.hpp"

namespace lc::runtime {

InterfaceCounter::InterfaceCounter(uint32_t ip) {
  if (bootstrap::is_loopback(ip)) return;
  for (const bootstrap::Interface& interface : bootstrap::list_interfaces()) {
    // A second address may be called eth0:1.
    if (interface.ip == ip) name_ = interface.name.substr(0, interface.name.find(':'));
  }
}

uint64_t InterfaceCounter::received_bytes() const {
  if (name_.empty()) return 0;
  std::ifstream table("/proc/thread-self/net/dev");
  std::string label;
  while (table >> label && label != name_ + ':')
    table.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  uint64_t bytes = 0;
  table >> bytes;
  return bytes;
}

}  // namespace lc::runtime
