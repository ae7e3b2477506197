#include "sim/node/sim_engine.hpp"

#include <cmath>

#include "base/error.hpp"
#include "base/hash.hpp"
#include "sim/node/node.hpp"
#include "sum/packing.hpp"

namespace lc::sim {

using protocol::Payload;

namespace {

// Packing saves up to this much on doubles of which none is zero.
constexpr double kPackedShareWithoutZeros = 0.8;

protocol::Participant::Options options_of(World& world, NodeId node, uint32_t number) {
  return {.algorithm = world.algorithm,
          .late_threshold = world.scenario.choices.late_threshold,
          .tuning = world.tuning,
          .role = {number, world.engines},
          .stats = world.recorder && node == 0 ? &world.recorder->stats() : nullptr,
          .beside_scripts = world.scenario.has_scripts()};
}

protocol::Pacing pacing_of(const Scenario& scenario) {
  if (scenario.play.pacing.empty()) return {};
  if (const auto pacing = protocol::Pacing::parse(scenario.play.pacing)) return *pacing;
  throw Error(LC_ERR_ARGUMENT, "--pacing must be auto, off or a size such as 256K");
}

}  // namespace

SimEngine::SimEngine(World& world, Node& node, uint32_t number)
    : world_(world),
      node_(node),
      number_(number),
      copies_payloads_(world.host.copies_payloads()),
      costs_(world.engine_costs),
      pacer_(pacing_of(world.scenario),
             copies_payloads_ ? protocol::Pacer::Backlog::kUntilLeft
                              : protocol::Pacer::Backlog::kUntilAcknowledged,
             node.cores.has_spare(number) ? protocol::Pacer::Driver::kHasOwnCore
                                          : protocol::Pacer::Driver::kSharesCore),
      engine_({kComm, world.layout, node.id, world.host.cores, node.ledger, node.memory.stripes(),
               node.memory.tasks(number), pacer_, tally_, node.memory, *this, *this},
              options_of(world, node.id, number)),
      landed_(*this, node.memory.takes(number), tally_) {
  if (!copies_payloads_ && (costs_.copies || costs_.turn > Duration::zero()))
    wire_.emplace(world.engines);
  if (world.scenario.play.victim_pause && number == 0)
    victim_ = std::make_unique<Victim>(world, node.id, pacer_);
}

// ---- What the NodeEngine asks for ----

void SimEngine::prepare_task(uint32_t place, const protocol::ReduceTask& task) {
  node_.memory.prepare_task({number_, place}, task);
}

Payload SimEngine::take_output(uint32_t place, const protocol::ReduceTask& /*task*/) {
  return node_.memory.take_output({number_, place});
}

uint32_t SimEngine::awake_ranks() { return node_.ranks.awake(); }

void SimEngine::wake_ranks(uint32_t count) { node_.ranks.wake(count); }

void SimEngine::wake_engine(uint32_t number) {
  node_.engines[number]->wake();
  node_.engine_woke_another = true;
}

bool SimEngine::run_task() { return start_work(node_.memory.claim_task_of(number_)); }

bool SimEngine::fold_final(Seq /*last*/) { return start_work(node_.memory.claim_for_engine()); }

Payload SimEngine::pack(const Payload& doubles) { return node_.memory.pack(doubles, packing_); }

// Draws the samples that the runtime would read. The packed size tells the share of zeros.
bool SimEngine::seem_mostly_zeros(const Payload& doubles) {
  const uint64_t packed_bytes = sample_of(doubles).packed_bytes;
  const double zero_share = 1 - packed_bytes / (kPackedShareWithoutZeros * doubles->bytes);
  if (packed_bytes == 0 || zero_share <= 0) return false;
  size_t zeros = 0;
  for (size_t sample = 0; sample < sum::kZeroSamples; ++sample)
    zeros += std::ldexp(mix(node_.id, ++zero_samples_), -64) < zero_share;
  return sum::are_mostly_zeros(zeros);
}

void SimEngine::complain(protocol::Complaint complaint) {
  throw Error(LC_ERR_ARGUMENT, "the protocol gave up: " + complaint.detail);
}

// ---- News ----

// The empty turns of a thread that spins are not played.
void SimEngine::catch_up_if_spinning() {
  const bool spins = !turn_ && is_free() && !has_reason_for_turn() && !is_asleep();
  if (spins) pacer_.handle_caught_up(world_.now());
}

void SimEngine::deliver(const Transfer& transfer) {
  catch_up_if_spinning();
  (transfer.bulk ? arrived_bulk_ : arrived_control_).push(transfer);
}

void SimEngine::note_gone(uint32_t receipt) {
  const Outgoing gone = outgoing_.take(receipt / protocol::kMostEngines);
  gone_bytes_ += gone.bytes;
  catch_up_if_spinning();
  pacer_.handle_released(gone.to, gone.departure);
  if (!copies_payloads_) released_.push_back(gone.seq);
  if (!copies_payloads_ || !is_asleep()) return wake();
  if (!pacer_.awaits_backlog()) return;
  const Duration since_check = (world_.now() - idle_since_) % engine::kLinkCheckPeriod;
  link_check_ = world_.now() - since_check + engine::kLinkCheckPeriod;
}

void SimEngine::prefetch_messages() {
  if (transfer_.content) prefetch(transfer_.content.get(), sizeof(Parcel));
  if (!arrived_bulk_.empty()) prefetch(&arrived_bulk_.front(), sizeof(Transfer));
}

// ---- Turns ----

bool SimEngine::is_asleep() const {
  return !turn_ && !busy_ && !node_.ranks.drives(number_) &&
         world_.now() - idle_since_ > engine::spin_time(node_.cores.has_spare(number_));
}

Time SimEngine::timeout() const {
  return std::min({engine_.poll_timeout(), pacer_.poll_timeout(), landed_.poll_timeout(),
                   link_check_, victim_ ? victim_->poll_timeout() : kNever});
}

bool SimEngine::has_reason_for_turn() const {
  return has_news_ || !arrived_control_.empty() || !arrived_bulk_.empty() ||
         timeout() <= world_.now();
}

void SimEngine::proceed() {
  while (is_free()) {
    if (!turn_ && !has_reason_for_turn()) return set_alarm(timeout());
    driven_ = node_.ranks.drives(number_);
    if (!turn_ && !driven_) {
      Time resumes = thread_.resumes_at(world_.now());
      if (victim_) resumes = std::min(resumes, victim_->in_call_from());
      if (world_.now() < resumes) return set_alarm(resumes);
    }
    turn_ ? go_on_with_turn() : begin_turn();
  }
}

void SimEngine::begin_turn() {
  const Time now = world_.now();
  if (world_.host.wake > Duration::zero() && is_asleep()) {
    busy_ = true;
    node_.cores.note_wake_up();
    return world_.events.schedule<&SimEngine::on_free>(
        node_.id, this, 0, Leg{now + world_.host.wake, Stage::kHandoff, node_.id});
  }
  has_news_ = false;
  link_check_ = kNever;
  turn_.emplace();
  // News finds a thread that spins halfway through an empty turn.
  turn_cost_ = costs_.turn + (now > idle_since_ ? costs_.empty_turn / 2 : Duration::zero());
}

// A step that sends or receives goes on for one message after another. What else the engine has
// done is paid for with the next of those, or before the next step.
void SimEngine::go_on_with_turn() {
  if (packing_.core > Duration::zero())
    return occupy<&SimEngine::on_free>(Stage::kMessageCpu, std::exchange(packing_, {}));
  if (wire_ && wire_->has_parcel()) return start_posting(wire_->take_parcel());
  if (sending_ && start_sending()) return;
  if (receiving_ && start_receiving()) return;
  if (const Duration owed = take_bill(); owed > Duration::zero())
    return occupy<&SimEngine::on_free>(Stage::kMessageCpu, {owed});
  turn_->over() ? end_turn() : turn_->take_step(*this);
}

Duration SimEngine::take_bill() {
  const Duration counted = costs_.of(std::exchange(tally_, {}));
  return counted > Duration::zero() ? counted + std::exchange(turn_cost_, {}) : counted;
}

// Between two turns, a rank that drives does one other piece of work.
void SimEngine::end_turn() {
  const bool progressed = turn_->progressed();
  turn_.reset();
  if (!progressed) return;
  has_news_ = true;
  idle_since_ = world_.now();
  if (driven_) node_.ranks.release_driver(number_);
}

bool SimEngine::poll_engines() {
  const Time now = world_.now();
  const bool released = !released_.empty();
  for (const Seq seq : released_) engine_.handle_sent(now, seq);
  released_.clear();
  const bool took = landed_.poll(now);
  const bool progressed = engine_.poll(now);
  if (wire_) wire_->catch_up(now);
  if (victim_ && victim_->poll_timeout() <= now) victim_->handle_timeout();
  return released || took || progressed;
}

bool SimEngine::send_envelopes() {
  backlog_bytes_ -= std::exchange(gone_bytes_, 0);
  others_backlog_bytes_ = engine_.backlog_of_others();
  sending_ = true;
  return start_sending();
}

bool SimEngine::help() {
  const auto run_take = [&](engine::TakeOrder order) {
    return start_work(node_.memory.claim_take_of(number_, order));
  };
  return (landed_.needs_engine(world_.now(), awake_ranks(), engine_.busy()) &&
          std::ranges::any_of(engine::kTakeOrders, run_take)) ||
         engine_.help();
}

bool SimEngine::receive(bool /*idle*/) {
  listened_ = world_.now();
  unread_control_ = arrived_control_.size();
  unread_bulk_ = arrived_bulk_.size();
  receiving_ = true;
  return start_receiving() || gone_bytes_ > 0 || (wire_ && wire_->grant_slots_to_one());
}

// A timer that has become too early is left to fire, which is cheaper than moving it.
void SimEngine::set_alarm(Time due) {
  if (due >= alarm_) return;
  alarm_ = due;
  world_.events.schedule<&SimEngine::on_alarm>(node_.id, this, 0,
                                               Leg{alarm_, Stage::kTimer, node_.id});
}

void SimEngine::on_alarm(uint32_t /*unused*/) {
  if (alarm_ == world_.now()) alarm_ = kNever;
  node_.settle();
}

// What the engine has in hand is finished first.
void SimEngine::suspend(Time end) {
  suspended_until_ = std::max(suspended_until_, end);
  if (end == kNever) return;
  world_.events.schedule<&SimEngine::on_alarm>(node_.id, this, 0,
                                               Leg{end, Stage::kCompute, node_.id});
}

}  // namespace lc::sim
