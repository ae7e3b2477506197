#include "net/endpoint.hpp"

#include <fmt/format.h>

namespace lc::net {

std::string to_string(Endpoint endpoint) {
  const auto octet = [&](int shift) { return (endpoint.ip >> shift) & 0xff; };
  return fmt::format("{}.{}.{}.{}:{}", octet(24), octet(16), octet(8), octet(0), endpoint.port);
}

}  // namespace lc::net
