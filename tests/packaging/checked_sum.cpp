// Prints sums that careless flags would change, for flags_test.py.

#include <algorithm>
#include <cstdio>
#include <limits>

#include "base/digest.hpp"
#include "sum/reduction.hpp"

namespace {

void print_sum(const std::array<double, 3>& terms) {
  constexpr size_t kCount = 1000;
  std::array<std::vector<double>, 3> vectors;
  std::array<lc::sum::Operand, 3> operands{};
  for (size_t i = 0; i < terms.size(); ++i) {
    vectors[i].assign(kCount, terms[i]);
    operands[i] = {lc::sum::Form::kRaw, std::as_bytes(std::span(vectors[i]))};
  }
  std::vector<double> sums(kCount);
  if (lc::sum::combine({LC_FLOAT64}, kCount, operands, lc::sum::Form::kRaw,
                       std::as_writable_bytes(std::span(sums))))
    std::printf("%a %a\n", sums.front(), sums.back());
}

}  // namespace

int main() {
  // The digests choose their instruction set too, from another list.
  std::printf("%d\n", lc::digest_of(lc::DigestKey(), {}) != 0 ? 1 : 0);
  // Zero if start-up code has been linked that flushes subnormals.
  const volatile double least_normal = std::numeric_limits<double>::min();
  std::printf("%a\n", least_normal / 2);
  print_sum({0.1, 0.2, 0.3});
  print_sum({1e30, 0.1, -1e30});
  print_sum({std::numeric_limits<double>::infinity(), 1, 2});
}
