#include "shm/path_log.hpp"

#include <fmt/format.h>

#include "base/clock.hpp"

namespace lc::shm {

PathLog::PathLog(const LogFolder& folder, JobRank self, LogFile::Need need) {
  if (folder.named.empty()) return;
  file_ = std::make_unique<LogFile>(folder, fmt::format("paths-{}.csv", self),
                                    "time_ns,comm,seq,what,piece,peer,ranks,bytes\n", need);
}

void PathLog::write(const Event& event) {
  const std::string line =
      fmt::format("{},{},{},{},{},{},{},{}\n", monotonic_now().count(), event.comm, event.seq,
                  event.what, event.piece, event.peer, event.ranks, event.bytes);
  file_->write(line);
}

}  // namespace lc::shm
