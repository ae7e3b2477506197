#pragma once

// One player's way of taking messages from their slots. It watches the next trailer of each stream.
// When that is sealed, it moves the stream's cursor, claims the row, and copies and hashes the
// body.
//
// Nothing says when a write is whole, and its bytes may land in any order. So a wrong digest only
// means "not yet": the reader gives the row back, and looks again ever more seldom. If the body
// never becomes right, its sender's patience ends and the row is filled another way (poster.hpp).

#include <functional>

#include "script/cache.hpp"
#include "script/player.hpp"
#include "slots/area.hpp"

namespace lc::slots {

class Reader {
 public:
  // A message whose head has been verified, and that no other reader will find.
  struct Landed {
    script::Head head;
    ByteView body;       // In its slot, where it may change at any time.
    NodeId from = 0;     // Who wrote it.
    uint32_t tries = 0;  // That have found a wrong digest.
  };
  // A player asks for the first kind before it folds, and for the second if it has nothing else.
  enum class Haste : uint8_t { kUrgent, kIdle };
  struct Options {
    NodeId node;
    // Each of the node's usual readers looks after some streams, and takes others when idle.
    uint32_t turn = 0;
    uint32_t turns = 1;
    // How to copy a body of so many bytes.
    std::function<CachePath(uint64_t)> path_for = [](uint64_t) { return CachePath::kThroughCache; };
    // A piece that this node wrote was still wrong when its operation ended.
    std::function<void(NodeId)> on_damage = [](NodeId) {};
  };

  // All must outlive the reader.
  Reader(const Area& area, const Keys& keys, const protocol::Ledger& ledger, Options options)
      : area_(area), keys_(keys), ledger_(ledger), options_(std::move(options)) {}

  // A play that the reader's player joins.
  void join(const script::Play& play, Set set);

  // Two calls, so that a test can pause between them.
  std::optional<Landed> find(Haste haste);
  // Returns whether it has filled its row.
  bool take(const Landed& landed, script::Player& player);

 private:
  // What follows from a script and its call.
  struct Chart {
    std::vector<Stream> streams;
    Checksum tag;
  };
  // A stream, at the first slot that this reader does not know to be claimed.
  struct Watch {
    std::byte* end;
    uint16_t stream;
    uint16_t slot;
  };
  enum class List : uint8_t {
    kOnward,
    kOwnAddends,
    kAddends,
    kOwnResults,
    kResults,
    kOwnSpare,
    kSpare
  };
  struct Watched {
    Seq seq = 0;
    Call call;
    std::shared_ptr<const Chart> chart;
    std::array<std::vector<Watch>, static_cast<size_t>(List::kSpare) + 1> lists;
  };
  struct Unfinished {
    Landed landed;
    uint64_t next_look;
  };

  List list_for(Need need, uint32_t stream) const;
  void drop_ended();
  bool is_damaged(const Landed& landed) const;
  bool has_ended(Seq seq, bool is_pieces) const;
  std::optional<Landed> find_in(Watched& watched, Haste haste);
  std::optional<Landed> find_in(Watched& watched, List list);
  std::optional<Landed> claim_next(const Watched& watched, Watch& watch);
  std::optional<Landed> find_finished();
  void look_later(Landed landed);
  bool take_piece(const Landed& landed, script::Player& player);
  bool take_short(const Landed& landed, script::Player& player);

  const Area& area_;
  const Keys& keys_;
  const protocol::Ledger& ledger_;
  Options options_;
  script::Cache<std::pair<protocol::Operation, script::Topic>, Chart> charts_;
  std::vector<Watched> plays_;  // The oldest first. Those past `count_` only keep their memory.
  size_t count_ = 0;
  std::vector<Unfinished> unfinished_;
  uint64_t looks_ = 0;
};

}  // namespace lc::slots
