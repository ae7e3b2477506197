#pragma once

// What a round of allgather gives: a record from each rank.
//
// Every process of a job reads every table, so a machine pays for each byte once for each of its
// ranks. But neighbouring ranks say nearly the same. So a table holds only the bytes in which each
// record differs from the one before, in memory as on the wire, and is read in order.
//
// A record is its length, and then its *lines* of eight *words* of eight bytes. A line is a mask of
// the words that differ, and each of those is a mask of the bytes that differ, and those bytes.

#include <optional>

#include "base/wire.hpp"

namespace lc::bootstrap {

class Table {
 public:
  // The next rank's.
  void add(ByteView record);
  uint32_t size() const { return size_; }
  // Tables of one size have the same records if these are equal.
  ByteView packed() const { return packed_; }

  // Calls `visit(rank, record)` in order of rank. The record lasts only for that call. From where a
  // table is damaged, its records are empty.
  template <typename Visit>
  void for_each(Visit visit) const {
    WireReader reader(packed_);
    Bytes latest;
    for (JobRank rank = 0; rank < size_; ++rank) visit(rank, unpack_next(reader, latest));
  }

  void encode(WireWriter& writer) const;
  // No more may be added to it.
  static std::optional<Table> decode(WireReader& reader);

 private:
  static ByteView unpack_next(WireReader& reader, Bytes& latest);

  uint32_t size_ = 0;
  Bytes packed_;
  Bytes latest_;  // Whole lines. Beyond the latest record, what earlier ones left there.
};

}  // namespace lc::bootstrap
