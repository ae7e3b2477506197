#include "protocol/recovery/overlay.hpp"

namespace lc::protocol::recovery {

namespace {

std::vector<NodeId> tidy(std::vector<NodeId> links, NodeId self) {
  std::erase(links, self);
  std::ranges::sort(links);
  links.erase(std::unique(links.begin(), links.end()), links.end());
  return links;
}

}  // namespace

NodeId Overlay::node_at(uint32_t seat) const {
  const uint32_t place = seat % bench_seats();
  return uint64_t{seat - place} * node_count_ / seat_count_ + place;
}

Seats Overlay::seat_of(NodeId node) const {
  const uint32_t bench = ((uint64_t{node} + 1) * (seat_count_ / bench_seats()) - 1) / node_count_;
  const uint32_t first = bench * bench_seats();
  const uint32_t place = node - node_at(first);
  return place < bench_seats() ? Seats{1} << (first + place) : 0;
}

bool Overlay::is_majority(Seats seats) const {
  return 2 * static_cast<uint32_t>(std::popcount(seats)) + (seats & 1) > seat_count_;
}

std::vector<NodeId> Overlay::heartbeat_links(NodeId node, uint32_t ring) const {
  std::vector<NodeId> links;
  add_both_ways(node, longest_exponent() * ring / (kHeartbeatRings - 1), links);
  return tidy(std::move(links), node);
}

std::vector<NodeId> Overlay::links(NodeId node) const {
  std::vector<NodeId> links;
  for (int exponent = 0; exponent <= longest_exponent(); ++exponent) {
    add_both_ways(node, exponent, links);
  }
  if (seat_of(node) != 0) {
    for (uint32_t seat = 0; seat < seat_count_; ++seat) links.push_back(node_at(seat));
  }
  return tidy(std::move(links), node);
}

std::vector<NodeId> Overlay::relays(NodeId node, NodeId peer) const {
  const std::vector<NodeId> own = tidy(links(node), peer);
  std::vector<NodeId> shared;
  std::ranges::set_intersection(own, links(peer), std::back_inserter(shared));
  return shared.empty() ? own : shared;
}

bool Overlay::on_line(NodeId a, NodeId b, NodeId seam) const {
  const auto precedes = [&](NodeId x, NodeId y) { return x != seam && (x + 1) % node_count_ == y; };
  return precedes(a, b) || precedes(b, a);
}

// Of the greatest power of two that reaches at most half way round.
int Overlay::longest_exponent() const { return std::bit_width(node_count_ / 4); }

void Overlay::add_both_ways(NodeId node, int exponent, std::vector<NodeId>& links) const {
  const uint32_t distance = 1U << exponent;
  links.push_back((node + distance) % node_count_);
  links.push_back((node + node_count_ - distance) % node_count_);
}

NodeId find_seam(std::span<const uint32_t> job_nodes, uint32_t job_node_count) {
  const auto gap_after = [&](NodeId node) {
    const uint32_t next = job_nodes[(node + 1) % job_nodes.size()];
    const uint32_t ahead = (next + job_node_count - job_nodes[node]) % job_node_count;
    return std::min(ahead, job_node_count - ahead);  // A split may have turned the ring round.
  };
  NodeId seam = 0;
  for (NodeId node = 1; node < job_nodes.size(); ++node) {
    if (gap_after(node) > gap_after(seam)) seam = node;
  }
  return seam;
}

}  // namespace lc::protocol::recovery
