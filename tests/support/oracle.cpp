#include "support/oracle.hpp"

#include <fmt/format.h>
#include <mpfr.h>

#include <cstring>
#include <limits>

#include "base/check.hpp"

namespace lc::test {
namespace {

// The range of doubles, and room for 2^64 of them: no addition rounds.
constexpr mpfr_prec_t kExactBits = 1074 + 1024 + 64;

template <typename T>
T rounded(mpfr_t total) {
  if (mpfr_nan_p(total)) return std::numeric_limits<T>::quiet_NaN();
  if constexpr (sizeof(T) == sizeof(float)) return mpfr_get_flt(total, MPFR_RNDN);
  return mpfr_get_d(total, MPFR_RNDN);
}

}  // namespace

template <typename T>
std::vector<T> exact_sum(const Inputs<T>& inputs) {
  std::vector<T> sums(inputs.at(0).size());
  mpfr_t total;
  mpfr_init2(total, kExactBits);
  for (size_t i = 0; i < sums.size(); ++i) {
    mpfr_set_zero(total, -1);  // The identity of IEEE addition.
    for (const std::vector<T>& input : inputs) {
      const int inexact = mpfr_add_d(total, total, input.at(i), MPFR_RNDN);
      LC_CHECK(inexact == 0);
    }
    sums[i] = rounded<T>(total);
  }
  mpfr_clear(total);
  return sums;
}

template <typename T>
std::string first_difference(const std::vector<T>& actual, const std::vector<T>& expected) {
  if (actual.size() != expected.size()) {
    return fmt::format("{} elements instead of {}", actual.size(), expected.size());
  }
  for (size_t i = 0; i < actual.size(); ++i) {
    // NOLINTNEXTLINE(bugprone-suspicious-memory-comparison): the bits are the point.
    if (std::memcmp(&actual[i], &expected[i], sizeof(T)) != 0) {
      return fmt::format("element {} is {:a} instead of {:a}", i, actual[i], expected[i]);
    }
  }
  return {};
}

template std::vector<double> exact_sum(const Inputs<double>&);
template std::vector<float> exact_sum(const Inputs<float>&);
template std::string first_difference(const std::vector<double>&, const std::vector<double>&);
template std::string first_difference(const std::vector<float>&, const std::vector<float>&);

}  // namespace lc::test
