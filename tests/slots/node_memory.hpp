#pragma once

#include "slots/area.hpp"

namespace lc::slots {

class NodeMemory {
 public:
  NodeMemory(uint32_t ranks, uint64_t set_bytes)
      : lines_(ceil_div(Area::bytes_for(ranks, set_bytes), sizeof(Line))),
        area_(std::as_writable_bytes(std::span(lines_)), ranks, set_bytes) {}

  const Area& area() const { return area_; }

 private:
  struct alignas(Order) Line {
    std::array<std::byte, kCacheLineBytes> bytes;
  };

  std::vector<Line> lines_;
  Area area_;
};

}  // namespace lc::slots
