#pragma once

// The online autotuner: chooses the piece size and the grid's shape from how long
// the program's own allreduces take.
//
// What a message, a byte and a hop cost decides the best plan, but much of that is spent where a
// node cannot see it: in a card, a tunnel, a neighbour's queue. So a rule of thumb only says where
// to start (starting_shape.hpp), and from there each size of call has a search (plan_search.hpp).
// It measures the one thing that matters, the time from the last arrival at a call to the commit of
// its last operation, which lateness does not disturb.
//
// Every node is given the same samples in the same order, so all make the same choice without extra
// messages.

#include "protocol/plan/plan_search.hpp"
#include "protocol/plan/planner.hpp"

namespace lc::protocol {

class Selector {
 public:
  Selector(const Layout& layout, const Tuning& tuning) : layout_(layout), tuning_(tuning) {}
  Selector(const Selector&) = delete;

  // For every operation. `shapes` were in force for it, and it committed `exposed` after the last
  // arrival at its call. The round trip must be the same on every node.
  void observe(const Operation& operation, const Shapes& shapes, Duration exposed,
               std::optional<Duration> round_trip);
  // What to plan the next call with.
  const Shapes& shapes() const { return shapes_; }

  // How long operations like this one have lately taken. Zero if none has been seen.
  Duration usual_time(const Operation& operation) const;

  struct Trial {
    Plan plan;
    Duration exposed;  // The median.
    size_t samples;
    bool favourite;
    uint64_t piece_bytes;
  };
  // What has been tried for calls of this size, and how it went.
  std::vector<Trial> trials(uint64_t call_bytes) const;
  // Whether no other plan is thought to be better for calls of this size.
  bool settled(uint64_t call_bytes) const;

 private:
  struct SizeClass {
    Call typical;
    PlanSearch search;
    uint32_t unlike_in_a_row = 0;
  };

  void start_from(uint32_t piece_bytes);
  void observe_call(const Call& call, Shape shape, Duration exposed);
  SizeClass new_class(const Call& call, Shape start) const;
  std::vector<Shape> rivals(const Call& call, Shape favourite) const;
  Plan plan_of(const Call& call, Shape shape) const;
  uint64_t bytes_of(const Call& call) const { return call.vector_bytes(layout_.rank_count()); }

  const Layout& layout_;
  Tuning tuning_;
  std::map<size_t, SizeClass> classes_;
  uint32_t starting_piece_bytes_ = 0;
  Shape call_shape_;  // Of the call whose operations are being committed.
  Shapes shapes_{};
};

}  // namespace lc::protocol
