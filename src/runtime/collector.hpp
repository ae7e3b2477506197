#pragma once

#include <unordered_map>

#include "runtime/group.hpp"
#include "runtime/request.hpp"

namespace lc::runtime {

// Brings results from the node's memory to one rank's user.
class Collector {
 public:
  explicit Collector(const Group& group);

  // Copies one more piece ahead of the commit, if one is there. Returns whether it did.
  bool copy_ahead(Posted& posted);
  // Delivers the rest of an operation that has succeeded, and lets go of its slot.
  void complete(Posted& posted, ByteView small_result);
  // Returns false if this rank does not hold that shared result.
  bool release(const void* result);

 private:
  // A shared result that the user has: a block of the node's pool, or a small one of our own.
  struct Held {
    std::optional<uint32_t> block;
    Bytes copy;
  };

  void copy_out(const Posted& posted, protocol::ElementRange range, const std::byte* result) const;
  const std::byte* pieces_of(const Posted& posted);
  void copy_halo(const Posted& posted);
  void share(const Posted& posted, ByteView small_result);

  const Group& group_;
  node::CommMemory& memory_;
  node::Seat& seat_;
  std::unordered_map<const void*, Held> held_;
};

}  // namespace lc::runtime
