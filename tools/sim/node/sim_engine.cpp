#include "sim/node/sim_engine.hpp"

#include <cmath>

#include "base/error.hpp"
#include "base/hash.hpp"
#include "engine/result_window.hpp"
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
          .stats = world.recorder && node == 0 ? &world.recorder->stats() : nullptr};
}

protocol::Pacing pacing_of(const Scenario& scenario) {
  if (scenario.play.pacing.empty()) return {};
  if (const auto pacing = protocol::Pacing::parse(scenario.play.pacing)) return *pacing;
  throw Error(LC_ERR_ARGUMENT, "--pacing must be auto, off or a size such as 256K");
}

uint64_t payload_bytes(const protocol::Envelope& envelope) {
  return envelope.message.payload ? envelope.message.payload->bytes : 0;
}

uint32_t head_bytes(const protocol::Envelope& envelope) {
  thread_local Bytes head;
  head.clear();
  encode(envelope, head);
  return head.size();
}

// The engine itself adds a small value that comes on a report, and a witness may have to round it.
Effort effort_of_adding(const protocol::Message& message, const Costs& costs) {
  const auto* report = std::get_if<protocol::Report>(&message.topic);
  const protocol::Operation& operation = message.operation;
  if (!report || operation.small_result_bytes() == 0) return {};
  const OperandSizes partial{.partials = 1, .bytes = message.value.size()};
  Effort effort =
      costs.combine(operation.count, {.partials = 2, .bytes = 2 * partial.bytes}, partial);
  if (report->route == protocol::ReportRoute::kToWitness)
    effort.core +=
        costs.combine(operation.count, partial, {.raws = 1, .bytes = operation.bytes()}).core;
  return effort;
}

Stage cpu_stage(const Transfer& transfer) {
  return transfer.bulk ? Stage::kMessageCpu : Stage::kControl;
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
              options_of(world, node.id, number)) {
  if (!copies_payloads_ && costs_.turn > Duration::zero()) wire_.emplace(world.engines);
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

bool SimEngine::run_task() { return start_work(node_.memory.claim_task()); }

bool SimEngine::fold_final(Seq /*last*/) { return start_work(node_.memory.claim_final()); }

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
  return std::min({engine_.poll_timeout(), pacer_.poll_timeout(), link_check_,
                   victim_ ? victim_->poll_timeout() : kNever});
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
  const bool progressed = engine_.poll(now);
  if (wire_) wire_->catch_up(now, engine_.entered(), engine_.over());
  if (victim_ && victim_->poll_timeout() <= now) victim_->handle_timeout();
  return released || progressed;
}

bool SimEngine::send_envelopes() {
  backlog_bytes_ -= std::exchange(gone_bytes_, 0);
  others_backlog_bytes_ = engine_.backlog_of_others();
  sending_ = true;
  return start_sending();
}

bool SimEngine::receive(bool /*idle*/) {
  listened_ = world_.now();
  unread_control_ = arrived_control_.size();
  unread_bulk_ = arrived_bulk_.size();
  receiving_ = true;
  return start_receiving() || gone_bytes_ > 0 || (wire_ && wire_->grant_slots_to_one());
}

// ---- Work ----

// Takes its share, or a free core, or else a rank's.
template <auto Then>
void SimEngine::occupy(Stage stage, Effort effort) {
  busy_ = true;
  if (node_.cores.time_shared()) {
    return node_.cores.run(world_.now(), Cores::Thread::kOrdinary, stage, effort,
                           [this] { (this->*Then)(0); });
  }
  const Time end = node_.cores.spend(world_.now(), stage, effort);
  holds_core_ = node_.cores.any_free();
  holds_core_ ? node_.cores.take() : node_.ranks.interrupt(end - world_.now());
  world_.events.schedule<Then>(node_.id, this, 0, Leg{end, stage, node_.id});
}

void SimEngine::vacate() {
  if (std::exchange(holds_core_, false)) node_.cores.release();
  if (driven_) node_.ranks.note_driver_progress(number_);
  busy_ = false;
  worked_until_ = idle_since_ = world_.now();
}

void SimEngine::on_free(uint32_t /*unused*/) {
  vacate();
  node_.settle();
}

// A short body is copied into its packet, into the port's buffer, and out again. A result that has
// come in a slot is copied to its place.
Effort SimEngine::effort_of_copying(const Parcel& parcel, bool receiving) const {
  if (parcel.way == Parcel::Way::kPacket)
    return world_.costs.copy(parcel.body_bytes() * (receiving ? 1 : 2));
  const bool moves = receiving && parcel.way == Parcel::Way::kSlot &&
                     engine::plain_result(parcel.envelope.message);
  return moves ? world_.costs.copy(parcel.body_bytes()) : Effort();
}

Duration SimEngine::byte_cost(uint64_t bytes) const {
  return Duration(static_cast<int64_t>(bytes * world_.host.byte_cpu_ns));
}

Duration SimEngine::checksum_cost(const protocol::Envelope& envelope) const {
  return scaled(Duration(payload_bytes(envelope)), world_.host.checksum_ns);
}

bool SimEngine::start_sending() {
  auto envelope = pacer_.poll(world_.now(), backlog_bytes_, others_backlog_bytes_);
  if (!envelope) {
    sending_ = false;
    engine_.publish_backlog(backlog_bytes_);
    if (node_.stack) node_.stack->end_batch();
    return false;
  }
  tally_.add(engine::sending_of(envelope->message));
  Parcel parcel{.to = world_.layout.node_of(envelope->to), .head_bytes = head_bytes(*envelope)};
  parcel.envelope = std::move(*envelope);
  if (const protocol::Message& message = parcel.envelope.message; message.payload) {
    backlog_bytes_ += parcel.wire_bytes();
    const uint32_t place = outgoing_.put({message.seq, parcel.wire_bytes(), parcel.envelope.to,
                                          pacer_.departure_of(parcel.envelope.stamp)});
    parcel.receipt = place * protocol::kMostEngines + number_;
    if (copies_payloads_) released_.push_back(message.seq);
  }
  wire_ ? wire_->send(std::move(parcel)) : start_posting(std::move(parcel));
  return true;
}

// The transport's own operations are charged as the engine's messages that are most like them.
void SimEngine::start_posting(Parcel&& parcel) {
  if (parcel.way == Parcel::Way::kPlace) tally_.add(engine::Event::kSendResult);
  if (parcel.way > Parcel::Way::kOffer) tally_.add(engine::Event::kSendControl);
  parcel.engine = number_;
  transfer_ = {.from = node_.id,
               .to = parcel.to,
               .bytes = parcel.wire_bytes(),
               .bulk = parcel.envelope.message.payload != nullptr,
               .acknowledged = !copies_payloads_,
               .receipt = parcel.receipt};
  // A result is passed on with the checksum that it came with. Its root's one pass is left out.
  const bool is_result = std::holds_alternative<protocol::Result>(parcel.envelope.message.topic);
  const Duration hashing = is_result ? Duration::zero() : checksum_cost(parcel.envelope);
  const Effort effort = effort_of_copying(parcel, /*receiving=*/false) +
                        Effort{world_.host.message_cpu + take_bill() + hashing};
  transfer_.content = make_recycled(std::move(parcel));
  occupy<&SimEngine::on_posted>(cpu_stage(transfer_), effort);
}

// A core that must copy a payload does so while the link carries it.
void SimEngine::on_posted(uint32_t /*unused*/) {
  const Duration copying = byte_cost(transfer_.bytes);
  transfer_.written = world_.now() + copying;
  node_.cores.use_memory(transfer_.bytes);
  node_.stack ? node_.stack->send(transfer_) : world_.fabric.send(transfer_);
  transfer_.content = nullptr;
  if (node_.stack && transfer_.bulk) note_gone(transfer_.receipt);
  vacate();
  if (copying > Duration::zero()) occupy<&SimEngine::on_free>(cpu_stage(transfer_), {copying});
  node_.settle();
}

bool SimEngine::start_receiving() {
  if (unread_control_ + unread_bulk_ == 0) {
    receiving_ = false;
    pacer_.handle_caught_up(listened_);
    return false;
  }
  const bool control = unread_control_ > 0;
  --(control ? unread_control_ : unread_bulk_);
  transfer_ = (control ? arrived_control_ : arrived_bulk_).pop();
  node_.cores.use_memory(transfer_.bytes);
  // Likewise: while it had nothing else to do, it has read what had come of the message.
  const Time reading_since = std::max(worked_until_, transfer_.head_arrived);
  const Duration unread = byte_cost(transfer_.bytes) - (world_.now() - reading_since);
  const Parcel& parcel = transfer_.as<Parcel>();
  const Duration hashing = checksum_cost(parcel.envelope);
  const protocol::Message& message = parcel.envelope.message;
  Effort effort =
      effort_of_adding(message, world_.costs) + effort_of_copying(parcel, /*receiving=*/true);
  for (const protocol::Message& more : message.merged)
    effort.core += effort_of_adding(more, world_.costs).core;
  tally_.add(engine::receiving_of(message));
  // The measured halo messages have one block. Each further one costs a look at a rank's memory.
  if (const auto* halo = std::get_if<protocol::Halo>(&message.topic))
    tally_.add(engine::Event::kLocalPiece, halo->count - 1);
  effort.core +=
      world_.host.message_cpu + take_bill() + std::max(Duration::zero(), unread) + hashing;
  occupy<&SimEngine::on_received>(cpu_stage(transfer_), effort);
  return true;
}

void SimEngine::on_received(uint32_t /*unused*/) {
  auto& parcel = transfer_.as<Parcel>();
  if (wire_) wire_->receive(transfer_.from, parcel);
  if (!parcel.has_envelope()) return on_free(0);
  protocol::Envelope envelope = std::move(parcel.envelope);
  check_sent_once(envelope.message);
  pacer_.handle_arrival(world_.now(), address_of(transfer_.from), envelope.stamp,
                        payload_bytes(envelope));
  node_.cores.set_tunnelled(pacer_.link().runs_in_software());
  if (envelope.comm == Victim::kId) {
    victim_->handle_message(transfer_.from, std::move(envelope.message));
  } else if (envelope.stamp.has_message()) {
    engine_.handle_message(world_.now(), transfer_.from, std::move(envelope.message));
  }
  on_free(0);
}

// The safety of windows rests on this.
void SimEngine::check_sent_once(const protocol::Message& message) {
  const auto* result = std::get_if<protocol::Result>(&message.topic);
  if (!result || !engine::has_window(message.operation) || node_.ledger.frozen()) return;
  if (message.seq <= engine_.over() ||
      (message.seq <= engine_.entered() &&
       node_.memory.op_state(message.seq).is_stored(result->piece)))
    complain({.detail = "a node was sent a piece of a result that it had already"});
}

bool SimEngine::start_work(std::optional<Work> work) {
  work_ = std::move(work);
  if (work_) occupy<&SimEngine::on_worked>(work_->stage(), work_->effort);
  return work_.has_value();
}

void SimEngine::on_worked(uint32_t /*unused*/) {
  vacate();
  node_.memory.record(*work_, -1);
  start_work(node_.memory.publish(std::move(*work_)));
  node_.settle();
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
