#include "script/crate.hpp"

#include <cstring>

#include "base/error.hpp"

namespace lc::script {

namespace {

void require_within(ByteView crate, uint64_t offset, uint64_t bytes) {
  if (offset > crate.size() || bytes > crate.size() - offset)
    throw Error(LC_ERR_FAILED, "a malformed crate was received");
}

CrateEntry entry_at(ByteView crate, uint64_t offset) {
  CrateEntry entry;
  require_within(crate, offset, sizeof entry);
  std::memcpy(&entry, &crate[offset], sizeof entry);
  return entry;
}

}  // namespace

std::optional<CratedParcel> find_in_crate(ByteView crate, uint32_t receiver) {
  const uint64_t count = entry_at(crate, 0).bytes;
  require_within(crate, 0, count);
  uint64_t offset = offset_of_entry(count);
  for (uint64_t index = 0; index < count; ++index) {
    const CrateEntry entry = entry_at(crate, offset_of_entry(index));
    require_within(crate, offset, entry.bytes);
    if (entry.receiver == receiver) return CratedParcel{offset, entry.bytes};
    offset += entry.bytes;
  }
  return std::nullopt;
}

}  // namespace lc::script
