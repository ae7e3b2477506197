// GFortran counts an array's strides in its *span*. That is the size of an element, except in a
// pointer to a component. From version 13 on, `x = matmul(a, b)` and the like leave it unset, and
// a chance value can make `x` look like such a pointer, field for field. But `x` always lies in a
// block from malloc, so where the array lies tells most of them apart.

#include <dlfcn.h>
#include <sys/mman.h>

#include <cstring>
#include <span>

#include "base/host_memory.hpp"
#include "base/types.hpp"
#include "latecomer/extension.h"
#include "runtime/fortran/arguments.hpp"
#include "shm/mapping.hpp"

namespace lc::runtime::fortran {

namespace {

constexpr int64_t kNoTelling = -1;

std::span<const Axis> axes_of(const View& view) { return std::span(view.axes).first(view.rank); }

bool is_mapped(std::byte* first, int64_t bytes) {
  const uint64_t in_page = reinterpret_cast<uintptr_t>(first) % shm::kPageBytes;
  return ::msync(first - in_page, in_page + bytes, MS_ASYNC) == 0;
}

bool would_be_mapped(const View& view, int64_t span_bytes) {
  constexpr int64_t kMostBytes = int64_t{1} << 56;
  int64_t below = 0;
  int64_t reach = 0;
  for (const auto [extent, stride] : axes_of(view)) {
    below += (extent - 1) * std::max<int64_t>(-stride, 0);
    reach += (extent - 1) * std::abs(stride);
  }
  return reach < kMostBytes / span_bytes &&
         is_mapped(view.address - below * span_bytes, reach * span_bytes + 1);
}

// The C library keeps a block's size, and three flags, in the word before it. It adds a header, and
// pads the block to 16 bytes, or by a rest that is too short to use, or to a page of its own.
// A block with room for `spread_bytes` may as well hold the array of a pointer's first component.
bool fills_a_block_from_malloc(std::byte* address, uint64_t bytes, uint64_t spread_bytes) {
  constexpr uint64_t kAlignment = 16;
  constexpr uint64_t kFlags = 7;
  constexpr uint64_t kHasOwnPages = 2;
  uint64_t word = 0;
  if (reinterpret_cast<uintptr_t>(address) % kAlignment != 0) return false;
  if (!is_mapped(address - sizeof word, sizeof word)) return false;
  std::memcpy(&word, address - sizeof word, sizeof word);
  if ((word & ~kFlags) >= spread_bytes + sizeof word) return false;
  if ((word & kHasOwnPages) != 0) {
    return reinterpret_cast<uintptr_t>(address) % shm::kPageBytes == kAlignment &&
           word - kHasOwnPages ==
               round_up(round_up(bytes + sizeof word, kAlignment) + sizeof word, shm::kPageBytes);
  }
  const uint64_t least = std::max(round_up(bytes + sizeof word, kAlignment), 2 * kAlignment);
  return (word & ~kFlags) == least || (word & ~kFlags) == least + kAlignment;
}

// For the program's own `contiguous, target :: x(..)`, GFortran 16 makes a second descriptor, and
// leaves its span unset too. The first is then still in a caller's frame.
[[gnu::no_sanitize_address]] bool has_a_plain_twin(const View& view,
                                                   std::span<const int64_t> callers) {
  enum Word { kAddress, kOffset, kElementBytes, kType, kSpan, kStride, kLower, kUpper, kWords };
  for (size_t i = 0; i + kWords <= callers.size(); ++i) {
    const int64_t* twin = callers.data() + i;
    if (twin[kAddress] == reinterpret_cast<intptr_t>(view.address) &&
        twin[kElementBytes] == view.element_bytes && twin[kSpan] == view.element_bytes &&
        twin[kUpper] == twin[kLower] + view.axes[0].extent - 1)
      return true;
  }
  return false;
}

int64_t true_span(const View& view, int64_t span_bytes) {
  uint64_t count = 1;
  for (const Axis& axis : axes_of(view)) count *= axis.extent;
  if (count <= 1 || span_bytes < std::max<int64_t>(view.element_bytes, 1) ||
      !would_be_mapped(view, span_bytes))
    return view.element_bytes;
  const auto* frame = static_cast<const int64_t*>(__builtin_frame_address(0));
  const std::span callers(frame, stack_bytes_above(frame) / sizeof *frame);
  const uintptr_t height =
      reinterpret_cast<uintptr_t>(view.address) - reinterpret_cast<uintptr_t>(frame);
  if (Dl_info object{}; height < callers.size_bytes() || ::dladdr(view.address, &object) != 0)
    return callers.empty() || has_a_plain_twin(view, callers) ? kNoTelling : span_bytes;
  const uint64_t spread_bytes = (count - 1) * span_bytes + view.element_bytes;
  return fills_a_block_from_malloc(view.address, count * view.element_bytes, spread_bytes)
             ? view.element_bytes
             : kNoTelling;
}

}  // namespace

}  // namespace lc::runtime::fortran

int64_t lc_fortran_span(const void* view, int64_t span_bytes) {
  using namespace lc::runtime::fortran;
  return true_span(*static_cast<const View*>(view), span_bytes);
}
