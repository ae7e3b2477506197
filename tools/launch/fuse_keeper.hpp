#pragma once

#include <climits>
#include <thread>

#include "launch/child_process.hpp"

namespace lc::launch {

// The receiver drops any earlier one of that number.
bool send_fuse(const Fd& socket, uint32_t number, const Fd& writing_end);
// Until the socket's other end is closed. It drops those whose descriptors are not `below` that.
std::map<uint32_t, Fd> receive_fuses(int socket, long below = LONG_MAX);

// Holds the launcher's copies of the fuses, with which the job outlives the guardian. They must
// take no descriptors that the job needs, so its thread has a table of its own.
class FuseKeeper {
 public:
  FuseKeeper();
  ~FuseKeeper() { ::shutdown(socket().get(), SHUT_RDWR); }

  const Fd& socket() const { return socket_.ours; }

 private:
  Ends socket_ = open_socket_pair(SOCK_SEQPACKET);
  std::jthread thread_;  // Last, because its destructor waits for the thread.
};

}  // namespace lc::launch
