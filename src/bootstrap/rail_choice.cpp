#include "bootstrap/rail_choice.hpp"

#include <fmt/format.h>

#include "base/spool.hpp"
#include "base/wire.hpp"
#include "bootstrap/address_trial.hpp"
#include "net/auth.hpp"

namespace lc::bootstrap {
namespace {

using Ips = net::Rails::Ips;

void warn_if_flawed(net::Rail rail, const std::vector<Ips>& all, std::string flaw) {
  const auto lacking = std::ranges::find(all, 0, [&](const Ips& ips) { return ips[rail]; });
  if (lacking != all.end())
    flaw = fmt::format("rank {} has no interface for it", lacking - all.begin());
  if (flaw.empty()) return;
  print_to_stderr(fmt::format(
      "latecomer: warning: rail {} of LATECOMER_RAILS is used only where it works: {}.\n", rail + 1,
      flaw));
}

}  // namespace

net::Rails choose_rails(Discovery& discovery, std::span<const JobRank> leaders, size_t own_site,
                        std::vector<uint32_t> ips, uint32_t first, const Settings& settings) {
  if (settings.rails == 1) return first;
  Ips own{first};
  std::array<std::string, net::kMaxRails> obstacles;
  for (size_t rail = 1; rail < settings.rails; ++rail) {
    std::erase(ips, own[rail - 1]);
    // A machine with none left must still take part in the rounds.
    TrialOutcome outcome = try_addresses_briefly(discovery, leaders, own_site,
                                                 ips.empty() ? std::vector{first} : ips, settings);
    own[rail] = ips.empty() ? 0 : outcome.ip;
    obstacles[rail] = std::move(outcome.obstacle);
  }
  std::vector<Ips> all;
  discovery.allgather(net::bytes_of(own), [&](JobRank, ByteView record) {
    all.push_back(WireReader(record).get<Ips>());
  });
  const JobRank self = discovery.roster_so_far().self;
  for (size_t rail = 1; rail < settings.rails && self == 0; ++rail)
    warn_if_flawed(rail, all, obstacles[rail]);
  const std::span<const uint32_t> node_of = discovery.roster_so_far().node_of;
  return {self, std::move(all),
          static_cast<uint32_t>(std::ranges::count(node_of.first(self), node_of[self]))};
}

}  // namespace lc::bootstrap
