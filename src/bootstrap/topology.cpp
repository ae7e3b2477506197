#include "bootstrap/topology.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/environment.hpp"
#include "base/error.hpp"
#include "base/hash.hpp"

namespace lc::bootstrap {
namespace {

std::vector<std::string_view> split(std::string_view text, char separator) {
  std::vector<std::string_view> parts;
  for (size_t at = 0; at < text.size(); at += parts.back().size() + 1)
    parts.push_back(text.substr(at, text.find(separator, at) - at));
  return parts;
}

Switches switches_of(std::span<const std::string_view> path) {
  Switches switches;
  for (const std::string_view name : path) {
    switches.pod = switches.leaf;
    for (const char letter : name) switches.leaf = mix(switches.leaf, letter, name.size());
  }
  return switches;
}

// The entry for this node, or else one that names no node.
std::string_view own_path(const Settings& settings, std::string_view host) {
  std::string_view own;
  std::string_view others;
  for (const std::string_view entry : split(settings.switches, ',')) {
    const std::vector<std::string_view> sides = split(entry, '=');
    if (sides.empty() || sides.size() > 2 || entry.starts_with('=') || entry.ends_with('=') ||
        entry.find_first_of(" \t\n") != std::string_view::npos) {
      throw Error(LC_ERR_ARGUMENT, fmt::format("LATECOMER_SWITCH has \"{}\", but must be SWITCH or "
                                               "HOST=SWITCH,HOST=SWITCH,... without spaces",
                                               entry));
    }
    if (sides.size() == 1) {
      others = entry;
    } else if (sides[0] == settings.node || sides[0] == host ||
               sides[0] == host.substr(0, host.find('.'))) {
      own = sides[1];
    }
  }
  return own.empty() ? others : own;
}

}  // namespace

Switches own_switches(const Settings& settings, std::string_view host) {
  if (!settings.switches.empty()) return switches_of(split(own_path(settings, host), '.'));
  // As "s2.s0.n17" and "switch.switch.node". The node's name may have dots of its own.
  const std::string address = environment_value("SLURM_TOPOLOGY_ADDR").value_or("");
  const std::string pattern = environment_value("SLURM_TOPOLOGY_ADDR_PATTERN").value_or(address);
  std::vector<std::string_view> path = split(address, '.');
  path.resize(std::min<size_t>(path.size(), std::ranges::count(pattern, '.')));
  return switches_of(path);
}

}  // namespace lc::bootstrap
