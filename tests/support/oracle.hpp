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

// Empty if the two are the same bit for bit, and otherwise a description of where they first
// differ.
template <typename T>
std::string first_difference(const std::vector<T>& actual, const std::vector<T>& expected);

}  // namespace lc::test
