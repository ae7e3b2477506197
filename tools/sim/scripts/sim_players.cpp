#include "sim/scripts/sim_players.hpp"

#include "base/check.hpp"
#include "base/error.hpp"
#include "script/agreement_script.hpp"
#include "script/grid_script.hpp"

namespace lc::sim {

using script::Action;
using Inbox = SimSlots::Inbox;
using Reach = script::Player::Reach;

void check_scripts(const Scenario& scenario) {
  const auto refuse_if = [](bool condition, const std::string& what) {
    if (condition) throw Error(LC_ERR_ARGUMENT, "--scripts cannot play " + what);
  };
  refuse_if(scenario.nodes() == 1, "a single node");
  refuse_if(scenario.machine.host.copies_payloads(), "a machine whose cores copy into sockets");
  refuse_if(scenario.workload.ranks_per_node > scenario.machine.host.cores,
            "more ranks than cores");
  refuse_if(scenario.algorithm() != protocol::Algorithm::kLatecomer || scenario.plain_sums,
            "a baseline, or plain sums");
  refuse_if(scenario.play.completion == workload::Completion::kLocal || scenario.play.parts > 1,
            "ranks that compute while a call is open");
  refuse_if(!scenario.play.pacing.empty() || scenario.play.victim_pause.has_value(),
            "another pacing than its window, or a second communicator");
  refuse_if(!scenario.faults.empty(), "faults");
  refuse_if(scenario.recorded_step.has_value(), "a step for a record");
}

SimPlayers::OwnedPlay::OwnedPlay(SimPlayers& node, OpenCall& call, script::Play its_play,
                                 const script::Play* pieces)
    : play(std::move(its_play)),
      lines(play.script->rows().size()),
      buffers(node.world_, node.node_, node.places_, call, play, pieces) {
  play.board = {lines, play.seq};
  play.buffers = &buffers;
  play.carrier = &node.slots_;
}

SimPlayers::SimPlayers(World& world, NodeId node, Cores& cores)
    : world_(world),
      node_(node),
      costs_(world.scenario.row_costs),
      ledger_(world.ledgers.of(node)),
      slots_(world, node, cores, places_) {
  for (uint32_t rank = 0; rank < world.layout.ranks_on(node).size(); ++rank)
    seats_.push_back({{ledger_, script::queue_of_rank(rank)}});
}

// ---- Operations ----

void SimPlayers::enter(uint32_t rank, Seq seq, const protocol::Operation& operation,
                       OpenCall& call) {
  if (seq > opened_) open(seq, operation, call);
  for (const OwnedPlay& each : plays_) {
    if (each.play.seq == seq) seats_[rank].player.join(each.play);
  }
  seats_[rank].entered = seq;
  ++changes_;
}

void SimPlayers::open(Seq seq, const protocol::Operation& operation, OpenCall& call) {
  const auto add = [&](const std::shared_ptr<const script::Script>& script,
                       const script::Play* pieces) {
    return &plays_.emplace_back(*this, call, script::Play{kComm, seq, operation, script}, pieces)
                .play;
  };
  const uint32_t radix = operation.plan.tree_radix;
  const auto grid = [&] { return script::grid_script(world_.layout, node_, operation); };
  const auto agreement = [&] { return script::agreement_script(world_.layout, node_, radix); };
  const script::Play* pieces =
      operation.is_bulk() ? add(grids_.get(operation, grid), nullptr) : nullptr;
  if (pieces != nullptr) slots_.enter(seq);
  add(agreements_.get(radix, agreement), pieces);
  opened_ = seq;
}

// No message is ever lost here, so none is sent again from an old board.
void SimPlayers::close_committed() {
  for (Seat& seat : seats_) seat.player.is_busy();  // It drops them.
  while (!plays_.empty() && plays_.front().play.seq <= ledger_.committed()) plays_.pop_front();
}

// ---- Jobs ----

std::optional<SimPlayers::Job> SimPlayers::start_write(uint32_t rank) {
  std::optional<Transfer> write = slots_.prepare_write();
  if (!write) return std::nullopt;
  const bool is_result = write->as<SlotMessage>().head.content.form == sum::Form::kRaw;
  const Duration own = !write->bulk ? costs_.post_control
                       : is_result  ? costs_.post_result
                                    : costs_.post_addend;
  const Stage stage = write->bulk ? Stage::kMessageCpu : Stage::kControl;
  seats_[rank].in_hand = std::move(*write);
  return Job{stage, {}, {own + world_.host.message_cpu}};
}

// It grows with whatever can make a row ready.
uint64_t SimPlayers::version() const {
  const protocol::Ledger::Promises promises = ledger_.promises();
  return changes_ + promises.acked + promises.voted + ledger_.committed();
}

std::optional<SimPlayers::Job> SimPlayers::start_row(uint32_t rank) {
  Seat& seat = seats_[rank];
  const bool may_have_rows = version_without_rows_ != version();
  if (!may_have_rows && !slots_.has_landed()) return std::nullopt;
  std::optional<Job> job = claim(seat, Reach::kFollowers);
  for (const Inbox inbox : {Inbox::kControl, Inbox::kOnward, Inbox::kAddends}) {
    if (!job) job = take(seat, inbox);
  }
  if (!job && may_have_rows) job = claim(seat, Reach::kAllQueues);
  if (!job && seat.entered == opened_) version_without_rows_ = version();
  return job ? job : take(seat, Inbox::kStaying);
}

std::optional<SimPlayers::Job> SimPlayers::claim(Seat& seat, Reach reach) {
  const std::optional<script::Player::Claim> claim = seat.player.claim(reach);
  if (!claim) return std::nullopt;
  const std::optional<script::Outcome> outcome = seat.player.make(*claim);
  LC_CHECK(outcome);
  seat.in_hand = Row{*claim, *outcome};
  const script::Row& row = claim->row();
  const Stage stage = row.label.topic == script::Topic::kAgreement ? Stage::kControl
                      : row.reads_inputs()                         ? Stage::kFold
                                                                   : Stage::kSum;
  const Duration own = row.reduces() ? costs_.reduce : costs_.forward;
  return Job{stage, std::max(own, 2 * world_.host.shared_memory_latency),
             static_cast<SampleBuffers*>(claim->play().buffers)->take_effort()};
}

std::optional<SimPlayers::Job> SimPlayers::take(Seat& seat, Inbox inbox) {
  const std::shared_ptr<SlotMessage> message = slots_.take(inbox, seat.entered);
  if (!message) return std::nullopt;
  const script::Player::Admission admission = seat.player.admit(message->head);
  LC_CHECK(admission.answer == script::Player::Admission::Answer::kWanted);
  places_[admission.outcome.place] = std::move(message->body);
  seat.in_hand = Row{admission.claim, admission.outcome};
  const Duration own = !message->is_piece()                            ? costs_.take_control
                       : admission.claim.row().action == Action::kKeep ? costs_.take_result
                                                                       : costs_.take_addend;
  const Effort copy =
      world_.costs.copy(message->head.content.bytes, world_.engine_costs.ranks.take_copies);
  return Job{message->is_piece() ? Stage::kMessageCpu : Stage::kControl,
             {},
             copy + Effort{own + world_.host.message_cpu}};
}

std::optional<Action> SimPlayers::finish(uint32_t rank) {
  Seat& seat = seats_[rank];
  auto in_hand = std::exchange(seat.in_hand, {});
  if (auto* write = std::get_if<Transfer>(&in_hand)) {
    slots_.post(std::move(*write));
    return std::nullopt;
  }
  const auto& [claim, outcome] = std::get<Row>(in_hand);
  const Action action = claim.row().action;
  seat.player.finish(claim, outcome);
  ++changes_;
  if (action == Action::kCommit) close_committed();
  return action;
}

}  // namespace lc::sim
