#pragma once

#include "shm/comm_info.hpp"
#include "shm/comm_memory.hpp"
#include "shm/halo_digests.hpp"

namespace lc::shm {

// A view of one rank's lists for a halo exchange, in shared memory with copies of what it sends.
// Whoever matches a block, on this node or off the network, writes its address into the receiver's
// table, and the receiver copies it from there.
class HaloTable {
 public:
  struct Item {
    Rank peer;
    uint32_t ordinal;  // See protocol::halo_ordinal.
    uint64_t bytes;
    std::atomic<Address> data;  // Zero for a block to receive that has not been matched yet.
  };

  // The lists for the six faces of a box.
  static constexpr uint64_t kUsualListBytes = 6 * kCacheLineBytes;

  static uint64_t bytes_needed(std::span<const lc_tagged_send> sends, size_t receive_count);
  // Parts tell of the key. So they have memory of their own, which is never sent, not even as the
  // padding of a later table's blocks. Zero if no send has any.
  static uint64_t bytes_for_parts(const CommInfo& info, std::span<const lc_tagged_send> sends);
  // Both lists must be in order of rank and tag, so that a block can be found quickly.
  static void write(CommMemory& memory, const CommInfo& info, Seq seq, Address address,
                    Address parts, std::span<const lc_tagged_send> sends,
                    std::span<const lc_tagged_receive> receives);

  HaloTable(CommMemory& memory, Address address);

  std::span<Item> sends() const { return sends_; }
  std::span<Item> receives() const { return receives_; }
  // Of each send that leaves the node, if HaloDigests::has_parts.
  std::span<HaloDigests::Parts> parts() const { return parts_; }

 private:
  std::span<Item> sends_;
  std::span<Item> receives_;
  std::span<HaloDigests::Parts> parts_;
};

// Where the block for this rank's `receive` lies, if it is there. A local sender's is there as soon
// as that rank has entered `seq`.
std::optional<Address> find_halo_block(CommMemory& memory, const CommInfo& info, Seq seq,
                                       const HaloTable::Item& receive);

// Matches the blocks that stay on the node, once all its ranks have entered `seq`.
std::optional<protocol::Complaint> match_local_halo(CommMemory& memory, const CommInfo& info,
                                                    Seq seq);

}  // namespace lc::shm
