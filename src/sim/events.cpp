#include "sim/events.hpp"

#include <utility>

namespace lc::sim {

Events::Events(uint32_t nodes, Duration window)
    : window_(window), node_events_(window.count()), last_in_batch_(nodes, kNone) {}

void Events::file(const Event& event) {
  LC_CHECK(event.at >= now_);
  if (event.home == kFabric) return fabric_events_.push(event);
  if (event.at >= window_end_) return node_events_.push(event);
  LC_CHECK(event.home == running_);
  const auto later = [&](const Event& other) { return other.at > event.at; };
  agenda_.insert(std::ranges::partition_point(agenda_, later), event);
}

bool Events::run_window() {
  const uint64_t fabric_bound = fabric_events_.bound();
  if (std::min(fabric_bound, node_events_.bound()) == UINT64_MAX) return false;
  const uint64_t number = std::min(fabric_bound / window_.count(), node_events_.bound());
  window_end_ = (number + 1) * window_;

  if (node_events_.take(number + 1, batch_)) run_nodes();
  while (fabric_events_.take(window_end_.count(), instant_)) {
    for (const Event& event : instant_) run(event);
  }
  now_ = window_end_;
  return true;
}

void Events::run_nodes() {
  nodes_in_batch_.clear();
  for (uint32_t index = 0; index < batch_.size(); ++index) {
    Event& event = batch_[index];
    event.previous = std::exchange(last_in_batch_[event.home], index);
    if (event.previous == kNone) nodes_in_batch_.push_back(event.home);
  }
  for (const NodeId node : nodes_in_batch_) run_node(node);
  running_ = kFabric;
}

void Events::run_node(NodeId node) {
  running_ = node;
  for (uint32_t index = std::exchange(last_in_batch_[node], kNone); index != kNone;
       index = batch_[index].previous) {
    const auto not_earlier = [&](const Event& other) { return other.at >= batch_[index].at; };
    agenda_.insert(std::ranges::partition_point(agenda_, not_earlier), batch_[index]);
  }
  while (!agenda_.empty()) {
    const Event event = agenda_.back();
    agenda_.pop_back();
    run(event);
  }
}

void Events::run(const Event& event) {
  now_ = event.at;
  cause_ = event.cause;
  ++count_;
  event.handler(event.target, event.argument);
}

std::vector<Leg> Events::critical_path(Cause cause, Time since) const {
  std::vector<Leg> path;
  while (cause - first_link_ < links_.size()) {
    const Link& link = links_[cause - first_link_];
    if (link.end <= since) break;
    if (path.empty() || path.back().stage != link.stage || path.back().node != link.node) {
      path.push_back({link.end, link.stage, link.node});
    }
    cause = link.previous;
  }
  std::ranges::reverse(path);
  return path;
}

void Events::forget_causes() {
  first_link_ += links_.size();
  links_.clear();
}

}  // namespace lc::sim
