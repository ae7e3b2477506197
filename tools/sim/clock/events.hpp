#pragma once

// The simulated clock. A run depends on nothing but its inputs, whatever the number of threads.
//
// An event belongs to one node or to the fabric. Nodes affect only the fabric, at once, and it
// affects them no sooner than the *lookahead* later. So time is cut into *windows* of that length,
// in which each node runs all its events in one go, which keeps its state in the cache. `now` is
// the time of the running event: it never goes back for any one node or for the fabric, but it does
// between them.
//
// With threads, a window is two *rounds*, and the fabric stays half a window behind the nodes.
// Nothing that either schedules for the other can then be due in the same round, so all run at
// once.
//
// Consecutive nodes share a queue, and are then a *partition*. The fabric is one too. Events for
// another partition are *mail*, which is handed over between rounds. Of simultaneous events, mail
// comes first, in the order of the nodes and then of scheduling, wherever rounds or partitions end.
//
// Each event remembers the one that scheduled it. Whatever waits for several things is set off by
// the last of them, so the chain of causes behind an event is its critical path.

#include <memory>
#include <optional>

#include "base/types.hpp"
#include "sim/clock/chunked_list.hpp"
#include "sim/clock/stage.hpp"
#include "sim/clock/thread_pool.hpp"
#include "sim/clock/timing_wheel.hpp"

namespace lc::sim {

// A stretch of a critical path. It starts where the one before it ends.
struct Leg {
  Time end;
  Stage stage;
  NodeId node;
};

class Events {
 public:
  static constexpr NodeId kFabric = INT32_MAX;
  // A leg's number within its partition, which may wrap, and above that the partition's.
  using Cause = uint64_t;

  Events(uint32_t nodes, Duration lookahead, uint32_t threads = 1);
  Events(const Events&) = delete;
  ~Events();

  Time now() const { return current().now; }
  Duration lookahead() const { return lookahead_; }
  uint64_t count() const;

  // Calls `(target->*Method)(argument)` at the end of the last of `legs`, which start now.
  template <auto Method, typename Target, typename... Legs>
  void schedule(NodeId home, Target* target, uint32_t argument, Legs... legs) {
    const Handler handler = [](void* self, Argument given) {
      if (self) (static_cast<Target*>(self)->*Method)(given);
    };
    file({.handler = handler, .target = target, .argument = argument, .home = home}, legs...);
  }
  // The same, for an object that the event owns meanwhile.
  template <auto Method, typename Target, typename Item, typename... Legs>
  void schedule(NodeId home, Target* target, std::unique_ptr<Item> item, Legs... legs) {
    const Handler handler = [](void* self, Argument given) {
      std::unique_ptr<Item> owned(
          reinterpret_cast<Item*>(given));  // NOLINT(performance-no-int-to-ptr)
      if (self) (static_cast<Target*>(self)->*Method)(std::move(owned));
    };
    file({.handler = handler,
          .target = target,
          .argument = reinterpret_cast<Argument>(item.release()),
          .home = home},
         legs...);
  }

  // A node has left the cache by its next turn. So the prefetcher is called for it with each stage
  // in order, the last just before its turn and the others one turn earlier each. A stage can thus
  // follow the pointers that the one before has fetched.
  static constexpr uint32_t kPrefetchStages = 3;
  using Prefetcher = std::function<void(NodeId node, uint32_t stage)>;
  void set_prefetcher(Prefetcher prefetcher) { prefetcher_ = std::move(prefetcher); }

  // Returns false if no event is left.
  bool run_window();

  // These three are of the running event. Events of one partition never run at the same time.
  NodeId running() const { return current().home; }
  uint32_t partition() const { return current().number; }
  Cause cause() const { return current().cause; }
  uint32_t partition_count() const { return partitions_.size(); }

  // These two are for between windows. The first is from the leg that was under way at `since`, and
  // the second frees the legs scheduled so far.
  std::vector<Leg> critical_path(Cause cause, Time since) const;
  void forget_causes();

 private:
  // A number, or the address of an object.
  using Argument = uintptr_t;
  // Without a target, it only frees the argument.
  using Handler = void (*)(void* target, Argument);
  static constexpr uint32_t kNone = UINT32_MAX;

  struct Event {
    Time at;
    Handler handler;
    void* target;
    Argument argument;
    Cause cause;
    NodeId home : 31;
    bool is_mail : 1;
    uint32_t previous = kNone;  // In the window's batch, of the same home.
  };
  struct Link {
    uint64_t end_ns : 56;
    Stage stage : 8;
    Cause previous : 40;
    NodeId node : 24;
  };
  // Events on their way between the fabric and one partition of nodes.
  struct alignas(kCacheLineBytes) Mail {
    std::vector<Event> events;
    Time earliest = kNever;
  };
  struct alignas(kCacheLineBytes) Partition {
    Partition(uint32_t own_number, Duration unit) : number(own_number), queue(unit.count()) {}
    void prefetch_results() const;
    void prefetch_mail() const;

    Time now{0};
    Cause cause = 0;
    NodeId home = kFabric;
    uint32_t number;
    uint64_t count = 0;
    Time next_due = kNever;    // The queue's bound.
    std::vector<Event> taken;  // From the queue.
    std::vector<Event> batch;
    std::vector<NodeId> nodes_in_batch;
    std::vector<Event> agenda;  // The running node's in this window, the next one last.
    ChunkedList<Link> links;
    uint32_t first_link = 1;
    // Each way, one is written in this round, and the other was in the last.
    Mail to_fabric;
    Mail for_fabric;
    Mail from_fabric;
    Mail for_nodes;
    TimingWheel<Event> queue;
  };

  // Between rounds, that is the fabric's.
  Partition& current() const { return running_ ? *running_ : *partitions_.front(); }
  Partition& partition_of(NodeId node) { return *partitions_[1 + node / partition_nodes_]; }

  template <typename... Legs>
  void file(Event event, Legs... legs) {
    Partition& from = current();
    event.at = from.now;
    event.cause = from.cause;
    (extend(from, event, legs), ...);
    route(from, event);
  }
  static void extend(Partition& from, Event& event, Leg leg) {
    if (leg.end == event.at) return;
    const uint32_t number = from.first_link + from.links.size();
    from.links.push_back(
        {static_cast<uint64_t>(leg.end.count()), leg.stage, event.cause, leg.node});
    event.cause = Cause{from.number} << 32 | number;
    event.at = leg.end;
  }
  void route(Partition& from, Event event);

  Time next_window() const;
  void run_round(Time fabric_end, Time nodes_end);
  void run_partition(uint32_t number);
  void run_fabric(Partition& fabric);
  void run_nodes(Partition& partition);
  void prefetch_node(const Partition& partition, NodeId node, uint32_t stage) const;
  void run_node(Partition& partition, NodeId node);
  static void run(Partition& partition, const Event& event);
  static void prefetch_argument(const Event& event);

  // NOLINTNEXTLINE(readability-identifier-naming): it is a member, of which each thread has its
  // own.
  [[gnu::tls_model("initial-exec")]] static inline thread_local Partition* running_ = nullptr;

  Duration lookahead_;
  Duration half_window_;
  uint32_t partition_nodes_;
  Time fabric_end_{0};  // Of this round.
  Time nodes_end_{0};
  std::vector<std::unique_ptr<Partition>> partitions_;  // The fabric's first.
  std::vector<uint32_t> last_in_batch_;                 // By node.
  std::vector<uint32_t> due_;                           // The partitions in this round.
  uint64_t events_in_window_ = 0;                       // The latest.
  Prefetcher prefetcher_;
  std::optional<ThreadPool> pool_;
};

}  // namespace lc::sim
