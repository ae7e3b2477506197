#include "bootstrap/discovery.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <unordered_map>

#include "base/clock.hpp"
#include "base/codec.hpp"
#include "base/environment.hpp"
#include "base/error.hpp"
#include "base/hash.hpp"
#include "bootstrap/address_trial.hpp"
#include "bootstrap/identity.hpp"
#include "bootstrap/interface.hpp"
#include "bootstrap/rail_choice.hpp"
#include "bootstrap/rank_list.hpp"
#include "bootstrap/secret.hpp"
#include "net/auth.hpp"

namespace lc::bootstrap {

struct Introduction {
  JobRank rank = 0;
  Identity identity;
  uint64_t site = 0;  // See reachability.hpp.
  Bytes key_seed;     // A whole key from rank 0. From the others, enough to tell a replay.
  uint8_t chooses_transport = 0;  // That takes further rounds, so it must be compared first.
  uint8_t rails = 0;              // Likewise.
  uint8_t rejoins = 0;
  std::vector<JobName> name;  // One if the exchange is public, and otherwise none.
  uint64_t command = 0;       // As in its Stage.
  uint8_t version = kVersion;

  auto fields() {
    return std::tie(rank, identity, site, key_seed, chooses_transport, rails, rejoins, name,
                    command, version);
  }
};

namespace {

constexpr size_t kNonceBytes = 8;
// Shorter than any other record. It needs no signature: whoever can forge it can break the round.
constexpr std::array kWithdrawal{std::byte{0}};

struct Signed {
  uint32_t terms = 0;  // Equal on ranks whose settings let them talk to each other.
  net::Mac signature{};
  Bytes record;

  auto fields() { return std::tie(terms, signature, record); }
};

struct CardRecord {
  BusinessCard card;  // Its transport address travels apart, without the unused bytes.
  Bytes transport;
  std::string host;  // From each node's lowest rank.

  auto fields() {
    return std::tie(card.control.ip, card.control.port, card.safe_datagram_bytes,
                    card.rejoins_at_ms, card.pid, card.heap_fd, card.world_fd, card.doorbell_fd,
                    card.recordings, card.stage, card.agreement_port, card.cipher, transport, host);
  }
};

[[noreturn]] void throw_malformed(JobRank rank) {
  throw Error(LC_ERR_STARTUP,
              fmt::format("rank {} sent something unexpected at start-up: it has another version "
                          "of Latecomer, or was not calling lc_init",
                          rank));
}

template <typename T>
std::vector<T> decode(const std::vector<Bytes>& records) {
  std::vector<T> all;
  for (const Bytes& record : records) {
    auto decoded = from_bytes<T>(record);
    if (!decoded) throw_malformed(all.size());
    all.push_back(std::move(*decoded));
  }
  return all;
}

[[noreturn]] void throw_altered(JobRank rank) {
  throw Error(LC_ERR_STARTUP,
              fmt::format("what rank {} said at start-up was altered on the way, or "
                          "its LATECOMER_SECRET differs from this rank's",
                          rank));
}

std::vector<JobName> name_to_show(const Place& place, const Settings& settings) {
  if (!place.is_public) return {};
  const JobName name = find_job_name(settings, place.size);
  // Our launchers have compared Slurm's parts already, and have allowed for replacements. And a
  // step may have room for a subgroup, though the job is made of several.
  const bool by_slurm_too = !environment_value(kLauncherFdVariable) &&
                            environment_value("WORLD_SIZE") == std::to_string(place.size);
  return {by_slurm_too ? name : JobName{.given = name.given}};
}

void require_one_job(const std::vector<Introduction>& all) {
  for (const Introduction& other : all) {
    if (other.name.empty() || all.front().name.empty()) continue;
    if (const auto mismatch = name_mismatch(other.name.front(), all.front().name.front())) {
      throw Error(LC_ERR_STARTUP, fmt::format("rank {} belongs to another job than rank 0: {}",
                                              other.rank, *mismatch));
    }
  }
}

std::vector<Introduction> introduce(Exchange& exchange, const Settings& settings, bool rejoins,
                                    uint64_t command) {
  const JobRank self = exchange.place().rank;
  Bytes seed = to_bytes(net::random_key());
  if (self != 0) seed.resize(kNonceBytes);
  const Identity identity = own_identity(settings);
  const uint64_t site = mix(identity.network, exchange.place().route_ip,
                            std::hash<std::string>()(settings.interface));
  const Bytes mine =
      to_bytes(Introduction{self, identity, site, std::move(seed), settings.chooses_transport(),
                            static_cast<uint8_t>(settings.rails), rejoins,
                            name_to_show(exchange.place(), settings), command});
  const std::vector<Bytes> records = exchange.allgather(mine);
  std::vector<Introduction> all = decode<Introduction>(records);
  for (JobRank rank = 0; rank < all.size(); ++rank) {
    if (all[rank].version != kVersion) throw_malformed(rank);
    if (all[rank].rank == rank) continue;
    throw Error(LC_ERR_STARTUP,
                fmt::format("the process in the place of rank {} claims to be rank {}", rank,
                            all[rank].rank));
  }
  if (records.at(self) != mine) throw_altered(self);
  return all;
}

void require_no_withdrawal(const std::vector<Bytes>& records) {
  const auto withdrew = [](ByteView record) { return std::ranges::equal(record, kWithdrawal); };
  if (std::ranges::none_of(records, withdrew)) return;
  throw Interrupted(
      "the job cannot form: lc_init has failed on " +
      name_those("rank", records.size(), [&](JobRank rank) { return withdrew(records[rank]); }));
}

// Such ranks would take each other for strangers, and so for dead, or send to engines that the
// others do not run.
template <typename Record, typename Field>
void require_same(const std::vector<Record>& all, Field Record::*terms,
                  std::string_view advice = "") {
  if (std::ranges::count(all, all.front().*terms, terms) == std::ssize(all)) return;
  const auto differs = [&](JobRank rank) { return all[rank].*terms != all.front().*terms; };
  throw Error(LC_ERR_STARTUP, fmt::format("LATECOMER_SECRET, LATECOMER_ENGINES, LATECOMER_DISABLE "
                                          "or LATECOMER_TRANSPORT differs between rank 0 and {}{}",
                                          name_those("rank", all.size(), differs), advice));
}

void require_same_rails(const std::vector<Introduction>& all) {
  const auto differs = [&](JobRank rank) { return all[rank].rails != all.front().rails; };
  if (std::ranges::count(all, all.front().rails, &Introduction::rails) == std::ssize(all)) return;
  throw Error(LC_ERR_STARTUP, "LATECOMER_RAILS differs between rank 0 and " +
                                  name_those("rank", all.size(), differs));
}

}  // namespace

Discovery::Discovery(std::unique_ptr<Exchange> exchange, const Settings& settings, bool rejoins,
                     uint64_t command)
    : exchange_(std::move(exchange)) {
  roster_.self = exchange_->place().rank;
  const std::vector<Introduction> all = introduce(*exchange_, settings, rejoins, command);
  for (const Introduction& each : all) commands_.push_back(each.command);
  require_one_job(all);
  require_same(all, &Introduction::chooses_transport);
  require_same_rails(all);
  form_nodes(all);
  const std::string secret =
      exchange_->place().is_public ? shared_secret(settings) : settings.secret;
  roster_.key = net::derive_key(net::key_from_secret(secret), "job", {to_bytes(all)});
  const std::string shared = fmt::format("{} {} {} {}", settings.transport, settings.engines,
                                         settings.disable, settings.scripts);
  const net::Mac terms = net::compute_mac(roster_.key, "terms", {std::as_bytes(std::span(shared))});
  terms_ = WireReader(terms).get<uint32_t>();

  try {
    const Time began = monotonic_now();
    roster_.rails = find_addresses(all, settings);
    roster_.time_of_trial = monotonic_now() - began;
  } catch (const std::exception&) {
    withdraw();
    throw;
  }
}

void Discovery::form_nodes(const std::vector<Introduction>& all) {
  std::vector<Identity> identities;
  std::ranges::transform(all, std::back_inserter(identities), &Introduction::identity);
  Nodes nodes = find_nodes(identities);
  roster_.node_of = std::move(nodes.node_of);
  kept_apart_ = nodes.kept_apart;
  for (JobRank rank = 0; rank < all.size(); ++rank) {
    if (roster_.node_of[rank] == leaders_.size()) leaders_.push_back(rank);
    any_node_spans_containers_ |=
        identities[rank].container != identities[leaders_[roster_.node_of[rank]]].container;
    node_spans_containers_ |= roster_.node_of[rank] == roster_.node_of[roster_.self] &&
                              identities[rank].container != identities[roster_.self].container;
  }
  for (const JobRank leader : leaders_) roster_.switches.push_back(identities[leader].switches);
}

net::Rails Discovery::find_addresses(const std::vector<Introduction>& all,
                                     const Settings& settings) {
  if (settings.rails < 1 || settings.rails > net::kMaxRails) {
    throw Error(LC_ERR_ARGUMENT, fmt::format("LATECOMER_RAILS is {}, but must be from 1 to {}",
                                             settings.rails, net::kMaxRails));
  }
  const auto beside_first = [&](const Introduction& other) {
    return share_loopback(other.identity, all.front().identity);
  };
  const Routes routes{std::ranges::all_of(all, beside_first), exchange_->place().route_ip,
                      default_route_ip()};
  const std::vector<uint32_t> ips = rank_ips(settings.interface, list_interfaces(), routes);
  if (routes.all_local) return ips.front();

  std::unordered_map<uint64_t, size_t> sites;
  std::vector<JobRank> leaders;
  for (const Introduction& process : all) {
    if (sites.try_emplace(process.site, sites.size()).second) leaders.push_back(process.rank);
  }
  const size_t own_site = sites[all[roster_.self].site];
  const auto [ip, obstacle] = try_addresses(*this, leaders, own_site, ips, settings);
  if (obstacle.empty()) return choose_rails(*this, leaders, own_site, ips, ip, settings);
  const std::string text = "the job cannot form: " + obstacle;
  if (std::ranges::any_of(all, &Introduction::rejoins)) throw Interrupted(text);
  throw Error(LC_ERR_STARTUP, text);
}

void Discovery::withdraw() noexcept {
  try {
    if (std::exchange(between_rounds_, false)) exchange_->allgather(kWithdrawal);
  } catch (const std::exception&) {
    // The caller has the better explanation.
  }
}

std::vector<Bytes> Discovery::signed_round(ByteView mine, bool is_last) {
  const auto signature = [this, round = ++signed_rounds_](JobRank rank, uint32_t terms,
                                                          ByteView record) {
    return net::compute_mac(
        roster_.key, "record",
        {net::bytes_of(round), net::bytes_of(rank), net::bytes_of(terms), record});
  };
  const Bytes own =
      to_bytes(Signed{terms_, signature(roster_.self, terms_, mine), {mine.begin(), mine.end()}});
  between_rounds_ = false;
  const std::vector<Bytes> table =
      is_last ? exchange_->last_allgather(own) : exchange_->allgather(own);
  require_no_withdrawal(table);
  std::vector<Signed> all = decode<Signed>(table);
  const auto require_same_terms = [&] {
    const bool is_public = exchange_->place().is_public;
    require_same(all, &Signed::terms, is_public ? fmt::format(" ({})", kHowToShareASecret) : "");
  };
  if (is_last) require_same_terms();
  std::vector<Bytes> records;
  for (auto& [terms, given, record] : all) {
    const JobRank rank = records.size();
    if (!net::same_mac(given, signature(rank, terms, record))) {
      require_same_terms();  // Another secret is the likelier cause.
      throw_altered(rank);
    }
    records.push_back(std::move(record));
  }
  between_rounds_ = !is_last;
  return records;
}

Roster Discovery::join(const BusinessCard& mine) {
  const ByteView transport = ByteView(mine.transport.data).first(mine.transport.bytes);
  const bool leads_node = leaders_[roster_.node_of[roster_.self]] == roster_.self;
  const Bytes own = to_bytes(
      CardRecord{mine, {transport.begin(), transport.end()}, leads_node ? host_name() : ""});
  // They do not fit into a record beside the rest of the card.
  std::vector<Bytes> cpus;
  if (any_node_spans_containers_) cpus = signed_round(mine.cpus, false);
  std::vector<CardRecord> all = decode<CardRecord>(signed_round(own, true));
  exchange_.reset();
  for (auto& [card, address, host] : all) {
    if (address.size() > card.transport.data.size()) throw_malformed(roster_.cards.size());
    card.transport.bytes = address.size();
    std::ranges::copy(address, card.transport.data.begin());
    if (!cpus.empty()) card.cpus = std::move(cpus.at(roster_.cards.size()));
    roster_.cards.push_back(card);
  }
  for (const JobRank leader : leaders_) roster_.hosts.push_back(all[leader].host);
  return std::move(roster_);
}

}  // namespace lc::bootstrap
