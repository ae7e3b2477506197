#pragma once

// A reliable, connectionless endpoint on the rig's wire. Transfers to one peer complete there in
// the order in which they were started, as on one queue pair. A sender's completion comes one
// latency after the receiver's, as an acknowledgement would. Keys are not checked, and nothing
// fails: faults are tested on real providers.

#include <rdma/fi_eq.h>

#include <bitset>
#include <deque>
#include <optional>
#include <queue>
#include <random>
#include <span>

#include "rig/card.hpp"

namespace lc::rig {

struct Request {
  Transfer::Kind kind;
  EndpointId peer;
  Parts local;
  MappedFile local_file;  // Of the first part.
  Parts remote;           // Not for a send.
  std::optional<uint64_t> data;
  void* context = nullptr;
  bool completes = true;  // Whether the caller wants a completion.
};

class Endpoint {
 public:
  using Completion = fi_cq_data_entry;

  EndpointId id() const { return id_; }
  // False means: try again later.
  bool start(const Request& request);
  void post_receive(std::span<std::byte> buffer, void* context) {
    receives_.push_back({buffer, context});
  }
  // Returns how many it has filled in.
  size_t poll(std::span<Completion> completions);

 private:
  struct Receive {
    std::span<std::byte> buffer;
    void* context;
  };
  struct Departure {
    Time due;
    const std::atomic<uint64_t>* counter;  // Of the peer's inbox. It must also have passed...
    uint64_t number;                       // ...this.
    Completion completion;
  };
  using Arrival = std::pair<Time, uint64_t>;  // When it is due, and its number in the inbox.

  Time book(const Request& request, uint64_t bytes);
  size_t poll_gathered(Time now, std::span<Completion> completions);
  size_t poll_due(Time now, std::span<Completion> completions);
  size_t poll_arrivals(Time now, std::span<Completion> completions);
  std::optional<Completion> deliver(const Transfer& transfer);
  size_t poll_departures(Time now, std::span<Completion> completions);

  Wire& wire_ = Wire::of_job();
  EndpointId id_ = wire_.open_inbox();
  Inbox& inbox_ = wire_.inbox(id_);
  Card card_{inbox_};

  uint64_t seen_ = 0;
  uint64_t forgotten_ = 0;
  std::priority_queue<Arrival, std::vector<Arrival>, std::greater<>> arrivals_;
  std::bitset<Inbox::kTransfers> delivered_;
  std::deque<Receive> receives_;
  std::vector<Departure> departures_;
  std::vector<Time> last_due_;  // By peer.
  uint64_t polls_ = 0;
  Time gathered_until_{0};
  bool showing_ = false;
  std::minstd_rand random_;
};

}  // namespace lc::rig
