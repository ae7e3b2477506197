#include "mpi/kept_addresses.hpp"

#include <alloca.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdio>
#include <ranges>
#include <sstream>
#include <string>

#include "mpi/right_mpi.hpp"

namespace lc::mpi {

namespace {

struct Pages {
  std::span<void*> words;
  bool is_writable = false;
};

// Nothing if that line of /proc/self/maps has no place for variables.
std::optional<Pages> variables_in(const std::string& line) {
  constexpr size_t kMostBytes = size_t{1} << 34;  // More is a sanitizer's.
  void* start = nullptr;
  void* end = nullptr;
  char mode = 0;
  int is_private = 0;
  int is_anonymous = 0;
  std::sscanf(line.c_str(), "%p-%p r%c-p%n %*x 00:00 0%n", &start, &end, &mode, &is_private,
              &is_anonymous);
  const Pages pages{{static_cast<void**>(start), static_cast<void**>(end)}, mode == 'w'};
  const void* frame = __builtin_frame_address(0);
  const bool is_stack = line.ends_with("[stack]") || (start <= frame && frame < end);
  if (is_private == 0 || is_stack || pages.words.size_bytes() > kMostBytes) return std::nullopt;
  if (is_anonymous != 0) return pages;
  if (Dl_info library{}; pages.is_writable && ::dladdr(start, &library) != 0) return pages;
  const std::optional<LoadedObject> object = LoadedObject::holding(&pages.words.back());
  if (object && (object->protection_at(&pages.words.back()) & PROT_WRITE) != 0) return pages;
  return std::nullopt;
}

bool is_ours_or_mpis(void* const* word, const Functions& functions) {
  if (const std::optional<LoadedObject> object = LoadedObject::holding(word))
    return shim_library().holds(word) || defines_mpi(*object);
  return std::ranges::any_of(functions, [&](const auto& one) { return &one.second.real == word; });
}

// `seen` has the page's words.
[[gnu::no_sanitize_address]] void redirect_page(Pages page, std::span<void*> seen,
                                                const Functions& functions) {
  const auto all = functions | std::views::values;
  static const auto range = std::ranges::minmax(all, {}, &Function::real);
  const auto protect = [&](int mode) {
    return page.is_writable || ::mprotect(page.words.data(), page.words.size_bytes(), mode) == 0;
  };
  for (size_t index = 0; index < seen.size(); ++index) {
    void* const kept = seen[index];
    if (kept < range.min.real || kept > range.max.real) continue;
    const auto found = std::ranges::find(all, kept, &Function::real);
    if (found == all.end() || is_ours_or_mpis(&page.words[index], functions)) continue;
    if (protect(PROT_READ | PROT_WRITE)) page.words[index] = (*found).ours;
    protect(PROT_READ);
  }
}

// Not through the C library: a tracer that wraps its calls may have yet to be initialised.
std::string read_maps() {
  std::string text;
  std::array<char, 4096> part{};
  const long file = ::syscall(SYS_openat, AT_FDCWD, "/proc/self/maps", O_RDONLY | O_CLOEXEC);
  for (long bytes = 0; (bytes = ::syscall(SYS_read, file, part.data(), part.size())) > 0;)
    text.append(part.data(), bytes);
  ::syscall(SYS_close, file);
  return text;
}

// A copy, if the system allows that: another thread may unmap the page, the kernel has some that
// cannot be read, and Valgrind objects to reads of free blocks. Empty if there is nothing to see.
std::span<void*> look_at(Pages page, std::span<void*> copy) {
  const iovec to{copy.data(), copy.size_bytes()};
  const iovec from{page.words.data(), page.words.size_bytes()};
  if (::syscall(SYS_process_vm_readv, ::syscall(SYS_getpid), &to, 1L, &from, 1L, 0L) > 0)
    return copy;
  if (errno == EFAULT) return {};
  const long file = ::syscall(SYS_openat, AT_FDCWD, "/proc/self/mem", O_RDONLY | O_CLOEXEC);
  if (file < 0) return page.is_writable ? page.words : std::span<void*>();
  const long bytes = ::syscall(SYS_pread64, file, to.iov_base, to.iov_len, from.iov_base);
  ::syscall(SYS_close, file);
  return bytes > 0 ? copy : std::span<void*>();
}

}  // namespace

void redirect_kept_addresses(const Functions& functions) {
  // On the stack, which is left out, so that no change reaches the copy.
  const size_t page_bytes = ::getpagesize();
  void* const room = alloca(page_bytes);
  const std::span copy(static_cast<void**>(room), page_bytes / sizeof(void*));
  std::istringstream maps(read_maps());
  for (std::string line; std::getline(maps, line);) {
    const std::optional<Pages> pages = variables_in(line);
    if (!pages) continue;
    std::vector<unsigned char> is_in_use(pages->words.size() / copy.size());
    // It stops where a heap has shrunk since.
    ::mincore(pages->words.data(), pages->words.size_bytes(), is_in_use.data());
    for (size_t index = 0; index < is_in_use.size(); ++index) {
      if (is_in_use[index] % 2 == 0) continue;
      const Pages page{pages->words.subspan(index * copy.size(), copy.size()), pages->is_writable};
      redirect_page(page, look_at(page, copy), functions);
    }
  }
}

}  // namespace lc::mpi
