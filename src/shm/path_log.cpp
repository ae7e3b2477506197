#include "shm/path_log.hpp"

#include <fmt/format.h>

#include <filesystem>

#include "base/clock.hpp"

namespace lc::shm {

PathLog::PathLog(const std::string& directory, JobRank self) {
  if (directory.empty()) return;
  std::error_code left_to_fopen;
  std::filesystem::create_directories(directory, left_to_fopen);
  file_ = create_log_file(fmt::format("{}/paths-{}.csv", directory, self));
  std::fputs("time_ns,comm,seq,what,piece,peer,ranks,bytes\n", file_.get());
}

void PathLog::write(const Event& event) {
  const std::string line =
      fmt::format("{},{},{},{},{},{},{},{}\n", monotonic_now().count(), event.comm, event.seq,
                  event.what, event.piece, event.peer, event.ranks, event.bytes);
  std::fputs(line.c_str(), file_.get());
}

}  // namespace lc::shm
