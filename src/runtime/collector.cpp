#include "runtime/collector.hpp"

#include <cstring>

#include "base/cache.hpp"
#include "node/halo_table.hpp"

namespace lc::runtime {

using protocol::ElementRange;
using protocol::Operation;

namespace {

// If a node's copies of a result come to this much, the user would not find them in a cache anyway.
constexpr uint64_t kUncachedResultBytes = 64 * kMiB;

}  // namespace

Collector::Collector(const Group& group)
    : group_(group),
      memory_(*group.memory),
      seat_(memory_.seat(group.layout().local_index(group.membership.rank))) {}

bool Collector::copy_ahead(Posted& posted) {
  const Operation& operation = posted.operation;
  if (!operation.is_bulk() || operation.call.shared_result || posted.output_is_input) return false;
  // If the opener's call differs, so do its pieces, and they may not cover ours.
  if (!memory_.is_open(posted.seq) || memory_.entry(posted.seq, 0).operation != operation)
    return false;
  const uint32_t piece = posted.copied_pieces;
  if (piece == operation.piece_count() || !memory_.slot(posted.seq).stored[piece].load())
    return false;
  copy_out(posted, operation.piece(piece), pieces_of(posted));
  ++posted.copied_pieces;
  return true;
}

void Collector::complete(Posted& posted, ByteView small_result) {
  const Operation& operation = posted.operation;
  if (operation.call.kind == protocol::Kind::kHalo) {
    copy_halo(posted);
  } else if (operation.call.shared_result) {
    if (posted.seq == posted.request->last_seq) share(posted, small_result);
  } else if (group_.membership.is_scheduled(operation)) {
    const uint64_t copied = uint64_t{posted.copied_pieces} * operation.plan.piece_elements;
    const ElementRange rest{operation.first + copied, operation.count};
    copy_out(posted, rest & operation.elements(), pieces_of(posted));
  } else {
    copy_out(posted, operation.elements(), small_result.data());
  }

  if (posted.ticket + 1 == memory_.local_ranks() && group_.membership.single_node())
    seat_.late.add(memory_.arrivals(posted.seq));
  seat_.completed.store(posted.seq);
  node::Commons& commons = memory_.commons();
  if (commons.slot_wanted.load() && commons.slot_wanted.exchange(false)) commons.bell.ring();
}

const std::byte* Collector::pieces_of(const Posted& posted) {
  return memory_.at(memory_.slot(posted.seq).result, posted.operation.bytes()).data();
}

// `result` starts at the operation's first element.
void Collector::copy_out(const Posted& posted, ElementRange range, const std::byte* result) const {
  const Operation& operation = posted.operation;
  const ElementRange own =
      operation.call.output_of(group_.membership.rank, group_.layout().rank_count());
  const ElementRange part = own & range;
  if (part.count == 0) return;
  const size_t size = operation.element_bytes();
  const bool vast = own.count * size * memory_.local_ranks() >= kUncachedResultBytes;
  copy_lines(posted.request->out + (part.first - own.first) * size,
             {result + (part.first - operation.first) * size, part.count * size},
             vast ? Route::kToMemory : Route::kThroughCache);
}

void Collector::copy_halo(const Posted& posted) {
  const node::HaloTable table(memory_, memory_.entry(posted.seq, posted.ticket).input);
  for (size_t i = 0; i < table.receives().size(); ++i) {
    const node::HaloTable::Item& item = table.receives()[i];
    if (item.bytes == 0) continue;
    std::memcpy(posted.request->receives[i].data, memory_.at(item.data, item.bytes).data(),
                item.bytes);
  }
}

void Collector::share(const Posted& posted, ByteView small_result) {
  const Operation& operation = posted.operation;
  Held held;
  const void* result = nullptr;
  if (group_.membership.is_scheduled(operation)) {
    const node::Slot& slot = memory_.slot(posted.seq);
    node::Address start = slot.result;
    start.offset -= operation.first * operation.element_bytes();
    result =
        memory_.read_only_result(start, operation.call.count * operation.element_bytes()).data();
    held.block = slot.result_block;
  } else {
    // Never empty, so that every result has an address of its own.
    held.copy.resize(small_result.size() + 1);
    std::ranges::copy(small_result, held.copy.begin());
    result = held.copy.data();
  }
  held_.emplace(result, std::move(held));
  *posted.request->shared_result = result;
}

bool Collector::release(const void* result) {
  const auto entry = held_.extract(result);
  if (entry && entry.mapped().block) memory_.commons().results.release(*entry.mapped().block);
  return !entry.empty();
}

}  // namespace lc::runtime
