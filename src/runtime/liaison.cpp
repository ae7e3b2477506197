#include "runtime/liaison.hpp"

#include <cstring>
#include <utility>

#include "node/halo_table.hpp"
#include "sum/packing.hpp"

namespace lc::runtime {

using protocol::Message;
using protocol::Payload;
using protocol::Priority;

// Long enough that faulting the pages in again is never a noticeable share of the time.
constexpr Duration kTrimEvery = std::chrono::seconds(10);

Liaison::Liaison(std::shared_ptr<const Group> group, Services services,
                 protocol::Participant::Options options)
    : group_(std::move(group)),
      memory_(*group_->memory),
      services_(services),
      arena_(std::make_shared<Arena>(group_->memory)),
      workbench_(memory_, group_->membership, services.paths),
      participant_(group_->layout(), group_->membership.node(), memory_.ledger(), *this, options),
      lookout_(*group_, workbench_, *arena_, participant_),
      jobs_(memory_.commons().jobs) {
  for (NodeId node = 0; node < group_->layout().node_count(); ++node) {
    node_of_engine_.emplace(group_->engine_of(node), node);
  }
}

std::shared_ptr<SharedBlock> Liaison::place(const Message& message, uint64_t bytes,
                                            bool has_copies) {
  return message.packed || has_copies ? arena_->allocate(bytes) : place_plain(message, bytes);
}

std::shared_ptr<SharedBlock> Liaison::place_plain(const Message& message, uint64_t bytes) {
  const auto* result = std::get_if<protocol::Result>(&message.topic);
  if (result && message.seq > memory_.ledger().committed() && message.seq <= lookout_.entered()) {
    const node::Site& site = *workbench_.site(message.seq);
    const bool fits = site.scheduled() && site.operation() == message.operation &&
                      result->piece < site.operation().piece_count() &&
                      site.piece_bytes(result->piece) == bytes;
    // What lands is not verified yet, and must not touch a piece that is.
    if (fits && !memory_.slot(message.seq).stored[result->piece].load())
      return arena_->view(site.result(result->piece), bytes);
  }
  return arena_->allocate(bytes);
}

void Liaison::handle_message(Time now, JobRank from, Message message) {
  const auto sender = node_of_engine_.find(from);
  if (sender == node_of_engine_.end()) return;
  record("received_", sender->second, message);
  if (message.packed && !unpack(message)) return abort("a malformed packed piece was received");
  if (message.payload) participant_.handle_queue_delay(services_.pacer.queue_delay());
  participant_.handle_message(now, sender->second, std::move(message));
}

void Liaison::pack(Message& message) {
  const std::optional<uint64_t> bytes = protocol::bytes_of_doubles(message);
  if (!bytes || *bytes != message.payload->bytes) return;
  Payload packed = last_plain_.lock() == message.payload ? last_packed_.lock() : nullptr;
  if (!packed) {
    const std::shared_ptr<SharedBlock> block = arena_->allocate(*bytes);
    const auto size =
        sum::pack({SharedBlock::of(message.payload).data, *bytes}, {block->data, *bytes});
    if (!size) return;
    block->bytes = *size;
    last_plain_ = message.payload;
    last_packed_ = packed = block;
  }
  message.payload = std::move(packed);
  message.packed = true;
}

bool Liaison::unpack(Message& message) {
  const std::optional<uint64_t> bytes = protocol::bytes_of_doubles(message);
  if (!bytes || !message.payload) return false;
  const Payload packed = std::move(message.payload);
  const std::shared_ptr<SharedBlock> plain = place_plain(message, *bytes);
  message.payload = plain;
  message.packed = false;
  return sum::unpack({SharedBlock::of(packed).data, packed->bytes}, {plain->data, *bytes});
}

bool Liaison::poll(Time now) {
  bool news = lookout_.poll(now, services_.pacer);
  if (busy()) {
    news |= collect_jobs(now);
    if (const auto* complaint = workbench_.complaint(lookout_.entered())) complain(*complaint);
  }
  if (participant_.poll_timeout() <= now) participant_.handle_timeout(now);
  if (services_.may_give_back_pages && next_trim_ <= now) {
    arena_->trim();
    next_trim_ = now + kTrimEvery;
  }
  return post_jobs() || news;
}

bool Liaison::lend_a_hand() {
  // A sum keeps the engine from the link, so it leaves them to any rank that can take them.
  if (memory_.commons().awake.load() > 0) return false;
  return busy() && (workbench_.run_job() || workbench_.fold_final(lookout_.entered()));
}

bool Liaison::collect_jobs(Time now) {
  bool any = false;
  while (std::optional<JobDesk::Ticket> done = jobs_.collect()) {
    any = true;
    if (done->output->bytes == node::JobBoard::kFailed) {
      abort("a malformed partial sum was received");
      continue;
    }
    services_.paths.record({group_->id(), done->job.seq, "combined", done->job.piece, -1,
                            done->job.ranks(), done->output->bytes});
    participant_.handle_job_done(now, done->job, std::move(done->output));
  }
  return any;
}

bool Liaison::post_jobs() {
  node::JobBoard& board = memory_.commons().jobs;
  bool any = false;
  while (busy() && jobs_.has_room()) {
    std::optional<protocol::Job> job = participant_.poll_job(Priority::kNeeded);
    // A spare job is posted only when it would be taken next, so that it delays no needed one.
    if (!job && board.waiting() == 0) job = participant_.poll_job(Priority::kSpare);
    if (!job) break;

    const node::Site& site = *workbench_.site(job->seq);
    const sum::Reduction reduction = group_->membership.reduction(site.operation().call);
    const uint32_t count = site.operation().piece(job->piece).count;
    auto output =
        job->final ? arena_->view(site.result(job->piece), site.piece_bytes(job->piece))
                   : arena_->allocate(sum::partial_capacity_bytes(reduction, count, job->ranks()));
    jobs_.post({std::move(*job), std::move(output)}, reduction, count);
    any = true;
  }
  // The engine takes one itself, sooner than a sleeper could.
  if (any) {
    memory_.commons().bell.ring(std::min<int>(board.waiting(), services_.crowding.node_cores) - 1);
  }
  return any;
}

void Liaison::send(NodeId to, protocol::Urgency urgency, Message message) {
  if (services_.pacer.link_is_slow_for(message.operation)) pack(message);
  record("sent_", to, message);
  services_.pacer.push({group_->engine_of(to), group_->id(), urgency, std::move(message)});
}

void Liaison::store_result(Seq seq, uint32_t piece, const Payload& payload) {
  const node::Address home = workbench_.site(seq)->result(piece);
  const SharedBlock& block = SharedBlock::of(payload);
  if (block.address != home)
    std::memcpy(memory_.at(home, block.bytes).data(), block.data, block.bytes);
  memory_.slot(seq).stored[piece].store(true);
}

void Liaison::store_halo(Seq seq, Rank rank, uint32_t index, const Payload& payload) {
  const uint32_t local_index = group_->layout().local_index(rank);
  uint32_t ticket = 0;
  while (memory_.entry(seq, ticket).local_index != local_index) ++ticket;
  const node::HaloTable table(memory_, memory_.entry(seq, ticket).input);
  table.receives()[index].data = SharedBlock::of(payload).address;
  halo_blocks_.emplace_back(seq, payload);
}

void Liaison::committed(Seq seq) {
  commit_untold_ = true;
  services_.paths.record({group_->id(), seq, "committed"});
  if (halo_blocks_.empty()) return;
  const Seq copied = memory_.completed_by_all();
  std::erase_if(halo_blocks_, [&](const auto& block) { return block.first <= copied; });
}

void Liaison::tell_ranks_of_commit() {
  if (std::exchange(commit_untold_, false)) memory_.commons().bell.ring();
}

void Liaison::complain(protocol::Complaint complaint) {
  if (!std::exchange(complained_, true))
    services_.watchdog.raise(group_->id(), std::move(complaint));
}

void Liaison::abort(std::string reason) {
  complain({LC_CAUSE_ABORTED, {group_->membership.rank}, std::move(reason)});
}

void Liaison::record(std::string_view direction, NodeId peer, const Message& message) {
  if (!services_.paths.enabled()) return;
  std::string what = std::string(direction).append(topic_name(message));
  node::PathLog::Event event{group_->id(), message.seq, {}, 0, peer};
  std::visit(
      [&](const auto& topic) {
        if constexpr (requires { topic.piece; }) event.piece = topic.piece;
        if constexpr (requires { topic.ranks; }) event.ranks = topic.ranks;
        if constexpr (requires { topic.delegated; }) what += topic.delegated ? "_delegated" : "";
        if constexpr (requires { topic.route; }) {
          what += topic.route == protocol::Route::kToWitness ? "_to_witness" : "";
        }
      },
      message.topic);
  event.what = what;
  event.bytes = message.payload ? message.payload->bytes : message.value.size();
  services_.paths.record(event);
}

}  // namespace lc::runtime
