#pragma once

// Keeps the queue in front of a congested receiver short, without asking it.
//
// Nodes go round their receivers in different orders (PieceOrder), so on an even network few
// payloads reach one at once. A receiver that is slow, or that has other people's traffic, still
// gathers a queue from all of them. Each sender notices that by its own payloads' delay, and leaves
// a gap between them that grows with it. This is Swift's rule for a window of less than one packet.
// Where the card reports acknowledgements, such a receiver also has only one payload in flight.
// Without news a gap closes by degrees, so a receiver that has gone costs nothing.

#include <algorithm>
#include <vector>

#include "protocol/flow/outbox.hpp"

namespace lc::protocol {

// For one receiver.
class Spacing {
 public:
  // When its next payload may go.
  Time next() const { return last_sent_ + (awaits_acknowledgement() ? longest_gap_ : gap_); }

  // A *round* is the time of a payload for each node of the row, which is about what passes between
  // two for this receiver.
  void handle_sent(Time now, Duration round, bool will_be_acknowledged) {
    gap_ = now - last_sent_ > 3 * gap_ ? Duration::zero() : gap_ - gap_ / 8;
    last_sent_ = now;
    longest_gap_ = kMostRounds * round;
    is_acknowledged_ = will_be_acknowledged;
    unacknowledged_ += will_be_acknowledged;
  }
  void handle_acknowledged() { unacknowledged_ -= unacknowledged_ > 0; }
  // `excess` is by how much a payload's delay has stood out, if it has.
  void handle_delay(Duration excess) {
    // Without acknowledgements to wait for, a sudden end would let all that was held out at once.
    const Duration least = is_acknowledged_ ? Duration::zero() : gap_ / 2;
    gap_ = std::max(least, std::min(kGain * excess, longest_gap_));
  }
  // Payloads sent before this time are usually acknowledged by now. One that is not is the first
  // sign of a queue, a round sooner than its delay will be.
  void check_overdue(Time usually_acknowledged) {
    if (unacknowledged_ > 0 && last_sent_ < usually_acknowledged)
      gap_ = std::max(gap_, Duration(1));
  }

 private:
  // With more, the senders together leave the receiver's link idle.
  static constexpr int kGain = 4;
  // The queue may be other people's, and yielding further would only starve the job.
  static constexpr int kMostRounds = 4;

  bool awaits_acknowledgement() const { return unacknowledged_ > 0 && gap_ > Duration::zero(); }

  Time last_sent_{0};
  Duration gap_{0};
  Duration longest_gap_{0};
  uint32_t unacknowledged_ = 0;
  bool is_acknowledged_ = false;
};

// The payloads that wait for a gap to end. Others pass them, so a receiver delays only its own.
class HeldPayloads {
 public:
  bool empty() const { return count_ == 0; }
  // When the first of them may go.
  Time due() const { return due_; }
  bool has(JobRank to) const { return index_of(to) < count_; }

  void push(Envelope&& envelope, Time due);
  // The most urgent one for the receiver that is due first, which must then be given a new time.
  Envelope pop();
  // Does nothing if none waits for that receiver.
  void set_due(JobRank to, Time due);
  void cancel(CommId comm);

 private:
  struct Receiver {
    JobRank rank;
    Time due;
    Fifo<Envelope> payloads;  // The most urgent first.
  };

  size_t index_of(JobRank rank) const {
    return std::ranges::find(receivers_.data(), receivers_.data() + count_, rank, &Receiver::rank) -
           receivers_.data();
  }
  void remove_if_served(size_t index);
  void update_due();

  // Seldom more than a few. Those from `count_` on have no payloads, and keep their memory.
  std::vector<Receiver> receivers_;
  size_t count_ = 0;
  size_t first_due_ = 0;
  Time due_ = kNever;
};

}  // namespace lc::protocol
