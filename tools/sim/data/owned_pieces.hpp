#pragma once

// With `owned` data, the size of a payload depends on which ranks it stands for and on which piece
// it is. Nearly all are zeros throughout, so it costs little to make the others in full, with the
// library's own codec, and see how large they come out.

#include <memory>

#include "protocol/core/operation.hpp"
#include "workload/inputs.hpp"

namespace lc::sim {

// A partial, or raw doubles that are packed if that pays. Null for nothing but zeros.
using WholePiece = std::shared_ptr<const Bytes>;

struct WholeAddend {
  sum::Form form;
  WholePiece piece;
};

class OwnedPieces {
 public:
  // `inputs` must be of owned data, and outlive this.
  OwnedPieces(const workload::Inputs& inputs, uint32_t step, protocol::ElementRange elements)
      : inputs_(inputs), step_(step), elements_(elements) {}

  WholePiece input(Rank rank) const;
  // Leave out the addends that are null.
  WholePiece combine(std::span<const WholeAddend> addends, bool exact, sum::Form form) const;
  uint64_t bytes_of(const WholePiece& piece) const;

 private:
  const workload::Inputs& inputs_;
  uint32_t step_;
  protocol::ElementRange elements_;
};

}  // namespace lc::sim
