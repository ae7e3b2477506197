#include "rig/shared_files.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>
#include <fstream>
#include <sstream>

namespace lc::rig {
namespace {

ExportedFd open_file_with(ino_t inode) {
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int number = std::stoi(entry.path().filename());
    struct stat facts {};
    if (::fstat(number, &facts) != 0 || facts.st_ino != inode || !S_ISREG(facts.st_mode)) continue;
    return {number, export_fd(Fd(::fcntl(number, F_DUPFD_CLOEXEC, 0))).file_id};
  }
  return {};
}

}  // namespace

MappedFile MappedFile::behind(const void* address) {
  const auto place = reinterpret_cast<uintptr_t>(address);
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    uintptr_t first = 0;
    uintptr_t end = 0;
    uintptr_t offset = 0;
    ino_t inode = 0;
    char dash = 0;
    std::string access;
    std::string device;
    std::istringstream(line) >> std::hex >> first >> dash >> end >> access >> offset >> device >>
        std::dec >> inode;
    if (first <= place && place < end && access.ends_with('s'))
      return {open_file_with(inode), first - offset};
  }
  return {};
}

ByteView PeersFiles::view(pid_t owner, MappedFile mapped, const void* address, size_t bytes) {
  const std::lock_guard lock(mutex_);
  Imported& imported = by_id_.try_emplace(mapped.file.file_id, owner, mapped.file).first->second;
  return imported.region.at(reinterpret_cast<uintptr_t>(address) - mapped.origin, bytes);
}

}  // namespace lc::rig
