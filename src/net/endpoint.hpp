#pragma once

#include <array>
#include <string>

#include "base/types.hpp"

namespace lc::net {

// An IPv4 address and port, both in host byte order.
struct Endpoint {
  uint32_t ip = 0;
  uint16_t port = 0;

  bool operator==(const Endpoint&) const = default;
};

std::string to_string(Endpoint endpoint);

// Where a process's Transport can be reached. Only that kind of transport knows what it means.
struct TransportAddress {
  uint8_t bytes = 0;
  std::array<std::byte, 63> data{};
};

// Known to the job's processes alone, and different for every job, even under the same secret.
using JobKey = std::array<unsigned char, 32>;

}  // namespace lc::net
