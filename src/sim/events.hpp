#pragma once

// The simulated clock. A run depends on nothing but its inputs.
//
// An event belongs to one node or to the fabric. Nodes affect only the fabric, and it affects them
// no sooner than one *window* later. So within a window each node runs all its events in one go,
// which keeps its state in the cache, and the fabric runs last. `now` is the time of the running
// event: it never goes back for any one node or for the fabric, but it does between them.
//
// Each event remembers the one that scheduled it. Whatever waits for several things is set off by
// the last of them, so the chain of causes behind an event is its critical path.

#include "base/types.hpp"
#include "sim/stage.hpp"
#include "sim/wheel.hpp"

namespace lc::sim {

// A stretch of a critical path. It starts where the one before it ends.
struct Leg {
  Time end;
  Stage stage;
  NodeId node;
};

class Events {
 public:
  static constexpr NodeId kFabric = UINT32_MAX;
  using Cause = uint32_t;  // Counts legs, and may wrap.

  Events(uint32_t nodes, Duration window);

  Time now() const { return now_; }
  Duration window() const { return window_; }
  uint64_t count() const { return count_; }

  // Calls `(target->*Method)(argument)` at the end of the last of `legs`, which start now.
  template <auto Method, typename Target, typename... Legs>
  void schedule(NodeId home, Target* target, uint32_t argument, Legs... legs) {
    const Handler handler = [](void* self, uint32_t number) {
      (static_cast<Target*>(self)->*Method)(number);
    };
    Event event{now_, handler, target, argument, cause_, home};
    (extend(event, legs), ...);
    file(event);
  }

  // Returns false if no event is left.
  bool run_window();

  // Of the running event.
  NodeId running() const { return running_; }
  Cause cause() const { return cause_; }
  // From the leg that was under way at `since`.
  std::vector<Leg> critical_path(Cause cause, Time since) const;
  // Frees the legs scheduled so far.
  void forget_causes();

 private:
  using Handler = void (*)(void*, uint32_t);
  static constexpr uint32_t kNone = UINT32_MAX;

  struct Event {
    Time at;
    Handler handler;
    void* target;
    uint32_t argument;
    Cause cause;
    NodeId home;
    uint32_t previous = kNone;  // In the window's batch, of the same home.
  };
  struct Link {
    Time end;
    Cause previous;
    NodeId node : 24;
    Stage stage;
  };

  void extend(Event& event, Leg leg) {
    if (leg.end == event.at) return;
    links_.push_back(Link{leg.end, event.cause, leg.node, leg.stage});
    event.cause = first_link_ + links_.size() - 1;
    event.at = leg.end;
  }
  void file(const Event& event);
  void run_nodes();
  void run_node(NodeId node);
  void run(const Event& event);

  Duration window_;
  Time now_{0};
  Time window_end_{0};
  uint64_t count_ = 0;
  Wheel<Event> node_events_;
  Wheel<Event> fabric_events_{1};

  std::vector<Event> batch_;             // The nodes' in this window.
  std::vector<Event> instant_;           // The fabric's in this nanosecond.
  std::vector<uint32_t> last_in_batch_;  // By node.
  std::vector<NodeId> nodes_in_batch_;
  NodeId running_ = kFabric;
  std::vector<Event> agenda_;  // The running node's in this window, the next one last.

  std::vector<Link> links_;
  Cause first_link_ = 1;
  Cause cause_ = 0;
};

}  // namespace lc::sim
