#pragma once

// The reference reduction, computed by MPFR and sharing no code with the library. T is double or
// float.

#include <string>
#include <vector>

namespace lc::test {

// One vector for each rank, all of one length.
template <typename T>
using Inputs = std::vector<std::vector<T>>;

// Element by element, the exact sum rounded once to nearest-even; NaNs are the canonical one.
template <typename T>
std::vector<T> exact_sum(const Inputs<T>& inputs);

// As lc_sum_terms defines it: the same of one list of terms, to which +0 is added.
template <typename T>
T exact_sum_of_terms(const std::vector<T>& terms) {
  Inputs<T> inputs{{T{0}}};
  for (const T term : terms) inputs.push_back({term});
  return exact_sum(inputs).front();
}

// Empty if the two are the same bit for bit, and otherwise a description of where they first
// differ.
template <typename T>
std::string first_difference(const std::vector<T>& actual, const std::vector<T>& expected);

}  // namespace lc::test
