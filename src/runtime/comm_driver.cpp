#include "runtime/comm_driver.hpp"

#include <cstring>
#include <utility>

#include "base/cache.hpp"
#include "base/error.hpp"
#include "engine/rules.hpp"
#include "runtime/scripts/players.hpp"
#include "sum/packing.hpp"

namespace lc::runtime {

using protocol::FoldedPiece;
using protocol::Message;
using protocol::Payload;
using shm::TaskBoard;

namespace {

// An earlier operation's bytes would pass every check, together with their own seal.
shm::Seal fresh(Seq seq, shm::Seal seal) {
  if (!seal || seal.seq == static_cast<uint32_t>(seq)) return seal;
  throw Error(LC_ERR_FAILED, "an internal error of Latecomer: a piece is an earlier operation's");
}

Payload with_seal(Ref<SharedBlock> block, shm::Seal seal) {
  if (seal) {
    block->checksum = seal.digest;
    block->mostly_zeros = seal.mostly_zeros;
  }
  return block;
}

protocol::Participant::Options beside_scripts_of(const Group& group,
                                                 protocol::Participant::Options options) {
  options.beside_scripts = group.info.scripted.any();
  return options;
}

}  // namespace

CommDriver::CommDriver(std::shared_ptr<const Group> group, Services services,
                       protocol::Participant::Options options)
    : group_(std::move(group)),
      memory_(*group_->memory),
      services_(services),
      role_(options.role),
      id_(role_.is_main() ? group_->id() : group_->id_of(Group::Child::kStripe, role_.index)),
      tasks_(memory_.header().tasks[role_.index]),
      arena_(std::make_shared<Arena>(group_->memory)),
      reducer_(memory_, group_->info, services.paths),
      engine_(
          {id_, group_->layout(), group_->info.node(),
           static_cast<uint32_t>(services.core_budget.node_cores), memory_.ledger(),
           memory_.header().stripes, tasks_, services.pacer, services.tally, *this, *this, *this},
          beside_scripts_of(*group_, options)),
      landings_(memory_, role_.index, engine_, services.transport, services.tally) {
  if (!is_agreed(group_->info.algorithm))
    unacknowledged_sends_ = std::make_shared<UnacknowledgedSends>(group_, role_.index);
  for (NodeId node = 0; node < group_->layout().node_count(); ++node) {
    node_of_engine_.find_or_add(group_->engine_of(node, role_.index), node);
    engine_of_node_.push_back(group_->engine_of(node, role_.index));
  }
}

Ref<SharedBlock> CommDriver::place(const Message& message, uint64_t bytes) {
  const auto* result = std::get_if<protocol::Result>(&message.topic);
  if (result && engine_.may_store(message.seq, result->piece)) {
    const shm::OpState& op_state = *reducer_.op_state(message.seq);
    const bool fits = op_state.scheduled() && op_state.operation() == message.operation &&
                      result->piece < op_state.piece_count() &&
                      op_state.piece_bytes(result->piece) == bytes;
    // Incoming bytes are not verified yet, so they must not overwrite a piece that is.
    if (fits && !memory_.slot(message.seq).stored.is_set_by(role_.index, result->piece))
      return arena_->view(op_state.result(result->piece), bytes);
  }
  return arena_->allocate(bytes);
}

// That is harmless once the operation has ended or failed. Otherwise the operation could never end,
// so it is failed.
void CommDriver::handle_withdrawn(JobRank from, Seq seq) {
  const NodeId* sender = node_of_engine_.find(from);
  if (!sender || memory_.ledger().frozen()) return;
  if (seq <= memory_.ledger().promises().acked) return;
  engine_.complain({LC_CAUSE_LOST,
                    {group_->layout().ranks_on(*sender).front()},
                    "its node changed a buffer that was still being sent"});
}

void CommDriver::handle_damage(JobRank from) {
  const NodeId* sender = node_of_engine_.find(from);
  if (sender) engine_.handle_damage(*sender);
}

void CommDriver::handle_message(Time now, JobRank from, Message&& message) {
  const NodeId* sender = node_of_engine_.find(from);
  if (!sender) return;
  if (services_.paths.enabled()) {
    record("received_", *sender, message);
    for (const Message& more : message.merged()) record("received_", *sender, more);
  }
  engine_.handle_message(now, *sender, std::move(message));
}

bool CommDriver::keep(Time now, JobRank from, const net::Landed& landed, Message&& message) {
  const NodeId* sender = node_of_engine_.find(from);
  if (!sender) return false;
  if (services_.paths.enabled()) record("received_", *sender, message);
  landings_.keep(now, landed, *sender, std::move(message));
  return true;
}

bool CommDriver::help(Time now) {
  if (!landings_.needs_engine(now) || !reducer_.run_take_of(role_.index)) return engine_.help();
  services_.tally.add(engine::Event::kOwnWork);
  return true;
}

bool CommDriver::poll(Time now) {
  bool progressed = landings_.poll(now);
  progressed |= engine_.poll(now);
  const auto* complaint = role_.is_main() ? reducer_.complaint(engine_.entered()) : nullptr;
  if (complaint) engine_.complain(*complaint);
  if (unacknowledged_sends_ && unacknowledged_sends_->poll_request())
    services_.transport.request_acknowledgements();
  return progressed;
}

void CommDriver::set_bell(std::optional<uint32_t> bell) {
  memory_.header().bells[role_.index] = bell ? *bell + 1 : 0;
  if (bell) engine_.publish_backlog(0);
}

// ---- Memory ----

std::optional<engine::NodeMemory::ScriptedEntry> CommDriver::look_at_scripted(Seq seq) {
  const auto held = services_.players.hold();
  if (memory_.ledger().committed() >= seq || !memory_.is_open(seq)) return std::nullopt;
  shm::Entries entries(memory_, seq);
  const ScriptedEntry entry{entries.operation(), entries.count() == memory_.local_ranks()};
  return memory_.ledger().committed() < seq ? std::optional(entry) : std::nullopt;
}

// Players may have committed it, and its entries then make way for others.
std::vector<Rank> CommDriver::absent_ranks(Seq seq) {
  const auto held = services_.players.hold();
  if (memory_.is_scripted(seq) && memory_.ledger().committed() >= seq) return {};
  return group_->absent_ranks(seq);
}

engine::OpView* CommDriver::find(Seq seq) {
  shm::OpState* op_state = reducer_.op_state(seq);
  // The opener saw that this process's rank had finished with the memory that it lent. If that was
  // another process, only this load shows the order to ThreadSanitizer.
  if (op_state) memory_.rank_state(group_->local_index()).completed.load();
  return op_state;
}

protocol::Arrivals CommDriver::arrivals(Seq seq) {
  protocol::Arrivals arrivals = memory_.arrivals(seq);
  arrivals.rank = group_->info.local_ranks()[arrivals.rank];
  return arrivals;
}

Payload CommDriver::input(Seq seq, uint32_t ticket, uint32_t piece) {
  const shm::OpState& op_state = *reducer_.op_state(seq);
  // A refetch knows that the piece is there from a fold of it. If another process made that, only
  // this load shows the order to ThreadSanitizer.
  op_state.ready_pieces(ticket);
  const bool sealed = ticket + 1 == memory_.local_ranks() && op_state.is_staged(ticket);
  return with_seal(arena_->view(op_state.input(ticket, piece), op_state.piece_bytes(piece)),
                   sealed ? fresh(seq, memory_.slot(seq).input_seals[piece]) : shm::Seal{});
}

Payload CommDriver::partial(Seq seq, uint32_t position, FoldedPiece folded) {
  const bool sealed = folded.inputs + 1 >= memory_.local_ranks();
  return with_seal(
      arena_->view(reducer_.op_state(seq)->partial(position, folded.side, folded.bytes),
                   folded.bytes),
      sealed ? fresh(seq, memory_.slot(seq).fold_seals[position][folded.side]) : shm::Seal{});
}

ByteView CommDriver::small_partial(Seq seq, FoldedPiece folded) {
  return memory_.at(reducer_.op_state(seq)->partial(0, folded.side, folded.bytes), folded.bytes);
}

void CommDriver::store_result(Seq seq, uint32_t piece, const Payload& payload) {
  const shm::Address home = reducer_.op_state(seq)->result(piece);
  const SharedBlock& block = SharedBlock::of(payload);
  if (block.address != home)
    std::memcpy(memory_.at(home, block.bytes).data(), block.data, block.bytes);
  memory_.slot(seq).stored.set_by(role_.index, piece);
}

void CommDriver::committed(Seq seq) {
  services_.paths.record({group_->id(), seq, "committed"});
  if (unacknowledged_sends_) unacknowledged_sends_->wake_overdue_stripes();
  const engine::LinkPolicy policy = engine::link_policy(services_.pacer.link());
  if (memory_.header().link_policy.load() != policy) memory_.header().link_policy = policy;
}

// ---- Cores ----

void CommDriver::prepare_task(uint32_t place, const protocol::ReduceTask& task) {
  const shm::OpState& op_state = *reducer_.op_state(task.seq);
  TaskBoard::ReduceTask& posted = tasks_.at(place);
  prefetch_for_writing(&posted, offsetof(TaskBoard::ReduceTask, inputs) +
                                    task.addends.size() * sizeof(TaskBoard::Buffer));
  posted.reduction = group_->info.reduction(op_state.operation().call);
  posted.reduction.truncation = op_state.truncation(memory_.ledger(), task);
  posted.count = op_state.operation().piece(task.piece).count;
  Ref<SharedBlock>& output = task_outputs_[place];
  output = task.final ? arena_->view(op_state.result(task.piece), op_state.piece_bytes(task.piece))
                      : arena_->allocate(sum::partial_capacity_bytes(posted.reduction, posted.count,
                                                                     task.ranks()));
  posted.output = {output->address, output->bytes,
                   task.final ? sum::Form::kRaw : sum::Form::kPartial};
  posted.seal = {};
  posted.kind = task.kind;
  posted.input_count = 0;
  for (const protocol::Addend& addend : task.addends) {
    const SharedBlock& block = SharedBlock::of(addend.payload);
    posted.inputs[posted.input_count++] = {block.address, block.bytes, addend.form};
  }
}

Payload CommDriver::take_output(uint32_t place, const protocol::ReduceTask& task) {
  const TaskBoard::ReduceTask& done = tasks_.at(place);
  prefetch_for_writing(&done, 2 * kCacheLineBytes);  // The next task will take this place.
  Ref<SharedBlock> output = std::move(task_outputs_[place]);
  if (done.output.bytes == TaskBoard::kFailed) return nullptr;
  output->bytes = done.output.bytes;
  if (services_.paths.enabled()) {
    const char* what = task.kind == protocol::ReduceTask::Kind::kUnpack ? "unpacked" : "combined";
    services_.paths.record(
        {group_->id(), task.seq, what, task.piece, -1, task.ranks(), output->bytes});
  }
  return with_seal(std::move(output), done.seal);
}

void CommDriver::wake_ranks(uint32_t count) {
  shm::WaitQueue& queue = memory_.header().wait_queue;
  // A rank may have several threads asleep.
  count >= memory_.local_ranks() ? queue.wake_after_release() : queue.wake(static_cast<int>(count));
}

Payload CommDriver::pack(const Payload& doubles) {
  Ref<SharedBlock> block = arena_->allocate(doubles->bytes);
  const auto size =
      sum::pack({SharedBlock::of(doubles).data, doubles->bytes}, {block->data, block->bytes});
  if (!size) return nullptr;
  block->bytes = *size;
  return block;
}

bool CommDriver::seem_mostly_zeros(const Payload& doubles) {
  const SharedBlock& block = SharedBlock::of(doubles);
  return block.mostly_zeros ? *block.mostly_zeros
                            : sum::seem_mostly_zeros({block.data, block.bytes});
}

// ---- Link ----

uint32_t CommDriver::connections_for(const protocol::Operation& operation) const {
  const uint32_t nodes = group_->layout().node_count();
  const bool fast_link = !engine::link_policy(services_.pacer.link()).one_core_is_enough;
  const bool shared =
      services_.over_tcp &&
      engine::lends_cores(services_.core_budget.own_core, fast_link, nodes, operation.bytes());
  return shared ? engine::connections_to_each_peer(memory_.local_ranks(), nodes) : 1;
}

void CommDriver::record(std::string_view direction, NodeId peer, const Message& message) {
  std::string what = std::string(direction).append(topic_name(message));
  shm::PathLog::Event event{group_->id(), message.seq, {}, 0, peer};
  std::visit(
      [&](const auto& topic) {
        if constexpr (requires { topic.piece; }) event.piece = topic.piece;
        if constexpr (requires { topic.ranks; }) event.ranks = topic.ranks;
        if constexpr (requires { topic.duty; })
          what += topic.duty == protocol::Result::Duty::kSubstitute ? "_for_substitute" : "";
        if constexpr (requires { topic.route; }) {
          what += topic.route == protocol::ReportRoute::kToWitness ? "_to_witness" : "";
        }
      },
      message.topic);
  event.what = what;
  event.bytes = message.payload ? message.payload->bytes : message.value().size();
  services_.paths.record(event);
}

}  // namespace lc::runtime
