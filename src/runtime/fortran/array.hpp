#pragma once

#include <span>
#include <string>
#include <vector>

#include "runtime/buffer_table.hpp"
#include "runtime/fortran/arguments.hpp"

namespace lc::runtime::fortran {

// Bytes of an array, counted in the order of its elements and without its gaps.
struct ByteRange {
  uint64_t first;
  uint64_t bytes;
};

// What a collective reads or writes of one array.
struct Footprint {
  uint64_t bytes = 0;  // Up to the end of the last part.
  bool may_be_longer = false;
  std::vector<ByteRange> parts;
};

// An argument of the current call. It may be the compiler's copy, so it is never kept.
class Array {
 public:
  // `role` names it in errors.
  Array(const View& view, Element element, const char* role);

  // These two throw LC_ERR_ARGUMENT.
  uint64_t known_bytes() const;
  void require_fit(const Footprint& footprint) const;

  bool is_contiguous() const { return gapped_axes_.empty(); }
  std::byte* address() const { return view_.address; }
  // `packed` is laid out as the array would be without its gaps.
  void pack(const Footprint& footprint, std::byte* packed) const;
  void unpack(const Footprint& footprint, const std::byte* packed) const;
  buffer_table::Uses uses(const Footprint& footprint, const Communicator* comm) const;

 private:
  uint64_t bytes() const { return view_.count * element_bytes_; }
  ByteView with_gaps() const;
  bool may_stand_for_its_part(const Footprint& footprint) const;
  template <typename Visit>
  void for_each_run(ByteRange range, Visit visit) const;

  const View& view_;
  Element element_;
  const char* role_;
  uint64_t element_bytes_;
  int64_t run_bytes_;  // What the axes before the first gap span.
  std::span<const Axis> gapped_axes_;
};

// As a program would declare it: "real(8)".
std::string describe(Element element);

}  // namespace lc::runtime::fortran
