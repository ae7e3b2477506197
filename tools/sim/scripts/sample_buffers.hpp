#pragma once

// The Buffers of one play. They hold samples in place of bodies (data/values.hpp), sum those with
// the library's kernels, and work out what the whole bodies would have cost.

#include "base/pool.hpp"
#include "script/play.hpp"
#include "script/timings.hpp"
#include "sim/scripts/sample_folds.hpp"

namespace lc::sim {

// What lies at the place of an Outcome.
struct Placed {
  protocol::Payload body;  // Null if it is empty.
  script::Timing timing;   // In an agreement.
};
using Places = Pool<Placed>;

// One operation, as the node's ranks see it.
class OpenCall {
 public:
  // A payload of halo blocks has one for each.
  struct HaloSample {
    uint64_t place;
    uint64_t checksum;
  };

  virtual bool all_have_entered() const = 0;
  virtual Time last_entered() const = 0;
  virtual protocol::Arrivals arrivals() const = 0;
  virtual void store_piece(uint32_t piece, const protocol::Payload& result) = 0;
  virtual void store_halo(Rank rank, uint32_t direction, const protocol::Payload& payload,
                          uint64_t offset) = 0;

 protected:
  ~OpenCall() = default;
};

class SampleBuffers final : public script::Buffers {
 public:
  struct Context {
    World& world;
    NodeId node;
    Places& places;
    OpenCall& call;
    SampleFolds* folds;  // Of a long sum.
    // The operation's other plays, which its report waits for.
    const std::vector<const script::Play*>& parts;
  };

  SampleBuffers(const Context& context, const script::Play& play);
  SampleBuffers(const SampleBuffers&) = delete;
  ~SampleBuffers() override;

  bool has_inputs(const script::Row& row) override;
  bool lags() override { return world_.now() < context_.folds->lags_until(); }
  std::optional<script::Outcome> reduce(script::RowId id, const script::Row& row,
                                        std::span<const script::Outcome> addends) override;
  std::optional<uint64_t> place_for(script::RowId id, const script::Row& row,
                                    const script::Content& content) override;
  // A sample travels by its place.
  std::span<std::byte> bytes_of(const script::Outcome& /*outcome*/) override { return {}; }
  void keep(const script::Row& row, const script::Outcome& outcome) override;
  std::optional<ByteView> decide(const script::Row& row, const script::Outcome& outcome) override;

  // Its receiver has taken it.
  void store_parcel(const script::Row& row, const protocol::Payload& parcel) const;

  // These two are of the latest reduction. A fold may only take a presum for its outcome.
  Effort effort() const { return effort_; }
  bool only_forwards() const { return only_forwards_; }

 private:
  uint64_t put(Placed placed) { return owned_.emplace_back(places_.put(std::move(placed))); }
  Made sum(const script::Row& row, std::span<const script::Outcome> addends);
  Made parcel_for(const script::Row& row) const;
  script::Timing time(const script::Row& row, std::span<const script::Outcome> addends);
  void pack_if_late(const script::Row& row, Made& result);

  Context context_;
  World& world_;
  Places& places_;
  protocol::Ledger& ledger_;
  const script::Play& play_;
  std::vector<uint32_t> owned_;  // Places.
  Effort effort_;
  bool only_forwards_ = false;
};

}  // namespace lc::sim
