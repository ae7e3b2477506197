// GFortran counts an array's strides in its *span*. That is the size of an element, except in a
// pointer to a component. From version 13 on, `x = matmul(a, b)` and the like leave it unset, and
// a chance value can make `x` look like such a pointer, field for field. But `x` always lies in a
// block from malloc, so where the array lies tells most of them apart.

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <fstream>
#include <optional>
#include <span>
#include <sstream>
#include <thread>

#include "base/fd.hpp"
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
// pads the block to 16 bytes, or by a rest that is too short to use, or to pages of its own.
constexpr uint64_t kAlignment = 16;
constexpr uint64_t kWordBytes = 8;
constexpr uint64_t kFlags = 7;
constexpr uint64_t kHasOwnPages = 2;

[[gnu::no_sanitize_address]] uint64_t word_before(const std::byte* address) {
  return reinterpret_cast<const volatile uint64_t*>(address)[-1];
}

// 0 if it is not known.
uintptr_t start_of_heap() {
  constexpr int kFieldsAfterName = 45;  // Up to start_brk, in proc(5).
  std::string line;
  std::getline(std::ifstream("/proc/self/stat"), line, '\0');
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  std::string field;
  for (int i = 0; i < kFieldsAfterName; ++i) fields >> field;
  return fields ? round_up(std::stoull(field), kAlignment) : 0;
}

struct PlaceInHeap {
  uint64_t offset;
  uint64_t most_header_bytes;  // What the C library keeps before the heap's first block.
};

// By the kernel, since the memory may be another thread's, which can unmap it at any moment.
bool copy_if_readable(std::byte* from, std::span<uint64_t> words) {
  const auto bytes = static_cast<ssize_t>(words.size_bytes());
  int ends[2];
  if (::pipe2(ends, O_CLOEXEC) != 0) {  // This needs no descriptor, but containers may forbid it.
    const iovec source{from, words.size_bytes()};
    const iovec target{words.data(), words.size_bytes()};
    return ::process_vm_readv(::getpid(), &target, 1, &source, 1, 0) == bytes;
  }
  const Fd reader(ends[0]);
  const Fd writer(ends[1]);
  // Not `write`, whose buffer the sanitizers would read.
  return ::syscall(SYS_write, writer.get(), from, bytes) == bytes &&
         ::read(reader.get(), words.data(), bytes) == bytes;
}

// Other threads have aligned heaps. Each begins with the address of its arena, which follows these
// words in some heap, and its third word is its size. A block that one thread has made and another
// frees is soon reused by that other, so any thread's array can lie there.
std::optional<PlaceInHeap> place_in_heap(std::byte* address) {
  constexpr uint64_t kThreadHeapBytes = 64 * kMiB;
  constexpr uint64_t kMostHeaderBytes = 2256;  // These two differ between versions.
  constexpr uint64_t kMostBytesBeforeArena = 64;
  static const uintptr_t main_heap = start_of_heap();
  const auto number = reinterpret_cast<uintptr_t>(address);
  if (main_heap != 0 && main_heap < number && address < ::sbrk(0)) return {{number - main_heap, 0}};
  const uint64_t offset = number % kThreadHeapBytes;
  std::array<uint64_t, 3> words{};
  if (!copy_if_readable(address - offset, words)) return std::nullopt;
  const auto [arena, previous_heap, size] = words;
  if (arena < kThreadHeapBytes || arena % kThreadHeapBytes > kMostBytesBeforeArena ||
      previous_heap % kThreadHeapBytes != 0 || size <= offset || size > kThreadHeapBytes ||
      size % shm::kPageBytes != 0)
    return std::nullopt;
  // Only the first heap holds the arena. In a later one, blocks begin where that would.
  return {{offset, previous_heap == 0 ? kMostHeaderBytes : arena % kThreadHeapBytes}};
}

// The word before a component is the program's, and may look like a size. So this goes by the sizes
// of all the blocks from the heap's first. Another thread may be changing those, and may lose its
// core meanwhile, hence the tries and the pauses.
bool starts_a_block(const std::byte* address, PlaceInHeap place) {
  constexpr int kTries = 6;
  const auto leads_there = [&](uint64_t block) {
    while (block < place.offset) {
      const uint64_t size = word_before(address - place.offset + block) & ~kFlags;
      if (size == 0 || size % kAlignment != 0 || size > place.offset - block) break;
      block += size;
    }
    return block == place.offset;
  };
  for (int i = 0; i < kTries; ++i) {
    if (i > 0) std::this_thread::sleep_for(std::chrono::milliseconds(1 << i));
    for (uint64_t header = 0; header <= place.most_header_bytes; header += kAlignment)
      if (leads_there(header + kAlignment)) return true;
  }
  return false;
}

// A block with room for `spread_bytes` may as well hold the array of a pointer's first component.
bool fills_a_block_from_malloc(std::byte* address, uint64_t bytes, uint64_t spread_bytes) {
  const auto number = reinterpret_cast<uintptr_t>(address);
  const uint64_t least = std::max(round_up(bytes + kWordBytes, kAlignment), 2 * kAlignment);
  if (const std::optional<PlaceInHeap> place = place_in_heap(address)) {
    if (number % kAlignment != 0 || place->offset == 0) return false;
    const uint64_t size = word_before(address) & ~kFlags;
    return (size == least || size == least + kAlignment) && size < spread_bytes + kWordBytes &&
           starts_a_block(address, *place);
  }
  const uint64_t size = round_up(least + kWordBytes, shm::kPageBytes);
  return number % shm::kPageBytes == kAlignment && word_before(address) == size + kHasOwnPages &&
         word_before(address - kWordBytes) == 0 && size < spread_bytes + kWordBytes;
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
  return fills_a_block_from_malloc(view.address, count * view.element_bytes, count * span_bytes)
             ? view.element_bytes
             : kNoTelling;
}

}  // namespace

}  // namespace lc::runtime::fortran

int64_t lc_fortran_span(const void* view, int64_t span_bytes) {
  using namespace lc::runtime::fortran;
  return true_span(*static_cast<const View*>(view), span_bytes);
}
