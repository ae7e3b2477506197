// The functions of the C API that compute without a communicator.

#include <fmt/format.h>

#include "latecomer/extension.h"
#include "runtime/api_support.hpp"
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
    if (count == 0) return;
    const size_t bytes = count * sum::element_bytes(type);
    std::vector<sum::Operand> operands;
    for (size_t row = 0; row < rows; ++row)
      operands.push_back(
          {sum::Form::kRaw, {static_cast<const std::byte*>(in) + row * bytes, bytes}});
    const std::optional<size_t> written =
        sum::combine({.type = type, .op = op, .ranks = rows}, count, operands, sum::Form::kRaw,
                     {static_cast<std::byte*>(out), bytes});
    LC_CHECK(written == bytes);
  });
}
