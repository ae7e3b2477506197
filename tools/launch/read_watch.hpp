#pragma once

// Learns from the kernel whether pipes and devices have been read, by whatever process and path.

#include <map>
#include <optional>
#include <string>

#include "base/fd.hpp"

namespace lc::launch {

class ReadWatch {
 public:
  // One that cannot be watched counts as read. `events` are inotify's.
  void add(const std::string& name, const std::string& path, uint32_t events);
  // The shell reads it while we are stopped or in the background, and that does not count. So
  // `poll_read` must be called often.
  void add_terminal(const std::string& name, int fd);
  // The name of one that has been read since it was added.
  const std::optional<std::string>& poll_read();

 private:
  struct Stream {
    std::string name;
    int terminal = -1;
    bool is_ours = true;  // At the last look.
  };

  void add(const Stream& stream, const std::string& path, uint32_t events);

  Fd events_;
  std::map<int, Stream> streams_;  // By inotify's number.
  int resumptions_ = 0;            // At the last look.
  std::optional<std::string> read_;
};

}  // namespace lc::launch
