#pragma once

// When doubles travel packed (sum/packing.hpp). Each sender decides alone, since the size of a
// payload tells its receiver. Packing takes a core about as long as a copy, and so does unpacking,
// except that a sum reads a packed addend at no extra cost.
//
// - A late rank's input is packed by the fold that would otherwise copy it.
// - On a slow link, so is everything (Pacer::link_is_slow_for). That is the only rule for a fixed
// schedule.
// - So is a piece that seems to be mostly zeros.
// - A result is packed by its root if every node is likely to have cores to spare for unpacking it.
//   With private buffers none has: they are all copying the result out.
//
// The ranks of an expected straggler's node pack nothing: their cores are what everyone waits for.

#include "protocol/core/node_io.hpp"

namespace lc::engine {

// A late rank's own input among the addends shows that all other sums are done, and that its node
// has none to do. A node that is late as a whole sends partials, and its busy cores would only be
// held up. `workers` are the ranks of this node that have a core each.
inline bool cores_are_spare(const protocol::ReduceTask& task, uint32_t workers) {
  // One drives the link, and it takes two or three to unpack as fast as 200 Gbit/s deliver.
  constexpr uint32_t kLeastWorkers = 4;
  return workers >= kLeastWorkers &&
         std::ranges::count(task.addends, sum::Form::kRaw, &protocol::Addend::form) > 0;
}

}  // namespace lc::engine
