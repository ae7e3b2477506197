#include "runtime/poster.hpp"

#include <cstring>

#include "base/error.hpp"
#include "node/halo_table.hpp"
#include "node/staging.hpp"

namespace lc::runtime {

using node::Address;
using protocol::ElementRange;
using protocol::Kind;
using protocol::Operation;

namespace {

// How far a rank gets ahead of the slowest input before it lends a hand with the folds.
constexpr uint32_t kLeadPieces = 2;

node::BlockPool& made(std::unique_ptr<node::BlockPool>& pool) {
  if (!pool) pool = std::make_unique<node::BlockPool>();
  return *pool;
}

}  // namespace

Poster::Poster(Process& process, const Group& group)
    : process_(process),
      group_(group),
      memory_(*group.memory),
      local_index_(group.layout().local_index(group.membership.rank)) {}

bool Poster::slot_free() {
  const auto is_free = [&] { return last_posted_ < completed_by_all_ + protocol::kWindow; };
  if (is_free()) return true;
  completed_by_all_ = memory_.completed_by_all();
  if (is_free()) return true;
  memory_.commons().slot_wanted = true;
  completed_by_all_ = memory_.completed_by_all();
  return is_free();
}

Posted Poster::post(Request& request, const Operation& operation) {
  const Seq seq = last_posted_ + 1;
  const protocol::Call& call = operation.call;
  const Given given = given_for(request, operation.elements());
  const ByteView source = given.bytes;

  // Only an allreduce reads a library buffer in place. In the others a node can acknowledge before
  // its input has left, and a rank that is then given an error may overwrite what others commit.
  std::optional<uint64_t> in_heap;
  if (operation.is_bulk() && call.kind == Kind::kAllreduce)
    in_heap = process_.heap().offset_of(source);
  const bool staged = operation.is_bulk() && !in_heap && !source.empty();
  Address input{Address::kHeap, local_index_, in_heap.value_or(0)};
  if (call.kind == Kind::kHalo) input = stage_halo(seq, request);
  if (staged) {
    const auto loan = made(staging_).lend(node::Staging::bytes_needed(operation), seq,
                                          memory_.ledger().committed());
    input = {Address::kStaging, local_index_, loan.offset};
  }

  const uint32_t ticket = memory_.slot(seq).tickets.fetch_add(1) % memory_.local_ranks();
  if (ticket == 0) open(seq, operation);
  node::Entry& entry = memory_.entry(seq, ticket);
  if (!operation.is_bulk() && !source.empty()) {
    std::memcpy(&entry.small_input[given.offset_bytes], source.data(), source.size());
    input = memory_.control_address(&entry.small_input);
  }
  entry.operation = operation;
  entry.local_index = local_index_;
  entry.input = input;
  entry.ready_pieces.store(staged ? 0 : operation.piece_count(), std::memory_order_relaxed);
  entry.seq.store(seq);
  last_posted_ = seq;
  process_.paths().record({group_.id(), seq, "entered"});

  announce(operation.is_bulk());
  const bool overwrites =
      request.in == request.out && (in_heap || call.kind == Kind::kReduceScatter);
  return {seq, operation, &request, ticket, overwrites};
}

void Poster::open(Seq seq, const Operation& operation) {
  node::Slot& slot = memory_.slot(seq);
  const uint32_t pieces = operation.piece_count();
  const uint32_t ranks = memory_.local_ranks();
  protocol::FoldBoard(slot.counters, std::span(slot.cells).first(pieces), ranks).reset();
  if (!group_.membership.is_scheduled(operation)) return;

  await_earlier_openers(seq);
  for (auto& stored : std::span(slot.stored).first(pieces))
    stored.store(false, std::memory_order_relaxed);
  node::Commons& commons = memory_.commons();
  const uint64_t partial_bytes = 2 * pieces * partial_stride_bytes(group_.membership, operation);
  slot.partials = {Address::kPartials, 0,
                   commons.partials.lend(partial_bytes, seq, commons.ledger.committed()).offset};

  const bool shared = operation.call.shared_result;
  if (shared && operation.first > 0) {
    const node::Slot& previous = memory_.slot(seq - 1);
    slot.result = previous.result + memory_.entry(seq - 1, 0).operation.bytes();
    slot.result_block = previous.result_block;
    return;
  }
  const uint64_t bytes =
      shared ? operation.call.count * operation.element_bytes() : operation.bytes();
  const auto loan =
      commons.results.lend(bytes, seq, memory_.completed_by_all(), shared ? ranks : 0);
  slot.result = {Address::kResults, 0, loan.offset};
  slot.result_block = loan.block;
}

// This is how openers take turns with the pools. An opener is a few instructions from publishing,
// unless it has been paused.
void Poster::await_earlier_openers(Seq seq) {
  for (Seq earlier = memory_.ledger().committed() + 1; earlier < seq; ++earlier) {
    while (!memory_.is_open(earlier)) {
      if (memory_.ledger().frozen()) throw Error(LC_ERR_FAILED, "the communicator has failed");
      std::this_thread::yield();
    }
  }
}

Address Poster::stage_halo(Seq seq, const Request& request) {
  const uint64_t bytes = node::HaloTable::bytes_needed(request.sends, request.receives.size());
  const auto loan = made(halo_staging_).lend(bytes, seq, memory_.completed_by_all());
  const Address table{Address::kHalo, local_index_, loan.offset};
  node::HaloTable::write(memory_, table, request.sends, request.receives);
  return table;
}

Poster::Given Poster::given_for(const Request& request, ElementRange range) const {
  const ElementRange own =
      request.call.input_of(group_.membership.rank, group_.layout().rank_count());
  const ElementRange part = own & range;
  if (part.count == 0) return {};
  const size_t size = sum::element_bytes(request.call.reduction().type);
  return {{request.in + (part.first - own.first) * size, part.count * size},
          (part.first - range.first) * size};
}

// Piece by piece, so that the first can be folded while this rank copies the rest.
void Poster::stage(const Posted& posted, node::Workbench& workbench,
                   const std::function<bool()>& help) {
  node::Entry& entry = memory_.entry(posted.seq, posted.ticket);
  if (entry.input.area != Address::kStaging) return;
  const Operation& operation = posted.operation;
  const node::Staging staging(memory_, entry);
  const protocol::PieceOrder order = group_.membership.order(operation);
  const auto is_folded = [&](uint32_t position) {
    node::Site* site = workbench.site(posted.seq);
    return site && site->all_agree() && site->board().finished(position);
  };
  const auto is_ahead = [&](uint32_t position) {
    node::Site* site = workbench.site(posted.seq);
    return site && site->all_agree() && position >= site->ready_pieces() + kLeadPieces;
  };

  std::vector<uint16_t> spare;  // The last is the warmest.
  uint32_t oldest = 0;  // The first position whose cell has not been used again.
  uint16_t cells = 0;
  for (uint32_t position = 0; position < operation.piece_count(); ++position) {
    // A rank that is ahead folds, which lets those behind catch up. It never waits for them.
    while (is_ahead(position) && help()) {
    }
    while (oldest < position && is_folded(oldest)) spare.push_back(staging.cell_of(oldest++));
    if (spare.empty()) spare.push_back(cells++);
    staging.cell_of(position) = spare.back();
    spare.pop_back();
    const Given given = given_for(*posted.request, operation.piece(order.piece_at(position)));
    const std::span<std::byte> cell =
        memory_.at(staging.at(position) + given.offset_bytes, given.bytes.size());
    if (!cell.empty()) std::memcpy(cell.data(), given.bytes.data(), cell.size());
    entry.ready_pieces.store(position + 1);
    announce(true);
  }
}

// A bulk operation that everyone has entered has work for every core. This rank's is one.
void Poster::announce(bool bulk) {
  if (!group_.membership.single_node()) memory_.engine_host().wake_engine();
  if (bulk && memory_.slot(last_posted_).tickets.load() % memory_.local_ranks() == 0) {
    memory_.commons().bell.ring(process_.crowding().node_cores - 1);
  }
}

}  // namespace lc::runtime
