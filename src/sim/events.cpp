#include "sim/events.hpp"

#include <utility>

namespace lc::sim {
namespace {

// So many that a thread which has drawn the busiest nodes can be relieved of the rest of its share.
constexpr uint32_t kPartitionsPerThread = 4;
// A Cause has eight bits for it.
constexpr uint32_t kMostPartitions = 255;
// Fewer are over before other threads could join in.
constexpr uint64_t kEventsWorthSharing = 64;

uint32_t partitions_for(uint32_t threads) {
  return threads <= 1 ? 1 : std::min(kMostPartitions, (threads - 1) * kPartitionsPerThread);
}

}  // namespace

Events::Events(uint32_t nodes, Duration lookahead, uint32_t threads)
    : lookahead_(lookahead),
      window_(lookahead / 2),
      partition_nodes_(ceil_div(nodes, partitions_for(threads))),
      last_in_batch_(nodes, kNone) {
  LC_CHECK(window_ > Duration::zero());
  partitions_.push_back(std::make_unique<Partition>(0, Duration(1)));
  for (NodeId first = 0; first < nodes; first += partition_nodes_)
    partitions_.push_back(std::make_unique<Partition>(partitions_.size(), window_));
  if (threads <= 1) return;
  pool_.emplace(std::min(threads, partition_count()), partition_count(),
                [this](uint32_t number) { run_partition(number); });
}

Events::~Events() {
  const auto discard = [](const Event& event) { event.handler(nullptr, event.argument); };
  for (const auto& some : partitions_) {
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

void Events::route(Partition& from, const Event& event) {
  LC_CHECK(event.at >= from.now);
  const auto post = [&](Mail& mail) {
    mail.events.push_back(event);
    mail.earliest = std::min(mail.earliest, event.at);
  };
  if (event.home != from.home) {
    if (event.home == kFabric) return post(from.to_fabric);
    LC_CHECK(from.home == kFabric && event.at >= window_end_);
    return post(partition_of(event.home).from_fabric);
  }
  if (event.home == kFabric || event.at >= window_end_) return from.queue.push(event);
  const auto later = [&](const Event& other) { return other.at > event.at; };
  from.agenda.insert(std::ranges::partition_point(from.agenda, later), event);
}

// ---- Rounds ----

// A queue's bound may be too low, by an amount that depends on the partitions. So that nothing else
// does, the empty rounds that follow from that are not seen outside.
bool Events::run_window() {
  const uint64_t before = count();
  do {
    const uint64_t window = next_window();
    if (window == kNoWindow) return false;
    run_round(window);
    events_in_round_ = count() - before;
  } while (events_in_round_ == 0);
  return true;
}

uint64_t Events::next_window() const {
  Time for_fabric(std::min<uint64_t>(partitions_.front()->queue.bound(), kNever.count()));
  Time for_nodes = kNever;
  uint64_t window = kNoWindow;
  for (const auto& partition : std::span(partitions_).subspan(1)) {
    for_fabric = std::min(for_fabric, partition->to_fabric.earliest);
    for_nodes = std::min(for_nodes, partition->from_fabric.earliest);
    window = std::min(window, partition->next_key);
  }
  if (for_fabric != kNever) window = std::min<uint64_t>(window, for_fabric / window_ + 1);
  if (for_nodes != kNever) window = std::min<uint64_t>(window, for_nodes / window_);
  return window;
}

void Events::run_round(uint64_t window) {
  window_end_ = static_cast<int64_t>(window + 1) * window_;
  due_.assign(1, 0);
  for (const auto& partition : std::span(partitions_).subspan(1)) {
    if (!partition->to_fabric.events.empty())
      std::swap(partition->to_fabric, partition->for_fabric);
    const bool has_mail = !partition->from_fabric.events.empty();
    if (has_mail) std::swap(partition->from_fabric, partition->for_nodes);
    if (has_mail || partition->next_key <= window) due_.push_back(partition->number);
  }
  const bool worth_sharing = events_in_round_ >= kEventsWorthSharing || due_.size() > 8;
  if (pool_ && worth_sharing) {
    pool_->run(due_);
  } else {
    for (const uint32_t number : due_) run_partition(number);
  }
  partitions_.front()->now = window_end_;
  partitions_.front()->cause = 0;
}

void Events::run_partition(uint32_t number) {
  Partition& partition = *partitions_[number];
  const std::unique_ptr<Partition, void (*)(Partition*)> scope(
      running_ = &partition, [](Partition*) { running_ = nullptr; });
  const auto take_in = [&](Mail& mail) {
    if (mail.events.empty()) return;
    for (const Event& event : mail.events) partition.queue.push(event);
    mail.events.clear();
    mail.earliest = kNever;
  };
  if (number == 0) {
    for (const auto& nodes : std::span(partitions_).subspan(1)) take_in(nodes->for_fabric);
    return run_fabric(partition);
  }
  take_in(partition.for_nodes);
  if (partition.queue.take(window_end_ / window_, partition.batch)) run_nodes(partition);
  partition.next_key = partition.queue.bound();
}

void Events::run_fabric(Partition& fabric) {
  while (fabric.queue.take((window_end_ - window_).count(), fabric.batch)) {
    for (const Event& event : fabric.batch) run(fabric, event);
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
  for (const NodeId node : partition.nodes_in_batch) run_node(partition, node);
}

void Events::run_node(Partition& partition, NodeId node) {
  const std::vector<Event>& batch = partition.batch;
  std::vector<Event>& agenda = partition.agenda;
  partition.home = node;
  for (uint32_t index = std::exchange(last_in_batch_[node], kNone); index != kNone;
       index = batch[index].previous) {
    const auto not_earlier = [&](const Event& other) { return other.at >= batch[index].at; };
    agenda.insert(std::ranges::partition_point(agenda, not_earlier), batch[index]);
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
