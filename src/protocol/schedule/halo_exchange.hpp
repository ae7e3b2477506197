#pragma once

// The blocks of one halo exchange that cross between nodes. A message costs more than a short
// block's bytes do, so blocks for one node that lie side by side in memory go as one. They wait for
// that only while more local ranks keep arriving.
//
// The rest is about lists that do not match, which must give an error and never a hang:
//
//   - a block that nobody expects, or of the wrong size, is noticed by its receiver;
//   - a block that nobody sends is noticed by its supposed sender, once the receiver asks for it;
//   - the receiver may have acknowledged before an unexpected block comes, so each node also
//     reports a *balance*: the hashes of the blocks that it sent, less those that it expected.
//     Witnesses vote only if the balances add up to zero.

#include "base/hash.hpp"
#include "protocol/core/op_context.hpp"

namespace lc::protocol {

// The blocks from one rank to another are numbered by their tags, and then by their order.
inline constexpr int kHaloTags = 1 << 15;
inline constexpr uint32_t kHaloBlocksOfATag = 1 << 17;
constexpr uint32_t halo_ordinal(int tag, uint32_t earlier_with_tag) {
  return tag * kHaloBlocksOfATag + earlier_with_tag;
}

// For a balance.
constexpr uint64_t hash_of(HaloBlock block, uint64_t bytes) {
  return mix(block.from, block.to, block.ordinal, bytes);
}

// Blocks are merged up to this length, which fits a card's slot.
inline constexpr uint64_t kHaloBundleBytes = 76 * kKiB;

// One rank's blocks to and from other nodes.
struct HaloLists {
  struct Send {
    HaloBlock block;
    uint64_t bytes;
    uint64_t place;  // For NodeIo::halo_payload.
  };
  struct Receive {
    HaloBlock block;
    uint64_t bytes;
    uint32_t index;  // For NodeIo::store_halo.
  };

  std::vector<Send> sends;
  std::vector<Receive> receives;
};

// Why a block that one side lists is not what the other lists. A side that omits it has no size.
Complaint halo_mismatch(HaloBlock block, std::optional<uint64_t> sent_bytes,
                        std::optional<uint64_t> expected_bytes);

class HaloExchange {
 public:
  explicit HaloExchange(OpContext& context);

  // Begins the context's next exchange.
  void restart();

  void handle_rank(Rank rank, const HaloLists& lists);
  // Sends the blocks of the ranks that have come. The last rank's coming does so by itself.
  void flush();
  bool holds_blocks() const { return !unsent_.empty(); }
  void handle_message(const Message& message);
  // The exchange has taken suspiciously long.
  void handle_stall();

  uint32_t blocks_stored() const { return blocks_stored_; }
  // These two are final once all local ranks have come.
  bool finished() const { return blocks_missing_ == 0 && !complaint_; }
  uint64_t balance() const { return balance_; }
  const std::optional<Complaint>& complaint() const { return complaint_; }

 private:
  // A block that has come, as part of a payload.
  struct Incoming {
    HaloBlock block;
    uint64_t bytes;
    uint64_t offset;
    Payload payload;
  };

  struct Expected : HaloLists::Receive {
    uint32_t listed_at;
    bool received;
  };

  struct LocalRank {
    Seq entered = 0;                 // The lists are for this exchange.
    std::vector<Expected> receives;  // Sorted by block.
    std::vector<HaloBlock> sends;
    bool sends_sorted = false;
    std::vector<Incoming> waiting;  // These two came before it did.
    std::vector<HaloWanted> wanted;
  };

  static void expect(std::span<const HaloLists::Receive> listed, std::vector<Expected>& sorted);
  // Null for a rank of another node.
  LocalRank* find(Rank rank);
  bool can_append(std::span<const HaloLists::Send> run, const HaloLists::Send& next) const;
  void send(std::span<const HaloLists::Send> run);
  void receive(LocalRank& local, const Incoming& incoming);
  void check(const HaloWanted& wanted);

  OpContext& context_;
  std::span<const Rank> local_ranks_;
  std::vector<LocalRank> locals_;  // In the same order.
  std::vector<HaloLists::Send> unsent_;
  uint32_t ranks_entered_ = 0;
  uint32_t blocks_missing_ = 0;
  uint32_t blocks_stored_ = 0;
  uint64_t balance_ = 0;
  std::optional<Complaint> complaint_;
};

}  // namespace lc::protocol
