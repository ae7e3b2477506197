#pragma once

// What the tests of combine() share: running on every kernel set, and reducing along random trees.

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <algorithm>
#include <random>

#include "sum/packing.hpp"
#include "sum/reduction.hpp"
#include "support/oracle.hpp"
#include "workload/inputs.hpp"

namespace lc::sum {

class OnEveryTarget : public testing::TestWithParam<int64_t> {
 protected:
  void SetUp() override { hwy::SetSupportedTargetsForTest(GetParam()); }
  void TearDown() override { hwy::SetSupportedTargetsForTest(0); }

  std::mt19937_64 random_{1};
};

#define LC_ON_EVERY_TARGET(suite)                                                             \
  INSTANTIATE_TEST_SUITE_P(On, suite, testing::ValuesIn(hwy::SupportedAndGeneratedTargets()), \
                           [](const auto& target) { return hwy::TargetName(target.param); })

template <typename T>
test::Inputs<T> workload_inputs(workload::DataKind kind, size_t ranks, size_t count,
                                uint64_t seed) {
  const workload::Inputs source({.ranks = static_cast<uint32_t>(ranks),
                                 .vector_bytes = count * sizeof(double),
                                 .data = kind,
                                 .seed = seed});
  test::Inputs<T> inputs(ranks, std::vector<T>(count));
  for (Rank rank = 0; rank < ranks; ++rank) {
    for (size_t i = 0; i < count; ++i) inputs[rank][i] = static_cast<T>(source.element(rank, 0, i));
  }
  return inputs;
}

// An operand that is misaligned at will, and ends where its allocation does, so that a sanitizer
// sees any read beyond it.
struct OwnedOperand {
  OwnedOperand(Form its_form, ByteView content, uint64_t its_ranks = 1, size_t its_offset = 0)
      : form(its_form), ranks(its_ranks), offset(its_offset), storage(offset + content.size()) {
    std::ranges::copy(content, storage.begin() + offset);
  }
  ByteView bytes() const { return ByteView(storage).subspan(offset); }
  Operand view() const { return {form, bytes()}; }

  Form form;
  uint64_t ranks;
  size_t offset;
  Bytes storage;
};

template <typename T>
std::vector<OwnedOperand> raw_operands(const test::Inputs<T>& inputs) {
  std::vector<OwnedOperand> operands;
  for (const std::vector<T>& input : inputs) {
    operands.emplace_back(Form::kRaw, std::as_bytes(std::span(input)), 1, operands.size() % 11);
  }
  return operands;
}

template <typename T>
std::vector<T> elements_of(const OwnedOperand& raw) {
  std::vector<T> elements(raw.bytes().size() / sizeof(T));
  std::ranges::copy(raw.bytes(), std::as_writable_bytes(std::span(elements)).begin());
  return elements;
}

// If that makes it shorter.
inline OwnedOperand packed(const OwnedOperand& raw) {
  Bytes out(raw.bytes().size());
  const std::optional<size_t> bytes = pack(raw.bytes(), out);
  return bytes ? OwnedOperand(Form::kRaw, std::span(out).first(*bytes), 1, raw.offset) : raw;
}

// Gives combine() exactly the room that is promised to be enough. Throws if it refuses.
inline OwnedOperand combined(Reduction reduction, size_t count, std::span<const OwnedOperand> group,
                             Form form) {
  std::vector<Operand> operands;
  uint64_t ranks = 0;
  for (const OwnedOperand& operand : group) {
    operands.push_back(operand.view());
    ranks += operand.ranks;
  }
  const size_t offset = ranks % 9;
  Bytes storage(offset + (form == Form::kRaw ? count * element_bytes(reduction.type)
                                             : partial_capacity_bytes(reduction, count, ranks)),
                std::byte{0xa5});
  const std::span out = std::span(storage).subspan(offset);
  return {form, out.first(combine(reduction, count, operands, form, out).value()), ranks, offset};
}

// Replaces random groups of operands by their partials a random number of times, then finishes.
// Raw doubles are packed at random.
inline OwnedOperand reduced_along_random_tree(Reduction reduction, size_t count,
                                              std::vector<OwnedOperand> operands,
                                              std::mt19937_64& random) {
  for (OwnedOperand& operand : operands) {
    if (reduction.type == LC_FLOAT64 && operand.form == Form::kRaw && random() % 2 == 0)
      operand = packed(operand);
  }
  for (size_t steps = random() % (operands.size() + 2); steps > 0; --steps) {
    std::ranges::shuffle(operands, random);
    const size_t size = 1 + random() % std::min<size_t>(operands.size(), 2 << random() % 5);
    OwnedOperand partial =
        combined(reduction, count, std::span(operands).last(size), Form::kPartial);
    operands.erase(operands.end() - size, operands.end());
    operands.push_back(std::move(partial));
  }
  std::ranges::shuffle(operands, random);
  return combined(reduction, count, operands, Form::kRaw);
}

}  // namespace lc::sum
