#pragma once

// The Buffers of one play. They hold samples in place of bodies (data/values.hpp), sum those with
// the library's kernels, and work out what the whole bodies would have cost.

#include "base/pool.hpp"
#include "script/play.hpp"
#include "sim/world.hpp"

namespace lc::sim {

// A node's bodies, by the place in their Outcome.
using Places = Pool<protocol::Payload>;

// One operation, as the node's ranks see it.
class OpenCall {
 public:
  // Whether every rank's input of the piece is where the others can read it.
  virtual bool has_inputs(uint32_t piece) const = 0;
  virtual void store_piece(uint32_t piece, const protocol::Payload& result) = 0;

 protected:
  ~OpenCall() = default;
};

class SampleBuffers final : public script::Buffers {
 public:
  // `pieces` is the other play of the operation, if this is the agreement on a long one.
  SampleBuffers(World& world, NodeId node, Places& places, OpenCall& call, const script::Play& play,
                const script::Play* pieces);
  SampleBuffers(const SampleBuffers&) = delete;
  ~SampleBuffers() override;

  bool has_inputs(const script::Row& row) override;
  std::optional<script::Outcome> reduce(script::RowId id, const script::Row& row,
                                        std::span<const script::Outcome> addends) override;
  std::optional<uint64_t> place_for(script::RowId id, const script::Row& row,
                                    const script::Content& content) override;
  // A sample travels by its place.
  std::span<std::byte> bytes_of(const script::Outcome& /*outcome*/) override { return {}; }
  void keep(const script::Row& row, const script::Outcome& outcome) override;
  std::optional<ByteView> decide(const script::Row& row, const script::Outcome& outcome) override;

  // Of the reductions since the last call.
  Effort take_effort() { return std::exchange(effort_, {}); }

 private:
  uint64_t put(protocol::Payload body) { return owned_.emplace_back(places_.put(std::move(body))); }

  World& world_;
  NodeId node_;
  Places& places_;
  OpenCall& call_;
  const script::Play& play_;
  const script::Play* pieces_;
  std::vector<uint32_t> owned_;  // Places.
  Effort effort_;
};

}  // namespace lc::sim
