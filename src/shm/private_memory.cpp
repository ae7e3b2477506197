#include "shm/private_memory.hpp"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/uio.h>

#include <array>
#include <cerrno>
#include <cstring>

namespace lc::shm {

namespace {
iovec in_owner(uint64_t address, size_t bytes) {
  return {reinterpret_cast<void*>(address), bytes};  // NOLINT(performance-no-int-to-ptr)
}
}  // namespace

void PrivateMemory::offer(pid_t thread, uint64_t random_word) {
  page_of_word_ = Mapping::anonymous(kPageBytes);
  if (page_of_word_.size() == 0 ||
      ::madvise(page_of_word_.data(), kPageBytes, MADV_WIPEONFORK) != 0)
    return;
  offer_.word = random_word | 1;
  offer_.address_of_word = reinterpret_cast<uintptr_t>(page_of_word_.data());
  std::memcpy(page_of_word_.data(), &offer_.word, sizeof offer_.word);
  offer_.thread = thread;
}

int PrivateMemory::read(uint64_t address, std::span<std::byte> out, bool checked) const {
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
    return read(reinterpret_cast<uintptr_t>(&byte), {&copy, 1}, /*checked=*/false) == 0;
  };
  return ::prctl(PR_GET_DUMPABLE) == 1 && is_readable(bytes.front()) && is_readable(bytes.back());
}

}  // namespace lc::shm
