#pragma once

#include "base/fd.hpp"

namespace lc::bootstrap {

// A TCP port that stays ours between the times when we listen on it. Meanwhile calls are refused,
// and no other process can take it.
class KeptPort {
 public:
  KeptPort() = default;
  explicit KeptPort(Fd listening);

  explicit operator bool() const { return static_cast<bool>(socket_); }
  // Returns a descriptor to accept on.
  Fd listen();
  void stop_listening();

 private:
  Fd socket_;
  Fd guard_;  // Bound to the same port. It never listens.
};

}  // namespace lc::bootstrap
