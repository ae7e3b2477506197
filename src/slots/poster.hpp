#pragma once

// The *poster* makes all of a node's writes for one communicator, from the players' orders. It
// reads no message, and need not have entered the operation. The most urgent write goes first,
// peers take turns, and only a *window* of pieces is under way.
//
// Nothing acknowledges a write but a commit. So there is one rule for all that can go wrong with
// it: if that has not come when the poster's *patience* ends, the message also goes the reliable
// way. It does so at once if it has no slot or no link, or its link has failed.
//
// An agreement's messages may leave after their own commit, so only the commit a window later shows
// that they have arrived. Their patience runs only while nothing commits.

#include <functional>

#include "base/fifo.hpp"
#include "base/flat_map.hpp"
#include "script/cache.hpp"
#include "slots/area.hpp"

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
  // Of the body and the trailer, so that they end at `end` in the receiver's sets. An agreement's
  // body goes through Keys::veil. Once posted, it is owed a Poster::on_written.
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
    // Another node's.
    std::function<script::Script(NodeId, const protocol::Operation&, script::Topic)> script_of;
    // A script of pieces takes a millisecond to build, and a node that steps out would need
    // hundreds. So, given this, the poster asks the peer where that stage's stream lies, and has no
    // slots there until `learn_stream`.
    std::function<void(NodeId, const protocol::Operation&, uint8_t stage)> ask_for_stream;
  };

  // All must outlive the poster.
  Poster(const Area& area, const Keys& keys, const protocol::Ledger& ledger, Wire& wire,
         Options options);

  // Returns whether anything happened.
  bool take_turn(Time now);
  // The card has finished with a write, which had so many bytes of a piece.
  void on_written(NodeId to, uint32_t bytes);
  // That node's answer, about a script of pieces. It may come from within the question.
  void learn_stream(NodeId to, CommId comm, const protocol::Operation& operation,
                    const Stream& stream);
  // Writes to that node may have been lost.
  void on_failed(NodeId to);

  // Whether it has something to write.
  bool has_work() const;
  // Whether it needs a turn now and then, even if no order comes.
  bool is_busy() const;

 private:
  struct Letter {
    Gist gist;
    uint64_t place;
    script::Send send;
  };
  struct Written {
    Letter letter;
    Time when;
  };
  // A stream that this node fills at a peer.
  struct Lane {
    uint32_t offset = 0;
    uint32_t slot_bytes = 0;
    uint32_t slots = 0;
    // Of the latest operation in each long set. An agreement's streams have one slot.
    std::array<uint32_t, kLongSets> filled{};
    std::array<Seq, kLongSets> seqs{};
  };
  // What follows from a call, and grows as peers are met.
  struct Chart {
    Checksum tag;
    mutable FlatMap<Lane> lanes;  // By peer and stage.
  };
  struct Open {
    Seq seq = 0;
    Call call;
    std::shared_ptr<const Chart> chart;
  };
  struct Peer {
    NodeId node;
    uint8_t queued = 0;           // A bit for each urgency whose queue has a letter.
    uint8_t in_turns = 0;         // Likewise, for each of `turns_` that has this peer.
    uint32_t writes = 0;          // Under way.
    uint64_t window_bytes = 0;    // Of those, unless they are overdue.
    Time waiting_since = kNever;  // For the card to take or finish a write.
    Time avoided_until{};
    bool has_failed = false;
    std::array<Fifo<Letter>, protocol::kUrgencies> queues;
  };
  enum class Fate : uint8_t { kGone, kNoRoom, kRefused };

  static uint32_t key_of(NodeId to, uint8_t stage) { return to << 8 | stage; }
  static void add_lane(const Chart& chart, NodeId to, const Stream& stream);

  Peer& peer(NodeId node);
  std::shared_ptr<const Chart> chart_of(CommId comm, const protocol::Operation& operation,
                                        script::Topic topic);
  Open& open_of(const Gist& gist) {
    return opens_[gist.is_agreement()][gist.seq % script::kAgreementsKept];
  }
  bool has_arrived(const Gist& gist);
  Parcel parcel_of(const Letter& letter);

  bool collect_orders();
  void follow_commits();
  void enqueue(const Letter& letter);
  void offer(Peer& to);
  bool post();
  Fate post_one(Peer& to, const Letter& letter);
  Lane& lane_for(const Open& open, NodeId to, script::Label label);
  void check_peers();
  bool repeat(Fifo<Written>& written, Time written_by);

  const Area& area_;
  const Keys& keys_;
  const protocol::Ledger& ledger_;
  Wire& wire_;
  Options options_;

  Time now_{};
  Seq committed_ = 0;
  Time committed_at_{};
  uint64_t window_bytes_ = 0;
  bool may_post_ = false;  // Something has changed that could let a write go.
  Time next_check_{};
  std::vector<std::unique_ptr<Peer>> peers_;  // By node, once they are needed.
  std::vector<Peer*> known_;
  std::vector<Peer*> refused_;                           // The card wants to be asked again.
  std::vector<Letter> early_;                            // Their set may still be in use.
  std::array<Fifo<Peer*>, protocol::kUrgencies> turns_;  // Those that may have room for such a one.
  std::array<Fifo<Written>, 2> written_;                 // Pieces, and then agreements.
  std::array<std::array<Open, script::kAgreementsKept>, 2> opens_;  // Likewise.
  script::Cache<std::pair<protocol::Operation, script::Topic>, Chart> charts_;
};

}  // namespace lc::slots
