#pragma once

// The library has one algorithm. To show what that is worth, the tools (tools/baselines) run others
// on the same engine and transport. This is all that they can vary.

#include <memory>
#include <string_view>

#include "protocol/core/operation.hpp"

namespace lc::protocol {

class OpContext;
class Schedule;

// Takes the grid's place in an allreduce among two or more nodes.
class Routing {
 public:
  // Into how many pieces to cut an operation, given their usual size.
  virtual uint64_t piece_count(uint32_t nodes, uint64_t bytes, uint32_t piece_bytes) const = 0;
  // The bits in which a piece's number differs from its position in `node`'s PieceOrder.
  virtual uint32_t order_mask(uint32_t nodes, uint32_t pieces, NodeId node) const = 0;
  virtual std::unique_ptr<Schedule> make_schedule(OpContext& context) const = 0;

 protected:
  ~Routing() = default;
};

struct Algorithm {
  enum class Mode : uint8_t { kAdaptive, kFixed, kFixedAndPlain };

  static const Algorithm kLatecomer;

  std::string_view name = "latecomer";
  Mode mode = Mode::kAdaptive;
  const Routing* routing = nullptr;  // Null for the grid.

  const Routing* routing_of(const Call& call) const {
    return call.kind == Kind::kAllreduce ? routing : nullptr;
  }
  auto operator<=>(const Algorithm&) const = default;
};

inline constexpr Algorithm Algorithm::kLatecomer{};

// Whether it sums ahead of a late rank, reroutes around it, and learns its plan from past calls.
constexpr bool follows_arrivals(const Algorithm& algorithm) {
  return algorithm.mode == Algorithm::Mode::kAdaptive;
}
// Whether its allreduces round once and, like its halo exchanges, wait for the commit. Otherwise
// they round at every addition, and end node by node.
constexpr bool is_agreed(const Algorithm& algorithm) {
  return algorithm.mode != Algorithm::Mode::kFixedAndPlain;
}

}  // namespace lc::protocol
