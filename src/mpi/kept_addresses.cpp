#include "mpi/kept_addresses.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstdio>
#include <fstream>
#include <ranges>
#include <string>

#include "base/fd.hpp"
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

}  // namespace

// It looks at copies if it can, since another thread may unmap a page, the kernel has some that
// cannot be read, and Valgrind objects to reads of free blocks.
void redirect_kept_addresses(const Functions& functions) {
  const Fd memory(::open("/proc/self/mem", O_RDONLY | O_CLOEXEC));
  std::vector<void*> copy(::getpagesize() / sizeof(void*));
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    const std::optional<Pages> pages = variables_in(line);
    if (!pages || (!memory && !pages->is_writable)) continue;
    std::vector<unsigned char> is_in_use(pages->words.size() / copy.size());
    // It stops where a heap has shrunk since.
    ::mincore(pages->words.data(), pages->words.size_bytes(), is_in_use.data());
    for (size_t page = 0; page < is_in_use.size(); ++page) {
      if (is_in_use[page] % 2 == 0) continue;
      const std::span words = pages->words.subspan(page * copy.size(), copy.size());
      const auto offset = reinterpret_cast<off_t>(words.data());
      if (memory && ::pread(memory.get(), copy.data(), words.size_bytes(), offset) <= 0) continue;
      redirect_page({words, pages->is_writable}, memory ? copy : words, functions);
    }
  }
}

}  // namespace lc::mpi
