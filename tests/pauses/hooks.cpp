// The functions that the library calls at each access to memory, once it is compiled with
// -fsanitize=thread and linked with --wrap. So it needs no marks in its source, and code that is
// added to it is paused too.

#include <sys/mman.h>
#include <sys/resource.h>

#include <cstring>

#include "pauses/pauses.hpp"

namespace lc::pauses {

namespace {

// Shared mappings are all put in one range of addresses, which makes them cheap to tell.
constexpr uintptr_t kSharedStart = uintptr_t{1} << 45;
constexpr uintptr_t kSharedBytes = uintptr_t{1} << 44;
std::atomic<uintptr_t> next_shared = kSharedStart;

uint64_t pretended_address_space_bytes = 0;

bool is_shared(const volatile void* address) {
  return reinterpret_cast<uintptr_t>(address) - kSharedStart < kSharedBytes;
}

[[gnu::always_inline]] inline void before(const volatile void* address, bool plain_write = false) {
  is_shared(address) ? before_shared_access(__builtin_return_address(0), plain_write)
                     : before_private_access();
}

}  // namespace

void pretend_address_space(uint64_t bytes) { pretended_address_space_bytes = bytes; }

#pragma GCC visibility push(default)
extern "C" {

void* __wrap_mmap(void* place, size_t bytes, int protection, int flags, int fd, off_t offset) {
  if (place == nullptr && (flags & MAP_SHARED) != 0) {
    place = reinterpret_cast<void*>(next_shared.fetch_add(round_up(bytes, kMiB)));
    flags |= MAP_FIXED_NOREPLACE;
  }
  return ::mmap(place, bytes, protection, flags, fd, offset);
}

int __wrap_getrlimit(int resource, rlimit* limit) {
  const int code = ::getrlimit(resource, limit);
  if (resource == RLIMIT_AS && pretended_address_space_bytes > 0)
    limit->rlim_cur = pretended_address_space_bytes;
  return code;
}

void* __wrap_memmove(void* to, const void* from, size_t bytes) {
  before(is_shared(to) ? to : from, is_shared(to));
  return std::memmove(to, from, bytes);
}
[[gnu::alias("__wrap_memmove")]] void* __wrap_memcpy(void* to, const void* from, size_t bytes);

void __tsan_init() {}
void __tsan_vptr_update(void**, void*) {}
void __tsan_atomic_thread_fence(int) { __atomic_thread_fence(__ATOMIC_SEQ_CST); }
void __tsan_read_range(void* address, size_t) { before(address); }
void __tsan_write_range(void* address, size_t) { before(address, true); }

#define LC_PLAIN_HOOKS(bytes)                                 \
  void __tsan_read##bytes(void* address) { before(address); } \
  void __tsan_write##bytes(void* address) { before(address, true); }

// These must also make the access. Their last arguments, the memory orders, are ignored.
#define LC_UPDATE_HOOK(bits, name, builtin)                                                 \
  uint##bits##_t __tsan_atomic##bits##_##name(uint##bits##_t* word, uint##bits##_t value) { \
    before(word);                                                                           \
    return builtin(word, value, __ATOMIC_SEQ_CST);                                          \
  }
#define LC_SWAP_HOOK(bits, name)                                                   \
  bool __tsan_atomic##bits##_##name(uint##bits##_t* word, uint##bits##_t* seen,    \
                                    uint##bits##_t value) {                        \
    before(word);                                                                  \
    return __atomic_compare_exchange_n(word, seen, value, false, __ATOMIC_SEQ_CST, \
                                       __ATOMIC_SEQ_CST);                          \
  }
#define LC_ATOMIC_HOOKS(bits)                                             \
  uint##bits##_t __tsan_atomic##bits##_load(const uint##bits##_t* word) { \
    before(word);                                                         \
    return __atomic_load_n(word, __ATOMIC_SEQ_CST);                       \
  }                                                                       \
  LC_UPDATE_HOOK(bits, store, __atomic_exchange_n)                        \
  LC_UPDATE_HOOK(bits, exchange, __atomic_exchange_n)                     \
  LC_UPDATE_HOOK(bits, fetch_add, __atomic_fetch_add)                     \
  LC_UPDATE_HOOK(bits, fetch_sub, __atomic_fetch_sub)                     \
  LC_UPDATE_HOOK(bits, fetch_and, __atomic_fetch_and)                     \
  LC_UPDATE_HOOK(bits, fetch_or, __atomic_fetch_or)                       \
  LC_UPDATE_HOOK(bits, fetch_xor, __atomic_fetch_xor)                     \
  LC_SWAP_HOOK(bits, compare_exchange_strong)                             \
  LC_SWAP_HOOK(bits, compare_exchange_weak)

LC_PLAIN_HOOKS(1)
LC_PLAIN_HOOKS(2)
LC_PLAIN_HOOKS(4)
LC_PLAIN_HOOKS(8)
LC_PLAIN_HOOKS(16)
LC_ATOMIC_HOOKS(8)
LC_ATOMIC_HOOKS(16)
LC_ATOMIC_HOOKS(32)
LC_ATOMIC_HOOKS(64)

}  // extern "C"
#pragma GCC visibility pop

}  // namespace lc::pauses
