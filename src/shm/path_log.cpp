#include "shm/path_log.hpp"

#include <fmt/format.h>

#include "base/clock.hpp"

namespace lc::shm {

PathLog::PathLog(const std::string& directory, JobRank self, LogFile::Need need) {
  if (directory.empty()) return;
  file_ = std::make_unique<LogFile>(fmt::format("{}/paths-{}.csv", directory, self),
                                    "time_ns,comm,seq,what,piece,peer,ranks,bytes\n", need);
}

void PathLog::write(const Event& event) {
  const std::string line =
      fmt::format("{},{},{},{},{},{},{},{}\n", monotonic_now().count(), event.comm, event.seq,
                  event.what, event.piece, event.peer, event.ranks, event.bytes);
  file_->write(line);
}

}  // namespace lc::shm
