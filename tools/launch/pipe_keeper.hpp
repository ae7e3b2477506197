#pragma once

#include "launch/child_process.hpp"

namespace lc::launch {

// Keeps ranks from taking the death of whoever feeds them for the end of their input. A copy of the
// pipe's writing end waits unread in a socket that they inherit, and so lasts as long as they do.
class PipeKeeper {
 public:
  PipeKeeper();

  // It stays open across exec.
  int fd() const { return socket_.theirs.get(); }
  // In place of any earlier one.
  void keep(int writing_end);
  // For the true end of the input.
  void release();

 private:
  Ends socket_ = open_socket_pair();
};

}  // namespace lc::launch
