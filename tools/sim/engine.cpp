#include "sim/engine.hpp"

#include "base/error.hpp"
#include "sim/node.hpp"

namespace lc::sim {

using protocol::Payload;

namespace {

protocol::Participant::Options options_of(const World& world) {
  return {.algorithm = world.algorithm,
          .patience = world.scenario.choices.patience,
          .tuning = world.tuning};
}

protocol::Pacing pacing_of(const Scenario& scenario) {
  if (scenario.play.pacing.empty()) return {};
  if (const auto pacing = protocol::Pacing::parse(scenario.play.pacing)) return *pacing;
  throw Error(LC_ERR_ARGUMENT, "--pacing must be auto, off or a size such as 256K");
}

uint64_t payload_bytes(const protocol::Parcel& parcel) {
  return parcel.message.payload ? parcel.message.payload->bytes : 0;
}

uint64_t size_of(const protocol::Parcel& parcel) {
  thread_local Bytes head;
  head.clear();
  encode(parcel, head);
  return head.size() + payload_bytes(parcel);
}

// The engine itself adds a small value that comes on a report, and a witness may have to round it.
Effort effort_of_adding(const protocol::Message& message, const Costs& costs) {
  const auto* report = std::get_if<protocol::Report>(&message.topic);
  const bool pairwise = std::holds_alternative<protocol::PairReport>(message.topic);
  const protocol::Operation& operation = message.operation;
  const bool adds = pairwise || (report && report->route != protocol::Route::kUntouched);
  if (!adds || operation.small_result_bytes() == 0) return {};
  const Shape partial{.partials = 1, .bytes = message.value.size()};
  Effort effort =
      costs.combine(operation.count, {.partials = 2, .bytes = 2 * partial.bytes}, partial);
  if (pairwise || report->route == protocol::Route::kToWitness)
    effort.core +=
        costs.combine(operation.count, partial, {.raws = 1, .bytes = operation.bytes()}).core;
  return effort;
}

Stage cpu_stage(const Transfer& transfer) {
  return transfer.bulk ? Stage::kMessageCpu : Stage::kControl;
}

}  // namespace

Engine::Engine(World& world, Node& node)
    : world_(world),
      node_(node),
      copies_payloads_(world.host.byte_cpu_ns > 0 || world.host.stack),
      pacer_(pacing_of(world.scenario),
             copies_payloads_ ? protocol::Pacer::Backlog::kUntilLeft
                              : protocol::Pacer::Backlog::kUntilAcknowledged,
             node.cores.has_spare() ? protocol::Pacer::Driver::kHasOwnCore
                                    : protocol::Pacer::Driver::kSharesCore),
      engine_({kComm, world.layout, node.id, world.host.cores, node.ledger, node.workbench.jobs(),
               pacer_, node.workbench, *this, *this},
              options_of(world)) {
  if (world.scenario.play.victim_pause) victim_ = std::make_unique<Victim>(world, node.id, pacer_);
}

// ---- What the NodeEngine asks for ----

void Engine::prepare_job(uint32_t place, const protocol::Job& job) {
  node_.workbench.prepare_job(place, job);
}

Engine::JobOutput Engine::take_output(uint32_t place, const protocol::Job& /*job*/) {
  return node_.workbench.take_output(place);
}

uint32_t Engine::awake_ranks() { return node_.crew.awake(); }

void Engine::wake_ranks(uint32_t count) { node_.crew.wake(count); }

bool Engine::run_job() { return start_work(node_.workbench.claim_job()); }

bool Engine::fold_final(Seq /*last*/) { return start_work(node_.workbench.claim_final()); }

Payload Engine::pack(const Payload& doubles) { return node_.workbench.pack(doubles, packing_); }

bool Engine::seem_mostly_zeros(const Payload& doubles) {
  const uint64_t packed_bytes = sample_of(doubles).packed_bytes;
  return packed_bytes > 0 && 2 * packed_bytes < doubles->bytes;
}

void Engine::complain(protocol::Complaint complaint) {
  throw Error(LC_ERR_ARGUMENT, "the protocol gave up: " + complaint.detail);
}

// ---- News ----

void Engine::deliver(const Transfer& transfer) {
  // The empty turns of a thread that spins are not played.
  const bool spins = phase_ == Phase::kIdle && is_free() && !has_reason_for_turn() && !is_asleep();
  if (spins) pacer_.handle_caught_up(world_.now());
  (transfer.bulk ? arrived_bulk_ : arrived_control_).push(transfer);
}

void Engine::note_gone(uint32_t receipt) {
  const Outgoing gone = outgoing_.take(receipt);
  gone_bytes_ += gone.bytes;
  if (!copies_payloads_) released_.push_back(gone.seq);
  if (!copies_payloads_ || !is_asleep()) return wake();
  if (!pacer_.has_parcels()) return;
  const Duration since_check = (world_.now() - idle_since_) % engine::kLinkCheckPeriod;
  link_check_ = world_.now() - since_check + engine::kLinkCheckPeriod;
}

// ---- Turns ----

bool Engine::is_asleep() const {
  return phase_ == Phase::kIdle && !busy_ && !node_.crew.drives() &&
         world_.now() - idle_since_ > engine::spin_time(node_.cores.has_spare());
}

Time Engine::timeout() const {
  return std::min({engine_.poll_timeout(), pacer_.poll_timeout(), link_check_,
                   victim_ ? victim_->poll_timeout() : kNever});
}

bool Engine::has_reason_for_turn() const {
  return has_news_ || !arrived_control_.empty() || !arrived_bulk_.empty() ||
         timeout() <= world_.now();
}

void Engine::proceed() {
  while (is_free()) {
    if (phase_ == Phase::kIdle && !has_reason_for_turn()) return set_alarm(timeout());
    driven_ = node_.crew.drives();
    const Time resumes = victim_ ? std::min(lease_end_, victim_->in_call_from()) : lease_end_;
    if (phase_ == Phase::kIdle && !driven_ && world_.now() < resumes) return set_alarm(resumes);
    if (packing_.core > Duration::zero())
      return occupy<&Engine::on_free>(Stage::kMessageCpu, std::exchange(packing_, {}));
    take_step();
  }
}

void Engine::take_step() {
  switch (phase_) {
    case Phase::kIdle:
      return begin_turn();
    case Phase::kListen:
      return listen();
    case Phase::kRead:
      if (start_receiving()) return;
      pacer_.handle_caught_up(listened_);
      return begin_sending(Phase::kAnswer);
    case Phase::kSend:
    case Phase::kAnswer:
      if (!start_sending()) return end_sending();
      progressed_ = true;
  }
}

void Engine::begin_turn() {
  const Time now = world_.now();
  if (world_.host.wake > Duration::zero() && is_asleep()) {
    busy_ = true;
    return world_.events.schedule<&Engine::on_free>(
        node_.id, this, 0, Leg{now + world_.host.wake, Stage::kHandoff, node_.id});
  }
  has_news_ = false;
  link_check_ = kNever;
  progressed_ = !released_.empty();
  for (const Seq seq : released_) engine_.handle_sent(now, seq);
  released_.clear();
  progressed_ |= engine_.poll(now);
  if (victim_ && victim_->poll_timeout() <= now) victim_->handle_timeout();
  begin_sending(Phase::kSend);
}

void Engine::begin_sending(Phase phase) {
  phase_ = phase;
  backlog_bytes_ -= std::exchange(gone_bytes_, 0);
}

void Engine::end_sending() {
  if (node_.stack) node_.stack->end_batch();
  engine_.tell_ranks_of_commit();
  if (phase_ == Phase::kAnswer) return end_turn();
  if (!progressed_) progressed_ = engine_.help();
  phase_ = Phase::kListen;
}

void Engine::listen() {
  listened_ = world_.now();
  unread_control_ = arrived_control_.size();
  unread_bulk_ = arrived_bulk_.size();
  progressed_ |= unread_control_ + unread_bulk_ > 0;
  phase_ = Phase::kRead;
}

// Between two turns, a rank that drives does one task of another kind.
void Engine::end_turn() {
  phase_ = Phase::kIdle;
  if (!progressed_) return;
  has_news_ = true;
  idle_since_ = world_.now();
  if (driven_) node_.crew.release_driver();
}

// ---- Work ----

// Takes its turn, or a free core, or else a rank's.
template <auto Then>
void Engine::occupy(Stage stage, Effort effort) {
  const Time end = node_.cores.spend(world_.now(), stage, effort);
  busy_ = true;
  if (!node_.cores.take_turns()) {
    holds_core_ = node_.cores.any_free();
    holds_core_ ? node_.cores.take() : node_.crew.interrupt(end - world_.now());
  }
  world_.events.schedule<Then>(node_.id, this, 0, Leg{end, stage, node_.id});
}

void Engine::vacate() {
  if (std::exchange(holds_core_, false)) node_.cores.release();
  if (driven_) node_.crew.note_driver_progress();
  busy_ = false;
  worked_until_ = idle_since_ = world_.now();
}

void Engine::on_free(uint32_t /*unused*/) {
  vacate();
  node_.settle();
}

Duration Engine::byte_cost(uint64_t bytes) const {
  return Duration(static_cast<int64_t>(bytes * world_.host.byte_cpu_ns));
}

Duration Engine::checksum_cost(const protocol::Parcel& parcel) const {
  return scaled(Duration(payload_bytes(parcel)), world_.host.checksum_ns);
}

bool Engine::start_sending() {
  auto parcel = pacer_.poll(world_.now(), backlog_bytes_);
  if (!parcel) return false;
  transfer_ = {.from = node_.id,
               .to = world_.layout.node_of(parcel->to),
               .bytes = size_of(*parcel),
               .bulk = parcel->message.payload != nullptr,
               .acknowledged = !copies_payloads_};
  if (transfer_.bulk) {
    backlog_bytes_ += transfer_.bytes;
    transfer_.receipt = outgoing_.put({parcel->message.seq, transfer_.bytes});
    if (copies_payloads_) released_.push_back(parcel->message.seq);
  }
  // A result is passed on with the checksum that it came with. Its root's one pass is left out.
  const bool is_result = std::holds_alternative<protocol::Result>(parcel->message.topic);
  const Duration hashing = is_result ? Duration::zero() : checksum_cost(*parcel);
  if (!transfer_.bulk && !node_.cores.take_turns() && pacer_.wants_send_time())
    pacer_.handle_send_time(world_.host.message_cpu);
  transfer_.content = std::make_shared<protocol::Parcel>(std::move(*parcel));
  occupy<&Engine::on_posted>(cpu_stage(transfer_), {world_.host.message_cpu + hashing});
  return true;
}

// A core that must copy a payload does so while the link carries it.
void Engine::on_posted(uint32_t /*unused*/) {
  const Duration copying = byte_cost(transfer_.bytes);
  transfer_.written = world_.now() + copying;
  node_.cores.use_memory(transfer_.bytes);
  node_.stack ? node_.stack->send(transfer_) : world_.fabric.send(transfer_);
  transfer_.content = nullptr;
  if (node_.stack && transfer_.bulk) note_gone(transfer_.receipt);
  vacate();
  if (copying > Duration::zero()) occupy<&Engine::on_free>(cpu_stage(transfer_), {copying});
  node_.settle();
}

bool Engine::start_receiving() {
  if (unread_control_ + unread_bulk_ == 0) return false;
  const bool control = unread_control_ > 0;
  --(control ? unread_control_ : unread_bulk_);
  transfer_ = (control ? arrived_control_ : arrived_bulk_).pop();
  node_.cores.use_memory(transfer_.bytes);
  // Likewise: while it had nothing else to do, it has read what had come of the message.
  const Time reading_since = std::max(worked_until_, transfer_.head_arrived);
  const Duration unread = byte_cost(transfer_.bytes) - (world_.now() - reading_since);
  const Duration hashing = checksum_cost(transfer_.as<protocol::Parcel>());
  const protocol::Message& message = transfer_.as<protocol::Parcel>().message;
  Effort effort = effort_of_adding(message, world_.costs);
  for (const protocol::Message& more : message.merged)
    effort.core += effort_of_adding(more, world_.costs).core;
  effort.core += world_.host.message_cpu + std::max(Duration::zero(), unread) + hashing;
  occupy<&Engine::on_received>(cpu_stage(transfer_), effort);
  return true;
}

void Engine::on_received(uint32_t /*unused*/) {
  protocol::Parcel parcel = std::move(transfer_.as<protocol::Parcel>());
  pacer_.handle_arrival(world_.now(), address_of(transfer_.from), parcel.stamp,
                        payload_bytes(parcel));
  node_.cores.set_tunnelled(pacer_.tunnelled());
  if (parcel.comm == Victim::kId) {
    victim_->handle_message(transfer_.from, std::move(parcel.message));
  } else if (parcel.stamp.has_message()) {
    engine_.handle_message(world_.now(), transfer_.from, std::move(parcel.message));
  }
  on_free(0);
}

bool Engine::start_work(std::optional<Work> work) {
  work_ = std::move(work);
  if (work_) occupy<&Engine::on_worked>(work_->stage(), work_->effort);
  return work_.has_value();
}

void Engine::on_worked(uint32_t /*unused*/) {
  vacate();
  node_.workbench.record(*work_, -1);
  start_work(node_.workbench.publish(std::move(*work_)));
  node_.settle();
}

// An alarm that has become too early is left to ring, which is cheaper than moving it.
void Engine::set_alarm(Time due) {
  if (due >= alarm_) return;
  alarm_ = due;
  world_.events.schedule<&Engine::on_alarm>(node_.id, this, 0,
                                            Leg{alarm_, Stage::kPatience, node_.id});
}

void Engine::on_alarm(uint32_t /*unused*/) {
  if (alarm_ == world_.now()) alarm_ = kNever;
  node_.settle();
}

// What the engine has in hand is finished first.
void Engine::suspend(Time end) {
  suspended_until_ = std::max(suspended_until_, end);
  if (end == kNever) return;
  world_.events.schedule<&Engine::on_alarm>(node_.id, this, 0, Leg{end, Stage::kCompute, node_.id});
}

}  // namespace lc::sim
