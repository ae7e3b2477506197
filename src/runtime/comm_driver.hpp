#pragma once

#include "base/flat_map.hpp"
#include "engine/node_engine.hpp"
#include "runtime/arena.hpp"
#include "runtime/core_budget.hpp"
#include "runtime/group.hpp"
#include "runtime/landings.hpp"
#include "runtime/unacknowledged_sends.hpp"
#include "runtime/watchdog.hpp"
#include "shm/local_reducer.hpp"

namespace lc::runtime {

class Players;

// Gives one NodeEngine of a communicator the real node: shared memory, waiting ranks and peers'
// addresses. The simulator has its own versions of these three interfaces.
class CommDriver final : engine::NodeMemory, engine::NodeCores, engine::NodeLink {
 public:
  // Owned by the engine or its process.
  struct Services {
    protocol::Pacer& pacer;
    engine::Tally& tally;
    Watchdog& watchdog;
    shm::PathLog& paths;
    const CoreBudget& core_budget;
    net::Transport& transport;
    bool over_tcp;
    Players& players;
  };

  CommDriver(std::shared_ptr<const Group> group, Services services,
             protocol::Participant::Options options);
  CommDriver(const CommDriver&) = delete;

  const Group& group() const { return *group_; }
  // What its messages go by: for the main engine, the communicator's own.
  CommId id() const { return id_; }

  // With the node's other engines, which have a process and so a pacer each.
  bool shares_link() const { return role_.count > 1 && role_.count <= memory_.local_ranks(); }

  // Whether the node's other ranks have left it something to send: see scripts/handover.hpp.
  bool has_letters() const { return role_.is_main() && memory_.header().link.has_letters.load(); }

  // Where the payload of `message` should land.
  Ref<SharedBlock> place(const protocol::Message& message, uint64_t bytes);
  // Null unless this is a baseline without the agreement.
  UnacknowledgedSends* unacknowledged_sends() { return unacknowledged_sends_.get(); }
  // The sender had overwritten a payload before it had arrived.
  void handle_withdrawn(JobRank from, Seq seq);

  // Has a rank take the body, whose place is the message's payload. False if it is of no use.
  bool keep(Time now, JobRank from, const net::Landed& landed, protocol::Message&& message);
  void prefetch(JobRank from) const { node_of_engine_.prefetch(from); }
  Landings& landings() { return landings_; }

  // These four add what only the runtime knows to NodeEngine's methods of the same names.
  void handle_message(Time now, JobRank from, protocol::Message&& message);
  void handle_damage(JobRank from);
  bool poll(Time now);
  bool help(Time now);

  // These two are for Served. An idle one has nothing to do until a rank or a message comes.
  bool is_idle() const {
    return !engine_.busy() && landings_.empty() && engine_.poll_timeout() == kNever &&
           !has_letters();
  }
  void set_bell(std::optional<uint32_t> bell);
  void trim_memory() { arena_->trim(); }

  // Over how many connections to spread an operation's payloads for one peer.
  uint32_t connections_for(const protocol::Operation& operation) const;

  engine::NodeEngine& engine() { return engine_; }

 private:
  bool is_scripted(Seq seq) override { return memory_.is_scripted(seq); }
  std::optional<ScriptedEntry> look_at_scripted(Seq seq) override;
  engine::OpView* find(Seq seq) override;
  protocol::Arrivals arrivals(Seq seq) override;
  std::vector<Rank> absent_ranks(Seq seq) override;
  protocol::Payload input(Seq seq, uint32_t ticket, uint32_t piece) override;
  protocol::Payload partial(Seq seq, uint32_t position, protocol::FoldedPiece folded) override;
  ByteView small_partial(Seq seq, protocol::FoldedPiece folded) override;
  void store_result(Seq seq, uint32_t piece, const protocol::Payload& payload) override;
  void committed(Seq seq) override;

  void prepare_task(uint32_t place, const protocol::ReduceTask& task) override;
  protocol::Payload take_output(uint32_t place, const protocol::ReduceTask& task) override;
  uint32_t awake_ranks() override { return memory_.awake_ranks(); }
  bool any_rank_sleeps() override { return memory_.header().wait_queue.has_sleepers(); }
  void wake_ranks(uint32_t count) override;
  void wake_engine(uint32_t number) override { memory_.wake_engine(number); }
  Time running_time(Time now) override { return services_.watchdog.running_time(now); }
  bool run_task() override {
    return memory_.run_engines_sum([&] { return reducer_.run_task_of(role_.index); });
  }
  bool fold_final(Seq last) override {
    return memory_.run_engines_sum([&] { return reducer_.fold_final(last); });
  }
  protocol::Payload pack(const protocol::Payload& doubles) override;
  bool seem_mostly_zeros(const protocol::Payload& doubles) override;

  JobRank address_of(NodeId node) const override { return engine_of_node_[node]; }
  void expect_payload(NodeId to) override { services_.transport.expect_body(address_of(to)); }
  void note_sent(NodeId to, const protocol::Message& message) override {
    if (services_.paths.enabled()) record("sent_", to, message);
  }
  void complain(protocol::Complaint complaint) override {
    services_.watchdog.raise(group_->id(), std::move(complaint));
  }

  void record(std::string_view direction, NodeId peer, const protocol::Message& message);

  std::shared_ptr<const Group> group_;
  shm::CommMemory& memory_;
  Services services_;
  protocol::EngineRole role_;
  CommId id_;
  shm::TaskBoard& tasks_;
  FlatMap<NodeId> node_of_engine_;
  std::vector<JobRank> engine_of_node_;
  std::shared_ptr<Arena> arena_;
  std::shared_ptr<UnacknowledgedSends> unacknowledged_sends_;
  shm::LocalReducer reducer_;
  std::array<Ref<SharedBlock>, shm::TaskBoard::kPlaces> task_outputs_;
  engine::NodeEngine engine_;
  Landings landings_;
};

}  // namespace lc::runtime
