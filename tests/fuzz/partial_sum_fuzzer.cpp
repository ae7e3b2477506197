// Gives combine() arbitrary bytes as a partial sum. It must stay inside its buffers; and if it
// accepts them, every kernel set must read the same sum, before and after encoding it again.
// The same bytes also go to unpack() and into sums as packed doubles, and as doubles through pack()
// and back.

#include <hwy/targets.h>

#include <algorithm>

#include "base/check.hpp"
#include "base/wire.hpp"
#include "sum/packing.hpp"
#include "sum/reduction.hpp"

namespace lc::sum {
namespace {

using Result = std::optional<Bytes>;

Result combined(Reduction reduction, size_t count, std::span<const Operand> operands, Form form) {
  Bytes out(form == Form::kRaw ? count * element_bytes(reduction.type)
                               : partial_capacity_bytes(reduction, count, ~uint64_t{0}));
  const std::optional<size_t> bytes = combine(reduction, count, operands, form, out);
  if (!bytes) return std::nullopt;
  return Bytes(out.begin(), out.begin() + *bytes);
}

Result checked_sum(Reduction reduction, size_t count, std::span<const Operand> operands) {
  Result direct = combined(reduction, count, operands, Form::kRaw);
  if (const Result partial = combined(reduction, count, operands, Form::kPartial)) {
    // The sum of made-up sections may be too large to be accepted in its turn. An empty
    // result is in doubt.
    const Result again = combined(reduction, count, {{{Form::kPartial, *partial}}}, Form::kRaw);
    LC_CHECK(direct && (!again || again == direct || again->empty() || direct->empty()));
  }
  return direct;
}

void fuzz_packing(ByteView bytes, size_t count) {
  Bytes doubles(count * sizeof(double));
  const Result greatest =
      combined({LC_FLOAT64, LC_MAX}, count, {{{Form::kRaw, bytes}}}, Form::kRaw);
  if (bytes.size() < doubles.size()) LC_CHECK(unpack(bytes, doubles) == greatest.has_value());

  Bytes packed(bytes.size());
  Bytes back(bytes.size());
  if (const std::optional<size_t> size = pack(bytes, packed))
    LC_CHECK(unpack(ByteView(packed).first(*size), back) && std::ranges::equal(back, bytes));
}

void fuzz(WireReader in) {
  const auto choices = in.get<uint8_t>();
  const auto kind = in.get<uint8_t>();
  constexpr std::array kTypes{LC_FLOAT64, LC_FLOAT32, LC_FLOAT16, LC_BFLOAT16};
  const Reduction reduction{kTypes[kind % kTypes.size()], (choices & 1) == 0 ? LC_SUM : LC_AVG,
                            true, static_cast<Truncation>(choices / 32 % 3), 1U + kind / 4};
  const size_t count = in.get<uint8_t>() + ((choices & 2) == 0 ? 0 : 200);
  const ByteView all = in.rest();
  std::vector<Operand> operands;
  if ((choices & 4) != 0)
    operands.push_back({Form::kRaw, in.get_raw(count * element_bytes(reduction.type))});
  if ((choices & 8) != 0) operands.push_back({Form::kPartial, in.get_raw(4 * in.get<uint8_t>())});
  operands.push_back({(choices & 16) == 0 ? Form::kPartial : Form::kRaw, in.rest()});

  static const std::vector<int64_t> targets = hwy::SupportedAndGeneratedTargets();
  std::vector<Result> results;
  for (const int64_t target : targets) {
    hwy::SetSupportedTargetsForTest(target);
    fuzz_packing(all, count);
    results.push_back(checked_sum(reduction, count, operands));
    LC_CHECK(results.back() == results.front());
  }
}

}  // namespace
}  // namespace lc::sum

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer chooses the name.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  lc::sum::fuzz(lc::WireReader(std::as_bytes(std::span(data, size))));
  return 0;
}
