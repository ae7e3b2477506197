#pragma once

#include <mutex>

#include "script/cache.hpp"
#include "slots/streams.hpp"

namespace lc::sim {

// Each node's streams of pieces, so that not each of its peers builds its script. Thread-safe.
class KnownStreams {
 public:
  explicit KnownStreams(uint32_t nodes) : nodes_(nodes) {}

  template <typename Build>
  auto of(NodeId node, const protocol::Operation& operation, Build build) {
    const std::lock_guard lock(nodes_[node].mutex);
    return nodes_[node].cache.get(operation, build);
  }

 private:
  struct OfNode {
    std::mutex mutex;
    script::Cache<protocol::Operation, std::vector<slots::Stream>> cache;
  };

  std::vector<OfNode> nodes_;
};

}  // namespace lc::sim
