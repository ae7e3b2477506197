#pragma once

// Frames between the processes of a job. A frame is a small *head*, which is copied, and an
// optional *body*, which is sent from and received into the caller's memory.

#include <functional>
#include <memory>
#include <optional>

#include "base/checksum.hpp"
#include "base/counted.hpp"
#include "base/culprit.hpp"
#include "base/settings.hpp"
#include "net/deferred_io.hpp"
#include "net/endpoint.hpp"
#include "net/landed.hpp"
#include "net/rails.hpp"
#include "net/release_token.hpp"

namespace lc::net {

// Each reliable lane delivers its frames to one peer once, and never waits for another lane. Those
// without a body come in order.
enum class Lane : uint8_t {
  kControl,  // Reliable.
  kBulk,     // Reliable.
  // As kBulk. A socket serves one core at a time, so several cores need more to share one peer.
  kBulk2,
  kBulk3,
  kBulk4,
  kExpress,  // Heads only. May be lost, and costs no connection; dropped if too large for a packet.
  // Heads only. As kControl, but they may come twice and in any order, which can be quicker.
  kQuick,
};

inline constexpr std::array kBulkLanes{Lane::kBulk, Lane::kBulk2, Lane::kBulk3, Lane::kBulk4};

// Room for the widest exact sum of a result that rides on the commit.
inline constexpr size_t kMaxHeadBytes = 256 * kKiB;

// Mapped memory that keeps its pages, so that a card need register them only once.
struct Home {
  std::weak_ptr<const void> mapping;  // Expires before the memory is unmapped.
  int file = -1;                      // Of which it is a mapping, if any.
};

// Memory that stays valid until `owner` is dropped. A sender's is kept until the peer has
// acknowledged it, and may be read again until then.
struct Body {
  std::span<std::byte> bytes;
  Owner owner;
  // If set, a place that lasts as long as the bytes, where the transport keeps their checksum. What
  // goes to many peers, or is passed on as it came, is then read only once for it.
  std::optional<Checksum>* checksum = nullptr;
  // Dropped as soon as a sender's bytes have been handed to the network for the first time.
  ReleaseToken until_written;
  const Home* home = nullptr;  // Lasts as long as `owner`.
  // Unless zero, where the bytes lie in their home's file. A socket then need not copy them.
  uint64_t file_offset = 0;
};

// Memory for slots. Its `owner` is dropped only once the card has closed.
struct Slab {
  std::span<std::byte> bytes;
  std::shared_ptr<const void> owner;
};
// Always asked for the same size, which is a multiple of 64 KiB. Throws if it has no more.
using SlabSource = std::function<Slab(size_t bytes)>;

// Called only from within Transport::poll. May call Transport::send. An exception passes through
// the poll, and costs the connection to that peer.
class Receiver {
 public:
  virtual ~Receiver() = default;
  // A hint that a frame from there may follow, once it has been verified. It may be no rank at all.
  virtual void prefetch(JobRank /*from*/) const {}
  // Where the `body_bytes` (not 0) of the frame that starts with `head` should land. If the
  // result is too small, or empty, the frame is skipped: on_frame is not called for it. The head
  // has been verified. The body has not until on_frame, so the place must hold nothing that is in
  // use. If the connection ends first, this may be asked again for the same frame.
  virtual Body place_body(JobRank from, ByteView head, uint64_t body_bytes) = 0;
  // The body is in that place.
  virtual void on_frame(JobRank from, ByteView head, Body body) = 0;
  // Returns whether it keeps the body (landed.hpp). The head has been verified, and is valid only
  // during the call. It is asked only about what a card has written. Whoever keeps a first stretch
  // keeps the rest, whatever it returns then.
  virtual bool on_landed(JobRank /*from*/, ByteView /*head*/, const Landed& /*landed*/) {
    return false;
  }
  // The body's end, verified: at least all that has not been found sound. It is valid only during
  // the call. Never while anything of that landing waits to be settled. If it is empty,
  // on_withdrawn follows.
  virtual void on_sent_again(Landing /*landing*/, ByteView /*body*/) {}
  // Bytes for `peer` (or an attempt to connect) have had no answer for 200 ms. Repeats every 100 ms
  // while that lasts. Congestion can cause this, so it calls for a probe and not for a verdict.
  virtual void on_stalled(JobRank peer) = 0;
  // In place of on_frame, if the sender had changed the body before it had arrived intact.
  virtual void on_withdrawn(JobRank /*from*/, ByteView /*head*/) {}
  // The network has dropped packets for `peer`, which have been sent again. Must not send.
  virtual void on_packets_lost(JobRank /*peer*/) {}
  // A frame was damaged on its way, and has been sent again.
  virtual void on_damaged(JobRank /*from*/) {}
  // The peer is out of reach, and frames may be lost. All that did arrive was delivered first.
  // This is final: whatever is sent to `peer` later is dropped, and reported here again.
  virtual void on_lost(JobRank peer, const std::string& reason) = 0;
  // In place of that, if the peer may still be running: so it, or one of the two nodes, is cut
  // off. That need not be final. Whatever is sent later is delivered as usual, or reported again.
  // Earlier frames may then arrive after all, or be withdrawn.
  virtual void on_cut_off(JobRank peer, const std::string& reason, Culprit /*node*/) {
    on_lost(peer, reason);
  }
};

// Used by one thread at a time. Connects to a peer when first asked to send to it.
class Transport {
 public:
  using Directory = std::function<TransportAddress(JobRank)>;

  virtual ~Transport() = default;
  virtual TransportAddress address() const = 0;
  // Until the first poll nobody takes calls, so strangers can fill the kernel's queue of them, and
  // it then answers no more. This makes room. Any thread may run it, also after the transport's
  // end.
  virtual std::function<void()> doorkeeper() const {
    return [] {};
  }
  // Must precede every call below. `wake_fd` ends a poll when it is readable; the caller drains it.
  virtual void start(JobRank self, Directory directory, const JobKey& key, int wake_fd) = 0;

  // May only queue. The next poll writes, so that frames for one peer share a system call. Throws
  // if the frame cannot be sent: see check_frame.
  virtual void send(JobRank to, Lane lane, ByteView head, Body body) = 0;
  // A hint that the next frame will go there. Most peers get only a few in a step, and find cold
  // caches.
  virtual void prefetch_path(JobRank /*to*/, bool /*with_body*/) const {}
  // Writes what it can at once, and reads nothing.
  virtual void flush() = 0;
  // Bytes given to send that have not been handed to the network yet.
  virtual uint64_t backlog_bytes() const = 0;
  // Bytes that wait for this machine's link, here or in the kernel: what a frame sent now would
  // queue behind. As far as can be told, those that wait for their peer instead are left out.
  virtual uint64_t departing_bytes() { return backlog_bytes(); }

  struct Activity {
    bool progressed = false;  // Bytes moved.
    bool received = false;    // Some came in, if only a part of a frame.
    bool woken = false;       // `wake_fd` is readable.
    bool unread = false;      // Something has arrived that a deferred read has yet to deliver.
  };
  // Writes and reads what it can, first waiting up to `timeout` if there is nothing to do. It may
  // return sooner. Throws if the process has run out of descriptors.
  virtual Activity poll(Receiver& receiver, Duration timeout) = 0;
  // The paths to these peers that are in trouble get their whole time again. A receiver may call
  // it.
  virtual void forgive(const std::function<bool(JobRank)>& /*is_forgiven*/) {}
  // Whether a stall towards that peer may be the path's fault. Otherwise the peer is just busy.
  virtual bool may_be_cut(JobRank /*peer*/) const { return true; }
  // So that data can go round a dead link, through a third node.
  struct Nodes {
    std::span<const uint32_t> node_of;  // By process.
    // The processes that still work with that peer. Others may be frozen, though connected.
    std::function<std::span<const JobRank>(JobRank peer)> members_with;
  };
  virtual void know_nodes(const Nodes& /*nodes*/) {}
  // A cut is to be reported this much sooner, because its verdicts will take that much longer.
  virtual void leave_time_for_verdicts(Duration /*time*/) {}
  // Has the peers acknowledge at once what was sent so far, so that its bodies are soon dropped.
  virtual void request_acknowledgements() {}
  // Whether all that was sent has reached its peer, so that closing would lose nothing.
  virtual bool drained() = 0;

  // A peer may send so many bytes of bodies before this process gets to read any.
  virtual void expect_bursts(uint32_t /*bytes*/) {}

  // These four are for a transport whose peers write into its memory.
  virtual uint32_t slots_granted() const { return 0; }
  // So many processes of this node have such a transport, and share its limits on locked memory.
  virtual void share_limits(uint32_t /*processes*/) {}
  // A hint that a body will soon go to a peer that seldom gets one.
  virtual void expect_body(JobRank /*to*/) {}
  // Off for trying the fabric itself: what that fails to deliver is then not sent over TCP instead.
  virtual void allow_detours(bool /*on*/) {}

  // Slots lie in private memory, unless this comes before the first send and poll.
  virtual void take_slabs_from(const SlabSource& /*source*/) {}
  // These two are for bodies that the receiver keeps. They may be called within a poll, even by an
  // on_landed that will return true. They call no receiver, and the next poll does what follows.
  // Once for each on_landed, with the digest of just those bytes. Gives up their slot.
  virtual Verdict settle(Landing /*landing*/, Checksum /*of_copy*/) noexcept {
    return Verdict::kDamaged;
  }
  // The frame is not wanted. At any time until the landing has ended, even while a slot is read.
  virtual void discard(Landing /*landing*/) noexcept {}
  // Whether so many bodies are kept that senders may soon have to wait.
  virtual bool is_short_of_slots() const { return false; }

  // While this is on, poll and flush leave long reads and writes on the bulk lanes to `claim_io`.
  virtual void defer_io(bool /*on*/) {}
  // The next of those, if any. The caller must run it, and other threads may use the transport
  // meanwhile. A later poll acts on the outcome, and none waits until it has.
  virtual DeferredIo* claim_io() { return nullptr; }
};

// Throws if the frame is for `self`, has too large a head, or has a body on a lane for heads. What
// a rank sends follows from what it has received, so this is an error and not a broken invariant.
void check_frame(JobRank self, JobRank to, Lane lane, ByteView head, const Body& body);

namespace fabric {
class Card;
}
// Another endpoint of the provider that the settings name, which must be one of libfabric's.
std::unique_ptr<fabric::Card> open_card(const Settings& settings, const Rails& rails);

// Listens on each rail, at a port that the settings allow.
std::unique_ptr<Transport> open_transport(const Settings& settings, const Rails& rails);

}  // namespace lc::net
