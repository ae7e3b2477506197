#pragma once

// A *crate* is one message with all of a rank's parcels (parcel.hpp) for one other node. It has
// their number, an entry for each, and then the parcels in that order.

#include <optional>

#include "base/types.hpp"

namespace lc::script {

struct CrateEntry {
  uint64_t receiver;  // Its local index.
  uint64_t bytes;
};

// The first is no entry, and has their number for its `bytes`. The parcels begin after the last.
constexpr uint64_t offset_of_entry(uint64_t index) { return (index + 1) * sizeof(CrateEntry); }

struct CratedParcel {
  uint64_t offset;
  uint64_t bytes;
};
// Nothing if it has no parcel for that rank. Throws if no correct rank makes such bytes.
std::optional<CratedParcel> find_in_crate(ByteView crate, uint32_t receiver);

}  // namespace lc::script
