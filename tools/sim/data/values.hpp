#pragma once

// A small sample that travels in place of each payload's data, so that the simulator can detect a
// wrong result.
//
// A few evenly spaced elements of each operation are real: the workload's values, summed by the
// library's kernels. Which they are changes with the step, and not with the plan. Small operations
// are real throughout. Besides, every payload has a *checksum*, the sum of a hash of each input
// that it holds, which is right at the end only if each rank's input for that very piece was
// counted once.

#include <map>
#include <mutex>

#include "protocol/core/node_io.hpp"
#include "sim/data/sizes.hpp"
#include "sim/node/program.hpp"

namespace lc::sim {

struct Sample : protocol::Block {
  uint64_t checksum = 0;
  Bytes values;  // Raw or partial, like the payload. Empty for a piece that is not sampled.
  uint64_t packed_bytes = 0;  // These three as in a Size.
  double slack = 0;
  WholePiece whole;
};

inline const Sample& sample_of(const protocol::Payload& payload) {
  return static_cast<const Sample&>(*payload);
}

// The same doubles, packed or unpacked.
protocol::Payload resized(const protocol::Payload& payload, uint64_t bytes);

struct PieceId {
  PieceId(uint32_t in_step, const Program::Entry& entry, const protocol::Operation& operation,
          uint32_t index);

  uint32_t step;
  Role role;
  protocol::ElementRange elements;
  uint32_t sampled;  // How many of them are real.
  uint64_t first_sampled;
  uint32_t stride = 1;

  uint64_t key() const;
  uint64_t element(uint32_t sample) const { return first_sampled + uint64_t{sample} * stride; }
};

enum class Exactness : uint8_t {
  kExact,
  kInexact,  // Differs from the reference, but no more than plain additions may.
  kWrong,
};

// Thread-safe, except for forget_references.
class Values {
 public:
  explicit Values(const workload::Workload& workload);

  protocol::Payload input(const PieceId& piece, Rank rank) const;
  // The sum of `addends` and the inputs of `ranks`. It has no bytes if it is in doubt.
  protocol::Payload combine(const PieceId& piece, std::span<const protocol::Addend> addends,
                            std::span<const Rank> ranks, sum::Reduction reduction, sum::Form form);

  Exactness judge(const PieceId& piece, ByteView values);
  Exactness judge(const PieceId& piece, const Sample& result);
  void forget_references() { references_.clear(); }

  static uint64_t halo_checksum(Rank from, uint32_t step, size_t direction);

 private:
  struct Reference {
    std::vector<double> sums;
    std::vector<double> tolerances;
  };

  double draw(const PieceId& piece, Rank rank, uint32_t sample) const;
  void draw(const PieceId& piece, Rank rank, std::span<double> out) const;
  Size size_of(const PieceId& piece, std::span<const protocol::Addend> addends,
               std::span<const Rank> ranks, sum::Reduction reduction, sum::Form form) const;
  Size size_of_owned(const PieceId& piece, std::span<const protocol::Addend> addends,
                     std::span<const Rank> ranks, bool exact, sum::Form form) const;
  Reference make_reference(const PieceId& piece) const;
  const Reference& reference_for(const PieceId& piece);

  workload::Inputs inputs_;
  Sizes sizes_;
  uint64_t seed_;
  uint32_t ranks_;
  uint64_t weight_of_all_ = 0;
  std::mutex references_mutex_;
  std::map<uint64_t, std::pair<std::once_flag, Reference>> references_;  // By key.
};

}  // namespace lc::sim
