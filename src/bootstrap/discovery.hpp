#pragma once

// How a process finds the rest of its job, in rounds of allgather. In the first, ranks say where
// they run, which settles the nodes and whether loopback will do. If it will not, they try their
// addresses (address_trial.hpp). In the last they exchange their business cards. Whatever is the
// same for a node, or for the job, is said by one rank only, because every process receives every
// record. A process keeps of each only what it needs, since a machine has many processes.
//
// The exchange may pass through other people's hands. So the job's key is made from the secret and
// from the whole first round, to which every rank adds something fresh, and each later record is
// signed with it. Ranks that were shown different first rounds, or an old one, have different keys.
// Unless the exchange is encrypted, a second round adds a RingKey, which needs no secret.

#include <functional>

#include "bootstrap/exchange.hpp"
#include "bootstrap/roster.hpp"

namespace lc::bootstrap {

class RingKey;
struct Introductions;

// Each round waits for every rank, and throws LC_ERR_STARTUP, naming those that did not come.
class Discovery {
 public:
  static constexpr size_t kSignatureBytes = 24;
  static constexpr size_t kMaxRecordBytes = Exchange::kMaxRecordBytes - kSignatureBytes;

  // The first rounds. If any rank `rejoins`, a machine that cannot be reached is an Interrupted.
  Discovery(std::unique_ptr<Exchange> exchange, const Settings& settings, bool rejoins = false,
            uint64_t command = 0);

  // Where this process should listen.
  const net::Rails& rails() const { return roster_.rails; }
  uint32_t node_count() const { return leaders_.size(); }
  bool node_spans_containers() const { return node_spans_containers_; }
  bool does_any_rejoin() const { return does_any_rejoin_; }
  // Those that the ranks have, as in their Stages.
  const std::vector<uint64_t>& commands() const { return commands_; }
  // As in Nodes.
  const std::optional<std::pair<JobRank, JobRank>>& kept_apart() const { return kept_apart_; }
  // It lacks the cards and the hosts.
  const Roster& roster_so_far() const { return roster_; }
  // For whatever else the ranks must settle before they can write their cards. `take` is shown each
  // rank's record in turn.
  using Take = std::function<void(JobRank, ByteView)>;
  void allgather(ByteView mine, const Take& take) { signed_round(mine, {}, false, take); }
  // The same, but only the `speakers`, which ascend, have something to say. Returns their records.
  std::vector<Bytes> allgather_from(std::span<const JobRank> speakers, ByteView mine);
  // The last round.
  Roster join(const BusinessCard& mine);
  // For a rank that fails between two rounds: tells the others in the next, which they would
  // otherwise wait for. Does nothing if a round has failed, since they then know.
  void withdraw() noexcept;

 private:
  void agree_on_key(RingKey& ring, const Table& introductions);
  void form_nodes(const Introductions& all);
  net::Rails find_addresses(const Introductions& all, const Settings& settings);
  // With no `speakers`, all speak.
  void signed_round(ByteView mine, std::span<const JobRank> speakers, bool is_last,
                    const Take& take);
  [[noreturn]] void throw_flaw(const Table& table, JobRank first_flawed) const;

  std::unique_ptr<Exchange> exchange_;
  Roster roster_;
  std::vector<JobRank> leaders_;  // Each node's lowest rank.
  std::vector<uint64_t> commands_;
  uint32_t terms_ = 0;
  uint32_t signed_rounds_ = 0;
  bool node_spans_containers_ = false;
  bool any_node_spans_containers_ = false;
  std::optional<std::pair<JobRank, JobRank>> kept_apart_;
  bool does_any_rejoin_ = false;
  bool between_rounds_ = true;
};

}  // namespace lc::bootstrap
