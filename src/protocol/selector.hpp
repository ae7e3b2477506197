#pragma once

// Chooses the piece size and the grid's shape from how long the program's own allreduces take.
//
// What a message, a byte and a hop cost decides the best plan, but much of that is spent where a
// node cannot see it: in a card, a tunnel, a neighbour's queue. So the selector measures the one
// thing that matters, the time from the last arrival to the commit, which lateness does not
// disturb.
//
// For each size of vector it has a *favourite* shape. Its *rivals* are one step away in piece size
// or in row length, and take turns with it. A rival that is probably better becomes the favourite
// at once, with new rivals: the old favourite is one of them, so a mistake is soon undone. A rival
// is *out* only while it is surely no better, or still level after several samples. What counts as
// probable and sure follows from the noise between samples of one shape. With no rival left the
// search rests, until the favourite's time moves so far that the old samples say nothing.
//
// Every node is given the same samples in the same order, so all choose alike without a word.

#include <map>

#include "protocol/planner.hpp"

namespace lc::protocol {

class Selector {
 public:
  Selector(const Layout& layout, const Tuning& tuning) : layout_(layout), tuning_(tuning) {}

  // `operation` was planned with `shape`, and took `exposed` after the last arrival.
  // `round_trip`, the same on every node, only decides where a search begins.
  void observe(const Operation& operation, Shape shape, Duration exposed, Duration round_trip = {});
  // What to plan with next.
  const Shapes& shapes() const { return shapes_; }

  // How long vectors of this size have lately taken. Zero if none has been seen.
  Duration usual_time(uint64_t bytes) const;

  struct Trial {
    Plan plan;
    Duration exposed;  // The median.
    size_t samples;
    bool favourite;
    uint64_t piece_bytes;
  };
  // What has been tried for vectors of this size, and how it went.
  std::vector<Trial> trials(uint64_t bytes) const;
  // Whether the search for vectors of this size is at rest.
  bool settled(uint64_t bytes) const;

 private:
  // The latest few values of something.
  class Recent {
   public:
    void add(int64_t value);
    size_t size() const { return values_.size(); }
    int64_t last() const { return values_.back(); }
    int64_t median() const;
    // Disturbances only ever add time, so the better samples say most about a shape.
    int64_t mean_of_lower_half() const;

   private:
    std::vector<int64_t> sorted() const;

    std::vector<int64_t> values_;
  };

  struct Entrant {
    Recent times_ns;
    uint64_t chosen_at = 0;  // The latest turn.
  };

  enum class Standing : uint8_t { kOpen, kBetter, kOut };

  struct Search {
    Operation typical;
    uint32_t unlike_in_a_row = 0;
    Shape favourite;
    std::map<Shape, Entrant> entrants;
    Recent noise_permille;                // Between one sample of a shape and the next.
    std::vector<Shape> awaited;           // Chosen, but not timed yet.
    std::optional<int64_t> rested_at_ns;  // The favourite's time when the search came to rest.
    uint32_t rested_for = 0;
    uint64_t turn = 0;
    Duration usual{0};

    int64_t noise() const;
  };

  static bool is_typical(Search& search, const Operation& operation);
  static void add_sample(Search& search, Shape shape, Duration exposed);
  static void notice_change(Search& search);
  static Standing standing(Search& search, Shape rival);
  Shape next_to_try(Search& search) const;
  std::vector<Shape> rivals(const Search& search) const;
  Plan plan_of(const Search& search, Shape shape) const;

  const Layout& layout_;
  Tuning tuning_;
  std::map<size_t, Search> searches_;  // By size class.
  Shapes shapes_{};
};

}  // namespace lc::protocol
