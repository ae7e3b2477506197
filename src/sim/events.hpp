#pragma once

// The simulated clock. Events run in order of time, and those of one time in the order in which
// they were scheduled, so a run depends on nothing but its inputs.
//
// Each event remembers the one that scheduled it. Whatever waits for several things is set off by
// the last of them, so the chain of causes behind an event is its critical path.

#include <array>
#include <vector>

#include "base/types.hpp"
#include "sim/stage.hpp"

namespace lc::sim {

// A stretch of a critical path. It starts where the one before it ends.
struct Leg {
  Time end;
  Stage stage;
  NodeId node;
};

class Events {
 public:
  Time now() const { return now_; }
  uint64_t count() const { return count_; }

  // Calls `(target->*Method)(argument)` at the end of the last of `legs`, which start now.
  template <auto Method, typename Target, typename... Legs>
  void schedule(Target* target, uint32_t argument, Legs... legs) {
    const Handler handler = [](void* self, uint32_t number) {
      (static_cast<Target*>(self)->*Method)(number);
    };
    Event event{now_, handler, target, argument, cause_};
    (extend(event, legs), ...);
    file(event);
  }

  // Returns false if no event is left.
  bool run_next();

  // The legs that led to the running event, from the one that was under way at `since`.
  std::vector<Leg> critical_path(Time since) const;
  // Frees the legs scheduled so far.
  void forget_causes();

 private:
  using Handler = void (*)(void*, uint32_t);
  using LinkId = uint32_t;  // Counts legs, and may wrap.

  struct Event {
    Time at;
    Handler handler;
    void* target;
    uint32_t argument;
    LinkId cause;
  };
  struct Link {
    Time end;
    LinkId previous;
    NodeId node : 27;
    Stage stage : 5;
  };

  // A hierarchical timing wheel. An event lies on the level of the highest byte in which its time
  // differs from now, in the slot of that byte's value, and sinks as the clock nears it.
  static constexpr size_t kLevels = sizeof(Time);
  static constexpr size_t kSlots = 256;

  void extend(Event& event, Leg leg) {
    links_.push_back(Link{leg.end, event.cause, leg.node, leg.stage});
    event.cause = first_link_ + links_.size() - 1;
    event.at = leg.end;
  }
  void file(const Event& event);
  bool advance();

  Time now_{0};
  std::array<std::vector<Event>, kLevels * kSlots> slots_;
  std::array<uint64_t, kLevels * kSlots / 64> occupied_{};
  size_t due_slot_ = 0;  // Holds the events of this very time...
  size_t due_done_ = 0;  // ...of which so many have run.
  uint64_t count_ = 0;

  std::vector<Link> links_;
  LinkId first_link_ = 1;
  LinkId cause_ = 0;
};

}  // namespace lc::sim
