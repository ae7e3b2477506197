// Gives combine() arbitrary bytes as a partial sum. It must stay inside its buffers.

#include "base/wire.hpp"
#include "sum/reduction.hpp"

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer chooses the name.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace lc::sum;
  lc::WireReader in(std::as_bytes(std::span(data, size)));
  const Reduction reduction{in.get<uint8_t>() % 2 == 0 ? LC_FLOAT64 : LC_FLOAT32, LC_SUM};
  const size_t count = in.get<uint8_t>();
  const std::array operands{Operand{Form::kPartial, in.rest()}};
  lc::Bytes out(partial_capacity_bytes(reduction, count, 1));
  for (const Form form : {Form::kRaw, Form::kPartial})
    combine(reduction, count, operands, form, out);
  return 0;
}
