#include "bootstrap/address_trial.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/codec.hpp"
#include "bootstrap/identity.hpp"
#include "bootstrap/reachability.hpp"

namespace lc::bootstrap {
namespace {

using namespace std::chrono_literals;

// The results for so many, and three targets, fit into a record.
constexpr size_t kMostAddresses = 7;
// No result is packed as this.
constexpr std::array kStillProbing{std::byte{0xff}};

struct Offer {
  std::string host;
  std::vector<ProbeAddress> addresses;

  auto fields() { return std::tie(host, addresses); }
};

std::byte pack(const ProbeResult& result) {
  return static_cast<std::byte>(2 * static_cast<int>(result.tcp) + (result.udp_answered ? 1 : 0));
}

ProbeResult unpack(std::byte packed) {
  const int number = std::to_integer<int>(packed);
  return {static_cast<ProbeResult::Tcp>(number / 2), number % 2 == 1};
}

std::vector<Site> share_offers(Discovery& discovery, std::span<const JobRank> leaders,
                               const std::optional<Prober>& prober) {
  const std::vector<Bytes> records = discovery.allgather_from(
      leaders, prober ? to_bytes(Offer{host_name(), prober->addresses()}) : Bytes());
  std::vector<Site> sites;
  for (const JobRank leader : leaders) {
    std::optional<Offer> offer = from_bytes<Offer>(records[sites.size()]);
    if (!offer || offer->addresses.empty())
      throw Error(LC_ERR_STARTUP, fmt::format("rank {} has offered no address", leader));
    sites.push_back({std::move(offer->host), std::move(offer->addresses)});
  }
  return sites;
}

std::vector<Site> probe_sites(Discovery& discovery, std::span<const JobRank> leaders,
                              size_t own_site, std::span<const uint32_t> ips,
                              const Settings& settings, const Prober::Patience& patience) {
  const Roster& roster = discovery.roster_so_far();
  std::optional<Prober> prober;  // It answers until all have their results.
  if (leaders[own_site] == roster.self)
    prober.emplace(roster.self, ips, net::parse_port_range(settings.ports), roster.key);
  std::vector<Site> sites = share_offers(discovery, leaders, prober);
  // Returns whether any site is still probing. Each tells its results once.
  const auto share_results = [&](ByteView own) {
    const std::vector<Bytes> records = discovery.allgather_from(leaders, own);
    bool goes_on = false;
    for (size_t site = 0; site < sites.size(); ++site) {
      const Bytes& record = records[site];
      if (std::ranges::equal(record, kStillProbing)) {
        goes_on = true;
      } else {
        std::ranges::transform(record, std::back_inserter(sites[site].results), unpack);
      }
    }
    return goes_on;
  };
  Bytes own;
  if (prober) {
    std::vector<Prober::Target> targets;
    for (const size_t site : targets_of(own_site, sites.size()))
      targets.push_back({leaders[site], sites[site].addresses});
    // A rank may end just after it has spoken in a round, and is then missed only in the next.
    const Duration slice = std::min<Duration>(settings.timeout / 4, 500ms);
    const std::vector<ProbeResult> results =
        prober->probe(targets, patience, slice, [&] { share_results(kStillProbing); });
    std::ranges::transform(results, std::back_inserter(own), pack);
  }
  while (share_results(own)) own.clear();
  return sites;
}

Duration unit_of_patience(const Settings& settings) {
  return std::clamp<Duration>(settings.timeout / 2, 1s, 3s) + settings.path_setup;
}

}  // namespace

TrialOutcome try_addresses_briefly(Discovery& discovery, std::span<const JobRank> leaders,
                                   size_t own_site, std::span<const uint32_t> ips,
                                   const Settings& settings) {
  const Duration unit = unit_of_patience(settings);
  const std::vector<Site> sites =
      probe_sites(discovery, leaders, own_site, ips.first(std::min(ips.size(), kMostAddresses)),
                  settings, {unit, unit, unit});
  const AddressChoice choice = choose_addresses(sites);
  return {sites[own_site].addresses[choice.addresses[own_site]].ip,
          choice.obstacle + choice.warning};
}

TrialOutcome try_addresses(Discovery& discovery, std::span<const JobRank> leaders, size_t own_site,
                           std::span<const uint32_t> ips, const Settings& settings) {
  const Duration unit = unit_of_patience(settings);
  std::vector<Site> sites =
      probe_sites(discovery, leaders, own_site, ips.first(1), settings, {unit, unit, unit});
  AddressChoice choice = choose_addresses(sites);
  if (!choice.is_flawless) {
    // A connection that has been made may only be congested, so it gets longer.
    sites =
        probe_sites(discovery, leaders, own_site, ips.first(std::min(ips.size(), kMostAddresses)),
                    settings, {unit, 3 * unit, 8 * unit});
    choice = choose_addresses(sites);
  }
  if (!choice.warning.empty() && discovery.roster_so_far().self == 0)
    fmt::print(stderr,
               "latecomer: warning: the job will be slow, since in packets of full length {}.\n",
               choice.warning);
  return {sites[own_site].addresses[choice.addresses[own_site]].ip, choice.obstacle};
}

}  // namespace lc::bootstrap
