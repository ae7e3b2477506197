// Discovery takes two rounds of allgather. In the first, ranks say where they run, which settles
// the nodes and whether loopback will do. In the second they exchange their business cards.
// Whatever is the same for a node, or for the job, is said by one rank only, because every process
// receives every record.

#include "bootstrap/discovery.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <unordered_map>

#include "base/error.hpp"
#include "bootstrap/codec.hpp"
#include "bootstrap/exchange.hpp"
#include "bootstrap/identity.hpp"
#include "bootstrap/interface.hpp"
#include "bootstrap/rank_list.hpp"
#include "net/auth.hpp"

namespace lc::bootstrap {
namespace {

struct Introduction {
  JobRank rank = 0;
  Identity identity;
  Bytes key_seed;                 // From rank 0.
  uint8_t chooses_transport = 0;  // That takes further rounds, so it must be compared first.

  auto fields() { return std::tie(rank, identity, key_seed, chooses_transport); }
};

struct CardRecord {
  uint32_t terms = 0;  // Equal on ranks whose settings let them talk to each other.
  BusinessCard card;   // Its transport address travels apart, without the unused bytes.
  Bytes transport;
  std::string host;  // From each node's lowest rank.

  auto fields() {
    return std::tie(terms, card.control.ip, card.control.port, card.safe_datagram_bytes, card.pid,
                    card.heap_fd, card.world_fd, card.doorbell_fd, transport, host);
  }
};

[[noreturn]] void throw_malformed(JobRank rank) {
  throw Error(LC_ERR_STARTUP,
              fmt::format("rank {} sent something unexpected at start-up: it has another version "
                          "of Latecomer, or was not calling lc_init",
                          rank));
}

class ExchangeDiscovery : public Discovery {
 public:
  ExchangeDiscovery(std::unique_ptr<Exchange> exchange, const Settings& settings)
      : exchange_(std::move(exchange)) {
    roster_.self = exchange_->place().rank;
    const std::vector<Introduction> all = introduce(settings);
    require_same(all, &Introduction::chooses_transport);
    number_nodes(all);
    roster_.key =
        net::derive_key(net::key_from_secret(settings.secret), "job", {all.front().key_seed});
    const net::Mac terms =
        net::compute_mac(roster_.key, "terms", {std::as_bytes(std::span(settings.transport))});
    terms_ = WireReader(terms).get<uint32_t>();

    const auto beside_first = [&](const Introduction& other) {
      return other.identity.network == all.front().identity.network;
    };
    const Routes routes{std::ranges::all_of(all, beside_first), exchange_->place().route_ip,
                        default_route_ip()};
    local_ip_ = choose_ip(settings.interface, list_interfaces(), routes);
  }

  uint32_t local_ip() override { return local_ip_; }

  uint32_t node_count() const override { return leaders_.size(); }
  const Roster& roster_so_far() const override { return roster_; }
  std::vector<Bytes> allgather(ByteView mine) override { return exchange_->allgather(mine); }

  Roster join(const BusinessCard& mine) override {
    const ByteView transport = ByteView(mine.transport.data).first(mine.transport.bytes);
    const bool leads_node = leaders_[roster_.node_of[roster_.self]] == roster_.self;
    std::vector<CardRecord> all = gather(CardRecord{
        terms_, mine, {transport.begin(), transport.end()}, leads_node ? host_name() : ""});
    exchange_.reset();
    require_same(all, &CardRecord::terms);
    for (auto& [terms, card, address, host] : all) {
      if (address.size() > card.transport.data.size()) throw_malformed(roster_.cards.size());
      card.transport.bytes = address.size();
      std::ranges::copy(address, card.transport.data.begin());
      roster_.cards.push_back(card);
    }
    for (const JobRank leader : leaders_) roster_.hosts.push_back(all[leader].host);
    return std::move(roster_);
  }

 private:
  template <typename T>
  std::vector<T> gather(const T& mine) {
    std::vector<T> all;
    for (const Bytes& record : exchange_->allgather(to_bytes(mine))) {
      auto decoded = from_bytes<T>(record);
      if (!decoded) throw_malformed(all.size());
      all.push_back(std::move(*decoded));
    }
    return all;
  }

  std::vector<Introduction> introduce(const Settings& settings) {
    std::vector<Introduction> all = gather(Introduction{
        roster_.self, own_identity(settings),
        roster_.self == 0 ? to_bytes(net::random_key()) : Bytes(), settings.chooses_transport()});
    for (JobRank rank = 0; rank < all.size(); ++rank) {
      if (all[rank].rank == rank) continue;
      throw Error(LC_ERR_STARTUP, fmt::format("the process in the place of rank {} claims to be "
                                              "rank {}",
                                              rank, all[rank].rank));
    }
    return all;
  }

  void number_nodes(std::span<const Introduction> all) {
    std::unordered_map<uint64_t, uint32_t> numbers;
    for (const Introduction& process : all) {
      const auto [entry, is_new] = numbers.try_emplace(process.identity.node, numbers.size());
      if (is_new) leaders_.push_back(process.rank);
      roster_.node_of.push_back(entry->second);
    }
  }

  // Such ranks would take each other for strangers, and so for dead.
  template <typename Record, typename Field>
  static void require_same(const std::vector<Record>& all, Field Record::*terms) {
    if (std::ranges::count(all, all.front().*terms, terms) == std::ssize(all)) return;
    const auto differs = [&](JobRank rank) { return all[rank].*terms != all.front().*terms; };
    throw Error(LC_ERR_STARTUP,
                fmt::format("LATECOMER_SECRET or LATECOMER_TRANSPORT differs between rank 0 and {}",
                            name_those("rank", all.size(), differs)));
  }

  std::unique_ptr<Exchange> exchange_;
  Roster roster_;                 // Lacks the cards and hosts until `join`.
  std::vector<JobRank> leaders_;  // Each node's lowest rank.
  uint32_t terms_ = 0;
  uint32_t local_ip_ = 0;
};

}  // namespace

std::unique_ptr<Discovery> choose_discovery(const lc_config& config, const Settings& settings) {
  return discover_through(find_exchange(config, settings), settings);
}

std::unique_ptr<Discovery> discover_through(std::unique_ptr<Exchange> exchange,
                                            const Settings& settings) {
  return std::make_unique<ExchangeDiscovery>(std::move(exchange), settings);
}

}  // namespace lc::bootstrap
