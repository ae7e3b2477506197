#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <utility>

namespace lc::shm {

// The free ranges of a heap. Neighbours are merged.
class Gaps {
 public:
  Gaps(uint64_t offset, uint64_t bytes) { add(offset, bytes); }

  // The offset of the shortest gap that holds `bytes`, and the lowest of those.
  std::optional<uint64_t> find(uint64_t bytes) const;
  // From the start of a gap that holds them.
  void take(uint64_t offset, uint64_t bytes) noexcept;
  // Changes nothing if it throws.
  void add(uint64_t offset, uint64_t bytes);

 private:
  using ByOffset = std::map<uint64_t, uint64_t>;             // Their bytes.
  using ByLength = std::set<std::pair<uint64_t, uint64_t>>;  // Bytes and offset.
  struct Entries {
    ByOffset::node_type by_offset;
    ByLength::node_type by_length;
  };

  Entries remove(ByOffset::const_iterator gap) noexcept;
  void insert(Entries entries, uint64_t offset, uint64_t bytes) noexcept;

  ByOffset by_offset_;
  ByLength by_length_;
};

}  // namespace lc::shm
