#pragma once

// A *parcel* is all that one rank has for another in an exchange (exchange_script.hpp): its counts,
// a list of the blocks that it sends there, a list of those that it wants from there, and then the
// bytes of the former, each padded with zeros. Both lists are in the order of their ordinals.
//
// A rank that does not list another has a parcel of no bytes for it.

#include <optional>

#include "protocol/core/failure.hpp"

namespace lc::script {

struct ParcelCounts {
  uint32_t sends = 0;
  uint32_t wants = 0;
  uint64_t padding = 0;
};

struct ListedBlock {
  uint32_t ordinal;  // See protocol::halo_ordinal.
  uint32_t at_most;  // Of a block that is wanted: 1 if a shorter one will do.
  uint64_t bytes;
};

// A copy is slower if its loads straddle cache lines.
constexpr uint64_t padded_bytes(uint64_t block_bytes) { return round_up(block_bytes, 16); }

// Where the lists have that entry. The blocks begin at the one past their end.
constexpr uint64_t offset_of_listed(uint64_t index) {
  return sizeof(ParcelCounts) + index * sizeof(ListedBlock);
}

// A view of one that is well formed.
class Parcel {
 public:
  Parcel() = default;
  // Nothing if no correct rank makes such bytes.
  static std::optional<Parcel> read(ByteView bytes);

  ParcelCounts counts() const { return counts_; }
  ListedBlock send(uint32_t index) const { return listed(index); }
  ListedBlock want(uint32_t index) const { return listed(counts_.sends + index); }

 private:
  ListedBlock listed(uint64_t index) const;

  ByteView bytes_;
  ParcelCounts counts_;
};

// What is wrong with the first block that `from` sends and `to` does not want so, or the reverse.
std::optional<protocol::Complaint> find_mismatch(Rank from, const Parcel& sent, Rank to,
                                                 const Parcel& wanted);
// The same for both directions. Both ranks name the same block.
std::optional<protocol::Complaint> find_mismatch_between(Rank a, const Parcel& of_a, Rank b,
                                                         const Parcel& of_b);

}  // namespace lc::script
