#pragma once

// What the ranks contribute, as a pure function of seed, rank, step and element.
//
// Each rank has a *ring* of kRingSlots values, drawn once. Its vector in a step is a window on that
// ring, going round as often as it needs to, and the window's start shifts with every step. So
// rewriting an input is a copy from a table that stays in cache, and since all ranks shift alike,
// the exact sums of the slots are the reference for every element of every step. The ring's length
// is prime, so that no piece can land in the wrong place or step and still look right.
//
// With `owned` data a ring belongs to a role (ownership.hpp), whoever plays it, so that the sum of
// a slot is still the same in every block. The 8-byte value comes from those who fill in element 0.

#include <span>

#include "workload/ownership.hpp"
#include "workload/workload.hpp"

namespace lc::workload {

inline constexpr uint32_t kRingSlots = 16381;

// The slot that an element of a step's vector is taken from.
constexpr uint32_t vector_slot(uint64_t step, uint64_t element) {
  constexpr uint64_t kShiftPerStep = 6257;
  return (step * kShiftPerStep + element) % kRingSlots;
}

// The slot of a step's 8-byte value: the one just before the vector's window.
constexpr uint32_t scalar_slot(uint64_t step) { return vector_slot(step, kRingSlots - 1); }

class Inputs {
 public:
  // Enough for draw().
  Inputs(DataKind kind, uint64_t seed) : kind_(kind), seed_(seed) {}
  explicit Inputs(const Workload& workload);

  // Any slot may be asked for, also beyond the ring, for values that never repeat. Uses only
  // correctly rounded arithmetic, so machines with different C libraries agree on every bit.
  double draw(uint32_t ring, uint64_t slot) const;
  // How many rings go into each sum.
  uint32_t rings(uint32_t ranks) const { return ownership_ ? ownership_->roles() : ranks; }
  const std::optional<Ownership>& ownership() const { return ownership_; }

  double scalar(Rank rank, uint64_t step) const { return value(rank, 0, scalar_slot(step)); }
  double element(Rank rank, uint64_t step, uint64_t element) const {
    return value(rank, element, vector_slot(step, element));
  }

  // The block that `rank` sends in a direction of the NeighbourGrid.
  void write_halo(Rank rank, uint64_t step, size_t direction, std::span<std::byte> block) const;

 private:
  double value(Rank rank, uint64_t element, uint32_t slot) const;

  DataKind kind_;
  uint64_t seed_;
  std::optional<Ownership> ownership_;
};

// One rank's rings, for writing whole vectors at the speed of a copy.
class InputRing {
 public:
  InputRing(const Inputs& inputs, Rank rank);

  double scalar(uint64_t step) const;
  void write_vector(uint64_t step, std::span<double> vector) const;

 private:
  // Elements that are taken from one ring.
  struct Run {
    Ownership::Block elements;
    std::vector<double> slots;
  };

  std::vector<Run> runs_;  // Ascending. The elements between them are zero.
};

}  // namespace lc::workload
