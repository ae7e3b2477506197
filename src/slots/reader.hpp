#pragma once

// One player's way of taking messages from their slots. It watches the next trailer of each stream.
// When that is sealed, it moves the stream's cursor, claims the row, and copies and hashes the
// body.
//
// Nothing says when a write is whole, and its bytes may land in any order. So a wrong digest only
// means "not yet": the reader gives the row back, and looks again ever more seldom. If the body
// never becomes right, its sender's patience ends and the row is filled another way (poster.hpp).

#include "script/cache.hpp"
#include "script/player.hpp"
#include "slots/area.hpp"
#include "slots/trailer.hpp"

namespace lc::slots {

class Reader {
 public:
  // A message whose head has been verified, and that no other reader will find.
  struct Landed {
    script::Head head;
    ByteView body;       // In its slot, where it may change at any time.
    uint32_t tries = 0;  // That have found a wrong digest.
  };

  // All must outlive the reader.
  Reader(const Area& area, const Keys& keys, NodeId node, const protocol::Ledger& ledger)
      : area_(area), keys_(keys), node_(node), ledger_(ledger) {}

  // A play of pieces, which the reader's player has joined.
  void join(const script::Play& play);

  // Two calls, so that the simulator can let time pass between them, and a test can pause there.
  std::optional<Landed> find();
  // Returns whether it has filled its row.
  bool take(const Landed& landed, script::Player& player);

 private:
  using Streams = std::vector<Stream>;
  struct Watched {
    script::Play play;
    std::shared_ptr<const Streams> streams;
  };
  struct Unfinished {
    Landed landed;
    uint64_t next_look;
  };

  std::optional<Landed> find_in(const Watched& watched);
  std::optional<Landed> verify(const script::Play& play, const Stream& stream,
                               const std::byte* end) const;
  std::optional<Landed> find_finished();
  void look_later(Landed landed);

  const Area& area_;
  const Keys& keys_;
  NodeId node_;
  const protocol::Ledger& ledger_;
  script::Cache<protocol::Operation, Streams> streams_;
  std::vector<Watched> plays_;  // The oldest first.
  std::vector<Unfinished> unfinished_;
  uint64_t looks_ = 0;
};

}  // namespace lc::slots
