#pragma once

#include <optional>
#include <string>

namespace lc::net {

struct RdmaCard {
  std::string name;
  std::string provider;  // Of libfabric.
};

// A card of this machine whose link is up, if there is one. Asks the kernel, and loads nothing.
std::optional<RdmaCard> find_rdma_card(const std::string& device_classes = "/sys/class");

}  // namespace lc::net
