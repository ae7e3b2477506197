// What occupies the engine's core: sending, receiving and its own sums.

#include <cmath>

#include "base/error.hpp"
#include "base/hash.hpp"
#include "sim/node/node.hpp"
#include "sim/node/sim_engine.hpp"

namespace lc::sim {

namespace {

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
  const OperandSizes partial{.partials = 1, .bytes = message.value().size()};
  Effort effort =
      costs.combine(operation.count, {.partials = 2, .bytes = 2 * partial.bytes}, partial);
  if (report->route == protocol::ReportRoute::kToWitness)
    effort.core +=
        costs.combine(operation.count, partial, {.raws = 1, .bytes = operation.bytes()}).core;
  return effort;
}

// The receiver may be on another thread, and neither counts nor pools are made for that.
void unshare(protocol::Message& message) {
  if (message.payload.use_count() > 1)
    message.payload = resized(message.payload, message.payload->bytes);
  if (message.annex) message.annex = make_recycled_ref(*message.annex);
  if (!message.more) return;
  message.more = make_recycled_ref(*message.more);
  std::ranges::for_each(message.more->messages, unshare);
}

Stage cpu_stage(const Transfer& transfer) {
  return transfer.bulk ? Stage::kMessageCpu : Stage::kControl;
}

}  // namespace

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

// The table has no figures for short bodies.
bool SimEngine::has_measured_body(const Parcel& parcel) const {
  return costs_.copies && parcel.way != Parcel::Way::kPacket && parcel.body_bytes() > 0;
}

// As the runtime's Landings do, if the table says what a take costs a rank.
bool SimEngine::find_taker() {
  const uint32_t local_ranks = world_.layout.ranks_on(node_.id).size();
  if (costs_.ranks.take_copies == 0 || !wire_ ||
      !engine::shares_slots(!node_.cores.shared(), local_ranks) ||
      !node_.ledger.mechanisms().allows(protocol::Mechanism::kRankTakes))
    return false;
  if (node_.ranks.any_sleeps() &&
      engine::wakes_takers(local_ranks, world_.now() - woke_takers_at_)) {
    woke_takers_at_ = world_.now();
    wake_ranks(local_ranks);
  }
  return engine::ranks_take(awake_ranks(), driven_) && landed_.has_room();
}

Effort SimEngine::effort_of_body(const Parcel& parcel, bool receiving) const {
  const protocol::Message& message = parcel.envelope.message;
  const engine::Event end = receiving ? engine::receiving_of(message) : engine::sending_of(message);
  if (has_measured_body(parcel)) {
    const double copies = receiving && costs_.ranks.take_copies > 0
                              ? costs_.ranks.take_copies
                              : costs_.copies.value()[static_cast<size_t>(end)];
    if (receiving && copies > 0) return world_.costs.copy(parcel.body_bytes(), copies);
    return {world_.costs.time_of(copies, parcel.body_bytes())};
  }
  // A result is passed on with the checksum that it came with. Its root's one pass is left out.
  const bool hashes = end != engine::Event::kSendResult;
  return effort_of_copying(parcel, receiving) +
         Effort{hashes ? checksum_cost(parcel.envelope) : Duration::zero()};
}

// A short body is copied into its packet, into the port's buffer, and out again. A longer one is
// copied out of its slot.
Effort SimEngine::effort_of_copying(const Parcel& parcel, bool receiving) const {
  if (parcel.way == Parcel::Way::kPacket)
    return world_.costs.copy(parcel.body_bytes() * (receiving ? 1 : 2));
  const bool moves =
      receiving && (parcel.way == Parcel::Way::kSlot || parcel.way == Parcel::Way::kLastStretch);
  return moves ? world_.costs.copy(parcel.body_bytes()) : Effort();
}

Duration SimEngine::byte_cost(uint64_t bytes) const {
  return Duration(static_cast<int64_t>(bytes * world_.host.byte_cpu_ns));
}

// Where cards move the bytes, a machine need not name it: it comes with our own transport.
Duration SimEngine::checksum_cost(const protocol::Envelope& envelope) const {
  const double named_ns = world_.host.checksum_ns;
  return scaled(Duration(payload_bytes(envelope)),
                wire_ && named_ns == 0 ? 1 / kUsualChecksumGbyte : named_ns);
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
  if (copies_payloads_ && !node_.cores.shared()) pacer_.handle_send_time(world_.host.message_cpu);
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
  if (parcel.way == Parcel::Way::kLastStretch) tally_.add(engine::Event::kSendResult);
  if (parcel.way > Parcel::Way::kOffer) tally_.add(engine::Event::kSendControl);
  parcel.engine = number_;
  transfer_ = {.from = node_.id,
               .to = parcel.to,
               .bytes = parcel.wire_bytes(),
               .bulk = parcel.envelope.message.payload != nullptr,
               .acknowledged = !copies_payloads_,
               .receipt = parcel.receipt};
  const Effort effort =
      effort_of_body(parcel, /*receiving=*/false) + Effort{world_.host.message_cpu + take_bill()};
  unshare(parcel.envelope.message);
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
  const protocol::Message& message = parcel.envelope.message;
  const auto* rs = std::get_if<protocol::Result>(&message.topic);
  const auto* cs = std::get_if<protocol::Contribution>(&message.topic);
  const int own = ([]{static const int v = getenv("OWN") ? atoi(getenv("OWN")) : 0; return v;}());
  const bool self = driven_ && (((own & 1) && rs && rs->duty != protocol::Result::Duty::kNone) || ((own & 2) && cs && cs->raw) || ((own & 4) && number_ > 0 && arrived_bulk_.empty()));
  keeps_body_ = has_measured_body(parcel) && !self && find_taker();
  Effort effort = effort_of_adding(message, world_.costs);
  const bool cut = (([]{static const int v = getenv("FUSE") ? atoi(getenv("FUSE")) : 0; return v;}()) && cs) || (([]{static const int v = getenv("CUT") ? atoi(getenv("CUT")) : 0; return v;}()) && rs && rs->duty != protocol::Result::Duty::kNone); if (cut) keeps_body_ = false;
  if (!keeps_body_ && !cut) effort = effort + effort_of_body(parcel, /*receiving=*/true);
  for (const protocol::Message& more : message.merged())
    effort.core += effort_of_adding(more, world_.costs).core;
  tally_.add(engine::receiving_of(message));
  // The measured halo messages have one block. Each further one costs a look at a rank's memory.
  if (std::holds_alternative<protocol::Halo>(message.topic))
    tally_.add(engine::Event::kLocalPiece,
               message.value().size() / sizeof(protocol::Halo::Entry) - 1);
  effort.core += world_.host.message_cpu + take_bill() + std::max(Duration::zero(), unread);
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
  } else if (keeps_body_) {
    const engine::Take take{.bytes = payload_bytes(envelope), .seq = envelope.message.seq};
    node_.ledger.mechanisms().count(protocol::Mechanism::kRankTakes);
    landed_.keep(world_.now(), landings_.put({}), transfer_.from, std::move(envelope.message),
                 take);
  } else if (envelope.stamp.has_message()) {
    engine_.handle_message(world_.now(), transfer_.from, std::move(envelope.message));
  }
  on_free(0);
}

// A second copy could land in the result after its memory has been reused.
void SimEngine::check_sent_once(const protocol::Message& message) {
  const auto* result = std::get_if<protocol::Result>(&message.topic);
  const protocol::Operation& operation = message.operation;
  const bool is_long_sum = operation.call.kind == protocol::Kind::kAllreduce && operation.is_bulk();
  if (!result || !is_long_sum || node_.ledger.frozen()) return;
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

// For the end of a turn.
template void SimEngine::occupy<&SimEngine::on_free>(Stage, Effort);

}  // namespace lc::sim
