#include "node/neighbour.hpp"

#include <sys/uio.h>

#include <array>
#include <bit>
#include <cerrno>

#include "base/clock.hpp"
#include "base/hash.hpp"

namespace lc::node {

Neighbour::Neighbour(int pid, Fd heap_file, Fd doorbell)
    : pid_(pid),
      heap_file_(std::move(heap_file)),
      doorbell_(std::move(doorbell)),
      heap_(heap_file_.get(),
            pid == ::getpid() ? Mapping::Access::kUsersBuffers : Mapping::Access::kReadWrite),
      flags_(heap_file_.get(), 0, kPageBytes) {
  if (pid != ::getpid()) return;
  flags().identity = mix(pid, monotonic_now().count());
  flags().identity_address = reinterpret_cast<uintptr_t>(&flags().identity);
}

// The kernel looks at the address only once it has granted access.
void Neighbour::probe_private_memory() {
  std::byte byte{};
  const iovec here{&byte, 1};
  const iovec nowhere{nullptr, 1};
  if (::process_vm_readv(pid_, &here, 1, &nowhere, 1, 0) < 0 && errno != EFAULT)
    flags().unreadable = true;
}

int Neighbour::read_private_memory(uint64_t address, std::span<std::byte> out) const {
  uint64_t identity = 0;
  const std::array here{iovec{out.data(), out.size()}, iovec{&identity, sizeof identity}};
  const std::array there{iovec{std::bit_cast<void*>(address), out.size()},
                         iovec{std::bit_cast<void*>(flags().identity_address), sizeof identity}};
  const ssize_t bytes = ::process_vm_readv(pid_, here.data(), 2, there.data(), 2, 0);
  if (bytes < 0) return errno;
  if (bytes < std::ssize(out)) return EFAULT;
  return identity == flags().identity ? 0 : ESRCH;
}

void Neighbour::wake_engine() {
  if (!flags().engine_asleep.load() || !flags().engine_asleep.exchange(false)) return;
  // A full pipe is already ringing, so the outcome does not matter.
  [[maybe_unused]] const ssize_t written = ::write(doorbell_.get(), "", 1);
}

void Neighbour::drain_doorbell() {
  std::array<char, 256> bytes;
  while (::read(doorbell_.get(), bytes.data(), bytes.size()) == std::ssize(bytes)) {
  }
}

}  // namespace lc::node
