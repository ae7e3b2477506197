#pragma once

// What glibc has wrappers for only after 2.28, which many clusters run.

#include <dirent.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstdlib>

namespace lc {

inline pid_t own_thread_id() { return static_cast<pid_t>(::syscall(SYS_gettid)); }

// Calls `visit` with each number that names an entry of an open folder of /proc. It takes no lock,
// as `opendir` would for its memory.
template <typename Visit>
void visit_numbers_in(int folder, Visit visit) {
  alignas(dirent64) std::array<char, 4096> entries{};
  for (long bytes = 0; (bytes = ::syscall(SYS_getdents64, folder, &entries, sizeof entries)) > 0;) {
    for (long at = 0; at < bytes;) {
      const auto* entry = reinterpret_cast<const dirent64*>(&entries[at]);
      at += entry->d_reclen;
      if (entry->d_name[0] != '.') visit(static_cast<int>(std::strtol(entry->d_name, nullptr, 10)));
    }
  }
}

inline void close_descriptors_from(int first) {
  ::close(first);  // So that one is free.
  const int folder = ::open("/proc/self/fd", O_RDONLY | O_DIRECTORY);
  visit_numbers_in(folder, [&](int fd) {
    if (fd >= first && fd != folder) ::close(fd);
  });
  ::close(folder);
}

}  // namespace lc
