#include "runtime/input_stager.hpp"

#include <cstring>
#include <utility>

#include "base/cache.hpp"
#include "base/error.hpp"
#include "base/limits.hpp"
#include "engine/cache_paths.hpp"
#include "engine/rules.hpp"
#include "engine/staging_order.hpp"
#include "runtime/queued_input.hpp"
#include "runtime/staging_breaks.hpp"
#include "shm/op_state.hpp"

namespace lc::runtime {

using protocol::ElementRange;
using protocol::Kind;
using protocol::Operation;
using shm::Address;

namespace {

// A single piece is wanted too soon to go by way of memory. A few ranks may well share a cache, and
// only a long vector makes up for that.
CachePath staging_route(const Operation& operation, uint32_t local_ranks) {
  if (operation.piece_count() == 1 ||
      (local_ranks < engine::kCoresOfOneCache && operation.bytes() < kMiB))
    return CachePath::kThroughCache;
  return shm::path_to_other_cores(operation.piece(0).count * operation.element_bytes(),
                                  local_ranks);
}

// Only an allreduce may read a library buffer in place: having a piece of its result proves that no
// fold or refetch will read this piece of the input again.
bool may_read_in_place(const shm::CommInfo& info, const Operation& operation) {
  return operation.is_bulk() && operation.call.kind == Kind::kAllreduce &&
         !engine::passes_through(*info.layout, info.node(), info.algorithm, operation);
}

// A card goes on reading the pages that it has registered, whatever the file holds by then.
bool may_trim(const Process& process, const Group& group) {
  return group.info.single_node() || process.settings().over_tcp();
}

}  // namespace

InputStager::InputStager(Process& process, const Group& group, shm::SmallExchange& exchange,
                         shm::LocalReducer& reducer, PieceStager::CopyOut copy_out)
    : process_(process),
      group_(group),
      memory_(*group.memory),
      exchange_(exchange),
      reducer_(reducer),
      piece_stager_(process, group, std::move(copy_out)),
      trimming_(process.trimmer(), may_trim(process, group) ? &memory_ : nullptr),
      local_index_(group.layout().local_index(group.info.rank)) {}

bool InputStager::slot_free() {
  const auto is_free = [&] { return last_posted_ < completed_by_all_ + protocol::kWindow; };
  completed_by_all_ = std::max(completed_by_all_, exchange_.completed_by_all());
  if (is_free()) return true;
  completed_by_all_ = memory_.completed_by_all(last_posted_ - protocol::kWindow / 2);
  if (is_free()) return true;
  memory_.header().slot_wanted = true;
  completed_by_all_ = memory_.completed_by_all();
  return is_free();
}

void InputStager::note_held_back(size_t queued_requests) {
  std::atomic<Seq>& held_back = memory_.rank_state(local_index_).held_back;
  const Seq last_queued = last_posted_ + queued_requests;  // Each is at least one operation.
  if (held_back.load() < last_queued) held_back = last_queued;
}

void InputStager::note_use(uint64_t bytes, Time now) noexcept {
  if (bytes >= Trimmer::kLeastBytes) trimming_.note_use(last_posted_ + 1, now);
}

Posted InputStager::post(Request& request, const Operation& operation, size_t board_rows,
                         Time now) {
  const Seq seq = last_posted_ + 1;
  const protocol::Call& call = operation.call;
  const ElementRange given = request.given & operation.elements();
  const ByteView source = next_input(request, operation);

  // First, since it may throw, and the others may succeed as soon as the entry is published.
  process_.paths().record({group_.id(), seq, "entered"});
  exchanged_[seq % protocol::kWindow] = exchange_.carries(operation);
  if (exchanged_[seq % protocol::kWindow]) return exchange(request, operation, source, now);
  if (exchange_.in_use()) memory_.ledger().commit_through(exchange_.last_decided());

  note_use(operation.bytes(), now);
  Address input{Address::kHeap, local_index_, 0};
  if (!shm::fits_entry(operation) && !source.empty())
    input = place_input(seq, request, operation, source);
  const bool staged = input.area == Address::kBlocks;
  if (board_rows > 0) piece_stager_.prepare(seq, operation, staged, over_for_engine());

  const uint32_t ticket = memory_.slot(seq).tickets.fetch_add(1) % memory_.local_ranks();
  if (ticket == 0) open(seq, operation, board_rows);
  if (call.shared_result) map_shared_result(seq, ticket, operation);
  if (group_.info.single_node() && ticket + 1 == memory_.local_ranks() &&
      operation.piece_count() == 1) {
    memory_.prefetch_for_folding(seq, operation.small_result_bytes());
  }
  shm::Entry& entry = memory_.entry(seq, ticket);
  if (shm::fits_entry(operation) && !source.empty()) {
    std::memcpy(entry.small_input.data(), source.data(), source.size());
    input = memory_.control_address(&entry.small_input);
  }
  entry.operation = operation;
  entry.local_index = local_index_;
  if (engine::may_have_domains(memory_.local_ranks()))
    entry.domain = memory_.local_process(local_index_)->domain();
  entry.input = input;
  entry.given = given;
  entry.entered = now;
  const auto [stride, excused] = since_last_entry(call, now);
  entry.stride = stride;
  entry.excused = excused;
  entry.ready_pieces.store(staged ? 0 : operation.piece_count(), std::memory_order_relaxed);
  entry.passed_pieces.store(staged ? 0 : operation.piece_count(), std::memory_order_relaxed);
  if (board_rows > 0) piece_stager_.describe_input(entry, staged, now);
  if (exchange_.in_use()) exchange_.post(seq, call, {}, now - excused, stride - excused);
  entry.seq.store(seq);
  last_posted_ = seq;

  announce(operation);
  if (call.kind == Kind::kHalo && memory_.ledger().awaited_locally(seq))
    memory_.header().wait_queue.wake();
  if (staged)
    board_rows > 0 ? stage_for_script(ticket, source.data())
                   : stage_pieces(ticket, source.data(), given);
  return {seq, operation, &request, ticket};
}

Address InputStager::place_input(Seq seq, Request& request, const Operation& operation,
                                 ByteView input) {
  if (!request.input_may_go && may_read_in_place(group_.info, operation)) {
    if (const std::optional<uint64_t> offset = process_.heap().offset_of(request.input())) {
      request.read_in_place = true;
      return {Address::kHeap, local_index_, *offset + (input.data() - request.in)};
    }
  }
  if (staging_ == nullptr) staging_ = &memory_.add_pool();
  return staging_->lend(memory_.file(), input.size(), seq, over_for_engine()).address;
}

Posted InputStager::exchange(Request& request, const Operation& operation, ByteView input,
                             Time now) {
  const Seq seq = last_posted_ + 1;
  const auto [stride, excused] = since_last_entry(operation.call, now);
  exchange_.post(seq, operation.call, input, now - excused, stride - excused);
  last_posted_ = seq;
  shm::WaitQueue& wait_queue = memory_.header().wait_queue;
  if (wait_queue.has_sleepers() &&
      (exchange_.all_entered(seq) ||
       (operation.call.kind == Kind::kHalo && memory_.ledger().awaited_locally(seq))))
    wait_queue.wake();
  return {.seq = seq, .operation = operation, .request = &request, .exchanged = true};
}

// The rank that writes the program's output is late for the final barrier, but that delays no work
// and is not counted.
InputStager::Interval InputStager::since_last_entry(const protocol::Call& call, Time now) {
  if (call.kind == Kind::kFree) return {};
  const Duration stride = now - std::exchange(last_entered_, now);
  const Duration waited = process_.waited_elsewhere();
  return {stride, std::min(stride, waited - std::exchange(waited_elsewhere_, waited))};
}

// Another thread of this process may have played an operation that another process has committed.
// Only its completion here shows that order to ThreadSanitizer.
Seq InputStager::over_for_engine() const {
  const Seq committed = memory_.ledger().committed();
  return memory_.reusable(std::min(committed, memory_.rank_state(local_index_).completed.load()));
}

Seq InputStager::over_for_all() const { return memory_.reusable(memory_.completed_by_all()); }

void InputStager::open(Seq seq, const Operation& operation, size_t board_rows) {
  const bool scripted = group_.info.scripted.covers(operation);
  const bool lends = scripted ? operation.is_bulk()
                              : group_.info.is_scheduled(operation) || !shm::fits_entry(operation);
  if (lends) await_earlier_openers(seq);
  if (!scripted) return open_for_engine(seq, operation);
  shm::Slot& slot = memory_.slot(seq);
  slot.scripted = seq;
  if (!lends) return;
  const auto lend_board = [&](size_t lines) {
    const uint64_t bytes = lines * sizeof(script::Board::Line);
    return memory_.board_pool().lend(memory_.file(), bytes, seq, over_for_engine()).address;
  };
  slot.board = lend_board(board_rows);
  slot.presums =
      lend_board(script::Presums::board_lines(memory_.local_ranks(), operation.piece_count()));
  lend_result(seq, operation);
}

void InputStager::open_for_engine(Seq seq, const Operation& operation) {
  shm::Slot& slot = memory_.slot(seq);
  const uint32_t pieces = operation.piece_count();
  const uint32_t ranks = memory_.local_ranks();
  protocol::FoldBoard(slot.counters, std::span(slot.cells).first(pieces), ranks).reset();
  const bool scheduled = group_.info.is_scheduled(operation);
  if (!scheduled && shm::fits_entry(operation)) return;

  shm::SharedHeader& header = memory_.header();
  const uint64_t partial_bytes = 2 * pieces * partial_stride_bytes(group_.info, operation);
  slot.partials =
      header.partials.lend(memory_.file(), partial_bytes, seq, over_for_engine()).address;
  if (!scheduled) return;
  if (const uint64_t bytes =
          2 * pieces * compact_stride_bytes(memory_.file(), group_.info, operation);
      bytes > 0)
    slot.compact_partials =
        header.partials.lend(memory_.file(), bytes, seq, over_for_engine()).address;
  slot.domain_sums = lend_domain_sums(seq, operation);
  lend_result(seq, operation);
}

void InputStager::lend_result(Seq seq, const Operation& operation) {
  shm::Slot& slot = memory_.slot(seq);
  slot.stored.reset(operation.piece_count());

  const bool shared = operation.call.shared_result;
  const size_t size = operation.element_bytes();
  if (shared && operation.first > 0) {
    // The previous slot may have been taken again. Its entries are then another operation's, but
    // whoever would change its loan is still waiting for this opener.
    slot.result_loan = memory_.slot(seq - 1).result_loan;
    memory_.result_pool(slot.result_loan.pool).extend(slot.result_loan.block, seq);
  } else {
    const uint64_t bytes = shared ? operation.call.count * size : operation.bytes();
    slot.result_loan =
        memory_.lend_result(bytes, seq, over_for_all(), shared ? memory_.local_ranks() : 0);
  }
  slot.result = slot.result_loan.address + (shared ? operation.first * size : 0);
}

// Zero if folds are not to be divided, as where memory is scarce.
Address InputStager::lend_domain_sums(Seq seq, const Operation& operation) {
  constexpr uint64_t kLeastAddressSpaceBytes = 8192 * kMiB;
  const uint64_t bytes = domain_sums_bytes(group_.info, operation);
  if (bytes == 0 || memory_.file().capacity_bytes() < shm::kLargestFileBytes ||
      address_space_limit_bytes() < kLeastAddressSpaceBytes)
    return {};
  return memory_.header().partials.lend(memory_.file(), bytes, seq, over_for_engine()).address;
}

// Once this rank's entry is published the others may succeed, and then this must not fail any more.
void InputStager::map_shared_result(Seq seq, uint32_t ticket, const Operation& operation) {
  if (operation.first > 0 || !group_.info.is_scheduled(operation)) return;
  if (ticket > 0) {
    await_opener(seq);
    if (memory_.entry(seq, 0).operation != operation) return;
  }
  memory_.result_pool(memory_.slot(seq).result_loan.pool);
  memory_.read_only_result(memory_.slot(seq).result_loan.address,
                           operation.call.count * operation.element_bytes());
}

// Serialises the openers' use of the block pools.
void InputStager::await_earlier_openers(Seq seq) {
  for (Seq earlier = memory_.ledger().committed() + 1; earlier < seq; ++earlier) {
    if (!exchanged_[earlier % protocol::kWindow]) await_opener(earlier);
  }
}

// An opener is only a few instructions from publishing, unless it has been paused.
void InputStager::await_opener(Seq seq) {
  while (!memory_.is_open(seq)) {
    if (memory_.ledger().frozen()) throw Error(LC_ERR_FAILED, "the communicator has failed");
    std::this_thread::yield();
  }
}

void InputStager::stage_for_script(uint32_t ticket, const std::byte* source) {
  const Operation& operation = memory_.entry(last_posted_, ticket).operation;
  piece_stager_.stage(last_posted_, ticket, source, staging_route(operation, memory_.local_ranks()),
                      [&] { announce(operation); });
}

// Piece by piece, so that the others can fold the first while this rank copies the rest.
void InputStager::stage_pieces(uint32_t ticket, const std::byte* source, ElementRange given) {
  const Seq seq = last_posted_;
  shm::Entry& entry = memory_.entry(seq, ticket);
  const Operation& operation = entry.operation;
  const size_t size = operation.element_bytes();
  std::byte* staging = memory_.at(entry.input, given.count * size).data();
  const protocol::PieceOrder order(operation, group_.layout().node_count(), group_.info.node(),
                                   group_.info.algorithm);
  const CachePath cache_path = staging_route(operation, memory_.local_ranks());
  const bool is_last = ticket + 1 == memory_.local_ranks() && !group_.info.single_node();
  StagingBreaks breaks(process_, group_, seq, ticket, operation.bytes());
  engine::StagingOrder steps(group_.layout(), group_.info.rank, ticket, operation,
                             seq >= direct_folds_resume_ && memory_.ledger().mechanisms().allows(
                                                                protocol::Mechanism::kDirectFolds));
  while (!steps.done()) {
    shm::OpState* open = reducer_.op_state(seq);
    // If the opener's call differs, so do its pieces.
    if (open != nullptr && open->operation() != operation) open = nullptr;
    const auto [position, fold] = steps.next(open);
    const ElementRange part = operation.piece(order.piece_at(position)) & given;
    const uint64_t offset = (part.first - given.first) * size;
    if (fold) {
      const uint32_t bytes = reducer_.run(*open, *fold, {ticket, source});
      direct_folds_resume_ = seq + engine::pause_after_direct_fold(part.count, bytes);
    } else if (part.count > 0) {
      const ByteView bytes(source + offset, part.count * size);
      const sum::WorkTimer timer(sum::TimedWork::kStage, bytes.size());
      copy_lines(staging + offset, bytes, cache_path);
      if (is_last) seal_if_sent(open, position, order.piece_at(position), bytes);
    }
    entry.passed_pieces.store(steps.passed(), std::memory_order_release);
    entry.ready_pieces.store(steps.ready());
    announce(operation);
    breaks.take(steps.passed());
  }
}

// The last input is sent as it lies if it is the only one, or if the others' sum has gone ahead.
void InputStager::seal_if_sent(shm::OpState* open, uint32_t position, uint32_t piece,
                               ByteView bytes) {
  const bool sent =
      open != nullptr && (open->passes_through() || open->board().went_ahead(position));
  memory_.slot(last_posted_).input_seals[piece] =
      sent ? memory_.seal(bytes).of(last_posted_) : shm::Seal{};
}

// Once every rank has entered a large operation there is work for every core, so this wakes one
// rank for each core but its own.
void InputStager::announce(const Operation& operation) {
  if (!group_.info.single_node()) {
    // A short script is played by its caller, or else that wakes the engine. But the engine watches
    // every open call for its deadline, for a mismatch and for the status.
    const bool is_played = !operation.is_bulk() && group_.info.scripted.covers(operation);
    is_played ? memory_.ring_bell(0) : memory_.wake_engines(group_.info.engines_for(operation));
  }
  if (operation.is_bulk() &&
      memory_.slot(last_posted_).tickets.load() % memory_.local_ranks() == 0) {
    memory_.header().wait_queue.wake(process_.core_budget().node_cores - 1);
  }
}

}  // namespace lc::runtime
