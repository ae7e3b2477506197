#include "net/rdma_cards.hpp"

#include <filesystem>
#include <fstream>
#include <set>

namespace lc::net {

namespace {

namespace fs = std::filesystem;

// In order, and empty if there is no such folder.
std::set<fs::path> entries_of(const fs::path& folder) {
  std::set<fs::path> entries;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error), end; entry != end; entry.increment(error))
    entries.insert(entry->path());
  return entries;
}

bool has_active_port(const fs::path& card) {
  for (const fs::path& port : entries_of(card / "ports")) {
    std::string state;
    if (std::getline(std::ifstream(port / "state"), state) && state.ends_with(": ACTIVE"))
      return true;
  }
  return false;
}

}  // namespace

std::optional<RdmaCard> find_rdma_card(const std::string& device_classes) {
  if (const auto slingshot = entries_of(device_classes + "/cxi"); !slingshot.empty())
    return RdmaCard{slingshot.begin()->filename(), "cxi"};
  for (const fs::path& card : entries_of(device_classes + "/infiniband")) {
    if (!has_active_port(card)) continue;
    std::error_code no_driver;
    const bool is_efa = fs::read_symlink(card / "device/driver", no_driver).filename() == "efa";
    return RdmaCard{card.filename(), is_efa ? "efa" : "verbs"};
  }
  return std::nullopt;
}

}  // namespace lc::net
