#pragma once

// The digest of a halo message, from what the writers of its blocks have hashed.
//
// Which blocks share a message is decided only when they are sent, and a block's part of a digest
// depends on where in the message it lies. So its writer makes a part for each of two places: at
// the start, and as far in as it lies in its bundle. What is left for the engine to read is a few
// bytes where two blocks meet, and any block that ends up in a place for which neither part fits.

#include <optional>
#include <vector>

#include "base/digest.hpp"

namespace lc::shm {

class HaloDigests {
 public:
  using Parts = std::array<DigestPart, 2>;

  // A shorter block is read as quickly as its parts are fetched. A longer one would keep its writer
  // from noticing a failure.
  static bool has_parts(uint64_t block_bytes) {
    return block_bytes >= 512 && block_bytes <= 64 * kMiB;
  }
  static Parts parts_of(const DigestKey& key, ByteView block, uint64_t offset_in_bundle);

  struct Block {
    Seq seq;
    uint64_t place;
    const Parts* parts;
  };
  void add(Block block);
  void forget(Seq seq);

  // Of the `message` that lies at `place`. Nothing if none of its blocks has parts.
  std::optional<Checksum> join(const DigestKey& key, Seq seq, uint64_t place, ByteView message);

 private:
  std::span<const Block> blocks_in(Seq seq, uint64_t place, uint64_t bytes);

  std::vector<Block> blocks_;
  bool sorted_ = true;
};

}  // namespace lc::shm
