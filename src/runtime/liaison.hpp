#pragma once

#include <unordered_map>

#include "protocol/pacer.hpp"
#include "runtime/crowding.hpp"
#include "runtime/job_desk.hpp"
#include "runtime/lookout.hpp"
#include "runtime/watchdog.hpp"

namespace lc::runtime {

// The engine's part in one communicator: it drives the node's participant, between the shared
// memory on one side and the engine's pacer on the other.
class Liaison final : protocol::Host {
 public:
  // Owned by the engine or its process.
  struct Services {
    protocol::Pacer& pacer;
    Watchdog& watchdog;
    node::PathLog& paths;
    const Crowding& crowding;
    // A card that has registered a page goes on using it after it has been given back.
    bool may_give_back_pages;
  };

  Liaison(std::shared_ptr<const Group> group, Services services,
          protocol::Participant::Options options);

  // Where the payload of `message` should land. One that has copies may still be coming in when
  // another has ended the operation.
  std::shared_ptr<SharedBlock> place(const protocol::Message& message, uint64_t bytes,
                                     bool has_copies);
  void handle_message(Time now, JobRank from, protocol::Message message);
  void handle_sent(Time now, Seq seq) { participant_.handle_sent(now, seq); }

  // Catches up with the local ranks, finished jobs and the time. Returns whether anything happened.
  bool poll(Time now);
  // Does one fold or job, in case no rank is waiting to.
  bool lend_a_hand();
  Time poll_timeout() const { return participant_.poll_timeout(); }

  // Sleeping ranks are not woken by a commit until the engine asks for it.
  bool commit_untold() const { return commit_untold_; }
  void tell_ranks_of_commit();

  bool busy() const { return lookout_.entered() > memory_.ledger().committed(); }
  void abort(std::string reason);

 private:
  void send(NodeId to, protocol::Urgency urgency, protocol::Message message) override;
  void store_result(Seq seq, uint32_t piece, const protocol::Payload& payload) override;
  void store_halo(Seq seq, Rank rank, uint32_t index, const protocol::Payload& payload) override;
  void output_arrived() override { commit_untold_ = true; }
  void committed(Seq seq) override;
  std::vector<Rank> absent_ranks(Seq seq) override { return group_->absent_ranks(seq); }
  void complain(protocol::Complaint complaint) override;

  std::shared_ptr<SharedBlock> place_plain(const protocol::Message& message, uint64_t bytes);
  void pack(protocol::Message& message);
  bool unpack(protocol::Message& message);
  bool collect_jobs(Time now);
  bool post_jobs();
  void record(std::string_view direction, NodeId peer, const protocol::Message& message);

  std::shared_ptr<const Group> group_;
  node::CommMemory& memory_;
  Services services_;
  std::unordered_map<JobRank, NodeId> node_of_engine_;
  std::shared_ptr<Arena> arena_;
  node::Workbench workbench_;
  protocol::Participant participant_;
  Lookout lookout_;
  JobDesk jobs_;
  // Received halo blocks, until their receivers have copied them.
  std::deque<std::pair<Seq, protocol::Payload>> halo_blocks_;
  // A result goes to many nodes in a row, and is packed for the first.
  std::weak_ptr<const protocol::Block> last_plain_;
  std::weak_ptr<const protocol::Block> last_packed_;
  Time next_trim_{0};
  bool commit_untold_ = false;
  bool complained_ = false;
};

}  // namespace lc::runtime
