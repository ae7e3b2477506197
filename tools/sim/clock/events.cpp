#include "sim/clock/events.hpp"

#include <utility>

#include "base/cache.hpp"

namespace lc::sim {
namespace {

// So many that a thread which has drawn the busiest nodes can be relieved of the rest of its share.
// With more, the fabric, which exchanges mail with each, becomes the limit.
constexpr uint32_t kPartitionsPerThread = 4;
// A Cause has eight bits for it.
constexpr uint32_t kMostPartitions = 255;
// Fewer are over before other threads could join in.
constexpr uint64_t kEventsWorthSharing = 128;
constexpr size_t kPartitionsWorthSharing = 8;
// So much of a partition's mail is fetched before it is written.
constexpr size_t kEventsAhead = 4;

uint32_t partitions_for(uint32_t threads) {
  return threads <= 1 ? 1 : std::min(kMostPartitions, (threads - 1) * kPartitionsPerThread);
}

}  // namespace

Events::Events(uint32_t nodes, Duration lookahead, uint32_t threads)
    : lookahead_(lookahead),
      half_window_(lookahead / 2),
      partition_nodes_(ceil_div(nodes, partitions_for(threads))),
      last_in_batch_(nodes, kNone) {
  LC_CHECK(half_window_ > Duration::zero());
  partitions_.push_back(std::make_unique<Partition>(0, Duration(1)));
  for (NodeId first = 0; first < nodes; first += partition_nodes_)
    partitions_.push_back(std::make_unique<Partition>(partitions_.size(), half_window_));
  if (threads <= 1) return;
  pool_.emplace(std::min(threads, partition_count()), partition_count(),
                [this](uint32_t number) { run_partition(number); });
}

Events::~Events() {
  const auto discard = [](const Event& event) {
    if (event.handler) event.handler(nullptr, event.argument);
  };
  for (const auto& some : partitions_) {
    std::ranges::for_each(some->batch, discard);  // What an exception has left of it.
    for (Mail* mail : {&some->to_fabric, &some->for_fabric, &some->from_fabric, &some->for_nodes})
      std::ranges::for_each(mail->events, discard);
    std::ranges::for_each(some->agenda, discard);
    while (some->queue.take(UINT64_MAX, some->batch)) std::ranges::for_each(some->batch, discard);
  }
}

uint64_t Events::count() const {
  uint64_t total = 0;
  for (const auto& partition : partitions_) total += partition->count;
  return total;
}

void Events::route(Partition& from, Event event) {
  LC_CHECK(event.at >= from.now);
  const auto post = [&](Mail& mail) {
    // Another core has read these lines last.
    if (const size_t ahead = mail.events.size() + kEventsAhead; ahead < mail.events.capacity())
      prefetch_for_writing(mail.events.data() + ahead, 1);
    event.is_mail = true;
    mail.events.push_back(event);
    mail.earliest = std::min(mail.earliest, event.at);
  };
  if (event.home != from.home) {
    const bool to_fabric = event.home == kFabric;
    LC_CHECK(to_fabric ? event.at == from.now : from.home == kFabric && event.at >= nodes_end_);
    return post(to_fabric ? from.to_fabric : partition_of(event.home).from_fabric);
  }
  if (event.home == kFabric || event.at >= nodes_end_) return from.queue.push(event);
  const auto later = [&](const Event& other) { return other.at > event.at; };
  from.agenda.insert(std::ranges::partition_point(from.agenda, later), event);
}

// ---- Windows and rounds ----

// A queue's bound may be too low, by an amount that depends on the partitions. So that nothing else
// does, the empty windows that follow from that are not seen outside.
bool Events::run_window() {
  const uint64_t before = count();
  do {
    const Time start = next_window();
    if (start == kNever) return false;
    const Time middle = start + half_window_;
    const Time end = middle + half_window_;
    if (pool_) {
      run_round(start, middle);
      run_round(middle, end);
    } else {
      run_round(start, start);
      run_round(start, end);
      run_round(middle, end);
    }
    events_in_window_ = count() - before;
  } while (events_in_window_ == 0);
  return true;
}

Time Events::next_window() const {
  Time for_fabric(std::min<uint64_t>(partitions_.front()->queue.bound(), kNever.count()));
  Time next = kNever;
  for (const auto& partition : std::span(partitions_).subspan(1)) {
    for_fabric = std::min(for_fabric, partition->to_fabric.earliest);
    next = std::min({next, partition->from_fabric.earliest, partition->next_due});
  }
  if (for_fabric != kNever) next = std::min(next, for_fabric + half_window_);
  return next == kNever ? kNever : next - next % (2 * half_window_);
}

void Events::run_round(Time fabric_end, Time nodes_end) {
  fabric_end_ = fabric_end;
  nodes_end_ = nodes_end;
  due_.assign(1, 0);
  for (const auto& partition : std::span(partitions_).subspan(1)) {
    if (!partition->to_fabric.events.empty())
      std::swap(partition->to_fabric, partition->for_fabric);
    const bool has_mail = !partition->from_fabric.events.empty();
    if (has_mail) std::swap(partition->from_fabric, partition->for_nodes);
    if (has_mail || partition->next_due < nodes_end) due_.push_back(partition->number);
  }
  if (pool_ &&
      (events_in_window_ >= kEventsWorthSharing || due_.size() > kPartitionsWorthSharing)) {
    pool_->run(due_);
    for (const uint32_t number : due_) partitions_[number]->prefetch_results();
  } else {
    for (const uint32_t number : due_) run_partition(number);
  }
  partitions_.front()->now = nodes_end;
  partitions_.front()->cause = 0;
}

void Events::run_partition(uint32_t number) {
  Partition& partition = *partitions_[number];
  const std::unique_ptr<Partition, void (*)(Partition*)> scope(
      running_ = &partition, [](Partition*) { running_ = nullptr; });
  const auto take_in = [&](Mail& mail) {
    if (mail.events.empty()) return;
    for (const Event& event : mail.events) {
      partition.queue.push(event);
      if (number == 0) prefetch_argument(event);
    }
    mail.events.clear();
    mail.earliest = kNever;
  };
  if (number == 0) {
    for (const auto& nodes : std::span(partitions_).subspan(1)) nodes->prefetch_mail();
    for (const auto& nodes : std::span(partitions_).subspan(1)) take_in(nodes->for_fabric);
    return run_fabric(partition);
  }
  take_in(partition.for_nodes);
  partition.batch.clear();
  while (partition.queue.take(nodes_end_ / half_window_, partition.taken))
    partition.batch.insert(partition.batch.end(), partition.taken.begin(), partition.taken.end());
  run_nodes(partition);
  const uint64_t bound = partition.queue.bound();
  partition.next_due = bound == UINT64_MAX ? kNever : static_cast<int64_t>(bound) * half_window_;
}

// All that the fabric's thread reads of a partition between rounds.
void Events::Partition::prefetch_results() const {
  prefetch(this, kCacheLineBytes);
  for (const Mail* mail : {&to_fabric, &for_fabric, &from_fabric, &for_nodes})
    prefetch_for_writing(mail, sizeof(Mail));
}

// What the fabric is about to read, and the first lines that it will write.
void Events::Partition::prefetch_mail() const {
  prefetch(for_fabric.events.data(), for_fabric.events.size() * sizeof(Event));
  prefetch_for_writing(from_fabric.events.data(),
                       std::min(kEventsAhead, from_fabric.events.capacity()) * sizeof(Event));
}

// An object has seldom stayed in this core's cache.
void Events::prefetch_argument(const Event& event) {
  if (event.argument <= UINT32_MAX) return;
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  prefetch_for_writing(reinterpret_cast<const void*>(event.argument), 2 * kCacheLineBytes);
}

void Events::run_fabric(Partition& fabric) {
  while (fabric.queue.take(fabric_end_.count(), fabric.taken)) {
    for (const bool mail : {true, false}) {
      for (const Event& event : fabric.taken) {
        if (event.is_mail == mail) run(fabric, event);
      }
    }
  }
}

void Events::run_nodes(Partition& partition) {
  partition.nodes_in_batch.clear();
  for (uint32_t index = 0; index < partition.batch.size(); ++index) {
    Event& event = partition.batch[index];
    event.previous = std::exchange(last_in_batch_[event.home], index);
    if (event.previous == kNone) partition.nodes_in_batch.push_back(event.home);
  }
  std::ranges::sort(partition.nodes_in_batch);
  const std::vector<NodeId>& nodes = partition.nodes_in_batch;
  for (size_t turn = 0; turn < nodes.size() + kPrefetchStages - 1; ++turn) {
    for (uint32_t stage = 0; stage < kPrefetchStages; ++stage) {
      if (turn - stage < nodes.size()) prefetch_node(partition, nodes[turn - stage], stage);
    }
    if (turn >= kPrefetchStages - 1) run_node(partition, nodes[turn - (kPrefetchStages - 1)]);
  }
}

void Events::prefetch_node(const Partition& partition, NodeId node, uint32_t stage) const {
  if (prefetcher_) prefetcher_(node, stage);
  if (stage != 1) return;
  for (uint32_t index = last_in_batch_[node]; index != kNone;
       index = partition.batch[index].previous)
    prefetch_argument(partition.batch[index]);
}

void Events::run_node(Partition& partition, NodeId node) {
  std::vector<Event>& batch = partition.batch;
  std::vector<Event>& agenda = partition.agenda;
  partition.home = node;
  for (uint32_t index = std::exchange(last_in_batch_[node], kNone); index != kNone;
       index = batch[index].previous) {
    const auto order = [](const Event& event) { return std::pair(event.at, !event.is_mail); };
    const auto not_earlier = [&](const Event& other) {
      return order(other) >= order(batch[index]);
    };
    agenda.insert(std::ranges::partition_point(agenda, not_earlier), batch[index]);
    batch[index].handler = nullptr;
  }
  while (!agenda.empty()) {
    const Event event = agenda.back();
    agenda.pop_back();
    run(partition, event);
  }
}

void Events::run(Partition& partition, const Event& event) {
  partition.now = event.at;
  partition.cause = event.cause;
  ++partition.count;
  event.handler(event.target, event.argument);
}

// ---- Causes ----

std::vector<Leg> Events::critical_path(Cause cause, Time since) const {
  std::vector<Leg> path;
  while (true) {
    const Partition& partition = *partitions_[cause >> 32];
    const uint32_t index = static_cast<uint32_t>(cause) - partition.first_link;
    if (index >= partition.links.size() || Time(partition.links[index].end_ns) <= since) break;
    const Link& link = partition.links[index];
    if (path.empty() || path.back().stage != link.stage || path.back().node != link.node) {
      path.push_back({Time(link.end_ns), link.stage, link.node});
    }
    cause = link.previous;
  }
  std::ranges::reverse(path);
  return path;
}

void Events::forget_causes() {
  for (const auto& partition : partitions_) {
    partition->first_link += partition->links.size();
    partition->links.clear();
  }
}

}  // namespace lc::sim
