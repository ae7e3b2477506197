#pragma once

#include "protocol/core/algorithm.hpp"
#include "protocol/core/mechanisms.hpp"
#include "protocol/core/shape.hpp"
#include "protocol/plan/scripted.hpp"

namespace lc::protocol {

// The defaults from which plans are made, before the Selector adjusts them. The same on every rank.
struct Tuning {
  uint32_t piece_bytes = 32 * kKiB;  // Between nodes.
  uint16_t row_nodes = 32;           // Each of these two is a limit.
  uint16_t upper_radix = 8;
  uint16_t tree_radix = 0;    // Zero to suit the transport.
  bool piece_forced = false;  // The Selector leaves these alone.
  bool row_forced = false;
  uint32_t small_bytes = kSmallBytes;  // The longest result that rides on the commit between nodes.
  bool over_sockets = true;            // Rather than a card that carries messages by itself.
  uint32_t engines = 0;                // Engines on each node, or zero to leave it to engine_count.
  MechanismSet disabled = 0;
  Scripted scripted;
  bool butterfly = false;  // For allreduces, in place of the grid.
  // A butterfly takes a further hop to save each node so many bytes.
  uint32_t hop_bytes = 16 * kKiB;

  bool operator==(const Tuning&) const = default;
};

// How many engines each node of a communicator runs (core/stripe.hpp).
uint32_t engine_count(const Layout& layout, const Tuning& tuning);

// Recovery must be able to deliver such a result in one datagram, of at most this length.
uint32_t small_bytes_for(uint32_t datagram_bytes);

// The most that one operation covers. It bounds the library's memory for a vector of any length.
inline constexpr uint64_t kOperationBytes = scaled(4 * kMiB);
// What the next operation covers.
uint64_t operation_elements(uint64_t elements_left, size_t element_bytes);

// The operation of `call` that starts at element `first` of its vector. `shapes` are those that
// were in force for the call's first operation, so that a call has one shape.
Operation plan_operation(const Call& call, uint64_t first, const Layout& layout,
                         const Tuning& tuning, Algorithm algorithm = Algorithm::kLatecomer,
                         const Shapes& shapes = {}, const Stragglers& stragglers = {});

// The size class of the whole vector, if the operation is of a kind that can have a straggler.
std::optional<size_t> straggler_class(const Operation& operation);

// As in schedule/butterfly_schedule.hpp.
uint32_t butterfly_slices(uint64_t bytes, uint32_t node_count, const Tuning& tuning);

}  // namespace lc::protocol
