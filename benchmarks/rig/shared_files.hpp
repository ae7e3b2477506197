#pragma once

// Lets a card read a peer's shared memory through a mapping of its own. The kernel's way,
// process_vm_readv, pins every page, and while the ranks were summing it carried only two thirds of
// the link's rate.

#include <sys/types.h>

#include <map>
#include <mutex>

#include "base/exported_fd.hpp"
#include "base/types.hpp"
#include "shm/region.hpp"

namespace lc::rig {

// The file behind one of a process's mappings.
struct MappedFile {
  ExportedFd file;   // None if the memory is private.
  uintptr_t origin;  // The address that the file's first byte would have.

  // Slow, like the registration that it is for.
  static MappedFile behind(const void* address);
  explicit operator bool() const { return file.number >= 0; }
};

// Thread-safe.
class PeersFiles {
 public:
  // For bytes at an address of that process.
  ByteView view(pid_t owner, MappedFile mapped, const void* address, size_t bytes);

 private:
  struct Imported {
    Imported(pid_t owner, ExportedFd exported) : file(import_fd(owner, exported)) {}

    Fd file;
    shm::Region region{file.get(), shm::Mapping::Access::kReadOnly};
  };

  std::mutex mutex_;
  std::map<uint32_t, Imported> by_id_;
};

}  // namespace lc::rig
