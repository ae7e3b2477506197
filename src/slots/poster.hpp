#pragma once

// The *poster* makes all of a node's writes for one communicator, from the players' orders. It
// reads no message, and need not have entered the operation. The most urgent write goes first,
// peers take turns, and only a *window* of writes is under way.
//
// Nothing acknowledges a write but the commit. So there is one rule for all that can go wrong with
// it: if its operation has not committed when the poster's *patience* ends, the message also goes
// the reliable way. It does so at once if it has no slot or no link, or its link has failed.

#include <functional>

#include "base/fifo.hpp"
#include "script/cache.hpp"
#include "slots/area.hpp"
#include "slots/trailer.hpp"

namespace lc::slots {

// One message for one node.
struct Parcel {
  script::Head head;
  uint64_t place;
  script::Send send;
};

// A method may tell the poster of failures, and must call nothing else of it.
class Wire {
 public:
  enum class Status : uint8_t { kPosted, kLater, kNoLink };

  virtual ~Wire() = default;
  // Of the body and the trailer, so that they end at `end` in the receiver's sets. Once posted, it
  // is owed a Poster::on_written.
  virtual Status write(const Parcel& parcel, const Trailer& trailer, uint64_t end) = 0;
  virtual void send_reliably(const Parcel& parcel) = 0;
};

struct Window {
  // One write to each peer fills a link only if there are many peers.
  static Window for_nodes(uint32_t nodes) { return {std::clamp(16 / nodes, 1U, 8U)}; }

  uint32_t writes_per_peer = 1;
  uint64_t bytes = 256 * kKiB;  // No write begins once so many are under way.
};

class Poster {
 public:
  struct Options {
    NodeId node;
    uint32_t node_count;
    Window window;
    Duration patience;
    // Another node's script of pieces.
    std::function<script::Script(NodeId, const protocol::Operation&)> script_of;
  };

  // All must outlive the poster.
  Poster(const Area& area, const Keys& keys, const protocol::Ledger& ledger, Wire& wire,
         Options options);

  // Returns whether anything happened.
  bool take_turn(Time now);
  // The card has finished with a write, whose body had so many bytes.
  void on_written(NodeId to, uint32_t bytes);
  // Writes to that node may have been lost.
  void on_failed(NodeId to);
  // Whether it needs turns, even if no order comes.
  bool is_busy() const;

 private:
  // The streams that this node fills at one peer, in one operation.
  struct Filling {
    Seq seq = 0;
    std::vector<Stream> streams;  // Each is cut down to the slots that are left.
  };
  struct Peer {
    NodeId node;
    std::array<Fifo<Parcel>, protocol::kUrgencies> queues;
    std::array<Filling, kSets> fillings;
    script::Cache<protocol::Operation, std::vector<Stream>> streams;
    uint32_t writes = 0;          // Under way.
    uint64_t window_bytes = 0;    // Of those, unless they are overdue.
    Time waiting_since = kNever;  // For the card to take or finish a write.
    Time avoided_until{};
    bool has_failed = false;
  };
  struct Written {
    Parcel parcel;
    Time when;
  };

  Peer& peer(NodeId node);
  bool collect_orders();
  void enqueue(const Parcel& parcel);
  bool post();
  bool post_one(Peer& to, const Parcel& parcel);
  Stream* stream_for(Peer& to, const script::Head& head);
  void check_peers();
  bool repeat_overdue();

  const Area& area_;
  const Keys& keys_;
  const protocol::Ledger& ledger_;
  Wire& wire_;
  Options options_;

  Time now_{};
  Seq committed_ = 0;
  std::vector<std::unique_ptr<Peer>> peers_;  // By node, once they are needed.
  std::vector<Peer*> known_;
  std::vector<Parcel> early_;                            // Their set may still be in use.
  std::array<Fifo<Peer*>, protocol::kUrgencies> turns_;  // Those with such a parcel.
  Fifo<Written> written_;
  uint64_t window_bytes_ = 0;
  bool may_post_ = false;  // Something has changed that could let a write go.
  Time next_check_{};
};

}  // namespace lc::slots
