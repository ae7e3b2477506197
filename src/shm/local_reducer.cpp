#include "shm/local_reducer.hpp"

#include "sum/packing.hpp"
#include "sum/work_timer.hpp"

namespace lc::shm {

using protocol::Fold;
using TaskKind = protocol::ReduceTask::Kind;

OpState* LocalReducer::op_state(Seq seq) {
  std::optional<OpState>& cached = op_states_[seq % op_states_.size()];
  if (cached && cached->seq() == seq) return &*cached;
  if (!memory_.is_open(seq) || memory_.is_scripted(seq)) return nullptr;
  return &cached.emplace(memory_, info_, seq);
}

bool LocalReducer::run_task() {
  for (uint32_t engine = 0; engine < info_.engines; ++engine) {
    if (run_task_of(engine)) return true;
  }
  return false;
}

bool LocalReducer::run_task_of(uint32_t engine) {
  TaskBoard& board = memory_.header().tasks[engine];
  const std::optional<uint32_t> place = board.claim();
  if (!place) return false;
#ifdef __SANITIZE_THREAD__
  // This process's main engine may have folded an addend, and another process have posted the task.
  for (Seq seq = 0; engine > 0 && seq < protocol::kWindow; ++seq)
    memory_.slot(seq).counters.finished.load();
#endif
  run_claimed_task(board, *place);
  memory_.engine_host(engine).wake_engine();
  return true;
}

void LocalReducer::run_claimed_task(TaskBoard& board, uint32_t place) {
  TaskBoard::ReduceTask& task = board.at(place);
  if (task.kind != TaskKind::kUnpack) {
    run_sum(task);
  } else if (!sum::unpack(memory_.at(task.inputs[0].address, task.inputs[0].bytes),
                          memory_.at(task.output.address, task.output.bytes))) {
    task.output.bytes = TaskBoard::kFailed;
  }
  board.finish(place);
}

void LocalReducer::run_sum(TaskBoard::ReduceTask& task) {
  auto& [operands, writer] = workspace_;
  operands.clear();
  for (const TaskBoard::Buffer& input : std::span(task.inputs).first(task.input_count))
    operands.add(input.form, input.address, input.bytes);
  const std::span<std::byte> out = memory_.at(task.output.address, task.output.bytes);
  const std::span room = writer.room_for(out, task.count * sum::element_bytes(task.reduction.type));
  const auto bytes =
      operands.combine(sum::TimedWork::kSum, task.reduction, task.count, task.output.form, room);
  task.output.bytes = bytes.value_or(TaskBoard::kFailed);
  if (!bytes) return;
  // A result lies among the others, but a partial's block has room for the widest data.
  memory_.map_pages(task.output.address, *bytes,
                    task.output.form == sum::Form::kRaw ? Nearby::kMorePayloads : Nearby::kUnused);
  task.seal = writer.put_sealed(room.first(*bytes), out.data());
}

bool LocalReducer::run_take(engine::TakeOrder order) {
  // The stripes' engines come first: the main one is then left with the halos.
  for (uint32_t engine = info_.engines; engine-- > 0;) {
    const std::optional<engine::Take> take = run_take_of(engine, order);
    if (!take) continue;
    memory_.engine_host(engine).wake_engine();
    paths_.record({.comm = info_.id, .seq = take->seq, .what = "taken", .bytes = take->bytes});
    return true;
  }
  return false;
}

bool LocalReducer::run_take_of(uint32_t engine) {
  return std::ranges::any_of(engine::kTakeOrders, [&](engine::TakeOrder order) {
    return run_take_of(engine, order).has_value();
  });
}

std::optional<engine::Take> LocalReducer::run_take_of(uint32_t engine, engine::TakeOrder order) {
  engine::TakeQueue& queue = memory_.header().takes[engine][order];
  const std::optional<uint64_t> number = queue.claim();
  if (!number) return std::nullopt;
  const engine::Take take = queue.at(*number);
  const ByteView landed = memory_.engine_host(engine).slots().at(take.from, take.bytes);
  const Address to{Address::kBlocks, 0, take.to};
  memory_.map_pages(to, take.bytes, Nearby::kMorePayloads);
  std::byte* place = memory_.at(to, take.bytes).data();
  const CachePath cache_path = path_to_other_cores(take.bytes, memory_.local_ranks());
  const Checksum digest = [&] {
    const sum::WorkTimer timer(sum::TimedWork::kTake, take.bytes);
    return copy_and_digest(memory_.body_key(), landed, place, cache_path);
  }();
  queue.finish(*number, digest);
  return take;
}

// An engine has no patience with other domains, since it folds only when no rank is there.
std::optional<Fold> LocalReducer::claim_final(OpState& op_state) {
  engine::DomainBoard* domains = op_state.domain_board();
  if (!domains) return op_state.claim_final();
  std::optional<Fold> fold = domains->claim_own(op_state.own_domain());
  if (!fold) fold = op_state.claim_final();
  if (fold || info_.single_node() || memory_.awake_ranks() > 0) return fold;
  return domains->claim_any();
}

bool LocalReducer::fold_final(Seq last) {
  for (Seq seq = memory_.ledger().committed() + 1; seq <= last; ++seq) {
    OpState* open = op_state(seq);
    if (const auto fold = open ? claim_final(*open) : std::nullopt) {
      run(*open, *fold);
      return true;
    }
  }
  return false;
}

bool LocalReducer::fold_early(Seq last, Time now, Duration fold_delay) {
  for (Seq seq = memory_.ledger().committed() + 1; seq <= last; ++seq) {
    OpState* open = op_state(seq);
    if (const auto fold = open ? open->claim_early(now, fold_delay) : std::nullopt) {
      run(*open, *fold);
      return true;
    }
  }
  return false;
}

uint32_t LocalReducer::run(OpState& op_state, Fold fold, OpState::OwnInput own) {
  if (op_state.divide(fold)) {
    memory_.header().wait_queue.wake(engine::wakes_all_domains(fold.position) ? INT_MAX : 1);
    return 0;
  }
  const std::optional<uint32_t> bytes = op_state.run(fold, own, workspace_);
  if (!bytes) return 0;
  if (!fold.is_domain_sum()) {
    paths_.record({info_.id, op_state.seq(), fold.final ? "fold_final" : "fold_early",
                   op_state.order().piece_at(fold.position), -1, fold.inputs - fold.before.inputs,
                   *bytes});
  }
  const uint32_t engines = info_.engines_for(op_state.operation());
  if (const std::optional<Fold> next = op_state.publish(fold, *bytes)) return run(op_state, *next);
  if (op_state.concerns_engine(fold) && !info_.single_node()) memory_.wake_engines(engines);
  return *bytes;
}

bool LocalReducer::commit(Seq last) {
  protocol::Ledger& ledger = memory_.ledger();
  const Seq seq = ledger.committed() + 1;
  OpState* open = seq <= last ? op_state(seq) : nullptr;
  if (!open || !open->board().all_finished()) return false;
  std::atomic<Seq>& committer = memory_.slot(seq).committer;
  if (committer.load() == seq || committer.exchange(seq) == seq) return false;

  ByteView result;
  if (!open->scheduled()) {
    const uint64_t bytes = open->operation().bytes();
    result = memory_.at(open->partial(0, open->board().finished(0)->side, bytes), bytes);
  }
  ledger.record_result(seq, result);
  if (!ledger.acknowledge(seq) || !ledger.vote(seq)) return false;
  ledger.commit(seq);
  memory_.header().wait_queue.wake();
  return true;
}

const protocol::Complaint* LocalReducer::complaint(Seq last) {
  const Seq seq = memory_.ledger().committed() + 1;
  OpState* oldest = seq <= last ? op_state(seq) : nullptr;
  return oldest && oldest->complaint() ? &*oldest->complaint() : nullptr;
}

}  // namespace lc::shm
