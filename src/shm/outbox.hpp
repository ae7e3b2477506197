#pragma once

// A rank's *outbox* holds its parcels of one exchange (script/parcel.hpp) in the node's memory,
// after a directory of its peers. The links send them from there, and local peers read theirs.

#include "base/cache.hpp"
#include "script/parcel.hpp"
#include "shm/comm_info.hpp"
#include "shm/comm_memory.hpp"

namespace lc::shm {

// As the program gave them, but in order of rank and tag.
struct BlockLists {
  std::span<const lc_tagged_send> sends;
  std::span<const lc_tagged_receive> receives;
  // Empty, or one for each block to receive. With a place for its length, a block may be shorter.
  std::span<uint64_t* const> lengths;

  uint64_t* length_of(size_t receive) const { return lengths.empty() ? nullptr : lengths[receive]; }
  // Removes the blocks of the lowest rank that is listed, and returns them.
  BlockLists take_first_peer();
  bool empty() const { return sends.empty() && receives.empty(); }
  Rank first_peer() const;

  // Of the parcel for one peer, and the most that the peer's may have if it matches.
  uint64_t outgoing_bytes() const;
  uint64_t most_incoming_bytes() const;
};

struct ParcelPlace {
  Address address{};
  uint64_t bytes = 0;
};

// A view of a local rank's outbox. Only `view_parcel` fails for lack of address space.
class Outbox {
 public:
  struct Item {
    uint64_t peer;
    ParcelPlace parcel;
  };

  static uint64_t directory_bytes(size_t peers) {
    return round_up(sizeof(Top) + peers * sizeof(Item), kCacheLineBytes);
  }
  // `items` are in order of rank, and their parcels have been packed.
  static void publish(CommMemory& memory, uint32_t local_index, Seq seq, const protocol::Call& call,
                      Address directory, std::span<const Item> items);
  // Nothing until that rank has published it.
  static std::optional<Outbox> of(CommMemory& memory, uint32_t local_index, Seq seq);

  const protocol::Call& call() const { return top_.call; }
  size_t size() const { return top_.size; }
  Item item(size_t index) const;
  // It has no bytes if `peer` is not listed.
  ParcelPlace parcel_for(Rank peer) const;

 private:
  struct Top {
    protocol::Call call;
    uint64_t size;
  };

  Outbox(CommMemory& memory, Address directory);

  CommMemory* memory_;
  Address directory_;
  Top top_;
};

// Throws once the communicator has failed, since fresh pages take about a second a gigabyte.
void pack_parcel(CommMemory& memory, const BlockLists& of_peer, Address place, CachePath path);
// Throws if it is malformed.
script::Parcel view_parcel(CommMemory& memory, ParcelPlace place);
// Of a parcel that matches. The others may have succeeded, so this cannot fail.
void unpack_parcel(CommMemory& memory, Address place, const BlockLists& of_peer);

}  // namespace lc::shm
