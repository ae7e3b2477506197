#pragma once

// Tries a transport before a job relies on it. Processes form a ring. Each sends the next a few
// frames, from empty to long, and compares every byte of those that it gets from the one before.
// A process must go on serving the next after its own frames have come, and cannot tell for how
// long. So the trial has a thread, which runs until the trial is destroyed.

#include <condition_variable>
#include <mutex>

#include "base/thread.hpp"
#include "net/transport.hpp"

namespace lc::net {

class TransportTrial final : Receiver {
 public:
  struct Ring {
    JobRank self;
    JobRank previous;
    JobRank next;
    Transport::Directory directory;
    JobKey key;
  };

  TransportTrial(std::unique_ptr<Transport> transport, Ring ring);
  ~TransportTrial() override;

  // Why the trial has failed. Empty if all frames came intact within `limit`.
  std::string await_failure(Duration limit);

 private:
  Body place_body(JobRank from, ByteView head, uint64_t body_bytes) override;
  void on_frame(JobRank from, ByteView head, Body body) override;
  void on_stalled(JobRank /*peer*/) override {}
  void on_lost(JobRank /*peer*/, const std::string& reason) override { fail(reason); }

  void run();
  void fail(const std::string& reason);

  std::unique_ptr<Transport> transport_;
  Ring ring_;
  std::atomic<bool> stopping_ = false;
  BackgroundThread thread_;

  std::mutex mutex_;
  std::condition_variable changed_;
  uint32_t frames_missing_;  // A bit for each.
  std::string failure_;
};

}  // namespace lc::net
