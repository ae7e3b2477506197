#pragma once

// What the ranks contribute, as a pure function of seed, rank, step and element.
//
// Each rank has a *ring* of kRingSlots values, drawn once. Its vector in a step is a window on that
// ring, going round as often as it needs to, and the window's start shifts with every step. So
// rewriting an input is a copy from a table that stays in cache, and since all ranks shift alike,
// the exact sums of the slots are the reference for every element of every step. The ring's length
// is prime, so that no piece can land in the wrong place or step and still look right.

#include <span>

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
  Inputs(DataKind kind, uint64_t seed) : kind_(kind), seed_(seed) {}
  explicit Inputs(const Workload& workload) : Inputs(workload.data, workload.seed) {}

  // Any slot may be asked for, also beyond the ring, for values that never repeat. Uses only
  // correctly rounded arithmetic, so machines with different C libraries agree on every bit.
  double draw(Rank rank, uint64_t slot) const;

  double scalar(Rank rank, uint64_t step) const { return draw(rank, scalar_slot(step)); }
  double element(Rank rank, uint64_t step, uint64_t element) const {
    return draw(rank, vector_slot(step, element));
  }

  // The block that `rank` sends in a direction of the NeighbourGrid.
  void write_halo(Rank rank, uint64_t step, size_t direction, std::span<std::byte> block) const;

 private:
  DataKind kind_;
  uint64_t seed_;
};

// One rank's ring, for writing whole vectors at the speed of a copy.
class InputRing {
 public:
  InputRing(const Inputs& inputs, Rank rank);

  double scalar(uint64_t step) const { return slots_[scalar_slot(step)]; }
  void write_vector(uint64_t step, std::span<double> vector) const;

 private:
  std::vector<double> slots_;
};

}  // namespace lc::workload
