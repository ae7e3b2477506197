#include "shortage/shortage.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <link.h>
#include <malloc.h>
#include <sys/epoll.h>
#include <unistd.h>
#include <unwind.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <new>
#include <string_view>

namespace lc::test {
namespace {

using Clock = std::chrono::steady_clock;
constexpr auto kSpell = std::chrono::milliseconds(30);

// Calls that need the same thing are refused together.
enum Resource { kNone, kHeap, kAddresses, kDescriptors, kPages, kPorts, kThreads, kKernelMemory };

enum class Mode { kOff, kListing, kPlanned };
std::atomic<Mode> mode = Mode::kOff;
std::string_view planned_call;
std::string_view planned_extent;
std::atomic<long> left_to_spare = 0;
std::atomic<Resource> exhausted = kNone;
std::atomic<Clock::time_point> struck_at;
std::atomic<long> freed_bytes = 0;

// A request's line. It has no frames if the request is the test's own, or libfabric's.
class Call {
 public:
  explicit Call(const char* function) : length_(std::sprintf(line_.data(), "call %s ", function)) {
    _Unwind_Backtrace(
        [](_Unwind_Context* context, void* self) {
          const bool goes_on = static_cast<Call*>(self)->add(_Unwind_GetIP(context));
          return goes_on ? _URC_NO_REASON : _URC_END_OF_STACK;
        },
        this);
    line_[length_++] = '\n';
  }

  bool is_the_librarys() const { return frames_ > 0; }
  std::string_view line() const { return {line_.data(), length_}; }

 private:
  static constexpr size_t kMostFrames = 48;

  bool add(uintptr_t address) {
    dl_find_object found{};
    if (_dl_find_object(reinterpret_cast<void*>(address), &found) != 0) return false;
    const std::string_view file = found.dlfo_link_map->l_name;
    const auto is = [&](const char* name) { return file.find(name) != std::string_view::npos; };
    in_hook_ &= file.empty();
    if (is("/liblatecomer.so")) {
      length_ += std::sprintf(&line_[length_], "%lx,", address - 1 - found.dlfo_link_map->l_addr);
      ++frames_;
    }
    return frames_ > 0 ? frames_ < kMostFrames : in_hook_ || is("/libc.so") || is("/libstdc++.so");
  }

  std::array<char, 1024> line_{};
  size_t length_;
  size_t frames_ = 0;
  bool in_hook_ = true;
};

void print(std::string_view line) {
  if (::write(STDOUT_FILENO, line.data(), line.size()) < 0) std::abort();
}

bool is_still_short(Resource resource, long bytes) {
  if (planned_extent == "spell") return Clock::now() < struck_at.load() + kSpell;
  if (planned_extent == "once") return false;
  if (resource != kHeap) return true;
  for (long freed = freed_bytes; freed >= bytes;) {
    if (freed_bytes.compare_exchange_weak(freed, freed - bytes)) return false;
  }
  return true;
}

bool refuses(const char* function, Resource resource, size_t bytes = 0) {
  if (mode == Mode::kOff || resource == kNone) return false;
  if (exhausted != kNone && exhausted != resource) return false;
  const Call call(function);
  if (!call.is_the_librarys()) return false;
  if (mode == Mode::kListing) return print(call.line()), false;
  if (exhausted == resource) return is_still_short(resource, static_cast<long>(bytes));
  const bool matches = call.line().substr(std::strlen("call ")).starts_with(planned_call);
  if (!matches || left_to_spare-- != 0) return false;
  print("struck\n");
  struck_at = Clock::now();
  exhausted = resource;
  return true;
}

// With the heap's own overhead, so that no block gives back more than it took.
bool refuses_bytes(size_t bytes) { return refuses("malloc", kHeap, bytes + 24); }

void note_freed(void* memory) {
  if (memory && exhausted == kHeap) freed_bytes += static_cast<long>(malloc_usable_size(memory));
}

}  // namespace

void list_calls() { mode = Mode::kListing; }

void plan_shortage(const char* call, long spared, const char* extent) {
  planned_call = call;
  planned_extent = extent;
  left_to_spare = spared;
  mode = Mode::kPlanned;
}

// The library must find these first. All their arguments are integers or pointers, so one
// signature serves.
#define LC_HOOK(function, resource, code, failure)                                  \
  [[gnu::visibility("default")]] long hook_##function(long, long, long, long, long, \
                                                      long) asm(#function);         \
  long hook_##function(long a, long b, long c, long d, long e, long f) {            \
    static const auto real =                                                        \
        reinterpret_cast<decltype(&hook_##function)>(dlsym(RTLD_NEXT, #function));  \
    if (!refuses(#function, resource)) return real(a, b, c, d, e, f);               \
    errno = code;                                                                   \
    return failure;                                                                 \
  }

LC_HOOK(mmap, kAddresses, ENOMEM, -1)
LC_HOOK(mremap, kAddresses, ENOMEM, -1)
LC_HOOK(mprotect, kAddresses, ENOMEM, -1)
LC_HOOK(accept4, kDescriptors, EMFILE, -1)
LC_HOOK(epoll_create1, kDescriptors, EMFILE, -1)
LC_HOOK(eventfd, kDescriptors, EMFILE, -1)
LC_HOOK(fcntl, static_cast<int>(b) == F_DUPFD_CLOEXEC ? kDescriptors : kNone, EMFILE, -1)
LC_HOOK(getifaddrs, kDescriptors, EMFILE, -1)
LC_HOOK(memfd_create, kDescriptors, EMFILE, -1)
LC_HOOK(open, kDescriptors, EMFILE, -1)
LC_HOOK(opendir, kDescriptors, EMFILE, 0)
LC_HOOK(pipe2, kDescriptors, EMFILE, -1)
LC_HOOK(socket, kDescriptors, EMFILE, -1)
LC_HOOK(socketpair, kDescriptors, EMFILE, -1)
LC_HOOK(fallocate, kPages, ENOSPC, -1)
LC_HOOK(ftruncate, kPages, ENOSPC, -1)
LC_HOOK(madvise, kPages, ENOMEM, -1)
LC_HOOK(mlock, kPages, ENOMEM, -1)
LC_HOOK(bind, kPorts, EADDRINUSE, -1)
LC_HOOK(connect, kPorts, EADDRNOTAVAIL, -1)
LC_HOOK(listen, kPorts, EADDRINUSE, -1)
LC_HOOK(pthread_create, kThreads, EAGAIN, EAGAIN)
LC_HOOK(epoll_ctl, static_cast<int>(b) == EPOLL_CTL_ADD ? kKernelMemory : kNone, ENOSPC, -1)
LC_HOOK(poll, kKernelMemory, ENOMEM, -1)
LC_HOOK(ppoll, kKernelMemory, ENOMEM, -1)
LC_HOOK(send, kKernelMemory, ENOBUFS, -1)
LC_HOOK(sendfile, kKernelMemory, ENOMEM, -1)
LC_HOOK(sendmsg, kKernelMemory, ENOBUFS, -1)
LC_HOOK(sendto, kKernelMemory, ENOBUFS, -1)
LC_HOOK(setsockopt, kKernelMemory, ENOMEM, -1)

}  // namespace lc::test

using lc::test::note_freed;
using lc::test::refuses_bytes;

#pragma GCC visibility push(default)
#ifdef __SANITIZE_ADDRESS__

// The sanitizer needs malloc for itself.
void* operator new(size_t bytes, const std::nothrow_t& /*tag*/) noexcept {
  return refuses_bytes(bytes) ? nullptr : std::malloc(bytes);
}
void* operator new(size_t bytes) {
  if (void* memory = operator new(bytes, std::nothrow)) return memory;
  throw std::bad_alloc();
}
void operator delete(void* memory) noexcept { std::free(memory); }
void operator delete(void* memory, size_t /*bytes*/) noexcept { std::free(memory); }

// It tells of every block that is freed, and so of the library's reserve.
extern "C" void __sanitizer_free_hook(void* memory) { note_freed(memory); }

#else

extern "C" {
void* __libc_malloc(size_t bytes);
void* __libc_memalign(size_t alignment, size_t bytes);
void __libc_free(void* memory);

void* malloc(size_t bytes) noexcept {
  return refuses_bytes(bytes) ? (errno = ENOMEM, nullptr) : __libc_malloc(bytes);
}
void* aligned_alloc(size_t alignment, size_t bytes) noexcept {
  return refuses_bytes(bytes) ? (errno = ENOMEM, nullptr) : __libc_memalign(alignment, bytes);
}
void free(void* memory) noexcept {
  note_freed(memory);
  __libc_free(memory);
}
}

#endif
#pragma GCC visibility pop
