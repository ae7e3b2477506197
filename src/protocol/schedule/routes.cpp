#include "protocol/schedule/routes.hpp"

namespace lc::protocol {

Routes::Route Routes::work_out(uint32_t piece) const {
  const Hierarchy& hierarchy = grid_.hierarchy();
  const NodeGroup subtree = grid_.subtree(grid_.owner(row_, piece), piece);
  const NodeRange sources = hierarchy.nodes(subtree) & operation_.sources(piece, layout_);
  const bool at_root = subtree == hierarchy.top();
  return {.subtree = subtree,
          .sources = sources,
          .sinks = operation_.sinks(piece, layout_),
          .ranks = layout_.ranks_in(sources),
          .parent = grid_.owner(at_root ? subtree : hierarchy.parent(subtree), piece),
          .root = grid_.root(piece),
          .at_root = at_root};
}

}  // namespace lc::protocol
