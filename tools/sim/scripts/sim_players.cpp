#include "sim/scripts/sim_players.hpp"

#include <ranges>
#include <set>

#include "base/check.hpp"
#include "script/agreement_script.hpp"
#include "script/exchange_script.hpp"
#include "script/grid_script.hpp"

namespace lc::sim {

using script::Action;
using Inbox = SimSlots::Inbox;
using Reach = script::Player::Reach;

namespace {

bool closes(script::Label label, const protocol::Operation& operation) {
  return label.topic == script::Topic::kAgreement && operation.is_bulk();
}

}  // namespace

SimPlayers::OwnedPlay::OwnedPlay(const SampleBuffers::Context& context, script::Play its_play)
    : play(std::move(its_play)), lines(play.script->rows().size()), buffers(context, play) {
  play.board = {lines, play.seq};
  play.buffers = &buffers;
}

SimPlayers::SimPlayers(World& world, NodeId node, Cores& cores)
    : world_(world),
      node_(node),
      costs_(world.scenario.row_costs),
      ledger_(world.ledgers.of(node)),
      slots_(world, node, cores, places_),
      learner_(world.layout, ledger_, world.tuning, world.algorithm) {
  for (uint32_t rank = 0; rank < world.layout.ranks_on(node).size(); ++rank)
    seats_.push_back({{ledger_, script::queue_of_rank(rank)}, {ledger_, script::kCommonQueue}});
}

// ---- Operations ----

void SimPlayers::enter(uint32_t rank, Seq seq, const protocol::Operation& operation, OpenCall& call,
                       bool stages) {
  if (seq > opened_) open(seq, operation, call, stages);
  OpenOperation& entered = *std::ranges::find(open_, seq, &OpenOperation::seq);
  if (entered.folds) entered.folds->enter(rank);
  if (operation.call.kind == protocol::Kind::kHalo) join_exchange(rank, entered, call, operation);
  for (const OwnedPlay& each : entered.plays | std::views::take(entered.common_plays))
    seats_[rank].player.join(each.play);
  seats_[rank].entered = seq;
  ++changes_;
}

void SimPlayers::open(Seq seq, const protocol::Operation& operation, OpenCall& call, bool stages) {
  OpenOperation& opened = open_.emplace_back();
  opened.seq = opened_ = seq;
  if (operation.is_bulk()) opened.folds.emplace(world_, node_, seq, operation, stages);
  const protocol::Plan& plan = operation.plan;
  const auto grid = [&] { return script::grid_script(world_.layout, node_, operation); };
  const auto agreement = [&] { return script::agreement_script(world_.layout, node_, plan); };
  if (opened.folds) slots_.enter(seq);
  if (opened.folds) add_play(opened, call, {kComm, seq, operation, grids_.get(operation, grid)});
  add_play(opened, call, {kComm, seq, operation, agreements_.get(plan, agreement)});
  opened.common_plays = opened.plays.size();
}

const script::Play& SimPlayers::add_play(OpenOperation& open, OpenCall& call, script::Play play) {
  play.carrier = &slots_;
  const SampleBuffers::Context context{
      world_, node_, places_, call, open.folds ? &*open.folds : nullptr, open.parts};
  const script::Play& added = open.plays.emplace_back(context, std::move(play)).play;
  if (added.script->topic() != script::Topic::kAgreement) open.parts.push_back(&added);
  return added;
}

void SimPlayers::join_exchange(uint32_t rank, OpenOperation& open, OpenCall& call,
                               const protocol::Operation& operation) {
  Seat& seat = seats_[rank];
  if (!seat.exchange) {
    const Rank self = world_.layout.ranks_on(node_)[rank];
    std::set<Rank> peers;
    for (size_t direction = 0; direction < workload::NeighbourGrid::kDirections; ++direction)
      peers.insert(world_.neighbours.destination(self, direction));
    std::erase_if(peers, [&](Rank peer) { return world_.layout.node_of(peer) == node_; });
    seat.exchange = std::make_shared<const script::Script>(
        script::exchange_script(world_.layout, self, std::vector(peers.begin(), peers.end())));
  }
  seat.exchanger.join(add_play(open, call, {kComm, open.seq, operation, seat.exchange}));
}

// No message is ever lost here, so none is sent again from an old board.
void SimPlayers::close_committed() {
  for (Seat& seat : seats_) seat.player.is_busy(), seat.exchanger.is_busy();  // It drops them.
  while (!open_.empty() && open_.front().seq <= ledger_.committed()) open_.pop_front();
}

// ---- The node's own inputs ----

Time SimPlayers::next_due() const {
  Time due = kNever;
  for (const OpenOperation& each : open_) {
    if (!each.folds) continue;
    due = std::min(due, each.folds->cut_due());
    if (each.folds->lags_until() > world_.now()) due = std::min(due, each.folds->lags_until());
  }
  return due;
}

bool SimPlayers::is_staging(uint32_t rank) const {
  return std::ranges::any_of(
      open_, [&](const OpenOperation& each) { return each.folds && each.folds->is_staging(rank); });
}

std::optional<SimPlayers::Job> SimPlayers::start_staging(uint32_t rank) {
  SampleFolds& folds = *std::ranges::find(open_, seats_[rank].entered, &OpenOperation::seq)->folds;
  const std::optional<Effort> effort = folds.start_staging(rank);
  return effort ? std::optional(job_of_fold(rank, folds, *effort)) : std::nullopt;
}

std::optional<SimPlayers::Job> SimPlayers::start_presum(uint32_t rank) {
  for (OpenOperation& each : open_) {
    if (!each.folds || each.seq > seats_[rank].entered) continue;
    if (const std::optional<Effort> effort = each.folds->start_presum(rank))
      return job_of_fold(rank, *each.folds, *effort);
  }
  return std::nullopt;
}

SimPlayers::Job SimPlayers::job_of_fold(uint32_t rank, SampleFolds& folds, Effort effort) {
  seats_[rank].in_hand = &folds;
  return folds.makes_presum(rank) ? Job{Stage::kFold, costs_.reduce, effort, Use::kSums}
                                  : Job{Stage::kCopy, {}, effort, Use::kCalls};
}

// ---- Jobs ----

std::optional<SimPlayers::Job> SimPlayers::start_write(uint32_t rank) {
  std::optional<Transfer> write = slots_.prepare_write();
  if (!write) return std::nullopt;
  const script::Head& head = write->as<SlotMessage>().head;
  const bool is_result = head.content.form == sum::Form::kRaw;
  const Duration own = closes(head.label, head.operation) ? costs_.closing_post
                       : !write->bulk                     ? costs_.post_control
                       : is_result                        ? costs_.post_result
                                                          : costs_.post_addend;
  const Stage stage = write->bulk ? Stage::kMessageCpu : Stage::kControl;
  const Duration more = cost_of_frame(write->as<SlotMessage>(), engine::Event::kSendContribution);
  seats_[rank].in_hand = std::move(*write);
  return Job{stage, {}, {own + more + world_.host.message_cpu}, Use::kPosts};
}

// It grows with whatever can make a row ready.
uint64_t SimPlayers::version() const {
  const protocol::Ledger::Promises promises = ledger_.promises();
  const bool may_lag = ledger_.link_health().patience() > Duration::zero();
  return (may_lag ? world_.now().count() : 0) + changes_ + promises.acked + promises.voted +
         ledger_.committed();
}

std::optional<SimPlayers::Job> SimPlayers::start_exchange_row(uint32_t rank) {
  Seat& seat = seats_[rank];
  if (!seat.exchanger.is_busy()) return std::nullopt;
  const std::optional<Job> job = claim(seat, seat.exchanger, Reach::kOwnQueues);
  return job ? job : take(seat, seat.exchanger, SimSlots::parcels_of(rank));
}

std::optional<SimPlayers::Job> SimPlayers::start_row(uint32_t rank) {
  Seat& seat = seats_[rank];
  const bool may_have_rows = version_without_rows_ != version();
  if (!may_have_rows && !slots_.has_landed()) return start_presum(rank);
  std::optional<Job> job = claim(seat, seat.player, Reach::kFollowers);
  for (const Inbox inbox : {Inbox::kControl, Inbox::kOnward, Inbox::kAddends}) {
    if (!job) job = take(seat, seat.player, inbox);
  }
  if (!job && may_have_rows) job = claim(seat, seat.player, Reach::kAllQueues);
  if (!job && seat.entered == opened_) version_without_rows_ = version();
  if (!job) job = take(seat, seat.player, Inbox::kStaying);
  return job ? job : start_presum(rank);
}

std::optional<SimPlayers::Job> SimPlayers::start_own_fold(uint32_t rank) {
  if (!slots::poster_folds(seats_.size())) return std::nullopt;
  return claim(seats_[rank], seats_[rank].player, Reach::kOwnFolds);
}

std::optional<SimPlayers::Job> SimPlayers::claim(Seat& seat, script::Player& player, Reach reach) {
  const std::optional<script::Player::Claim> claim = player.claim(reach);
  if (!claim) return std::nullopt;
  const std::optional<script::Outcome> outcome = player.make(*claim);
  LC_CHECK(outcome);
  seat.in_hand = Row{*claim, *outcome};
  const script::Row& row = claim->row();
  const Stage stage = row.label.topic == script::Topic::kAgreement ? Stage::kControl
                      : row.reads_inputs()                         ? Stage::kFold
                                                                   : Stage::kSum;
  const auto& buffers = *static_cast<SampleBuffers*>(claim->play().buffers);
  return Job{stage, std::max(cost_of_row(*claim), 2 * world_.host.shared_memory_latency),
             row.reduces() ? buffers.effort() : Effort{},
             row.label.topic == script::Topic::kPieces ? Use::kSums : Use::kCalls};
}

Duration SimPlayers::cost_of_row(const script::Player::Claim& claim) const {
  const script::Row& row = claim.row();
  if (closes(row.label, claim.play().operation)) {
    return row.action == Action::kReport ? costs_.closing_report
           : row.reduces()               ? costs_.closing_sum
                                         : costs_.closing_forward;
  }
  if (row.action == Action::kSignal && row.label.topic == script::Topic::kPieces) return costs_.end;
  if (!row.reduces() || static_cast<SampleBuffers*>(claim.play().buffers)->only_forwards())
    return costs_.forward;
  return row.label.topic == script::Topic::kAgreement ? costs_.reduce_control : costs_.reduce;
}

Duration SimPlayers::cost_of_frame(const SlotMessage& message, engine::Event end) const {
  return message.is_frame ? world_.engine_costs.events[static_cast<size_t>(end)] : Duration::zero();
}

Duration SimPlayers::cost_of_take(Seat& seat, const script::Head& head, Action action) const {
  if (closes(head.label, head.operation)) {
    return std::exchange(seat.took_closing, head.seq) == head.seq ? costs_.closing_take
                                                                  : costs_.closing_first_take;
  }
  if (head.label.topic == script::Topic::kAgreement || head.content.bytes == 0)
    return costs_.take_control;
  return action == Action::kKeep ? costs_.take_result : costs_.take_addend;
}

std::optional<SimPlayers::Job> SimPlayers::take(Seat& seat, script::Player& player, Inbox inbox) {
  using Answer = script::Player::Admission::Answer;
  const std::shared_ptr<SlotMessage> message = slots_.take(inbox, seat.entered);
  if (!message) return std::nullopt;
  const script::Player::Admission admission = player.admit(message->head);
  LC_CHECK(admission.answer <= Answer::kUnwanted);
  // No copy is damaged here, so a second is of no use even while the first is being taken.
  if (admission.answer != Answer::kWanted)
    return Job{Stage::kMessageCpu, costs_.take_control, {}, Use::kTakes};
  const uint32_t bytes = message->head.content.bytes;
  if (message->is_parcel()) {
    static_cast<SampleBuffers*>(admission.claim.play().buffers)
        ->store_parcel(admission.claim.row(), message->placed.body);
  }
  if (bytes > 0) places_[admission.outcome.place] = std::move(message->placed);
  seat.in_hand = Row{admission.claim, admission.outcome};
  const bool is_control = message->head.label.topic == script::Topic::kAgreement || bytes == 0;
  const Duration own = cost_of_take(seat, message->head, admission.claim.row().action) +
                       cost_of_frame(*message, engine::Event::kReceiveContribution);
  Effort copy = world_.costs.copy(bytes, world_.engine_costs.ranks.take_copies);
  const uint64_t raw_bytes =
      message->head.operation.piece(message->head.label.piece).count * sizeof(double);
  if (admission.claim.row().action == Action::kKeep && bytes < raw_bytes)
    copy = copy + world_.costs.unpack(raw_bytes, bytes);
  return Job{is_control ? Stage::kControl : Stage::kMessageCpu,
             {},
             copy + Effort{own + world_.host.message_cpu},
             Use::kTakes};
}

void SimPlayers::mark_phase(const script::Player::Claim& claim) {
  const Seq seq = claim.play().seq;
  const script::Row& row = claim.row();
  const auto mark = [&](Phase phase) {
    world_.phases->mark(node_, world_.program.step_of(seq), phase, world_.now());
  };
  const Role role = world_.program[seq].role;
  if (row.label.topic == script::Topic::kPieces) {
    if (row.action == Action::kFold || row.action == Action::kSum) mark(Phase::kWayUp);
    if (row.action == Action::kSignal) mark(Phase::kWayDown);
  } else if (row.action == (role == Role::kHalo ? Action::kReport : Action::kCommit)) {
    mark(role == Role::kHalo     ? Phase::kHalo
         : role == Role::kScalar ? Phase::kScalar
                                 : Phase::kAgreement);
  }
}

std::optional<Action> SimPlayers::finish(uint32_t rank) {
  Seat& seat = seats_[rank];
  auto in_hand = std::exchange(seat.in_hand, {});
  if (auto* write = std::get_if<Transfer>(&in_hand)) {
    slots_.post(std::move(*write));
    return std::nullopt;
  }
  if (auto* folds = std::get_if<SampleFolds*>(&in_hand)) (*folds)->finish(rank), ++changes_;
  if (!std::holds_alternative<Row>(in_hand)) return std::nullopt;
  const auto& [claim, outcome] = std::get<Row>(in_hand);
  const Action action = claim.row().action;
  if (world_.phases) mark_phase(claim);
  (claim.row().label.topic == script::Topic::kExchange ? seat.exchanger : seat.player)
      .finish(claim, outcome);
  ++changes_;
  if (action == Action::kCommit) close_committed();
  return action;
}

}  // namespace lc::sim
