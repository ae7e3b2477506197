// Where the dynamic linker enters the shim.
//
// The shim must change MPI's symbols before any other library's constructor looks one up, or starts
// MPI. It is linked with `-z initfirst`, so its constructor runs first, even before the C
// library's. Before glibc 2.34, libpthread takes that place. But each library's start-up code calls
// `__gmon_start__`, if anybody defines that, before the library's constructors. So the shim does,
// and is thereby also told of each dlopen, at no cost to MPI's calls.

#include <dlfcn.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>

#include "mpi/redirection.hpp"
#include "mpi/right_mpi.hpp"
#include "mpi/unreached_wrappers.hpp"

// NOLINTNEXTLINE(readability-identifier-naming, bugprone-reserved-identifier)
extern "C" [[gnu::weak, gnu::visibility("default")]] void __tsan_init();

namespace lc::mpi {

namespace {

// Not an atomic, whose functions a sanitizer would instrument. The linker holds its lock.
constinit bool is_constructed = false;

// Only one library can be first. Another may be, as Valgrind's is, if it has no use for MPI and the
// hook comes before all others. A program that is built with -pg has a hook of its own.
void require_first_place() {
  const bool hook_is_ours = shim_library().holds(::dlsym(RTLD_DEFAULT, "__gmon_start__"));
  for (const LoadedObject& object : LoadedObject::all()) {
    if (!object.asks_to_be_first() || is_a_shim(object)) continue;
    const bool links_others = std::ranges::any_of(object.needed(), [](std::string_view name) {
      return !name.starts_with("libc.") && !name.starts_with("ld-");
    });
    if (hook_is_ours && !names_mpi_or_dlsym(object) && !links_others) continue;
    std::fprintf(stderr,
                 "latecomer: '%s' is linked with -z initfirst, but the shim must be initialised "
                 "first, or it may miss sums. Link that library without the option, or the program "
                 "without -pg\n",
                 object.path());
    std::_Exit(EXIT_FAILURE);
  }
}

// The C library has not yet set `environ`, which an allocator may read.
[[gnu::constructor(101)]] void when_loaded(int /*count*/, char** /*arguments*/, char** variables) {
  const bool is_first = environ == nullptr && variables != nullptr;
  if (is_first) environ = variables;
  // Unlike the other sanitizers, a program's ThreadSanitizer does not start at its first use.
  if (__tsan_init != nullptr) __tsan_init();
  is_constructed = true;
  require_first_place();
  redirect_mpi(is_first);
}

}  // namespace

}  // namespace lc::mpi

// The shim's own start-up code calls this too, when not even a sanitizer is ready.
// NOLINTBEGIN(readability-identifier-naming, bugprone-reserved-identifier)
extern "C"
    __attribute__((visibility("default"), no_sanitize("address", "thread", "undefined"))) void
    __gmon_start__() {
  if (environ == nullptr && !lc::mpi::is_constructed) return;
  lc::mpi::redirect_mpi(/*is_first=*/false);
  lc::mpi::refuse_new_wrappers();
}
// NOLINTEND(readability-identifier-naming, bugprone-reserved-identifier)
