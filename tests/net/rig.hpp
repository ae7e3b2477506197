#pragma once

// Several transports in one thread, with a record of all that each was told.

#include <sys/eventfd.h>

#include <algorithm>
#include <deque>
#include <map>

#include "base/clock.hpp"
#include "base/fd.hpp"
#include "base/hash.hpp"
#include "net/auth.hpp"
#include "net/keeper.hpp"
#include "net/transport.hpp"
#include "support/watched.hpp"

namespace lc::net {

using namespace std::chrono_literals;

inline constexpr uint32_t kLoopback = 0x7f000001;

inline Bytes pattern(size_t size, uint64_t seed) {
  Bytes bytes(size);
  for (size_t at = 0; at < size; at += sizeof(uint64_t)) {
    const uint64_t word = mix(seed, at);
    std::memcpy(&bytes[at], &word, std::min(sizeof word, size - at));
  }
  return bytes;
}

inline Body body_of(Bytes bytes) {
  auto owner = std::make_shared<Bytes>(std::move(bytes));
  return {*owner, owner_of(owner)};
}

struct Frame {
  JobRank from;
  Bytes head;
  Bytes body;

  bool operator==(const Frame&) const = default;
};

// Frames with a body may overtake others, so this is the form in which to compare what was sent
// with what has arrived.
inline std::vector<Frame> bodies_last(std::vector<Frame> frames) {
  const auto bodies =
      std::ranges::stable_partition(frames, [](auto& one) { return one.body.empty(); });
  std::ranges::sort(bodies, {}, [](auto& one) { return std::tie(one.head, one.body); });
  return frames;
}

struct Recorder : Receiver {
  Body place_body(JobRank /*from*/, ByteView /*head*/, uint64_t body_bytes) override {
    return place ? place(body_bytes) : body_of(Bytes(body_bytes));
  }
  void on_frame(JobRank from, ByteView head, Body body) override {
    ++frame_count;
    if (handle) return handle(from, head, body);
    frames.push_back({from, {head.begin(), head.end()}, {body.bytes.begin(), body.bytes.end()}});
  }
  void on_stalled(JobRank peer) override { stalls.emplace_back(peer, monotonic_now()); }
  void on_withdrawn(JobRank from, ByteView head) override {
    withdrawn.push_back({from, {head.begin(), head.end()}});
  }
  void on_damaged(JobRank from) override { damages.push_back(from); }
  void on_lost(JobRank peer, const std::string& reason) override {
    losses.push_back({peer, reason, frame_count});
  }
  void on_cut_off(JobRank peer, const std::string& reason, Culprit node) override {
    losses.push_back({peer, reason, frame_count, node});
  }

  struct Loss {
    JobRank peer;
    std::string reason;
    size_t frames_before;
    Culprit culprit = Culprit::kPeer;
  };

  // If set, these replace fresh memory and the record of frames.
  std::function<Body(uint64_t)> place;
  std::function<void(JobRank, ByteView, const Body&)> handle;

  size_t frame_count = 0;
  std::vector<Frame> frames;
  std::vector<std::pair<JobRank, Time>> stalls;
  std::vector<Frame> withdrawn;
  std::vector<JobRank> damages;
  std::vector<Loss> losses;
};

struct Process : Recorder {
  bool on_landed(JobRank from, ByteView head, const Landed& landed) override {
    return keeper && keeper->on_landed(from, head, landed);
  }
  void on_sent_again(Landing landing, ByteView body) override {
    keeper->on_sent_again(landing, body);
  }

  std::unique_ptr<Keeper> keeper;
  Fd wake{::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)};
  std::unique_ptr<Transport> transport;  // Resetting it ends the process.
  bool paused = false;
};

class Rig {
 public:
  Process& add(JobRank rank, uint32_t ip = kLoopback) { return add(rank, ip, key); }
  Process& add(JobRank rank, uint32_t ip, const JobKey& its_key) {
    Process& process = processes_.emplace_back();
    process.transport = open ? open(ip) : open_transport(settings, ip);
    addresses.try_emplace(rank, process.transport->address());
    process.transport->start(
        rank, [this](JobRank peer) { return addresses.at(peer); }, its_key, process.wake.get());
    if (keeps_bodies)
      process.keeper = std::make_unique<Keeper>(*process.transport, process, its_key);
    return process;
  }

  // Polls every running process until `done`. False if that takes longer than `limit`.
  bool run_until(const std::function<bool()>& done, Duration limit = 60s) {
    const Time deadline = monotonic_now() + limit;
    for (bool busy = true; !done(); busy = poll_all(busy ? 0us : 100us)) {
      if (monotonic_now() > deadline) return false;
    }
    return true;
  }
  void run_for(Duration duration) {
    run_until([] { return false; }, duration);
  }

  std::deque<Process>& processes() { return processes_; }

  std::function<std::unique_ptr<Transport>(uint32_t ip)> open;  // If not as the settings say.
  Settings settings;
  JobKey key = random_key();
  std::map<JobRank, TransportAddress> addresses;
  std::function<void(Transport&)> after_each_poll;
  bool keeps_bodies = ::getenv("LC_TEST_KEEP_BODIES") != nullptr;
  bool takes_kept_bodies = true;  // A few after each poll, in any order.

 private:
  bool poll_all(Duration timeout) {
    bool busy = false;
    for (Process& process : processes_) {
      if (!process.transport || process.paused) continue;
      busy |= process.transport->poll(process, std::exchange(timeout, {})).progressed;
      if (process.keeper && takes_kept_bodies) busy |= process.keeper->take_some();
      if (after_each_poll) after_each_poll(*process.transport);
    }
    return busy;
  }

  std::deque<Process> processes_;
};

}  // namespace lc::net
