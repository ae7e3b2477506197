#pragma once

// Makes a Link again that the network has reset. The end that had answered listens on its port once
// more, and the other calls it. Their proofs come from the first link, so nobody else can take
// part.

#include <atomic>
#include <thread>

#include "bootstrap/link.hpp"

namespace lc::bootstrap {

class Mender {
 public:
  // Begins at once, on a thread of its own, and tries until `hurry` sets a limit.
  explicit Mender(const Link::Ends& ends);
  ~Mender() { deadline_ = Time(0); }

  // The link is needed now.
  void hurry(Duration time_limit);
  // Becomes readable when it has ended.
  int fd() const { return event_.get(); }
  bool has_ended() const { return has_ended_; }
  // Once it has ended. False if it has failed.
  bool mend(Link& link) {
    return mended_ && link.continue_on(std::move(mended_->link), mended_->delivered);
  }

 private:
  struct Mended {
    Link link;
    uint64_t delivered = 0;  // So many of our messages.
  };

  void run();
  bool goes_on() const;
  std::optional<Mended> call() const;
  std::optional<Mended> answer() const;

  Link::Ends ends_;
  Fd event_;
  std::atomic<Time> deadline_ = kNever;
  std::optional<Mended> mended_;
  std::atomic<bool> has_ended_ = false;
  std::jthread thread_;  // Last, because its destructor waits for the thread.
};

}  // namespace lc::bootstrap
