#pragma once

// Makes a Link again that the network has reset. The end that had answered listens on its port once
// more, and the other calls it. Their key comes from the first link, so nobody else can take part.

#include <atomic>
#include <thread>

#include "bootstrap/link.hpp"

namespace lc::bootstrap {

class Mender {
 public:
  // What outlasts each reset. One end may take a mending for done that the other must repeat, so
  // none of it depends on how many there have been.
  struct Ends {
    net::Endpoint local;
    net::Endpoint remote;
    Cipher::Role role;
    net::JobKey key;
    uint64_t sent;  // Messages, counted on from the first link's.
    uint64_t received;
  };

  static Ends ends_of(const Link& first);

  struct Mended {
    Link link;
    uint64_t delivered = 0;  // So many of our messages.
  };

  // Begins at once, on a thread of its own, and tries until `hurry` sets a limit.
  explicit Mender(const Ends& ends);
  ~Mender() { deadline_ = Time(0); }

  // The link is needed now.
  void hurry();
  // Becomes readable when it has ended.
  int fd() const { return event_.get(); }
  bool has_ended() const { return has_ended_; }
  // Once it has ended. Nothing if it has failed.
  std::optional<Mended> take() { return std::move(mended_); }

 private:
  void run();
  bool goes_on() const;
  std::optional<Mended> call() const;
  std::optional<Mended> answer() const;

  Ends ends_;
  Fd event_;
  std::atomic<Time> deadline_ = kNever;
  std::optional<Mended> mended_;
  std::atomic<bool> has_ended_ = false;
  std::jthread thread_;  // Last, because its destructor waits for the thread.
};

}  // namespace lc::bootstrap
