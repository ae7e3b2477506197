#pragma once

// A process offers a file to the others of its machine by telling them its descriptor, which they
// open as /proc/PID/fd/N. By then the owner may have died, or have closed the file and used the
// number for one of the program's own. So the offer also says which file is meant.

#include <cstdint>
#include <tuple>

#include "base/fd.hpp"

namespace lc {

struct ExportedFd {
  int64_t number = -1;
  uint64_t file_id = 0;  // A hash of its device and inode.

  auto fields() { return std::tie(number, file_id); }
  bool operator==(const ExportedFd&) const = default;
};

ExportedFd export_fd(const Fd& file);
// Opens that very file for reading and writing, or throws.
Fd import_fd(pid_t owner, ExportedFd exported);
// Whether `owner` is alive and still has the file open. It needs no free descriptor.
bool still_exports(pid_t owner, ExportedFd exported);

}  // namespace lc
