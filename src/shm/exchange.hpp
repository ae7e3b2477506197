#pragma once

// One rank's part in one exchange (script/exchange_script.hpp), in the node's memory: its outbox,
// and room for the parcels from other nodes.
//
// The node may report once all ranks have entered and two numbers in the slot are zero. Each rank
// changes both before it enters, so a sound operation leaves them zero for the next:
//
//   unfinished  counts the ranks that have yet to get and compare their parcels from other nodes;
//   unmatched   is a *balance*: of two local peers, one adds a hash of the pair and the other takes
//               it off. Whichever comes later also compares their parcels, and spoils the balance
//               if they do not match. So no rank is needed for this after it has entered.
//
// The rank opens it and reads it. Its process's player fills it, and those two share only the
// board.

#include "script/exchange_script.hpp"
#include "script/play.hpp"
#include "shm/entries.hpp"
#include "shm/outbox.hpp"

namespace lc::shm {

// And with the same call. `seq` must not be over.
inline bool have_all_entered(CommMemory& memory, Seq seq) {
  return memory.is_open(seq) && Entries(memory, seq).count() == memory.local_ranks();
}
// For an operation that all local ranks have entered.
inline bool exchanges_are_done(const Slot& slot) {
  return slot.exchanges_unfinished.load() == 0 && slot.exchanges_unmatched.load() == 0;
}
// Likewise: what is wrong between the node's own ranks, if anything.
std::optional<protocol::Complaint> find_local_mismatch(CommMemory& memory, const CommInfo& info,
                                                       Seq seq);

// Whether it is a gather, a scatter or an all-to-all in which some rank would have too many
// connections, or be flooded. All ranks then send by first ranks.
bool is_merged_by_node(const protocol::Layout& layout, const protocol::Call& call);

class Exchange final : public script::Buffers {
 public:
  // All that its script depends on.
  struct Routes {
    std::vector<Rank> peers;  // On other nodes.
    std::vector<script::Shipment> shipments;

    bool operator==(const Routes&) const = default;
  };

  Exchange(CommMemory& memory, const CommInfo& info) : memory_(memory), info_(info) {}

  // ---- For the rank ----

  // Begins another exchange, for which `open` needs a block of `bytes()`.
  void plan(Seq seq, const protocol::Call& call, BlockLists lists);
  const Routes& routes() const { return routes_; }
  uint64_t bytes() const { return bytes_; }
  // Packs the parcels, before the rank enters. `script` is null if there are no remote peers.
  void open(BlockLists lists, Address block, std::shared_ptr<const script::Script> script);

  // Whether every parcel that has blocks for this rank is there, and matches.
  bool has_blocks();
  // Copies out some more peers' blocks, if there are any yet. Returns whether it did.
  bool copy_ahead(BlockLists lists);
  // Once it has its blocks, or the operation has succeeded.
  void copy_the_rest(BlockLists lists);
  bool has_rows_left() const { return script_ && !board().is_done(script_->last_row()); }
  bool is_copied() const { return std::ranges::none_of(incoming_, &Incoming::is_needed); }
  bool expects_frames() const { return longest_remote_bytes_ > script::kShortParcelBytes; }
  // Whether it sends anything that may be lost.
  bool has_short_shipments() const;
  // Whether its parcels may wait for those of the node's other ranks: its peers need all of them.
  bool may_wait_for_node() const { return may_wait_for_node_; }

  // ---- For the player ----

  Seq seq() const { return seq_; }
  const std::shared_ptr<const script::Script>& script() const { return script_; }
  script::Board board() const { return {lines_, seq_}; }
  // Whether more parcels have come since the last call.
  bool has_news();
  size_t parcels_come() const;
  // Whether it has sent to any peer directly, and so would have to ask for that one's parcel.
  bool may_ask() const;
  // Those of them whose parcels have not come, node by node.
  std::vector<Rank> peers_to_ask() const;
  // The row of the shipment for the peer that fills `incoming`, if that went directly. Only once.
  std::optional<script::RowId> shipment_to_repeat(script::RowId incoming);
  // Once no row is left. It lets the node report, unless it returns what is wrong.
  std::optional<protocol::Complaint> finish();

  bool has_inputs(const script::Row& /*row*/) override { return true; }
  std::optional<script::Outcome> reduce(script::RowId id, const script::Row& row,
                                        std::span<const script::Outcome> addends) override;
  std::optional<uint64_t> place_for(script::RowId id, const script::Row& row,
                                    const script::Content& content) override;
  std::span<std::byte> bytes_of(const script::Outcome& outcome) override;
  void keep(const script::Row& /*row*/, const script::Outcome& /*outcome*/) override {}
  std::optional<ByteView> decide(const script::Row& row, const script::Outcome& outcome) override;

 private:
  // What only the rank needs to know of a peer.
  struct Incoming {
    static constexpr uint32_t kLocal = UINT32_MAX;

    uint32_t remote;  // Its place among the remote peers.
    bool is_needed;   // The rank wants bytes of it, or a length, and has not copied them yet.
    std::optional<Address> matched;
  };
  struct Remote {
    uint32_t peer;  // Its place among all peers.
    ParcelPlace room;
    BlockLists blocks;  // Until it is open.
    uint32_t shipment = 0;
  };
  // What a shipment carries: the parcels for the next so many of `sending_order_`.
  struct Cargo {
    uint32_t parcels;
    ParcelPlace place;
    Checksum digest = kNoChecksum;
    bool is_repeated = false;
  };

  uint64_t plan_shipments();
  void plan_shipments_to_node(std::span<const uint32_t> remotes, bool is_wide);
  script::Route choose_route(uint64_t bytes, bool has_long_parcels, bool is_wide) const;
  bool goes_directly(uint32_t shipment) const {
    return routes_.shipments[shipment].route == script::Route::kDirect;
  }
  void pack(Cargo& cargo, bool is_crate, std::span<const uint32_t> remotes);
  ParcelPlace& parcel_to(size_t remote) { return outgoing_[remotes_[remote].peer].parcel; }
  void settle_with_local_peers();
  std::optional<ParcelPlace> find_parcel(size_t peer) const;
  ParcelPlace received(size_t remote) const;
  bool has_match(size_t peer);

  CommMemory& memory_;
  const CommInfo& info_;
  Seq seq_ = 0;
  uint64_t bytes_ = 0;
  protocol::Call call_;
  std::vector<Outbox::Item> outgoing_;  // These two are by peer.
  std::vector<Incoming> incoming_;
  Routes routes_;
  std::vector<Remote> remotes_;          // As its peers.
  std::vector<Cargo> cargoes_;           // As its shipments.
  std::vector<uint32_t> sending_order_;  // Of the remotes.
  size_t parcels_seen_ = 0;
  uint64_t longest_remote_bytes_ = 0;
  bool may_wait_for_node_ = false;
  std::shared_ptr<const script::Script> script_;
  mutable std::vector<script::Board::Line> lines_;
};

}  // namespace lc::shm
