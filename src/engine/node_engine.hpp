#pragma once

// Connects one communicator's protocol to its node, without I/O. It watches what the local ranks
// leave in the node's memory and tells the Participant. It posts the Participant's sums as tasks
// for waiting ranks, and hands its messages to the Pacer. The runtime's ProgressEngine and the
// simulator's SimEngine both run this class, in turns (turn.hpp).
//
// A node may have several, each for a stripe of the long allreduces (protocol/core/stripe.hpp).

#include "engine/node.hpp"
#include "engine/stripe_board.hpp"
#include "engine/tally.hpp"
#include "protocol/flow/pacer.hpp"
#include "protocol/participant.hpp"

namespace lc::engine {

class NodeEngine final : protocol::NodeIo {
 public:
  // All must outlive the engine.
  struct Dependencies {
    CommId comm;
    const protocol::Layout& layout;
    NodeId self;
    uint32_t core_count;  // More threads than this cannot work at once.
    protocol::Ledger& ledger;
    StripeBoard& stripes;
    TaskQueue& tasks;        // This engine's own.
    protocol::Pacer& pacer;  // Shared by all the communicators on the link.
    Tally& tally;            // Likewise.
    NodeMemory& memory;
    NodeCores& cores;
    NodeLink& link;
  };

  NodeEngine(Dependencies dependencies, protocol::Participant::Options options);

  // The caller has already passed the message's stamp to the pacer.
  void handle_message(Time now, NodeId from, protocol::Message&& message);
  // The link no longer needs a payload of this operation.
  void handle_sent(Time now, Seq seq);

  // Catches up with the local ranks, finished tasks and the time. Returns whether anything
  // happened.
  bool poll(Time now);
  // Does one task or fold, in case no rank is waiting to.
  bool help();
  Time poll_timeout() const;

  // Sleeping ranks are not woken by a commit, or by their output, until this is called. One that
  // wakes may take the engine's core for its next step, so the commit is first passed on to the
  // nodes that wait for it.
  void tell_ranks_of_commit();

  // The newest operation that the participant has been told of.
  Seq entered() const { return entered_; }
  // The memory of those up to here is no longer this engine's to read.
  Seq over() const { return role_.is_main() ? node_.ledger.committed() : finished_; }
  bool busy() const { return entered_ > over(); }
  // Whether that operation is open, and the piece is none of another engine's.
  bool may_store(Seq seq, uint32_t piece) const {
    const auto watch = std::ranges::find(watches_, seq, &Watch::seq);
    return seq > over() && watch != watches_.end() && watch->pieces.contains(piece);
  }

  // For the pacer: see StripeBoard.
  uint64_t backlog_of_others() const { return node_.stripes.backlog_of_others(role_); }
  void publish_backlog(uint64_t bytes) {
    if (std::exchange(published_backlog_bytes_, bytes) != bytes)
      node_.stripes.set_backlog(role_.index, bytes);
  }

  void handle_damage(NodeId from) {
    if (!aborted_) participant_.handle_damage(from);
  }
  // As in protocol::Participant.
  void decline_share(Seq seq, uint32_t operations) {
    if (!aborted_) participant().decline_share(seq, operations);
  }
  // Only the first complaint counts.
  void complain(protocol::Complaint complaint) override;
  // The participant is told nothing more, since an exception may have left it half changed.
  void abort(std::string reason);

 private:
  // How far the participant has been told about one operation.
  struct Watch {
    Seq seq;
    OpView* view;  // Not to be touched once the operation is over.
    bool scheduled;
    protocol::PieceSet pieces;
    bool awaits_stripes = false;
    uint32_t next_ahead = 0;
    // Of the positions below this, only the last rank's input is left, and it is sent without a
    // copy.
    uint32_t unfolded_end = 0;
    uint32_t next_unfolded = 0;
    uint32_t next_folded = 0;
    uint32_t folding = 0;  // So many of its positions are in `folding_`.
    uint32_t halo_entries = 0;
    bool arrived = false;
    bool all_reported = false;
    bool keeps_inputs = false;

    bool handles(uint32_t position) const {
      return pieces.contains(view->order().piece_at(position));
    }
  };

  void send(NodeId to, protocol::Urgency urgency, protocol::Message&& message) override;
  void expect_payload(NodeId to) override { node_.link.expect_payload(to); }
  void keep_inputs(Seq seq) override;
  protocol::Payload input(Seq seq, uint32_t index, uint32_t piece) override {
    return node_.memory.input(seq, index, piece);
  }
  protocol::Payload sum_of_inputs(Seq seq, uint32_t piece) override;
  void store_result(Seq seq, uint32_t piece, const protocol::Payload& payload) override {
    node_.memory.store_result(seq, piece, payload);
    if (seq > latest_with_result_) note_first_result(seq);
  }
  protocol::Payload halo_payload(Seq seq, uint64_t place, uint64_t bytes) override {
    return node_.memory.halo_payload(seq, place, bytes);
  }
  void store_halo(Seq seq, Rank rank, uint32_t index, const protocol::Payload& payload,
                  uint64_t offset) override {
    node_.memory.store_halo(seq, rank, index, payload, offset);
  }
  void output_arrived() override { wakeup_pending_ = true; }
  void start_stripes(Seq seq, std::span<const NodeId> declined) override;
  void stripe_finished(Seq seq, const protocol::StripeReport& report) override;
  void committed(Seq seq) override;
  std::vector<Rank> absent_ranks(Seq seq) override { return node_.memory.absent_ranks(seq); }
  protocol::LinkProfile link() override { return node_.pacer.link(); }
  Time running_time(Time now) override { return node_.cores.running_time(now); }

  // Use this for any call that changes the participant, so that its tasks and timeout are looked at
  // again.
  protocol::Participant& participant() {
    may_have_tasks_ = true;
    timeout_.reset();
    return participant_;
  }
  protocol::Mechanisms& mechanisms() const { return node_.ledger.mechanisms(); }
  bool over(const Watch& watch) const { return watch.seq <= over(); }

  void count(Event event, Event for_vector, const OpView& view);
  void note_first_result(Seq seq);
  bool poll_entries(Time now);
  Time participant_timeout() const;
  OpView* find_next();
  bool poll_ledger(Time now);
  void watch_script(Time now);
  void watch_entered(OpView& view);
  bool poll_stripes(Time now, Watch& watch);
  bool poll_operation(Time now, Watch& watch);
  bool poll_halo(Time now, Watch& watch);
  bool poll_arrival(Time now, Watch& watch);
  bool is_about_to_arrive(Seq seq);
  bool poll_ahead(Time now, Watch& watch);
  bool poll_unfolded(Time now, Watch& watch);
  bool poll_kept(Time now, Watch& watch);
  void hand_over_unfolded(Time now, const Watch& watch, uint32_t position,
                          protocol::FoldedPiece early);
  bool poll_folds(Time now, Watch& watch);
  bool report_if_folded(Time now, const Watch& watch, uint32_t position);
  bool collect_tasks(Time now);
  bool post_tasks();
  void hold(protocol::Envelope&& envelope);
  void send_held();
  void pack_if_worthwhile(protocol::Message& message);
  bool worth_packing(const protocol::Message& message);

  Dependencies node_;
  protocol::Algorithm algorithm_;
  protocol::EngineRole role_;
  Seq entered_ = 0;
  Seq last_scripted_ = 0;
  // The oldest uncommitted operation, if it has a script.
  struct ScriptWatch {
    Seq seq = 0;
    Time since = kNever;
    Time next_look = kNever;
    bool is_told = false;  // To the participant.
    bool arrived = false;
  } script_;
  std::array<Seq, 3> ledger_seen_{};  // Acknowledged, voted for and committed.
  uint64_t starts_ = 0;               // These two are for an engine of a stripe.
  Seq finished_ = 0;
  Seq latest_with_result_ = 0;
  uint64_t published_backlog_bytes_ = 0;
  std::vector<Watch> watches_;
  // Positions below their operation's next whose final folds still run.
  std::vector<std::pair<Seq, uint32_t>> folding_;
  std::vector<protocol::ReduceTask> posted_;  // By place. Each keeps its addends alive.
  uint64_t occupied_ = 0;                     // A bit for each place.
  std::vector<protocol::Envelope> held_;      // Until the call that has caused them returns.
  bool may_have_tasks_ = false;
  bool wakeup_pending_ = false;
  bool complained_ = false;
  bool aborted_ = false;
  mutable std::optional<Time> timeout_;
  // A result goes to many nodes in a row, and is packed, or not, for the first.
  struct Packing {
    const protocol::Block* of = nullptr;
    protocol::Payload kept;  // If it was packed, no other block may take its address meanwhile.
    protocol::Payload packed;
  } packing_;
  const protocol::Block* received_ = nullptr;  // The payload of the message in hand.
  protocol::HaloLists halo_lists_;             // Of the rank in hand.
  protocol::Participant participant_;
};

}  // namespace lc::engine
