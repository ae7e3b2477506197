#pragma once

#include "shm/comm_info.hpp"
#include "shm/comm_memory.hpp"
#include "shm/halo_digests.hpp"

namespace lc::shm {

// A view of one rank's lists for a halo exchange, in shared memory.
// The engine writes the address of a block from another node into the receiver's table. A block
// from this node is looked up by its receiver, in the sender's table. Whether all of those match is
// told by their balance, as between nodes (protocol/schedule/halo_exchange.hpp).
class HaloTable {
 public:
  struct Item {
    Rank peer;
    uint32_t ordinal;  // See protocol::halo_ordinal.
    uint64_t bytes;
    std::atomic<Address> data;  // Zero for a block to receive that has not been matched yet.
  };

  // For the six faces of a box.
  static constexpr uint64_t kUsualBytes = 11 * kCacheLineBytes;

  // A table has the parts, which tell of the key. So its memory is never sent, not even as the
  // padding of later blocks. Those that find no bundle are copied to memory of their own.
  static uint64_t bytes_needed(size_t send_count, size_t receive_count);
  static uint64_t bytes_for_blocks(std::span<const lc_tagged_send> sends);
  // Both lists must be in order of rank and tag, so that a block can be found quickly. Returns
  // the balance of the blocks that stay on the node.
  static uint64_t write(CommMemory& memory, const CommInfo& info, Seq seq, Address address,
                        Address blocks, std::span<const lc_tagged_send> sends,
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
// as that rank has written its table. It does not fail for lack of address space.
std::optional<Address> find_halo_block(CommMemory& memory, const CommInfo& info, Seq seq,
                                       const HaloTable::Item& receive);

// What is wrong with the blocks that stay on the node, once all its ranks have entered `seq`.
std::optional<protocol::Complaint> match_local_halo(CommMemory& memory, const CommInfo& info,
                                                    Seq seq);

}  // namespace lc::shm
