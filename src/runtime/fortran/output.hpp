#pragma once

#include <memory>

#include "runtime/fortran/array.hpp"
#include "runtime/request.hpp"

namespace lc::runtime::fortran {

// A collective's output, from its start until the program has it in an array. The room for it is
// not touched if the program's array is named in time to take its place.
class Output {
 public:
  // Returns the room, which is laid out as the program's array would be without gaps.
  std::byte* make_room(Element element, Footprint footprint);
  // For an output that lies at `data` from the start, and stays there.
  void hold(Element element, Footprint footprint, const std::byte* data);
  // Returns the places for the bytes that each block of a bounded halo gets.
  std::span<uint64_t> expect_lengths(size_t blocks, Element element);
  // For a rank that gets nothing where others do. It may name any array, or none.
  void ignore() { state_ = State::kIgnored; }

  // Throws LC_ERR_ARGUMENT unless `out` can take the output. It must precede the next two.
  void check(const View& out, Element element) const;
  // Likewise for the counts of a bounded halo, which must be named with its output.
  void check_counts(const View& counts) const;
  // If it still can, has `request` write straight into `out`. The caller must then wait for it.
  void move_into(const View& out, Request& request);
  // Once the output is there. Throws LC_ERR_ARGUMENT if that needs an `out`, and none is given,
  // or an open request still uses it.
  void hand_over(const View& out, const View& counts);

 private:
  enum class State : uint8_t { kNone, kIgnored, kHeld, kMoved, kHandedOver };

  Array array_of(const View& out) const { return {out, element_, "the output"}; }

  State state_ = State::kNone;
  Element element_{};
  Footprint footprint_;
  std::unique_ptr<std::byte[]> room_;
  const std::byte* data_ = nullptr;
  std::vector<uint64_t> lengths_;  // Until they are handed over.
};

}  // namespace lc::runtime::fortran
