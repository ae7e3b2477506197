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
#include "bootstrap/ring_key.hpp"
#include "bootstrap/secret.hpp"
#include "net/auth.hpp"

namespace lc::bootstrap {

// What a rank says in the first round, after its number and its seed of the key.
struct Introduction {
  Identity identity;
  uint64_t site = 0;              // See reachability.hpp.
  uint8_t chooses_transport = 0;  // That takes further rounds, so it must be compared first.
  uint8_t rails = 0;              // Likewise.
  uint8_t rejoins = 0;
  std::vector<JobName> name;  // One if the exchange is public, and otherwise none.
  uint64_t command = 0;       // As in its Stage.
  uint8_t version = kVersion;
  JobRank first_rank = 0;  // Of its run. It is not sent.

  auto fields() {
    return std::tie(identity, site, chooses_transport, rails, rejoins, name, command, version);
  }
};

// A *run* is consecutive ranks that have said the same, as those of a node usually do.
struct Introductions {
  std::vector<Introduction> runs;
  std::vector<uint32_t> run_of;  // By rank.

  const Introduction& of(JobRank rank) const { return runs[run_of[rank]]; }
  // Empty if none differs.
  std::string name_those_unlike_first(uint8_t Introduction::*field) const {
    if (std::ranges::count(runs, runs.front().*field, field) == std::ssize(runs)) return "";
    return name_those("rank", run_of.size(),
                      [&](JobRank rank) { return of(rank).*field != runs.front().*field; });
  }
};

namespace {

constexpr size_t kNonceBytes = 8;
// Shorter than any other record. It needs no signature: whoever can forge it can break the round.
constexpr std::array kWithdrawal{std::byte{0}};

// Signs for all ranks that have nothing to say, so that their records are alike.
constexpr JobRank kListener = UINT32_MAX;

// A record after the first round. The signature covers all that follows it.
struct Signed {
  net::Mac signature{};
  ByteView covered;
  JobRank signer = 0;
  uint32_t terms = 0;  // Equal on ranks whose settings let them talk to each other.
  ByteView record;

  static std::optional<Signed> parse(ByteView bytes) {
    WireReader reader(bytes);
    const Signed parsed{reader.get<net::Mac>(), reader.rest(), reader.get<JobRank>(),
                        reader.get<uint32_t>(), reader.rest()};
    return reader.ok() ? std::optional(parsed) : std::nullopt;
  }
};

Bytes sign(const net::JobKey& key, JobRank signer, uint32_t terms, ByteView record) {
  Bytes bytes(sizeof(net::Mac));
  WireWriter(bytes).put(signer, terms);
  WireWriter(bytes).put_raw(record);
  const net::Mac signature = net::compute_quick_mac(key, ByteView(bytes).subspan(sizeof signature));
  std::ranges::copy(net::bytes_of(signature), bytes.begin());
  return bytes;
}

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

bool are_equal(ByteView one, ByteView other) {
  return one.size() == other.size() &&
         (one.empty() || std::memcmp(one.data(), other.data(), one.size()) == 0);
}

[[noreturn]] void throw_malformed(JobRank rank) {
  throw Error(LC_ERR_STARTUP,
              fmt::format("rank {} sent something unexpected at start-up: it has another version "
                          "of Latecomer, or was not calling lc_init",
                          rank));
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
                                              other.first_rank, *mismatch));
    }
  }
}

Bytes introduce(const Place& place, const Settings& settings, bool rejoins, uint64_t command,
                const std::optional<RingKey>& ring) {
  // A whole key from rank 0. From the others, enough to tell a replay.
  Bytes seed = to_bytes(ring ? ring->public_key() : net::random_key());
  if (place.rank != 0 && !ring) seed.resize(kNonceBytes);
  const Identity identity = own_identity(settings);
  const uint64_t site =
      mix(identity.network, place.route_ip, std::hash<std::string>()(settings.interface));
  Bytes record;
  WireWriter writer(record);
  writer.put(place.rank);
  writer.put_sized(seed);
  writer.put_raw(to_bytes(Introduction{identity, site, settings.chooses_transport(),
                                       static_cast<uint8_t>(settings.rails), rejoins,
                                       name_to_show(place, settings), command}));
  return record;
}

Introductions read_introductions(const Table& table, JobRank self, ByteView mine) {
  Introductions all;
  all.run_of.reserve(table.size());
  Bytes latest;
  bool is_mine_intact = false;
  table.for_each([&](JobRank rank, ByteView record) {
    WireReader reader(record);
    const auto claimed = reader.get<JobRank>();
    reader.get_sized();
    if (!reader.ok()) throw_malformed(rank);
    if (rank == 0 || !are_equal(reader.rest(), latest)) {
      latest.assign(reader.rest().begin(), reader.rest().end());
      std::optional<Introduction> said = from_bytes<Introduction>(latest);
      if (!said || said->version != kVersion) throw_malformed(rank);
      all.runs.emplace_back(std::move(*said)).first_rank = rank;
    }
    all.run_of.push_back(all.runs.size() - 1);
    if (rank == self) is_mine_intact = are_equal(record, mine);
    if (claimed == rank) return;
    throw Error(
        LC_ERR_STARTUP,
        fmt::format("the process in the place of rank {} claims to be rank {}", rank, claimed));
  });
  if (!is_mine_intact) throw_altered(self);
  return all;
}

// Such ranks would take each other for strangers, and so for dead, or send to engines that the
// others do not run.
[[noreturn]] void throw_other_terms(const std::string& ranks, std::string_view advice = "") {
  throw Error(LC_ERR_STARTUP, fmt::format("LATECOMER_SECRET, LATECOMER_ENGINES, LATECOMER_DISABLE "
                                          "or LATECOMER_TRANSPORT differs between rank 0 and {}{}",
                                          ranks, advice));
}

void require_same_rounds(const Introductions& all) {
  std::string ranks = all.name_those_unlike_first(&Introduction::chooses_transport);
  if (!ranks.empty()) throw_other_terms(ranks);
  ranks = all.name_those_unlike_first(&Introduction::rails);
  if (!ranks.empty())
    throw Error(LC_ERR_STARTUP, "LATECOMER_RAILS differs between rank 0 and " + ranks);
}

}  // namespace

Discovery::Discovery(std::unique_ptr<Exchange> exchange, const Settings& settings, bool rejoins,
                     uint64_t command)
    : exchange_(std::move(exchange)) {
  roster_.self = exchange_->place().rank;
  std::optional<RingKey> ring;
  if (!exchange_->place().is_encrypted) ring.emplace(roster_.self);
  const Bytes mine = introduce(exchange_->place(), settings, rejoins, command, ring);
  const Table table = exchange_->allgather(mine);
  const Introductions all = read_introductions(table, roster_.self, mine);
  for (const Introduction& each : all.runs) commands_.push_back(each.command);
  does_any_rejoin_ = std::ranges::any_of(all.runs, &Introduction::rejoins);
  require_one_job(all.runs);
  require_same_rounds(all);
  form_nodes(all);
  const std::string secret =
      exchange_->place().is_public ? shared_secret(settings) : settings.secret;
  roster_.key = net::derive_key(net::key_from_secret(secret), "job", {table.packed()});
  const std::string shared = fmt::format("{} {} {} {}", settings.transport, settings.engines,
                                         settings.disable, settings.scripts);
  const net::Mac terms = net::compute_mac(roster_.key, "terms", {std::as_bytes(std::span(shared))});
  terms_ = WireReader(terms).get<uint32_t>();

  try {
    if (ring) agree_on_key(*ring, table);
    const Time began = monotonic_now();
    roster_.rails = find_addresses(all, settings);
    roster_.time_of_trial = monotonic_now() - began;
  } catch (const std::exception&) {
    withdraw();
    throw;
  }
}

void Discovery::agree_on_key(RingKey& ring, const Table& introductions) {
  const uint32_t size = introductions.size();
  const std::array neighbours = {(roster_.self + size - 1) % size, (roster_.self + 1) % size};
  std::array<Bytes, 2> seeds;
  introductions.for_each([&](JobRank rank, ByteView record) {
    WireReader reader(record);
    reader.get<JobRank>();
    const ByteView seed = reader.get_sized();
    for (const size_t side : {0, 1}) {
      if (rank == neighbours[side]) seeds[side].assign(seed.begin(), seed.end());
    }
  });
  const std::optional<net::JobKey> shown = ring.meet(seeds[0], seeds[1]);
  if (!shown) throw_malformed(neighbours[0]);
  allgather(net::bytes_of(*shown), [&](JobRank rank, ByteView record) {
    if (!ring.follow(rank, record)) throw_malformed(rank);
  });
  roster_.key = net::derive_key(roster_.key, "ring", {net::bytes_of(ring.key())});
}

void Discovery::form_nodes(const Introductions& all) {
  std::vector<Identity> identities;  // These and the nodes are by run.
  std::ranges::transform(all.runs, std::back_inserter(identities), &Introduction::identity);
  const Nodes nodes = find_nodes(std::move(identities));
  roster_.node_of.reserve(all.run_of.size());
  for (const uint32_t run : all.run_of) roster_.node_of.push_back(nodes.node_of[run]);
  if (const auto& apart = nodes.kept_apart)
    kept_apart_.emplace(all.runs[apart->first].first_rank, all.runs[apart->second].first_rank);
  const auto container_of = [&](JobRank rank) { return all.of(rank).identity.container; };
  for (const Introduction& run : all.runs) {
    const uint32_t node = roster_.node_of[run.first_rank];
    if (node == leaders_.size()) leaders_.push_back(run.first_rank);
    any_node_spans_containers_ |= run.identity.container != container_of(leaders_[node]);
    node_spans_containers_ |= node == roster_.node_of[roster_.self] &&
                              run.identity.container != container_of(roster_.self);
  }
  for (const JobRank leader : leaders_)
    roster_.switches.push_back(all.of(leader).identity.switches);
}

net::Rails Discovery::find_addresses(const Introductions& all, const Settings& settings) {
  if (settings.rails < 1 || settings.rails > net::kMaxRails) {
    throw Error(LC_ERR_ARGUMENT, fmt::format("LATECOMER_RAILS is {}, but must be from 1 to {}",
                                             settings.rails, net::kMaxRails));
  }
  const auto beside_first = [&](const Introduction& other) {
    return share_loopback(other.identity, all.of(0).identity);
  };
  const Routes routes{std::ranges::all_of(all.runs, beside_first), exchange_->place().route_ip,
                      default_route_ip()};
  const std::vector<uint32_t> ips = rank_ips(settings.interface, list_interfaces(), routes);
  if (routes.all_local) return ips.front();

  std::unordered_map<uint64_t, size_t> sites;
  std::vector<JobRank> leaders;
  for (const Introduction& run : all.runs) {
    if (sites.try_emplace(run.site, sites.size()).second) leaders.push_back(run.first_rank);
  }
  const size_t own_site = sites[all.of(roster_.self).site];
  const auto [ip, obstacle] = try_addresses(*this, leaders, own_site, ips, settings);
  if (obstacle.empty()) return choose_rails(*this, leaders, own_site, ips, ip, settings);
  const std::string text = "the job cannot form: " + obstacle;
  if (does_any_rejoin_) throw Interrupted(text);
  throw Error(LC_ERR_STARTUP, text);
}

void Discovery::withdraw() noexcept {
  try {
    if (std::exchange(between_rounds_, false)) exchange_->allgather(kWithdrawal);
  } catch (const std::exception&) {
    // The caller has the better explanation.
  }
}

void Discovery::signed_round(ByteView mine, std::span<const JobRank> speakers, bool is_last,
                             const Take& take) {
  const net::JobKey key = net::derive_key(roster_.key, "round", {net::bytes_of(++signed_rounds_)});
  const bool all_speak = speakers.empty();
  const Bytes own = all_speak || std::ranges::binary_search(speakers, roster_.self)
                        ? sign(key, roster_.self, terms_, mine)
                        : sign(key, kListener, terms_, {});
  between_rounds_ = false;
  const Table table = is_last ? exchange_->last_allgather(own) : exchange_->allgather(own);
  Bytes verified;  // The latest listener's record.
  table.for_each([&](JobRank rank, ByteView bytes) {
    const bool speaks = all_speak || (!speakers.empty() && speakers.front() == rank);
    if (!speaks && !verified.empty() && are_equal(bytes, verified)) return;
    const std::optional<Signed> said = Signed::parse(bytes);
    if (!said || said->signer != (speaks ? rank : kListener) ||
        (is_last && said->terms != terms_) ||
        !net::same_mac(said->signature, net::compute_quick_mac(key, said->covered)))
      throw_flaw(table, rank);
    if (!speaks) return verified.assign(bytes.begin(), bytes.end());
    if (!all_speak) speakers = speakers.subspan(1);
    take(rank, said->record);
  });
  between_rounds_ = !is_last;
}

// The likeliest cause first.
void Discovery::throw_flaw(const Table& table, JobRank first_flawed) const {
  std::vector<JobRank> withdrawn;
  std::vector<std::optional<uint32_t>> terms;
  table.for_each([&](JobRank rank, ByteView bytes) {
    if (are_equal(bytes, kWithdrawal)) withdrawn.push_back(rank);
    const std::optional<Signed> said = Signed::parse(bytes);
    terms.push_back(said ? std::optional(said->terms) : std::nullopt);
  });
  if (!withdrawn.empty())
    throw Interrupted("the job cannot form: lc_init has failed on " + name_all("rank", withdrawn));
  if (const auto odd = std::ranges::find(terms, std::optional<uint32_t>()); odd != terms.end())
    throw_malformed(odd - terms.begin());
  if (std::ranges::count(terms, terms.front()) == std::ssize(terms)) throw_altered(first_flawed);
  throw_other_terms(
      name_those("rank", terms.size(), [&](JobRank rank) { return terms[rank] != terms.front(); }),
      exchange_->place().is_public ? fmt::format(" ({})", kHowToShareASecret) : "");
}

std::vector<Bytes> Discovery::allgather_from(std::span<const JobRank> speakers, ByteView mine) {
  std::vector<Bytes> records;
  signed_round(mine, speakers, false, [&](JobRank, ByteView record) {
    records.emplace_back(record.begin(), record.end());
  });
  return records;
}

Roster Discovery::join(const BusinessCard& mine) {
  const auto leads_node = [&](JobRank rank) { return leaders_[roster_.node_of[rank]] == rank; };
  const ByteView transport = ByteView(mine.transport.data).first(mine.transport.bytes);
  const Bytes own = to_bytes(CardRecord{
      mine, {transport.begin(), transport.end()}, leads_node(roster_.self) ? host_name() : ""});
  // They do not fit into a record beside the rest of the card.
  std::vector<Bytes> cpus;
  if (any_node_spans_containers_) {
    allgather(mine.cpus,
              [&](JobRank, ByteView record) { cpus.emplace_back(record.begin(), record.end()); });
  }
  roster_.cards.reserve(roster_.node_of.size());
  CardRecord said;
  signed_round(own, {}, true, [&](JobRank rank, ByteView record) {
    WireReader reader(record);
    get_field(reader, said);
    if (!reader.finished() || said.transport.size() > mine.transport.data.size())
      throw_malformed(rank);
    BusinessCard& card = roster_.cards.emplace_back(said.card);
    card.transport.bytes = said.transport.size();
    std::ranges::copy(said.transport, card.transport.data.begin());
    if (!cpus.empty()) card.cpus = std::move(cpus.at(rank));
    if (leads_node(rank)) roster_.hosts.push_back(said.host);
  });
  exchange_.reset();
  return std::move(roster_);
}

}  // namespace lc::bootstrap
