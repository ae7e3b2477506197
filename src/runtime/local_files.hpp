#pragma once

// Opens the files that the other ranks of this node offer (base/exported_fd.hpp).
//
// Usually that goes through /proc, and needs nothing of the owner. But the kernel forbids it
// between two user or process namespaces, as when each rank has a container. Then each rank has a
// thread that hands its files out over a Unix socket, to those who know the job's key. So has a
// rank that has turned undumpable, from the next time that it offers a file.

#include <functional>
#include <mutex>

#include "base/error.hpp"
#include "base/thread.hpp"
#include "bootstrap/roster.hpp"

namespace lc::runtime {

class LocalFiles {
 public:
  // The process that offered the file has ended.
  struct OwnerGone : Error {
    using Error::Error;
  };
  // Asked from time to time while the owner does not answer. It may be paused.
  using KeepsWaiting = std::function<bool(Duration waited)>;

  // Stands for the owner's /proc/PID, on a node that spans containers.
  static constexpr ExportedFd kProcFolder{.number = -2};

  explicit LocalFiles(const bootstrap::Roster& roster) : roster_(roster) {}
  ~LocalFiles();

  // For a node that spans containers. The first must come before this rank shows its card, and
  // the second once the roster is there.
  void open_socket(JobRank self, const net::JobKey& key);
  void start_serving();
  bool spans_containers() const { return static_cast<bool>(proc_folder_); }

  // For a file that is made after the start.
  ExportedFd offer(const Fd& file);

  Fd open(JobRank owner, ExportedFd file, const KeepsWaiting& keeps_waiting) const;

 private:
  Fd ask(JobRank owner, ExportedFd file, const KeepsWaiting& keeps_waiting) const;
  void serve() const;

  const bootstrap::Roster& roster_;
  Fd proc_folder_;
  std::mutex late_start_;
  Fd socket_;
  BackgroundThread thread_;
};

}  // namespace lc::runtime
