#include "bootstrap/transport_choice.hpp"

#include <fmt/format.h>

#include <map>

#include "base/codec.hpp"
#include "base/out_of_memory.hpp"
#include "bootstrap/exchange.hpp"
#include "net/auth.hpp"
#include "net/rdma_cards.hpp"
#include "net/transport_trial.hpp"

namespace lc::bootstrap {
namespace {

// A rank's record in either round.
struct Report {
  std::string transport;  // Empty if there is a failure.
  std::string failure;
  Bytes trial_address;

  auto fields() { return std::tie(transport, failure, trial_address); }
};

std::unique_ptr<net::Transport> open_as(const std::string& name, Settings settings,
                                        const net::Rails& rails) {
  settings.transport = name;
  return net::open_transport(settings, rails);
}

TransportChoice fall_back(const Settings& settings, const net::Rails& rails, std::string reason) {
  return {open_as("tcp", settings, rails), "tcp", std::move(reason)};
}

TransportChoice as_set(const Settings& settings, const net::Rails& rails) {
  return {net::open_transport(settings, rails), settings.transport,
          settings.transport == Settings().transport ? "LATECOMER_TRANSPORT asks for no other"
                                                     : "LATECOMER_TRANSPORT asks for it"};
}

// `auto:PROVIDER` names what to try. Plain `auto` goes by the card.
std::string rdma_transport(const Settings& settings) {
  if (const size_t colon = settings.transport.find(':'); colon != std::string::npos)
    return "libfabric" + settings.transport.substr(colon);
  if (const auto card = net::find_rdma_card()) return "libfabric:" + card->provider;
  throw Error(LC_ERR_STARTUP, "there is no RDMA card whose link is up");
}

// The first connections of a card can take a second or two.
Duration trial_limit(const Settings& settings) {
  return 2 * settings.timeout + settings.path_setup;
}

Report failed(const std::string& reason) {
  constexpr size_t kRestOfRecordBytes = 16;
  return {.failure = reason.substr(0, Discovery::kMaxRecordBytes - kRestOfRecordBytes)};
}

class Negotiation {
 public:
  Negotiation(Discovery& discovery, const Settings& settings)
      : discovery_(discovery), settings_(settings), roster_(discovery.roster_so_far()) {}

  TransportChoice run() {
    std::string obstacle = share(open());
    if (obstacle.empty()) obstacle = share(try_with_neighbours(), " in a trial exchange");
    trial_.reset();
    trial_transport_.reset();
    if (obstacle.empty())
      return {std::move(transport_), name_, "every node has it, and a trial exchange succeeded"};
    transport_.reset();  // Its ports may be the last that are free.
    return fall_back(settings_, roster_.rails, obstacle);
  }

 private:
  // The lowest rank of the node so many further round the ring.
  JobRank leader_after(uint32_t nodes) const {
    const uint32_t node = (roster_.node_of[roster_.self] + nodes) % discovery_.node_count();
    return std::ranges::find(roster_.node_of, node) - roster_.node_of.begin();
  }

  Report open() {
    try {
      name_ = rdma_transport(settings_);
      transport_ = open_as(name_, settings_, roster_.rails);
      if (leader_after(0) != roster_.self) return {name_};
      trial_transport_ = open_as(name_, settings_, roster_.rails);
      const net::TransportAddress address = trial_transport_->address();
      return {name_, "", {address.data.begin(), address.data.begin() + address.bytes}};
    } catch (const std::exception& error) {
      return failed(describe(error));
    }
  }

  Report try_with_neighbours() {
    if (!trial_transport_) return {name_};
    const auto address_of = [addresses = std::move(trial_addresses_)](JobRank rank) {
      const Bytes& given = addresses.at(rank);
      net::TransportAddress address;
      address.bytes = std::min(given.size(), address.data.size());
      std::copy_n(given.begin(), address.bytes, address.data.begin());
      return address;
    };
    try {
      trial_.emplace(std::move(trial_transport_),
                     net::TransportTrial::Ring{
                         roster_.self, leader_after(discovery_.node_count() - 1), leader_after(1),
                         address_of, net::derive_key(roster_.key, "trial", {})});
      const std::string failure = trial_->await_failure(trial_limit(settings_));
      return failure.empty() ? Report{name_} : failed(failure);
    } catch (const std::exception& error) {
      return failed(describe(error));
    }
  }

  // Returns the first reason among all ranks not to use RDMA, if there is one.
  std::string share(const Report& own, std::string_view occasion = "") {
    std::string first;
    std::string obstacle;
    discovery_.allgather(to_bytes(own), [&](JobRank rank, ByteView record) {
      std::optional<Report> report = from_bytes<Report>(record);
      if (!report) report = failed("its report was malformed");
      if (rank == 0) first = report->transport;
      if (!obstacle.empty()) return;
      if (report->transport.empty()) {
        obstacle = fmt::format("RDMA failed on rank {}{}: {}", rank, occasion, report->failure);
      } else if (report->transport != first) {
        obstacle = fmt::format("rank 0 has {}, but rank {} has {}", first, rank, report->transport);
      } else if (!report->trial_address.empty()) {
        trial_addresses_[rank] = std::move(report->trial_address);
      }
    });
    return obstacle;
  }

  Discovery& discovery_;
  const Settings& settings_;
  const Roster& roster_;
  std::string name_;
  std::unique_ptr<net::Transport> transport_;
  std::unique_ptr<net::Transport> trial_transport_;
  std::optional<net::TransportTrial> trial_;
  std::map<JobRank, Bytes> trial_addresses_;
};

// Between two endpoints of this process. Returns why it failed, if it did.
std::string try_alone(const std::string& name, const Settings& settings, uint32_t ip) {
  std::array ends{open_as(name, settings, ip), open_as(name, settings, ip)};
  const std::array addresses{ends[0]->address(), ends[1]->address()};
  const auto address_of = [&](JobRank rank) { return addresses.at(rank); };
  const net::JobKey key = net::random_key();
  net::TransportTrial first(std::move(ends[0]), {0, 1, 1, address_of, key});
  net::TransportTrial second(std::move(ends[1]), {1, 0, 0, address_of, key});
  const std::string failure = first.await_failure(trial_limit(settings));
  return failure.empty() ? second.await_failure(trial_limit(settings)) : failure;
}

}  // namespace

TransportChoice choose_transport(Discovery& discovery, const Settings& settings) {
  if (!settings.chooses_transport()) return as_set(settings, discovery.rails());
  if (discovery.node_count() == 1)
    return fall_back(settings, discovery.rails(), "a job on one node needs no other");
  return Negotiation(discovery, settings).run();
}

TransportChoice choose_transport_alone(const Settings& settings, uint32_t ip) {
  if (!settings.chooses_transport()) return as_set(settings, ip);
  try {
    const std::string name = rdma_transport(settings);
    if (const std::string failure = try_alone(name, settings, ip); !failure.empty())
      return fall_back(settings, ip, "RDMA failed in a trial exchange: " + failure);
    return {open_as(name, settings, ip), name, "a trial exchange within this machine succeeded"};
  } catch (const Error& error) {
    return fall_back(settings, ip, error.what());
  }
}

std::string notice_of_unused_card(const TransportChoice& choice, const Settings& settings) {
  const auto card = choice.name.starts_with("tcp") ? net::find_rdma_card() : std::nullopt;
  if (!card) return "";
  return fmt::format(
      "nodes exchange data over TCP, although this one has the RDMA card {}. {}", card->name,
      settings.chooses_transport() ? "LATECOMER_TRANSPORT=auto chose TCP because " + choice.reason
                                   : "To try that, set LATECOMER_TRANSPORT=auto");
}

}  // namespace lc::bootstrap
