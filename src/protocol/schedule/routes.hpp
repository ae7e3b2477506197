#pragma once

// What the plan alone says about the way of each piece beyond one row. A route is worked out when
// it is first needed, which for most pieces is never, and serves all later operations of that plan.

#include <vector>

#include "protocol/schedule/grid.hpp"

namespace lc::protocol {

class Routes {
 public:
  // For the piece's owner in this row, or its substitute. Nobody has declined a share in it.
  struct Route {
    NodeGroup subtree;  // For which it sums and distributes. Of level 0 until it is known.
    NodeRange sources;  // Within that.
    NodeRange sinks;
    uint32_t ranks;  // Of the sources.
    NodeId parent;   // The owner one level up, unless `at_root`.
    NodeId root;
    bool at_root;
  };

  // All must outlive this.
  Routes(const Grid& grid, const Layout& layout, const Operation& operation, NodeGroup row)
      : routes_(operation.piece_count()),
        grid_(grid),
        layout_(layout),
        operation_(operation),
        row_(row) {}

  const Route& of(uint32_t piece) {
    Route& route = routes_[piece];
    if (route.subtree.level == 0) route = work_out(piece);
    return route;
  }

 private:
  Route work_out(uint32_t piece) const;

  std::vector<Route> routes_;
  const Grid& grid_;
  const Layout& layout_;
  const Operation& operation_;
  NodeGroup row_;
};

}  // namespace lc::protocol
