#pragma once

// Makes a Link again that the network has reset. The end that had answered listens on its port once
// more, and the other calls it. Their key comes from the old link, so nobody else can take part.

#include <atomic>
#include <thread>

#include "bootstrap/link.hpp"

namespace lc::bootstrap {

class Mender {
 public:
  // A socket forgets these at a reset.
  struct Ends {
    net::Endpoint local;
    net::Endpoint remote;
  };

  struct Mended {
    Link link;
    uint64_t lost = 0;  // So many of the last messages that we sent on the old one.
  };

  // Begins at once, on a thread of its own, and tries until `hurry` sets a limit.
  Mender(const Link& broken, Ends ends);
  ~Mender() { deadline_ = Time(0); }

  // The link is needed now.
  void hurry();
  // Becomes readable when it has ended.
  int fd() const { return event_.get(); }
  bool has_ended() const { return has_ended_; }
  // Once it has ended. Nothing if it has failed.
  std::optional<Mended> take() { return std::move(mended_); }

 private:
  void run(Cipher::Role role);
  bool goes_on() const;
  std::optional<Mended> call() const;
  std::optional<Mended> answer() const;

  Ends ends_;
  net::JobKey key_;
  uint64_t sent_;
  uint64_t received_;
  Fd event_;
  std::atomic<Time> deadline_ = kNever;
  std::optional<Mended> mended_;
  std::atomic<bool> has_ended_ = false;
  std::jthread thread_;  // Last, because its destructor waits for the thread.
};

}  // namespace lc::bootstrap
