#pragma once

// The shared memory through which a node's ranks take part in recovery together. Any of them may be
// paused at any instruction, so each writes only to its own slot. A slot is a double-buffered
// seqlock: the writer fills the hidden page, then publishes it by raising the version. A reader
// copies the published page, and starts again only if the version changed meanwhile. All-zero bytes
// are a valid new board.

#include <array>
#include <atomic>
#include <bit>
#include <optional>

#include "protocol/recovery/recovery_state.hpp"

namespace lc::protocol::recovery {

class RecoveryBoard {
 public:
  static size_t bytes_for(uint32_t local_ranks, uint32_t rank_count);

  // `self` and every `index` count the node's ranks from zero.
  RecoveryBoard(std::span<std::byte> memory, uint32_t local_ranks, uint32_t rank_count,
                uint32_t self);

  // A *pulse* is a heartbeat in shared memory: the time at which the rank last ran, or a proxy saw
  // it runnable.
  void beat(uint32_t index, Time real_now) {
    slot(index).pulse.store(real_now, std::memory_order_relaxed);
  }
  void beat_for_self(Time real_now) {
    beat(self_, real_now);
    slot(self_).joined.store(true, std::memory_order_relaxed);
  }
  Time pulse(uint32_t index) const { return slot(index).pulse.load(std::memory_order_relaxed); }

  // The rank takes no part in any shrink from here on. See withdrawals.hpp.
  void mark_withdrawn(uint32_t index, bool withdrawn = true) { slot(index).withdrawn = withdrawn; }
  bool has_withdrawn(uint32_t index) const { return slot(index).withdrawn; }

  // A proxy gives a pulse to any rank that is runnable, also if it does not.
  bool takes_part(uint32_t index) const { return slot(index).joined && !has_withdrawn(index); }

  // What every rank has to say, and so says without a post: that it takes part in the recovery, and
  // that it has answered the roll call.
  void mark_awake() { slot(self_).awake = true; }
  bool is_awake(uint32_t index) const { return slot(index).awake; }
  void mark_answered() { slot(self_).answered = true; }
  bool has_answered(uint32_t index) const { return slot(index).answered; }

  // Posts and reads are sequentially consistent: of two ranks that each post and then read the
  // other's slot, at least one sees the other's post.
  void post(ByteView bytes);
  // Zero until the first post.
  uint64_t version(uint32_t index) const { return slot(index).version.load(); }
  // Returns the version that it copied.
  uint64_t read(uint32_t index, Bytes& bytes) const;

  // The node's representative keeps raising this number. If two ranks both think that they hold the
  // lease, they only waste datagrams.
  uint64_t lease() const { return header().lease.load(); }
  bool renew_lease(uint64_t seen) { return header().lease.compare_exchange_strong(seen, seen + 1); }

  // Counts what the node's ranks have learned from other nodes, and their steps in the ballot.
  uint64_t news() const { return header().news.load(); }
  void note_news() { ++header().news; }

  // What has lately come over the node's link. See IngressMonitor.
  struct Link {
    std::atomic<Time> data_at;
    std::atomic<Time> sent_at;  // Of the newest heartbeat from any partner.
    std::atomic<Duration> lag;  // The least that a rank's partners' heartbeats were on their way.
    std::atomic<Duration> for_verdict;    // As a rank with partners has found it. Zero until then.
    std::atomic<Time> partners_heard_at;  // The first rank has heard each of its own since then.
    std::atomic<Time> long_queue_until;   // See LongQueues.
    std::atomic<Duration> long_round_trip;
  };
  Link& link() const { return header().link; }

  // When the trouble began. See Deadline.
  struct Onset {
    std::atomic<Duration> real;
    std::atomic<Duration> apparent;
  };
  Onset& onset() const { return header().onset; }
  Onset& likely_onset() const { return header().likely_onset; }

  // What the node's inquiries have come to. See Quarantine.
  struct Inquiries {
    std::atomic<Time> all_clear_at;  // No rank of another node had given up by then.
    std::atomic<Time> busy_until;    // Some rank is asking, so the others need not.
  };
  Inquiries& inquiries() const { return header().inquiries; }

  // The node's part in a Lockstep. Times are real.
  struct Steps {
    struct Neighbour {
      std::atomic<uint64_t> steps;
      std::atomic<Time> sent_at;
      std::atomic<uint32_t> contact;  // Counts through that node's ranks.
      std::atomic<uint32_t> unanswered;
      std::atomic<bool> needs_news;
    };
    std::atomic<uint64_t> taken;
    std::atomic<uint64_t> goal;
    std::array<Neighbour, size_t{2} * std::bit_width(kMaxRanks / 2)> neighbours;
  };
  Steps& steps() const { return *reinterpret_cast<Steps*>(page(local_ranks_, 0).data()); }

  // The latest operation known to have outlasted the deadline. See StoppedPeers. A note that loses
  // a race is repeated by whoever is still waiting.
  Seq overdue() const { return header().overdue.load(); }
  void note_overdue(Seq seq) {
    if (seq > overdue()) header().overdue.store(seq);
  }

 private:
  struct alignas(kCacheLineBytes) Header {
    std::atomic<uint64_t> lease;
    std::atomic<uint64_t> news;
    std::atomic<Seq> overdue;
    Link link;
    Onset onset;
    Onset likely_onset;
    Inquiries inquiries;
  };
  struct alignas(kCacheLineBytes) Slot {
    std::atomic<Time> pulse;
    std::atomic<uint64_t> version;
    std::atomic<bool> joined;
    std::atomic<bool> withdrawn;
    std::atomic<bool> awake;
    std::atomic<bool> answered;
  };
  // Its length in bytes, then its contents. Pages, and then the Steps, lie behind all the slots,
  // where a run without faults never touches them.
  using Page = std::span<std::atomic<uint64_t>>;

  Header& header() const { return *reinterpret_cast<Header*>(memory_); }
  Slot& slot(uint32_t index) const { return reinterpret_cast<Slot*>(&header() + 1)[index]; }
  Page page(uint32_t index, uint64_t version) const;

  std::byte* memory_;
  uint32_t local_ranks_;
  uint32_t page_words_;
  uint32_t self_;
};

// Raises both to the later one. A store that loses a race is made up for in the next round.
inline void share(Time& own, std::atomic<Time>& shared) {
  const Time theirs = shared.load(std::memory_order_relaxed);
  if (own > theirs) shared.store(own, std::memory_order_relaxed);
  own = std::max(own, theirs);
}

}  // namespace lc::protocol::recovery
