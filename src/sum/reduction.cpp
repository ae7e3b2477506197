#include "sum/reduction.hpp"

#include <hwy/targets.h>

#include <array>
#include <utility>
#include <vector>

#include "sum/elementwise.hpp"
#include "sum/exact_sum.hpp"
#include "sum/float_environment.hpp"
#include "sum/kernels.hpp"

#if defined(__FAST_MATH__) || defined(__ASSOCIATIVE_MATH__) || defined(__RECIPROCAL_MATH__) || \
    defined(__NO_SIGNED_ZEROS__) || __FINITE_MATH_ONLY__ || __FLT_EVAL_METHOD__ == 2 ||        \
    __FLT_EVAL_METHOD__ < 0
#error "Exact sums need IEEE arithmetic: build without fast math and -mfpmath=387"
#endif
static_assert(std::is_same_v<decltype(0.1), double>,
              "Exact sums need IEEE arithmetic: build without -fsingle-precision-constant");

namespace lc::sum {
namespace {

enum class Family : uint8_t { kUnknown, kFloat, kInteger, kPair };

struct TypeFacts {
  std::string_view name;
  size_t bytes;
  Family family;
};

// In the order of lc_type.
constexpr std::array<TypeFacts, 18> kTypes{{
    {"float64", 8, Family::kFloat},
    {"float32", 4, Family::kFloat},
    {"int32", 4, Family::kInteger},
    {"uint32", 4, Family::kInteger},
    {"int64", 8, Family::kInteger},
    {"uint64", 8, Family::kInteger},
    {"byte", 1, Family::kInteger},
    {"float64_index", 16, Family::kPair},
    {"float32_index", 8, Family::kPair},
    {"int32_index", 8, Family::kPair},
    {"int64_index", 16, Family::kPair},
    {"float64_pair", 16, Family::kPair},
    {"float32_pair", 8, Family::kPair},
    {"float16", 2, Family::kFloat},
    {"bfloat16", 2, Family::kFloat},
    {"int8", 1, Family::kInteger},
    {"int16", 2, Family::kInteger},
    {"uint16", 2, Family::kInteger},
}};

// In the order of lc_op.
constexpr std::array<std::string_view, 12> kOpNames{
    "sum",    "min",     "max",         "minloc",     "maxloc",      "bit_and",
    "bit_or", "bit_xor", "logical_and", "logical_or", "logical_xor", "avg"};

TypeFacts facts_of(lc_type type) {
  const auto index = static_cast<size_t>(type);
  return index < kTypes.size() ? kTypes[index] : TypeFacts{"unknown", 0, Family::kUnknown};
}

bool is_exact_sum(Reduction reduction) {
  return adds_floats(reduction.type, reduction.op) &&
         (reduction.exact || !has_plain_form(reduction.type, reduction.op));
}

// For operands of doubles, some of which are packed. A block at a time, so that they stay in cache.
bool unpack_and_reduce(Reduction reduction, size_t count, std::span<const Operand> operands,
                       std::byte* out) {
  const Kernels& kernels = dispatched_kernels();
  std::vector<Operand> unread(operands.begin(), operands.end());
  std::vector<Operand> blocks(operands.size());
  std::vector<Limb> room(operands.size());
  for (size_t first = 0; first < count; first += kBlockElements) {
    const size_t elements = std::min(kBlockElements, count - first);
    const size_t bytes = elements * sizeof(double);
    for (size_t i = 0; i < operands.size(); ++i) {
      if (operands[i].bytes.size() == count * sizeof(double)) {
        blocks[i].bytes = operands[i].bytes.subspan(first * sizeof(double), bytes);
        unread[i].bytes = {};
        continue;
      }
      auto* const doubles = reinterpret_cast<std::byte*>(room[i].of);
      if (!kernels.unpack_block(unread[i].bytes, elements, sizeof(Limb), doubles)) return false;
      blocks[i].bytes = {doubles, bytes};
    }
    reduce_elementwise(reduction, elements, blocks, out + first * sizeof(double));
  }
  return std::ranges::all_of(unread, [](const Operand& rest) { return rest.bytes.empty(); });
}

}  // namespace

size_t element_bytes(lc_type type) { return facts_of(type).bytes; }

bool is_defined(lc_type type, lc_op op) {
  if (static_cast<size_t>(op) >= kOpNames.size()) return false;
  const Family family = facts_of(type).family;
  if (op == LC_MINLOC || op == LC_MAXLOC) return family == Family::kPair;
  if (op == LC_AVG) return family == Family::kFloat;
  const bool arithmetic = op == LC_SUM || op == LC_MIN || op == LC_MAX;
  return family == Family::kInteger || (family == Family::kFloat && arithmetic);
}

bool adds_floats(lc_type type, lc_op op) {
  return (op == LC_SUM || op == LC_AVG) && facts_of(type).family == Family::kFloat;
}

bool has_plain_form(lc_type type, lc_op op) {
  return !adds_floats(type, op) || (op == LC_SUM && element_bytes(type) > sizeof(Float16));
}

std::string_view name_of(lc_type type) { return facts_of(type).name; }

std::string_view name_of(lc_op op) {
  const auto index = static_cast<size_t>(op);
  return index < kOpNames.size() ? kOpNames[index] : "unknown";
}

std::string_view kernel_set() {
  const int64_t target = dispatched_target();
  if (target == HWY_AVX3) return "AVX-512";
  if (target == HWY_EMU128 || target == HWY_SCALAR) return "portable";
  return hwy::TargetName(target);
}

size_t partial_capacity_bytes(Reduction reduction, size_t count, uint64_t ranks) {
  return is_exact_sum(reduction) ? exact_capacity_bytes(reduction.type, count, ranks)
                                 : count * element_bytes(reduction.type);
}

std::optional<size_t> combine(Reduction reduction, size_t count, std::span<const Operand> operands,
                              Form out_form, std::span<std::byte> out) {
  if (operands.empty() || !is_defined(reduction.type, reduction.op)) return std::nullopt;
  const bool encoded = is_exact_sum(reduction);
  const size_t raw_bytes = count * element_bytes(reduction.type);
  const auto is_raw = [encoded](Form form) { return !encoded || form == Form::kRaw; };
  bool any_packed = false;
  for (const Operand& operand : operands) {
    if (!is_raw(operand.form) || operand.bytes.size() == raw_bytes) continue;
    if (reduction.type != LC_FLOAT64 || operand.bytes.size() > raw_bytes) return std::nullopt;
    any_packed = true;
  }
  if (is_raw(out_form) && out.size() < raw_bytes) return std::nullopt;

  const DefaultFloatEnvironment environment;
  if (encoded) return sum_exactly(reduction, count, operands, out_form, out);
  if (!any_packed) {
    reduce_elementwise(reduction, count, operands, out.data());
  } else if (!unpack_and_reduce(reduction, count, operands, out.data())) {
    return std::nullopt;
  }
  return raw_bytes;
}

bool is_packed(Reduction reduction, size_t count, const Operand& operand) {
  return (operand.form == Form::kRaw || !is_exact_sum(reduction)) &&
         operand.bytes.size() < count * element_bytes(reduction.type);
}

Operand take_front(Reduction reduction, size_t count, Operand& operand) {
  static_assert(kSplitElements == kBlockElements);
  const size_t bytes = operand.form == Form::kPartial && is_exact_sum(reduction)
                           ? bytes_of_blocks(reduction.type, count / kBlockElements, operand.bytes)
                           : std::min(operand.bytes.size(), count * element_bytes(reduction.type));
  return {operand.form, std::exchange(operand.bytes, operand.bytes.subspan(bytes)).first(bytes)};
}

}  // namespace lc::sum
