#pragma once

// What the local ranks of one communicator share. Every structure in it is valid when zero, so
// nobody has to set it up, and each field has one writer or is changed atomically.
//
// Operation k uses slot k mod kWindow, which is free once every local rank has completed
// k - kWindow. Each rank that enters draws a ticket and fills in the entry of that number, so the
// entries are in order of arrival. The first, the *opener*, also prepares the slot.

#include <forward_list>
#include <memory>
#include <mutex>

#include "base/digest.hpp"
#include "engine/domain_board.hpp"
#include "engine/link_rules.hpp"
#include "engine/rules.hpp"
#include "engine/stripe_board.hpp"
#include "engine/take_queue.hpp"
#include "engine/teams.hpp"
#include "protocol/schedule/fold_board.hpp"
#include "protocol/stats/comm_stats.hpp"
#include "script/play.hpp"
#include "script/presums.hpp"
#include "shm/block_pool.hpp"
#include "shm/local_process.hpp"
#include "shm/piece_flags.hpp"
#include "shm/task_board.hpp"
#include "shm/wait_queue.hpp"

namespace lc::shm {

// What the ranks that send a script's pieces share: see runtime/scripts/frame_carrier.hpp.
struct SharedLink {
  alignas(kCacheLineBytes) std::atomic<bool> all_ranks_send;  // As the first rank judges the link.
  alignas(kCacheLineBytes) std::atomic<bool> has_letters;     // For it to send.
  alignas(kCacheLineBytes) std::atomic<uint64_t> bytes_read;  // By others, since it last looked.
};

// What every call touches comes last, and so shares a page with the teams and the ranks' states.
struct SharedHeader {
  protocol::Ledger ledger;
  std::array<TaskBoard, protocol::kMostEngines> tasks;          // By engine.
  std::array<engine::TakeBoard, protocol::kMostEngines> takes;  // Likewise.
  BlockPool results;  // Openers take turns with these two.
  BlockPool partials;
  SharedLink link;
  protocol::CommStats stats;  // The engine's.
  engine::StripeBoard stripes;
  WaitQueue wait_queue;
  alignas(kCacheLineBytes) std::atomic<bool> slot_wanted;        // A rank waits for a free slot.
  alignas(kCacheLineBytes) std::atomic<Seq> completed_by_all;    // As somebody has once found it.
  alignas(kCacheLineBytes) std::atomic<uint64_t> crates_landed;  // See dock.hpp.
  // A hint, on a single node: this operation's last arriver has gone off without folding it.
  alignas(kCacheLineBytes) std::atomic<Seq> left_to_others;
  alignas(kCacheLineBytes) std::atomic<engine::LinkPolicy> link_policy;  // As of the last commit.
  std::atomic<Seq> frames_through;  // Up to here, no script sends datagrams.
  // Zero, or one more than the node whose message came damaged. The next script's report takes it.
  std::atomic<NodeId> damaged_by;
  std::atomic<Address> slot_area;  // Zero until a rank needs it: see slots/area.hpp.
  // By engine: zero, or a baseline's oldest operation whose payloads may have to be sent again.
  alignas(
      kCacheLineBytes) std::array<std::atomic<Seq>, protocol::kMostEngines> oldest_unacknowledged;
  // By engine: zero, or one more than the bell to ring while it does not look (bells.hpp).
  alignas(kCacheLineBytes) std::array<std::atomic<uint32_t>, protocol::kMostEngines> bells;
};

// See engine/teams.hpp.
struct alignas(2 * kCacheLineBytes) Team {
  std::atomic<uint32_t> awake;  // Waiting ranks that look for work.
};

// A single node has no engine to keep statistics, so each rank counts the times that it was last.
struct LateCount {
  protocol::Score cost;
  Duration waited;

  void add(const protocol::Arrivals& arrivals) {
    // Ranks that come together are still a few cache misses apart.
    constexpr Duration kResolution = std::chrono::microseconds(2);
    if (arrivals.longest_wait() > kResolution) waited += arrivals.longest_wait();
    if (arrivals.rank_cost() > kResolution) cost.add(arrivals.rank_cost());
  }
};

struct alignas(kCacheLineBytes) RankState {
  std::atomic<Seq> completed;  // This rank is done with everything up to here.
  LateCount late;
  std::atomic<Seq> held_back;     // The latest operation that it has called, but could not enter.
  std::atomic<Address> handover;  // Zero until it is needed: see runtime/scripts/handover.hpp.

  struct Halo {
    std::atomic<Seq> seq;  // Stored last.
    Address outbox;
  };
  alignas(kCacheLineBytes) std::array<Halo, protocol::kWindow> halos;  // By slot.
  struct Dock {
    std::atomic<Seq> seq;  // Stored last.
    std::atomic<Address> newest;
  };
  alignas(kCacheLineBytes) std::array<Dock, protocol::kWindow> docks;  // Likewise: see dock.hpp.
  alignas(kCacheLineBytes) std::atomic<bool> wants_bell;
  alignas(kCacheLineBytes) int64_t in_mpi_since_ns;  // See lc_mpi_wait_word.
};

// It follows its entries, and its long arrays come last, so that a call touches few pages.
struct alignas(2 * kCacheLineBytes) Slot {
  // Whoever has a fold fail may go off before that is reported, so it tells the others.
  std::atomic<Seq> failed_fold;
  std::atomic<Rank> failed_folder;
  std::atomic<Seq> scripted;  // The latest operation here that has been opened with a script.
  std::atomic<uint32_t> exchanges_unfinished;  // For these two, see exchange.hpp.
  std::atomic<uint64_t> exchanges_unmatched;

  // For a scheduled operation.
  alignas(kCacheLineBytes) Address result;
  BlockPool::Loan result_loan;  // The operations of a shared result have one between them.
  Address partials;
  Address domain_sums;
  Address compact_partials;                    // See op_state.hpp.
  Address board;                               // Of a script's pieces.
  Address presums;                             // Their board.
  std::atomic<uint64_t> cut;                   // See script/presums.hpp.
  alignas(kCacheLineBytes) PieceFlags stored;  // Pieces of the result.

  // All that a small operation changes lies in this cache line.
  alignas(2 * kCacheLineBytes) std::atomic<uint64_t> tickets;
  std::atomic<Seq> committer;  // On a single node, whoever moves this commits the operation.
  protocol::FoldBoard::Counters counters;
  std::array<protocol::FoldBoard::Cell, protocol::kMaxPieces> cells;

  // Of the last input, by piece.
  alignas(kCacheLineBytes) std::array<Seal, protocol::kMaxPieces> input_seals;
  // Of the folds that lack one input at most, by position and side.
  std::array<std::array<Seal, 2>, protocol::kMaxPieces> fold_seals;
  engine::DomainBoard domain_board;
};

struct alignas(2 * kCacheLineBytes) Entry {
  std::atomic<Seq> seq;  // Stored last.
  protocol::Operation operation;
  uint32_t local_index;
  uint32_t domain;
  std::atomic<uint32_t> ready_pieces;   // Of `input`, in the node's PieceOrder.
  std::atomic<uint32_t> passed_pieces;  // See engine/op_view.hpp.
  Address input;                        // The rank's part of the operation's elements.
  protocol::ElementRange given;         // Which part that is.
  Time entered;
  Duration stride;  // For these two, see protocol/core/arrivals.hpp.
  Duration excused;
  std::array<std::byte, protocol::kSmallBytes> small_input;
  Address ring;  // These two are for a long sum that has a script.
  script::Giver giver;
};

// See small_exchange.hpp.
struct alignas(2 * kCacheLineBytes) Post {
  std::atomic<Seq> seq;  // Stored last.
  protocol::Call call;
  Time entered;                     // Less the time that is excused, as is the stride.
  Seq completed;                    // As in the rank's RankState.
  std::array<std::byte, 80> input;  // Unless it is longer.
  Duration stride;
};
inline constexpr size_t kInputBytesInFirstLine = kCacheLineBytes - offsetof(Post, input);

// Otherwise the inputs and their sum are lent from pools.
inline bool fits_entry(const protocol::Operation& operation) {
  return operation.bytes() <= protocol::kSmallBytes;
}

class CommMemory {
 public:
  static constexpr uint32_t kMaxLocalRanks = 1000;
  static constexpr uint32_t kLeastMappingRanks = kSmallLimits ? 3 : 8;  // See map_pages().

  // A communicator made by shrinking takes the next `generation` of its parent's file, because the
  // survivors have no working collective with which to share a new one.
  struct Place {
    std::shared_ptr<Fd> file;
    uint32_t generation = 0;
  };

  // `local_processes` is by local index. `recovery_bytes` are set aside for the watchdog. Without
  // `agreement_rows`, no script can be played.
  CommMemory(Place place, std::vector<std::shared_ptr<LocalProcess>> local_processes,
             size_t recovery_bytes, const DigestKey& body_key, uint32_t agreement_rows = 0);

  const Place& place() const { return place_; }
  uint32_t local_ranks() const { return local_processes_.size(); }
  LocalProcess& engine_host(uint32_t number) {
    return *local_processes_[engine::host_of(number, local_ranks())];
  }
  // Call after storing the change. An engine that is at work on this communicator needs only its
  // host's method of this name.
  void wake_engine(uint32_t number) {
    ring_bell(number);
    engine_host(number).wake_engine();
  }
  // The engine then sees the change whenever it next wakes, even if the communicator was idle.
  void ring_bell(uint32_t number) {
    if (const uint32_t bell = header_->bells[number].load(); bell > 0)
      engine_host(number).bells().ring(bell - 1);
  }
  void wake_engines(uint32_t engines) {
    for (uint32_t number = 0; number < engines; ++number) wake_engine(number);
  }
  const std::shared_ptr<LocalProcess>& local_process(uint32_t local_index) {
    return local_processes_[local_index];
  }

  SharedHeader& header() { return *header_; }
  protocol::Ledger& ledger() { return header_->ledger; }
  std::span<std::byte> recovery() { return recovery_; }
  RankState& rank_state(uint32_t local_index) { return rank_states_[local_index]; }
  // Every local rank has completed the operations up to here.
  // It reads all their states, unless somebody has already found `enough`.
  Seq completed_by_all(Seq enough = UINT64_MAX) const;

  Team& team_of(uint32_t local_index) { return teams_[engine::team_of(local_index)]; }
  // Waiting ranks that look for work.
  uint32_t awake_ranks() const {
    uint32_t awake = 0;
    for (const Team& team : teams_) awake += team.awake.load();
    return awake;
  }

  // Of the operations up to `done`, which are committed: up to where their blocks may be lent
  // again.
  Seq reusable(Seq done) const;
  // As BlockPool::lend. A program may hold any number of results, so their pools form a chain.
  BlockPool::Loan lend_result(uint64_t bytes, Seq seq, Seq over, uint32_t holders);
  BlockPool& result_pool(Address address);
  // For this process alone, and never for boards. It lasts as long as this object.
  BlockPool& add_pool();
  // Gives the system the pages of the blocks that are free, if the whole node is done with `seq`.
  // Returns whether it is. By any thread.
  bool trim_after(Seq seq);

  Slot& slot(Seq seq) { return *reinterpret_cast<Slot*>(entries(seq) + local_ranks()); }
  Entry& entry(Seq seq, uint32_t ticket) { return entries(seq)[ticket]; }
  bool is_open(Seq seq) { return entry(seq, 0).seq.load() == seq; }
  // This is settled once `seq` is open, for as long as it is not over.
  bool is_scripted(Seq seq) { return agreement_rows_ > 0 && slot(seq).scripted.load() >= seq; }
  // For openers, which take turns. Its blocks hold nothing else, as a Board demands.
  BlockPool& board_pool() { return board_pool_.front(); }
  script::Board board_of_pieces(Seq seq, size_t rows) {
    return board_at(slot(seq).board, rows, seq);
  }
  script::Board board_of_presums(Seq seq, size_t lines) {
    return board_at(slot(seq).presums, lines, seq);
  }
  size_t agreement_rows() const { return agreement_rows_; }
  script::Board board_of_agreement(Seq seq) {
    return {
        agreement_lines_.subspan(seq % script::kAgreementsKept * agreement_rows_, agreement_rows_),
        seq};
  }
  // The local indices that have neither entered `seq`, which must not be over, nor wait for its
  // slot.
  std::vector<uint32_t> absent(Seq seq);
  // Once all have entered `seq`. The rank in it is a local index.
  protocol::Arrivals arrivals(Seq seq);

  // By local index. There are none on a node of too many ranks.
  std::span<Post> posts(Seq seq) {
    return posts_.subspan(seq % protocol::kWindow * posting_ranks_, posting_ranks_);
  }
  std::byte* long_input(Seq seq, uint32_t local_index) {
    return &long_inputs_[(seq % protocol::kWindow * posting_ranks_ + local_index) *
                         long_input_bytes_];
  }
  uint64_t long_input_bytes() const { return long_input_bytes_; }

  // A sum may read a library buffer, which its rank gets back with its error. So an engine begins
  // none once the ledger is frozen, and the rank waits for one that its own process has begun.
  // Another process may be paused for any time, but has a mapping of its own, and its sum is void.
  template <typename Sum>
  bool run_engines_sum(Sum sum) {
    const std::lock_guard lock(engines_sum_);
    return !ledger().frozen() && sum();
  }
  void await_engines_sum() { const std::lock_guard lock(engines_sum_); }

  // Asks at once for all the lines that folding and committing a small operation will miss.
  void prefetch_for_folding(Seq seq, uint32_t small_bytes);

  const DigestKey& body_key() const { return body_key_; }
  // For bytes that the caller has just written or read, and that may be sent.
  Seal seal(ByteView bytes) const;

  // Room for both sides of a small operation's partial.
  Address small_partials(Seq seq) const;
  uint64_t small_partial_bytes() const { return small_partial_bytes_; }

  CommFile& file() { return file_; }
  std::span<std::byte> at(Address address, uint64_t bytes) {
    if (address.area == Address::kControl) return {control_.data() + address.offset, bytes};
    return region_of(address).at(address.offset, bytes);
  }
  // As Region's. A few ranks soon meet every piece, and have no memory to spare for unused pages.
  void map_pages(Address address, uint64_t bytes, Nearby nearby = Nearby::kUnused) {
    if (address.area != Address::kControl && local_ranks() >= kLeastMappingRanks)
      region_of(address).map_pages(address.offset, bytes, nearby);
  }
  // Of a block. It does not fail for lack of address space.
  void read(Address block, std::span<std::byte> out);
  void read_unmapped(Address address, std::span<std::byte> out) {
    region_of(address).read(address.offset, out);
  }
  // Gives the whole pages of a block back to the system.
  void discard(Address block, uint64_t bytes) const { blocks_.discard(block.offset, bytes); }
  ByteView read_only_result(Address address, uint64_t bytes) {
    return read_only_blocks_.at(address.offset, bytes);
  }
  Region& read_only_blocks() { return read_only_blocks_; }
  Address control_address(const void* field) const;
  uint64_t file_offset_of(const void* field) const {
    return control_offset_ + control_address(field).offset;
  }

 private:
  script::Board board_at(Address address, size_t lines, Seq seq) {
    void* first = at(address, lines * sizeof(script::Board::Line)).data();
    return {{static_cast<script::Board::Line*>(first), lines}, seq};
  }
  Entry* entries(Seq seq) {
    return reinterpret_cast<Entry*>(&slots_[seq % protocol::kWindow * slot_bytes_]);
  }
  Region& region_of(Address address) {
    return address.area == Address::kHeap ? local_processes_[address.owner]->heap() : blocks_;
  }

  Place place_;
  DigestKey body_key_;  // Never in the shared file.
  std::vector<std::shared_ptr<LocalProcess>> local_processes_;
  CommFile file_;
  Region blocks_;
  Region read_only_blocks_;
  uint64_t control_offset_;
  Mapping control_;
  uint64_t small_partial_bytes_;
  uint32_t posting_ranks_;
  uint64_t long_input_bytes_;
  uint32_t agreement_rows_;
  std::mutex engines_sum_;
  std::mutex own_pools_mutex_;
  std::forward_list<BlockPool*> own_pools_;

  SharedHeader* header_;
  std::span<Team> teams_;
  std::span<RankState> rank_states_;
  std::span<std::byte> recovery_;
  uint64_t slot_bytes_;  // With its entries.
  std::span<std::byte> slots_;
  std::span<std::byte> small_partials_;
  std::span<Post> posts_;
  std::span<std::byte> long_inputs_;
  std::span<script::Board::Line> agreement_lines_;
  std::span<BlockPool> board_pool_;  // One at most.
};

}  // namespace lc::shm
