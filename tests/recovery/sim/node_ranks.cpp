#include "recovery/sim/node_ranks.hpp"

#include <utility>

#include "base/check.hpp"
#include "recovery/sim/world.hpp"
#include "sum/packing.hpp"

namespace lc::faultsim {

using protocol::FoldedPiece;
using protocol::Payload;
using protocol::ReduceTask;

NodeRanks::NodeRanks(World& world, NodeId self, Dice& dice, Scheduler::Action wake_engine)
    : world_(world),
      self_(self),
      dice_(dice),
      wake_engine_(std::move(wake_engine)),
      ledger_(world.memories[self].ledger()),
      leave_all_to_engine_(dice.percent(50)),
      results_(ledger_),
      players_(world, self, *this, wake_engine_) {
  for (const Rank rank : world.layout->ranks_on(self)) workers_.push_back({rank});
}

// ---- What the ranks do ----

void NodeRanks::handle_call(Rank rank) {
  Worker& worker = *std::ranges::find(workers_, rank, &Worker::rank);
  if (has_more_to_post(worker)) post(worker);
  rouse(worker);
}

// As in the runtime, a node has room for one window of operations.
bool NodeRanks::has_more_to_post(const Worker& worker) const {
  const Seq room = ledger_.committed() + protocol::kWindow;
  return is_staging(worker) ||
         worker.posted < std::min(world_.processes[worker.rank].entered(), room);
}

bool NodeRanks::is_staging(const Worker& worker) const {
  if (worker.posted == 0) return false;
  const OpenOperation& newest = operations_[worker.posted - 1];
  return newest.ready_pieces(worker.ticket) < newest.piece_count();
}

// A vector is a library buffer, which is read in place, or is copied a few pieces at a time.
void NodeRanks::post(Worker& worker) {
  // A new call may have done this job since it was claimed. The old engine bears one operation past
  // the window, and its seeds keep that. A script's board would still be in use.
  if (world_.scenario.tuning.scripted.any() && !has_more_to_post(worker)) return;
  if (!is_staging(worker)) {
    const Seq seq = ++worker.posted;
    if (seq > operations_.size())
      operations_.emplace_back(*world_.layout, self_, ledger_, seq, world_.operation(seq));
    const Time now = world_.scheduler.now();
    const bool is_staged =
        !open(seq).scheduled() || open(seq).passes_through() || dice_.percent(25);
    worker.ticket = open(seq).enter({worker.rank, now, now - std::exchange(worker.posted_at, now),
                                     world_.input(worker.rank, seq), is_staged});
    if (world_.is_scripted(seq)) players_.join(worker.rank, open(seq));
  }
  if (is_staging(worker)) open(worker.posted).stage(worker.ticket, dice_.between(1, 8));
  wake_engine_();
  players_.rouse();
  rouse_spinners();
}

void NodeRanks::rouse(Worker& worker) {
  if (worker.awake || !world_.processes[worker.rank].has_calls_pending()) return;
  worker.awake = true;
  world_.scheduler.at(world_.scheduler.now() + dice_.up_to(10us), worker.rank,
                      [this, &worker] { work(worker); });
}

// They see new work without being woken. One that is stopped sees nothing, and the engine goes on
// without it.
void NodeRanks::rouse_spinners() {
  for (Worker& worker : workers_) {
    if (world_.scenario.ranks_spin && !world_.scheduler.stopped(worker.rank)) rouse(worker);
  }
}

void NodeRanks::work(Worker& worker) {
  Job job = claim_job(worker);
  if (!job) {
    worker.awake = false;
    if (awake_ranks() == 0) wake_engine_();
    return;
  }
  world_.scheduler.at(world_.scheduler.now() + dice_.up_to(20us), worker.rank,
                      [this, &worker, job = std::move(job)] {
                        world_.scheduler.point(worker.rank);
                        if (world_.scheduler.over()) return;
                        job();
                        work(worker);
                      });
}

NodeRanks::Job NodeRanks::claim_job(Worker& worker) {
  const Process& process = world_.processes[worker.rank];
  if (!process.has_calls_pending()) return nullptr;
  if (has_more_to_post(worker)) return [this, &worker] { post(worker); };
  if (process.computes() || leave_all_to_engine_) return nullptr;
  if (Job task = claim_task()) return task;
  if (Job fold = claim_fold(worker.posted, /*early=*/false)) return fold;
  return claim_fold(worker.posted, /*early=*/true);
}

NodeRanks::Job NodeRanks::claim_task() {
  const std::optional<uint32_t> place = queue_.claim();
  if (!place) return nullptr;
  return [this, place = *place] {
    auto& [task, output] = places_.at(place);
    output = operations_[task.seq - 1].run(task);
    results_.note_finished(task, world_.operation(task.seq), output);
    queue_.finish(place);
    wake_engine_();
  };
}

NodeRanks::Job NodeRanks::claim_fold(Seq last, bool early) {
  for (Seq seq = ledger_.committed() + 1; seq <= last; ++seq) {
    if (world_.is_scripted(seq)) continue;
    const std::optional<protocol::Fold> fold =
        early ? open(seq).claim_early(world_.scheduler.now(), 0s) : open(seq).claim_final();
    if (!fold) continue;
    return [this, seq, fold = *fold] {
      if (open(seq).concerns_engine(open(seq).run(fold))) wake_engine_();
    };
  }
  return nullptr;
}

bool NodeRanks::run_on_engine(const Job& job) {
  if (!job) return false;
  world_.scheduler.point(workers_.front().rank);
  job();
  return true;
}

// ---- Memory ----

// The runtime reuses the memory of an operation that is over.
OpenOperation& NodeRanks::open(Seq seq) {
  LC_CHECK(seq > ledger_.committed());
  return operations_.at(seq - 1);
}

bool NodeRanks::is_scripted(Seq seq) {
  return seq <= operations_.size() && world_.is_scripted(seq);
}

engine::OpView* NodeRanks::find(Seq seq) {
  return seq <= operations_.size() && !world_.is_scripted(seq) ? &open(seq) : nullptr;
}

protocol::Arrivals NodeRanks::arrivals(Seq seq) {
  protocol::Arrivals arrivals = engine::arrivals_of(open(seq).entries());
  arrivals.rank = open(seq).entries()[arrivals.rank].rank;
  return arrivals;
}

std::vector<Rank> NodeRanks::absent_ranks(Seq seq) {
  std::vector<Rank> absent;
  for (const Worker& worker : workers_) {
    if (worker.posted < seq) absent.push_back(worker.rank);
  }
  return absent;
}

Payload NodeRanks::input(Seq seq, uint32_t ticket, uint32_t piece) {
  // A rank that has all of its result may have left.
  LC_CHECK(!results_.has_piece(seq, piece));
  return protocol::payload_at(open(seq).input(ticket, piece));
}

Payload NodeRanks::partial(Seq seq, uint32_t position, FoldedPiece folded) {
  return protocol::payload_at(open(seq).partial(position, folded));
}

ByteView NodeRanks::small_partial(Seq seq, FoldedPiece folded) {
  return open(seq).partial(0, folded);
}

void NodeRanks::store_result(Seq seq, uint32_t piece, const Payload& payload) {
  results_.store(seq, open(seq).operation(), piece, payload);
}

void NodeRanks::committed(Seq seq) {
  lack_a_wake_up_ = true;
  note_commit(seq);
  world_.scheduler.point(workers_.front().rank);
}

void NodeRanks::note_commit(Seq seq) {
  results_.commit(seq);
  for (Worker& worker : workers_) {
    if (has_more_to_post(worker)) rouse(worker);
  }
  world_.trace(workers_.front().rank, "commits " + std::to_string(seq));
  world_.nudge_ranks(self_);
}

// The nodes' first ranks form a ring, and all send the same block: the call's right result.
Rank NodeRanks::halo(Seq seq, uint32_t ticket, protocol::HaloLists& lists) {
  const Rank rank = open(seq).entries()[ticket].rank;
  if (rank != workers_.front().rank) return rank;
  const uint32_t nodes = world_.layout->node_count();
  const auto first_on = [&](NodeId node) { return world_.layout->ranks_on(node % nodes).front(); };
  const uint64_t bytes = world_.history.right_results[seq - 1].size();
  lists.sends.push_back({{rank, first_on(self_ + 1), 0}, bytes, 0});
  lists.receives.push_back({{first_on(self_ + nodes - 1), rank, 0}, bytes, 0});
  return rank;
}

Payload NodeRanks::halo_payload(Seq seq, uint64_t /*place*/, uint64_t /*bytes*/) {
  return protocol::payload_at(world_.history.right_results[seq - 1]);
}

void NodeRanks::store_halo(Seq seq, Rank /*rank*/, uint32_t /*index*/, const Payload& payload,
                           uint64_t offset) {
  const ByteView block = protocol::data_of(payload).subspan(offset);
  for (size_t index = 0; index < block.size(); ++index)
    results_.store_byte(seq, index, block[index]);
}

// ---- Cores ----

void NodeRanks::prepare_task(uint32_t place, const ReduceTask& task) {
  LC_CHECK(task.seq > ledger_.committed());
  LC_CHECK(places_.try_emplace(place, Place{task}).second);
  rouse_spinners();
}

Payload NodeRanks::take_output(uint32_t place, const ReduceTask& task) {
  const auto done = places_.extract(place);
  LC_CHECK(done && done.mapped().output);
  LC_CHECK(done.mapped().task.seq == task.seq && done.mapped().task.piece == task.piece);
  return done.mapped().output;
}

Payload NodeRanks::pack(const Payload& doubles) {
  Bytes packed(doubles->bytes);
  const std::optional<size_t> bytes = sum::pack(protocol::data_of(doubles), packed);
  if (!bytes) return nullptr;
  world_.history.packed = true;
  packed.resize(*bytes);
  return protocol::payload_of(std::move(packed));
}

// Like the kernel, it passes over those that are stopped.
void NodeRanks::wake_ranks(uint32_t count) {
  if (count >= workers_.size()) {
    lack_a_wake_up_ = false;
    world_.nudge_ranks(self_);
  }
  for (Worker& worker : workers_) {
    if (count == 0 || worker.awake || world_.scheduler.stopped(worker.rank)) continue;
    rouse(worker);
    count -= worker.awake;
  }
}

}  // namespace lc::faultsim
