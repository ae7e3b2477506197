#pragma once

// Which rank of a node reads a datagram of the agreement. One reader would take the reports in a
// row, so different senders address different ranks: the first, and then from the last downwards,
// since the ranks after the first send the votes.
//
// That is only a sender's guess that those ranks wait, as it does itself. If one does not, its
// thread reads for it. Frames always go to the first rank.

#include "protocol/core/layout.hpp"
#include "script/play.hpp"

namespace lc::runtime {

inline uint32_t reader_count(const protocol::Layout& layout, NodeId node) {
  constexpr uint32_t kMostReaders = 8;
  return std::min<uint32_t>(
      {kMostReaders, static_cast<uint32_t>(layout.ranks_on(node).size()), layout.node_count() - 1});
}

inline bool is_reader(const protocol::Layout& layout, Rank rank) {
  const NodeId node = layout.node_of(rank);
  const uint32_t ranks = layout.ranks_on(node).size();
  return (ranks - layout.local_index(rank)) % ranks < reader_count(layout, node);
}

inline Rank reader_of(const protocol::Layout& layout, const script::Head& head, NodeId to) {
  const NodeId from = head.label.origin;
  // The sender's place among those of such messages, without the receiver.
  uint32_t place = from - (to < from ? 1 : 0);
  if (head.votes != 0) {
    const auto is_before = [&](NodeId witness) { return witness < from && witness != to; };
    place = std::ranges::count_if(layout.witnesses(), is_before);
  }
  const std::span<const Rank> ranks = layout.ranks_on(to);
  return ranks[(ranks.size() - place % reader_count(layout, to)) % ranks.size()];
}

}  // namespace lc::runtime
