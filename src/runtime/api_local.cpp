// The functions of the C API that compute without a communicator.

#include <fmt/format.h>

#include "latecomer/extension.h"
#include "runtime/api_support.hpp"
#include "sum/quotient.hpp"
#include "sum/reduction.hpp"

using namespace lc;
using namespace lc::runtime;

lc_status lc_reduce_rows(const void* in, uint32_t rows, void* out, uint64_t count, lc_type type,
                         lc_op op) {
  return guarded(__func__, nullptr, [&] {
    if (!sum::is_defined(type, op)) {
      throw Error(LC_ERR_ARGUMENT,
                  fmt::format("{} is not defined on {}", sum::name_of(op), sum::name_of(type)));
    }
    require(rows > 0, "there are no rows");
    require(op != LC_AVG || rows <= sum::kMostAveragedRanks, "there are too many rows to average");
    if (count == 0) return;
    require(count < PTRDIFF_MAX / sum::element_bytes(type) / rows, "the count is too large");
    const size_t bytes = count * sum::element_bytes(type);
    require_buffer(in, bytes, "the input buffer");
    require_buffer(out, bytes, "the output buffer");
    // A sum may read its operands again after it has written some of its output.
    const auto from = reinterpret_cast<uintptr_t>(in);
    const auto to = reinterpret_cast<uintptr_t>(out);
    Bytes apart(from < to + bytes && to < from + rows * bytes ? bytes : 0);
    const std::span whole(static_cast<std::byte*>(out), bytes);
    std::vector<sum::Operand> operands;
    for (size_t row = 0; row < rows; ++row)
      operands.push_back(
          {sum::Form::kRaw, {static_cast<const std::byte*>(in) + row * bytes, bytes}});
    const std::optional<size_t> written =
        sum::combine({.type = type, .op = op, .ranks = rows}, count, operands, sum::Form::kRaw,
                     apart.empty() ? whole : std::span(apart));
    LC_CHECK(written == bytes);
    std::ranges::copy(apart, whole.begin());
  });
}
