#include "shm/comm_memory.hpp"

#include <fmt/format.h>

#include <bit>

#include "base/cache.hpp"
#include "base/error.hpp"
#include "engine/op_view.hpp"
#include "sum/packing.hpp"
#include "sum/work_timer.hpp"

namespace lc::shm {

namespace {

using protocol::kSmallBytes;
using protocol::kWindow;

uint64_t largest_small_partial(uint32_t ranks) {
  const uint64_t doubles =
      sum::partial_capacity_bytes({LC_FLOAT64, LC_SUM}, kSmallBytes / 8, ranks);
  const uint64_t floats = sum::partial_capacity_bytes({LC_FLOAT32, LC_SUM}, kSmallBytes / 4, ranks);
  return round_up(std::max({doubles, floats, uint64_t{kSmallBytes}}), kCacheLineBytes);
}

// In an exchange every rank reads and sums every input. Beyond this, sharing the work is faster.
uint64_t most_exchanged_bytes(uint32_t ranks) {
  constexpr uint64_t kMostBytesRead = 16 * kKiB;
  return std::clamp<uint64_t>(std::bit_floor(kMostBytesRead / ranks), kSmallBytes, 2 * kKiB);
}

// Lays arrays out one after another.
class BumpAllocator {
 public:
  explicit BumpAllocator(std::span<std::byte> memory) : rest_(memory) {}

  template <typename T>
  std::span<T> take(size_t count) {
    const std::span array(reinterpret_cast<T*>(rest_.data()), count);
    rest_ = rest_.subspan(round_up(array.size_bytes(), alignof(Entry)));
    return array;
  }

 private:
  std::span<std::byte> rest_;
};

}  // namespace

CommMemory::CommMemory(Place place, std::vector<std::shared_ptr<LocalProcess>> local_processes,
                       size_t recovery_bytes, const DigestKey& body_key, uint32_t agreement_rows)
    : place_(std::move(place)),
      body_key_(body_key),
      local_processes_(std::move(local_processes)),
      file_(place_.file->get(), place_.generation),
      blocks_(place_.file->get()),
      read_only_blocks_(place_.file->get(), Mapping::Access::kReadOnly),
      small_partial_bytes_(largest_small_partial(local_ranks())),
      posting_ranks_(local_ranks() <= protocol::kMostRanksDecidingAlone ? local_ranks() : 0),
      long_input_bytes_(most_exchanged_bytes(local_ranks())),
      agreement_rows_(agreement_rows),
      slot_bytes_(local_ranks() * sizeof(Entry) + sizeof(Slot)) {
  if (local_ranks() > kMaxLocalRanks) {
    throw Error(LC_ERR_RESOURCE,
                fmt::format("a node may have {} ranks at most; split it with LATECOMER_NODE",
                            kMaxLocalRanks));
  }

  const uint32_t teams = engine::team_count(local_ranks());
  const uint64_t operation_bytes =
      slot_bytes_ + 2 * small_partial_bytes_ + posting_ranks_ * (sizeof(Post) + long_input_bytes_);
  const uint32_t agreement_lines = script::kAgreementsKept * agreement_rows;
  const uint32_t board_pools = agreement_rows > 0 ? 1 : 0;
  const uint64_t script_bytes =
      agreement_lines * sizeof(script::Board::Line) + board_pools * sizeof(BlockPool);
  const uint64_t bytes = sizeof(SharedHeader) + teams * sizeof(Team) +
                         local_ranks() * sizeof(RankState) + recovery_bytes +
                         kWindow * operation_bytes + script_bytes + kPageBytes;
  control_offset_ = file_.control_offset(bytes);
  control_ = Mapping(place_.file->get(), control_offset_, bytes);
  BumpAllocator allocator({control_.data(), bytes});
  header_ = allocator.take<SharedHeader>(1).data();
  teams_ = allocator.take<Team>(teams);
  rank_states_ = allocator.take<RankState>(local_ranks());
  recovery_ = allocator.take<std::byte>(recovery_bytes);
  slots_ = allocator.take<std::byte>(kWindow * slot_bytes_);
  small_partials_ = allocator.take<std::byte>(kWindow * 2 * small_partial_bytes_);
  posts_ = allocator.take<Post>(kWindow * posting_ranks_);
  long_inputs_ = allocator.take<std::byte>(kWindow * posting_ranks_ * long_input_bytes_);
  agreement_lines_ = allocator.take<script::Board::Line>(agreement_lines);
  board_pool_ = allocator.take<BlockPool>(board_pools);
}

// A paused thread may put an older figure back, which is still true.
Seq CommMemory::completed_by_all(Seq enough) const {
  const Seq known = header_->completed_by_all.load();
  if (known >= enough) return known;
  Seq least = UINT64_MAX;
  for (const RankState& rank_state : rank_states_)
    least = std::min(least, rank_state.completed.load());
  if (least > known) header_->completed_by_all.store(least, std::memory_order_release);
  return least;
}

BlockPool::Loan CommMemory::lend_result(uint64_t bytes, Seq seq, Seq over, uint32_t holders) {
  Address pool{};
  while (result_pool(pool).is_full(over)) {
    Address& next = result_pool(pool).next();
    if (next == Address{}) next = file_.take(sizeof(BlockPool));
    pool = next;
  }
  BlockPool::Loan loan = result_pool(pool).lend(file_, bytes, seq, over, holders);
  loan.pool = pool;
  return loan;
}

BlockPool& CommMemory::result_pool(Address address) {
  if (address == Address{}) return header_->results;
  return *reinterpret_cast<BlockPool*>(at(address, sizeof(BlockPool)).data());
}

// In the file, where the part of its list that is never used takes no pages.
BlockPool& CommMemory::add_pool() {
  BlockPool& pool = result_pool(file_.take(sizeof(BlockPool)));
  const std::lock_guard lock(own_pools_mutex_);
  own_pools_.push_front(&pool);
  return pool;
}

// Boards keep their pages: a paused player relies on their stamps.
bool CommMemory::trim_after(Seq seq) {
  ledger().commit_through(ledger().last_decided_alone());
  const Seq over = reusable(std::min(ledger().committed(), completed_by_all()));
  if (over < seq) return false;
  header_->results.trim(blocks_, over);
  header_->partials.trim(blocks_, over);
  std::unique_lock lock(own_pools_mutex_);
  const std::ranges::subrange pools(own_pools_);
  lock.unlock();
  for (BlockPool* pool : pools) pool->trim(blocks_, over);
  return true;
}

// In this order: a payload counts as unacknowledged before it counts as sent.
Seq CommMemory::reusable(Seq done) const {
  Seq last = header_->ledger.reusable(done);
  for (const std::atomic<Seq>& of_engine : header_->oldest_unacknowledged) {
    if (const Seq oldest = of_engine.load(); oldest > 0) last = std::min(last, oldest - 1);
  }
  return last;
}

std::vector<uint32_t> CommMemory::absent(Seq seq) {
  std::vector<bool> here(local_ranks());
  for (uint32_t ticket = 0; ticket < local_ranks(); ++ticket) {
    const Entry& some = entry(seq, ticket);
    if (some.seq.load() == seq) here[some.local_index] = true;
  }
  for (uint32_t i = 0; i < posting_ranks_; ++i)
    here[i] = here[i] || posts(seq)[i].seq.load() == seq;
  std::vector<uint32_t> indices;
  for (uint32_t i = 0; i < local_ranks(); ++i) {
    if (!here[i] && rank_states_[i].held_back.load() < seq) indices.push_back(i);
  }
  return indices;
}

protocol::Arrivals CommMemory::arrivals(Seq seq) {
  const std::span<const Entry> entries(&entry(seq, 0), local_ranks());
  protocol::Arrivals arrivals = engine::arrivals_of(entries);
  arrivals.rank = entries[arrivals.rank].local_index;
  return arrivals;
}

void CommMemory::prefetch_for_folding(Seq seq, uint32_t small_bytes) {
  for (uint32_t ticket = 0; ticket + 1 < local_ranks(); ++ticket)
    prefetch(&entry(seq, ticket), offsetof(Entry, small_input) + small_bytes);
  const std::byte* sides = &small_partials_[seq % kWindow * 2 * small_partial_bytes_];
  prefetch_for_writing(sides, small_bytes);
  prefetch_for_writing(sides + small_partial_bytes_, small_bytes);
  prefetch_for_writing(ledger().result_place(seq), sizeof(uint64_t) + small_bytes);
}

void CommMemory::read(Address block, std::span<std::byte> out) {
  try {
    copy_lines(out.data(), at(block, out.size()), CachePath::kThroughCache);
  } catch (const Error&) {
    read_unmapped(block, out);
  }
}

Seal CommMemory::seal(ByteView bytes) const {
  const sum::WorkTimer timer(sum::TimedWork::kSeal, bytes.size());
  return {digest_of(body_key_, bytes), sum::seem_mostly_zeros(bytes)};
}

Address CommMemory::small_partials(Seq seq) const {
  return control_address(&small_partials_[seq % kWindow * 2 * small_partial_bytes_]);
}

Address CommMemory::control_address(const void* field) const {
  const uint64_t offset =
      static_cast<const std::byte*>(field) - reinterpret_cast<std::byte*>(header_);
  return {Address::kControl, 0, offset};
}

}  // namespace lc::shm
