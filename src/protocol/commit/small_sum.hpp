#pragma once

#include "protocol/core/operation.hpp"

namespace lc::protocol {

// The running sum of the values carried by an operation's reports. For a small operation they are
// the ranks' inputs, for a halo exchange the balances, and for a bulk operation empty. In a
// broadcast or an allgather most nodes have only zeros, for which an empty partial stands.
class SmallSum {
 public:
  SmallSum() = default;
  explicit SmallSum(const Operation& operation) { restart(operation); }

  void restart(const Operation& operation);

  // Returns false, and adds nothing, if `partial` is malformed.
  [[nodiscard]] bool add(ByteView partial, uint32_t ranks);

  uint32_t ranks() const { return ranks_; }
  const Bytes& partial() const { return partial_; }
  // Returns false if the partial is malformed.
  [[nodiscard]] bool round(Bytes& result) const;

 private:
  bool combine_with(ByteView partial, uint32_t ranks);

  sum::Reduction reduction_;
  uint32_t count_ = 0;
  bool gathers_ = false;
  uint32_t ranks_ = 0;
  Bytes partial_;
};

}  // namespace lc::protocol
