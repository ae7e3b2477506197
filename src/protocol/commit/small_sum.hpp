#pragma once

#include "base/inplace_vector.hpp"
#include "protocol/core/operation.hpp"

namespace lc::protocol {

// The running sum of the values carried by an operation's reports. For a small operation they are
// the ranks' inputs, for a halo exchange the balances, and for a bulk operation empty. In a
// broadcast or an allgather most nodes have only zeros, for which an empty partial stands.
//
// A call of the kernels costs more than ten short addends do, so those are summed only when the sum
// is asked for.
class SmallSum {
 public:
  SmallSum() = default;
  explicit SmallSum(const Operation& operation) { restart(operation); }

  void restart(const Operation& operation);

  // Returns false if `partial` is found to be malformed. That may also show only later, and there
  // is then no sum.
  [[nodiscard]] bool add(ByteView partial, uint32_t ranks);

  uint32_t ranks() const { return ranks_; }
  // Lasts until the next addition. Nothing if there is no sum.
  std::optional<ByteView> partial();
  // Returns false if there is no sum.
  [[nodiscard]] bool round(Bytes& result) const;

 private:
  static constexpr size_t kMostAddends = 16;

  std::optional<size_t> combine(sum::Form form, std::span<std::byte> out) const;
  void merge();

  sum::Reduction reduction_;
  uint32_t count_ = 0;
  bool gathers_ = false;
  bool malformed_ = false;
  uint32_t ranks_ = 0;
  Bytes addends_;  // One after another.
  InplaceVector<uint32_t, kMostAddends> lengths_;
};

}  // namespace lc::protocol
