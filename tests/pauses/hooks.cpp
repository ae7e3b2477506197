// The functions that the library calls at each access to memory, once it is compiled with
// -fsanitize=thread and linked with --wrap. So it needs no marks in its source, and code that is
// added to it is paused too.

#include <sched.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <cstring>
#include <ranges>

#include "base/digest.hpp"
#include "pauses/pauses.hpp"
#include "shm/slot_memory.hpp"
#include "slots/area.hpp"

namespace lc::pauses {

namespace {

// Shared mappings are all put in one range of addresses, which makes them cheap to tell.
constexpr uintptr_t kSharedStart = uintptr_t{1} << 45;
constexpr uintptr_t kSharedBytes = uintptr_t{1} << 44;
std::atomic<uintptr_t> next_shared = kSharedStart;
// Slots have its upper half. Each has a second mapping, kSharedBytes further on, to be damaged by.
constexpr uintptr_t kSlotsStart = kSharedStart + kSharedBytes / 2;
std::atomic<uintptr_t> next_slots = kSlotsStart;
std::atomic<bool> has_own_slots = false;

// Those of scripts lie among a communicator's blocks, and are damaged where they are.
std::array<std::atomic<uintptr_t>, 1024> areas;  // Where each begins.
std::atomic<size_t> area_count = 0;
std::atomic<uint64_t> area_bytes = 0;

uint64_t pretended_address_space_bytes = 0;
int pretended_cores = 0;

bool is_shared(const volatile void* address) {
  return reinterpret_cast<uintptr_t>(address) - kSharedStart < kSharedBytes;
}

[[gnu::always_inline]] inline void before(const volatile void* address, bool plain_write = false) {
  is_shared(address) ? before_shared_access(__builtin_return_address(0), plain_write)
                     : before_private_access();
}

bool is_in_long_sets(uintptr_t address) {
  const auto holds = [&](uintptr_t start) { return address - start < area_bytes; };
  return std::ranges::any_of(areas | std::views::take(area_count.load()), holds);
}

// The result must live until the bytes have been read.
[[gnu::always_inline]] inline SlotRead before_copy(ByteView from, const void* to) {
  before(is_shared(to) ? to : from.data(), is_shared(to));
  const auto address = reinterpret_cast<uintptr_t>(from.data());
  if (is_shared(from.data()) && is_in_long_sets(address))
    return {
        {reinterpret_cast<std::byte*>(address), from.size()}, false, __builtin_return_address(0)};
  const bool is_slot = address - kSlotsStart < kSharedBytes / 2;
  return {{reinterpret_cast<std::byte*>(address + kSharedBytes), is_slot ? from.size() : 0},
          has_own_slots,
          __builtin_return_address(0)};
}

}  // namespace

void pretend_address_space(uint64_t bytes) { pretended_address_space_bytes = bytes; }
void pretend_cores(int count) { pretended_cores = count; }

#pragma GCC visibility push(default)
extern "C" {

void* __wrap_mmap(void* place, size_t bytes, int protection, int flags, int fd, off_t offset) {
  if (place != nullptr || (flags & MAP_SHARED) == 0)
    return ::mmap(place, bytes, protection, flags, fd, offset);
  const bool has_slots = offset + shm::SlotMemory::kMostBytes >= shm::kLargestFileBytes;
  const uintptr_t start = (has_slots ? next_slots : next_shared).fetch_add(round_up(bytes, kMiB));
  const auto map = [&](uintptr_t at, int access) {
    return ::mmap(reinterpret_cast<void*>(at), bytes, access, flags | MAP_FIXED_NOREPLACE, fd,
                  offset);
  };
  if (has_slots && map(start + kSharedBytes, PROT_READ | PROT_WRITE) == MAP_FAILED)
    return MAP_FAILED;
  if (has_slots && (protection & PROT_WRITE) != 0) has_own_slots = true;
  return map(start, protection);
}

int __wrap_getrlimit(int resource, rlimit* limit) {
  const int code = ::getrlimit(resource, limit);
  if (resource == RLIMIT_AS && pretended_address_space_bytes > 0)
    limit->rlim_cur = pretended_address_space_bytes;
  return code;
}

int __wrap_sched_getaffinity(pid_t pid, size_t bytes, cpu_set_t* cpus) {
  const int code = ::sched_getaffinity(pid, bytes, cpus);
  for (int cpu = CPU_SETSIZE - pretended_cores; cpu < CPU_SETSIZE; ++cpu)
    CPU_SET_S(cpu, bytes, cpus);
  return code;
}

void* __wrap_memmove(void* to, const void* from, size_t bytes) {
  const SlotRead read = before_copy({static_cast<const std::byte*>(from), bytes}, to);
  return std::memmove(to, from, bytes);
}
[[gnu::alias("__wrap_memmove")]] void* __wrap_memcpy(void* to, const void* from, size_t bytes);

// The constructor of lc::slots::Area.
void __wrap__ZN2lc5slots4AreaC1ESt4spanISt4byteLm18446744073709551615EEjm(
    slots::Area* area, std::span<std::byte> memory, uint32_t ranks, uint64_t set_bytes) {
  std::construct_at(area, memory, ranks, set_bytes);
  area_bytes = slots::kLongSets * set_bytes;
  areas[area_count++ % areas.size()] = reinterpret_cast<uintptr_t>(area->sets().data());
}

// lc::copy_and_digest and lc::Digester::copy.
Checksum
__wrap__ZN2lc15copy_and_digestERKNS_9DigestKeyESt4spanIKSt4byteLm18446744073709551615EEPS4_NS_9CachePathE(
    const DigestKey& key, ByteView from, std::byte* to, CachePath cache_path) {
  const SlotRead read = before_copy(from, to);
  return copy_and_digest(key, from, to, cache_path);
}
void __wrap__ZN2lc8Digester4copyESt4spanIKSt4byteLm18446744073709551615EEPS2_NS_9CachePathE(
    Digester& digester, ByteView from, std::byte* to, CachePath cache_path) {
  const SlotRead read = before_copy(from, to);
  digester.copy(from, to, cache_path);
}

void __tsan_init() {}
void __tsan_vptr_update(void**, void*) {}
void __tsan_atomic_thread_fence(int) { __atomic_thread_fence(__ATOMIC_SEQ_CST); }
void __tsan_atomic_signal_fence(int) {}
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
