#include "sim/engine.hpp"

#include <cmath>

#include "base/error.hpp"
#include "sim/halo_lists.hpp"
#include "sim/node.hpp"

namespace lc::sim {

using protocol::Message;
using protocol::Payload;

namespace {

protocol::Participant::Options options_of(const Scenario& scenario) {
  return {.algorithm = scenario.algorithm(),
          .patience = scenario.choices.patience,
          .tuning = scenario.choices.tuning};
}

protocol::Pacing pacing_of(const Scenario& scenario) {
  if (scenario.play.pacing.empty()) return {};
  if (const auto pacing = protocol::Pacing::parse(scenario.play.pacing)) return *pacing;
  throw Error(LC_ERR_ARGUMENT, "--pacing must be auto, off or a size such as 256K");
}

uint64_t payload_bytes(const protocol::Parcel& parcel) {
  return parcel.message.payload ? parcel.message.payload->bytes : 0;
}

uint64_t size_of(const protocol::Parcel& parcel, const Costs& costs) {
  thread_local Bytes head;
  head.clear();
  encode(parcel, head);
  const double share = parcel.message.packed ? costs.packed_share().value_or(1) : 1;
  return head.size() + std::llround(share * payload_bytes(parcel));
}

Stage cpu_stage(const Transfer& transfer) {
  return transfer.bulk ? Stage::kMessageCpu : Stage::kControl;
}

}  // namespace

Engine::Engine(World& world, Node& node)
    : world_(world),
      node_(node),
      pacer_(pacing_of(world.scenario)),
      participant_(world.layout, node.id, node.ledger, *this, options_of(world.scenario)) {
  if (world.scenario.play.victim_pause) victim_ = std::make_unique<Victim>(world, node.id, pacer_);
}

// ---- The participant's host ----

void Engine::send(NodeId to, protocol::Urgency urgency, Message message) {
  // Only the flag is set. It costs time and saves bytes when the message is sent and received.
  message.packed = message.payload && pacer_.link_is_slow_for(message.operation) &&
                   world_.costs.packed_share() &&
                   protocol::bytes_of_doubles(message) == message.payload->bytes;
  pacer_.push({world_.layout.ranks_on(to)[0], kComm, urgency, std::move(message)});
}

void Engine::store_result(Seq seq, uint32_t piece, const Payload& payload) {
  node_.workbench.store_result(seq, piece, payload);
}

void Engine::store_halo(Seq seq, Rank rank, uint32_t index, const Payload& payload) {
  node_.workbench.site(seq).store_halo(rank, index, payload);
}

void Engine::output_arrived() { node_.workbench.note_news(); }

void Engine::committed(Seq seq) { node_.workbench.commit(seq, node_.ledger.result(seq)); }

std::vector<Rank> Engine::absent_ranks(Seq seq) { return node_.crew.absent_from(seq); }

void Engine::complain(protocol::Complaint complaint) {
  throw Error(LC_ERR_ARGUMENT, "the protocol gave up: " + complaint.detail);
}

// ---- News ----

void Engine::deliver(const Transfer& transfer) {
  if (can_act() && !any_arrived()) polled_ = world_.now();
  (transfer.bulk ? arrived_bulk_ : arrived_control_).push(transfer);
}

void Engine::catch_up() {
  const auto is_due = [&] { return std::min(timeout_, victim_timeout()) <= world_.now(); };
  if (!can_act() || (notices_.empty() && !any_arrived() && !is_due())) return;
  if (const Duration wake = node_.cores.wake_time(idle_since_); wake > Duration::zero()) {
    busy_ = true;
    world_.events.schedule<&Engine::on_free>(node_.id, this, 0,
                                             Leg{world_.now() + wake, Stage::kHandoff, node_.id});
    return;
  }
  idle_since_ = world_.now();
  while (!notices_.empty()) {
    std::visit([this](auto news) { handle(std::move(news)); }, notices_.pop());
  }
  // A message that is waiting may be the one whose absence the timer is about.
  if (timeout_ <= world_.now() && !any_arrived()) participant().handle_timeout(world_.now());
  if (victim_timeout() <= world_.now()) victim_->handle_timeout();
}

void Engine::handle(notice::Entry entry) {
  const protocol::Operation& operation = node_.workbench.site(entry.seq).operation;
  participant().handle_entry(world_.now(), entry.seq, operation,
                             pacer_.link_is_slow_for(operation));
}

void Engine::handle(notice::Halo halo) {
  participant().handle_halo(world_.now(), halo.seq, halo.rank,
                            halo_lists(world_, halo.rank, world_.program.step_of(halo.seq)));
}

void Engine::handle(notice::Local local) {
  participant().handle_local(world_.now(), local.seq, local.piece, std::move(local.addend));
}

void Engine::handle(notice::Arrival arrival) {
  participant().handle_arrival(world_.now(), arrival.seq, std::move(arrival.partial));
}

void Engine::handle(notice::JobDone done) {
  participant().handle_job_done(world_.now(), done.job, std::move(done.output));
}

void Engine::handle(notice::Sent /*sent*/) {
  const auto [seq, bytes] = in_card_.pop();
  backlog_bytes_ -= bytes;
  participant().handle_sent(world_.now(), seq);
}

// ---- Work ----

std::optional<protocol::Job> Engine::poll_job() {
  if (!may_have_jobs_ || world_.now() < suspended_until_) return std::nullopt;
  std::optional<protocol::Job> job = participant_.poll_job(protocol::Priority::kNeeded);
  if (!job) job = participant_.poll_job(protocol::Priority::kSpare);
  may_have_jobs_ = job.has_value();
  return job;
}

void Engine::send_ahead() {
  const Seq seq = node_.workbench.opened();
  while (participant_.wants_ahead(seq)) {
    auto early = node_.workbench.site(seq).take_ahead();
    if (!early) return;
    participant().handle_ahead(world_.now(), seq, early->first, std::move(early->second));
  }
}

bool Engine::send_first() {
  if (can_act()) {
    send_ahead();
    sending_control_ = false;
    start_sending();
  }
  return busy_ && sending_control_;
}

void Engine::proceed() {
  if (can_act()) send_ahead();
  if (!can_act() || start_sending()) return;
  if (node_.stack) node_.stack->end_batch();
  if (start_receiving(arrived_control_) || start_receiving(arrived_bulk_)) return;
  polled_ = world_.now();
  // A sum keeps the engine from the link, so it leaves them to any rank that can take them.
  if (!node_.crew.any_awake()) {
    if (auto work = node_.workbench.claim_due()) return start_work(std::move(*work));
  }
  set_alarm();
}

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

bool Engine::start_sending() {
  auto parcel = pacer_.poll(world_.now(), backlog_bytes_);
  if (!parcel) return false;
  transfer_ = {.from = node_.id,
               .to = world_.layout.node_of(parcel->to),
               .bytes = size_of(*parcel, world_.costs),
               .bulk = parcel->message.payload != nullptr};
  if (transfer_.bulk) {
    in_card_.push({parcel->message.seq, transfer_.bytes});
    backlog_bytes_ += transfer_.bytes;
  }
  Effort effort;
  if (const Message& message = parcel->message;
      message.packed && std::exchange(last_packed_, message.payload) != message.payload) {
    effort = world_.costs.packing(message.payload->bytes);
  }
  effort.core += world_.host.message_cpu;
  transfer_.tag = world_.parcels.put(std::move(*parcel));
  occupy<&Engine::on_posted>(cpu_stage(transfer_), effort);
  sending_control_ = !transfer_.bulk;
  return true;
}

// A core that must copy a payload does so while the link carries it.
void Engine::on_posted(uint32_t /*unused*/) {
  const Duration copying = byte_cost(transfer_.bytes);
  transfer_.written = world_.now() + copying;
  node_.cores.use_memory(transfer_.bytes);
  node_.stack ? node_.stack->send(transfer_) : world_.fabric.send(transfer_);
  if (node_.stack && transfer_.bulk) notify(notice::Sent{});
  vacate();
  if (copying > Duration::zero()) occupy<&Engine::on_free>(cpu_stage(transfer_), {copying});
  node_.settle();
}

// As in the runtime, a poll finds all that has arrived, and the next one follows when that is read.
void Engine::note_payload_read() {
  if (unread_of_poll_ == 0) {
    pacer_.handle_caught_up(std::exchange(polled_, world_.now()));
    unread_of_poll_ = arrived_bulk_.size();
  }
  --unread_of_poll_;
}

bool Engine::start_receiving(Fifo<Transfer>& arrived) {
  if (arrived.empty()) return false;
  if (arrived.front().bulk) note_payload_read();
  transfer_ = arrived.pop();
  node_.cores.use_memory(transfer_.bytes);
  // Likewise: while it had nothing else to do, it has read what had come of the message.
  const Time reading_since = std::max(worked_until_, transfer_.head_arrived);
  const Duration unread = byte_cost(transfer_.bytes) - (world_.now() - reading_since);
  Effort effort;
  if (Message& message = world_.parcels[transfer_.tag].message;
      std::exchange(message.packed, false)) {
    effort = world_.costs.packing(message.payload->bytes);
  }
  effort.core += world_.host.message_cpu + std::max(Duration::zero(), unread);
  occupy<&Engine::on_received>(cpu_stage(transfer_), effort);
  return true;
}

void Engine::on_received(uint32_t /*unused*/) {
  protocol::Parcel parcel = world_.parcels.take(transfer_.tag);
  pacer_.handle_arrival(world_.now(), world_.layout.ranks_on(transfer_.from)[0], parcel.stamp,
                        payload_bytes(parcel));
  if (parcel.comm == Victim::kId) {
    victim_->handle_message(transfer_.from, std::move(parcel.message));
  } else if (parcel.stamp.has_message()) {
    participant().handle_message(world_.now(), transfer_.from, std::move(parcel.message));
  }
  on_free(0);
}

void Engine::start_work(Work work) {
  work_ = std::move(work);
  occupy<&Engine::on_worked>(work_->stage(), work_->effort);
}

void Engine::on_worked(uint32_t /*unused*/) {
  vacate();
  node_.workbench.record(*work_, -1);
  if (auto next = node_.workbench.publish(std::move(*work_))) start_work(std::move(*next));
  node_.settle();
}

// An alarm that has become too early is left to ring, which is cheaper than moving it.
void Engine::set_alarm() {
  if (std::exchange(timeout_stale_, false)) timeout_ = participant_.poll_timeout();
  const Time due = std::min({timeout_, pacer_.poll_timeout(), victim_timeout()});
  if (due >= alarm_) return;
  alarm_ = std::max(due, world_.now());
  world_.events.schedule<&Engine::on_alarm>(node_.id, this, 0,
                                            Leg{alarm_, Stage::kPatience, node_.id});
}

void Engine::on_alarm(uint32_t /*unused*/) {
  if (alarm_ != world_.now()) return;
  alarm_ = kNever;
  node_.settle();
}

// What the engine has in hand is finished first.
void Engine::suspend(Time end) {
  suspended_until_ = std::max(suspended_until_, end);
  if (end == kNever) return;
  world_.events.schedule<&Engine::on_resumed>(node_.id, this, 0,
                                              Leg{end, Stage::kCompute, node_.id});
}

void Engine::on_resumed(uint32_t /*unused*/) { node_.settle(); }

}  // namespace lc::sim
