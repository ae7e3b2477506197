#include "net/rdma_cards.hpp"

#include <filesystem>
#include <fstream>

#include "base/folder.hpp"

namespace lc::net {

namespace {

namespace fs = std::filesystem;

bool has_active_port(const fs::path& card) {
  for (const std::string& port : names_in(card / "ports")) {
    std::string state;
    if (std::getline(std::ifstream(card / "ports" / port / "state"), state) &&
        state.ends_with(": ACTIVE"))
      return true;
  }
  return false;
}

}  // namespace

std::optional<RdmaCard> find_rdma_card(const std::string& device_classes) {
  if (const auto slingshot = names_in(device_classes + "/cxi"); !slingshot.empty())
    return RdmaCard{*slingshot.begin(), "cxi"};
  for (const std::string& name : names_in(device_classes + "/infiniband")) {
    const fs::path card = fs::path(device_classes) / "infiniband" / name;
    if (!has_active_port(card)) continue;
    std::error_code no_driver;
    const bool is_efa = fs::read_symlink(card / "device/driver", no_driver).filename() == "efa";
    return RdmaCard{name, is_efa ? "efa" : "verbs"};
  }
  return std::nullopt;
}

}  // namespace lc::net
