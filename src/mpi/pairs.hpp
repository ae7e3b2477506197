#pragma once

// MPI's value-index pairs differ from the library's in two ways, so they are reduced in a copy.
//
// The padding after an index is no part of the datatype: it may be the program's, or not there.
// And to MPI -0 equals +0, so that the lower index wins. So a pair with a floating-point value
// travels twice: as it is, to give the value, and with no sign on a zero, to give the index.

#include "base/types.hpp"

namespace lc::mpi {

struct PairLayout {
  int value_bytes;
  int index_bytes;
  bool floating;

  int extent_bytes() const { return 2 * value_bytes; }
  // The library's elements for each of MPI's.
  int copies() const { return floating ? 2 : 1; }

  void pack(const std::byte* pairs, std::span<std::byte> packed) const;
  void unpack(ByteView packed, std::byte* pairs) const;
};

}  // namespace lc::mpi
