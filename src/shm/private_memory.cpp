#include "shm/private_memory.hpp"

#include <cxxabi.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstring>
#include <mutex>

namespace lc::shm {

namespace {

thread_local bool removing_exit_handler = false;

// A child inherits the C library's lock on its exit handlers, and would wait for it in `exit`. So
// no fork overlaps a change of ours. It waits only so long, since before glibc 2.36 a removal may
// be waiting for the fork.
class NoFork {
 public:
  NoFork() {
    [[maybe_unused]] static const int installed = ::pthread_atfork(before, after, after);
    mutex.lock();
  }
  NoFork(const NoFork&) = delete;
  ~NoFork() { mutex.unlock(); }

 private:
  static void before() {
    fork_holds_it =
        mutex.try_lock_until(std::chrono::system_clock::now() + std::chrono::milliseconds(200));
  }
  static void after() {
    if (fork_holds_it) mutex.unlock();
  }

  static inline std::timed_mutex mutex;
  static inline thread_local bool fork_holds_it = false;
};

iovec in_owner(uint64_t address, size_t bytes) {
  return {reinterpret_cast<void*>(address), bytes};  // NOLINT(performance-no-int-to-ptr)
}

}  // namespace

PrivateMemory::~PrivateMemory() {
  if (process_ == 0) return;
  const NoFork no_fork;
  remove_exit_handler();
}

void PrivateMemory::offer(pid_t thread, uint64_t random_word) {
  page_of_word_ = Mapping::anonymous(kPageBytes);
  if (page_of_word_.size() == 0 ||
      ::madvise(page_of_word_.data(), kPageBytes, MADV_WIPEONFORK) != 0)
    return;
  process_ = ::getpid();
  offer_.word = random_word | 1;
  offer_.address_of_word = reinterpret_cast<uintptr_t>(page_of_word_.data());
  std::memcpy(page_of_word_.data(), &offer_.word, sizeof offer_.word);
  offer_.thread = thread;
}

PrivateMemory::Loan PrivateMemory::lend(ByteView input) {
  if (exiting_ || !lets_others_read(input) || !renew_exit_handler()) return nullptr;
  for (Input& place : offer_.inputs) {
    if (uint64_t none = 0; !place.bytes.compare_exchange_strong(none, input.size())) continue;
    place.address = reinterpret_cast<uintptr_t>(input.data());
    Loan loan(&place);
    return exiting_ ? nullptr : std::move(loan);
  }
  return nullptr;
}

// Handlers run newest first, and whatever owns an input has registered its destructor by now.
bool PrivateMemory::renew_exit_handler() {
  const NoFork no_fork;
  remove_exit_handler();
  const auto handler = [](void* self) {
    if (!removing_exit_handler) static_cast<PrivateMemory*>(self)->rescue_inputs();
  };
  return abi::__cxa_atexit(handler, this, this) == 0;
}

// The only way to remove one is to have it called.
void PrivateMemory::remove_exit_handler() {
  removing_exit_handler = true;
  abi::__cxa_finalize(this);
  removing_exit_handler = false;
}

// Through the kernel if it will, since another thread may be getting its input back.
void PrivateMemory::rescue_inputs() {
  if (::getpid() != process_ || exiting_.exchange(true)) return;
  for (size_t i = 0; i < copies_.size(); ++i) {
    Input& input = offer_.inputs[i];
    const uint64_t address = input.address.load();
    if (address == 0) continue;
    const Mapping& copy = copies_[i] = Mapping::anonymous(input.bytes.load());
    if (copy.size() == 0) continue;
    if (read_at(address, {copy.data(), copy.size()}, /*checked=*/false) != 0) {
      if (input.address.load() != address) continue;
      std::memcpy(copy.data(), in_owner(address, 0).iov_base, copy.size());
    }
    offer_.rescues[i] = {address, copy.size(), reinterpret_cast<uintptr_t>(copy.data())};
  }
  offer_.rescued = true;
}

// Unlike a load, this cannot come before those of the input.
bool PrivateMemory::has_rescued() const {
  bool rescued = false;
  return !offer_.rescued.compare_exchange_strong(rescued, false);
}

int PrivateMemory::read(uint64_t address, std::span<std::byte> out, bool checked) const {
  const int error = read_at(address, out, checked);
  if (out.empty() || !offer_.rescued.load()) return error;
  const uint64_t copy = rescued_copy(address, out.size());
  return copy == 0 ? EFAULT : read_at(copy, out, checked);
}

bool PrivateMemory::copy_own(ByteView input, std::byte* to) const {
  if (!offer_.rescued.load()) copy_bytes(input, to);
  if (!has_rescued()) return true;
  const uint64_t copy = rescued_copy(reinterpret_cast<uintptr_t>(input.data()), input.size());
  if (copy != 0) std::memcpy(to, in_owner(copy, 0).iov_base, input.size());
  return copy != 0;
}

uint64_t PrivateMemory::rescued_copy(uint64_t address, uint64_t bytes) const {
  for (const Rescue& rescue : offer_.rescues) {
    if (address >= rescue.address && address + bytes <= rescue.address + rescue.bytes)
      return rescue.address_of_copy + (address - rescue.address);
  }
  return 0;
}

int PrivateMemory::read_at(uint64_t address, std::span<std::byte> out, bool checked) const {
  const pid_t thread = offer_.thread.load();
  if (thread == 0) return EPERM;
  uint64_t word = 0;
  const std::array here{iovec{out.data(), out.size()}, iovec{&word, sizeof word}};
  const std::array there{in_owner(address, out.size()),
                         in_owner(offer_.address_of_word, sizeof word)};
  const size_t parts = checked ? 2 : 1;
  const ssize_t bytes = ::process_vm_readv(thread, here.data(), parts, there.data(), parts, 0);
  if (bytes < 0) return errno;
  if (static_cast<size_t>(bytes) < out.size()) return EFAULT;
  return !checked || word == offer_.word ? 0 : ESRCH;
}

bool PrivateMemory::lets_others_read(ByteView bytes) const {
  const auto is_readable = [this](const std::byte& byte) {
    std::byte copy{};
    return read_at(reinterpret_cast<uintptr_t>(&byte), {&copy, 1}, /*checked=*/false) == 0;
  };
  return ::prctl(PR_GET_DUMPABLE) == 1 && is_readable(bytes.front()) && is_readable(bytes.back());
}

}  // namespace lc::shm
