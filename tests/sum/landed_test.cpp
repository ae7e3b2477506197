// The verified combine() and unpack(), against the unverified ones and the plain digest.

#include <pthread.h>

#include <functional>
#include <memory_resource>

#include "grouping.hpp"
#include "sum/block.hpp"
#include "support/scribbler.hpp"

namespace lc::sum {
namespace {

using workload::DataKind;
using Result = std::optional<Bytes>;

constexpr Checksum kUntouched = 77;
const DigestKey kKey;

// A call of combine(), and what it left.
struct Call {
  Call(Reduction its_reduction, size_t its_count, std::span<const OwnedOperand> owned,
       Form its_form)
      : reduction(its_reduction), count(its_count), form(its_form) {
    for (const OwnedOperand& operand : owned) {
      operands.push_back({operand.form, operand.bytes(), true});
      reduction.ranks += operand.ranks;
    }
    out.resize(std::max(count * element_bytes(reduction.type),
                        partial_capacity_bytes(reduction, count, reduction.ranks)));
  }

  Result unverified() { return result(combine(reduction, count, operands, form, out)); }
  Result verified() {
    of_operands.assign(operands.size(), kUntouched);
    of_output = kUntouched;
    std::ranges::fill(out, std::byte{0xa5});
    return result(
        combine(reduction, count, operands, form, out, {kKey, of_operands, &of_output, scratch}));
  }
  Result result(std::optional<size_t> bytes) const {
    return bytes ? Result(Bytes(out.begin(), out.begin() + *bytes)) : std::nullopt;
  }

  // Verifying must change nothing, and must give the plain digests.
  Result checked() {
    const Result expected = unverified();
    EXPECT_TRUE(verified() == expected);
    for (size_t i = 0; i < operands.size(); ++i)
      EXPECT_EQ(of_operands[i],
                operands[i].landed ? digest_of(kKey, operands[i].bytes) : kUntouched);
    EXPECT_EQ(of_output, expected && !expected->empty() ? digest_of(kKey, *expected) : kUntouched);
    return expected;
  }

  Reduction reduction;
  size_t count;
  Form form;
  std::vector<Operand> operands;
  Bytes out;
  Bytes scratch;
  std::vector<Checksum> of_operands;
  Checksum of_output = kUntouched;
};

class Landed : public OnEveryTarget {
 protected:
  // Of each four ranks: a raw vector, the same packed if it can be, and partials of one and three.
  static std::vector<OwnedOperand> in_every_form(Reduction reduction, size_t count,
                                                 std::span<const OwnedOperand> raws) {
    std::vector<OwnedOperand> operands;
    for (; !raws.empty(); raws = raws.subspan(4)) {
      operands.push_back(raws[0]);
      operands.push_back(reduction.type == LC_FLOAT64 ? packed(raws[0]) : raws[0]);
      operands.push_back(combined(reduction, count, raws.first(1), Form::kPartial));
      operands.push_back(combined(reduction, count, raws.subspan(1, 3), Form::kPartial));
    }
    return operands;
  }

  std::vector<OwnedOperand> doubles(Reduction reduction, DataKind kind, size_t ranks,
                                    size_t count) {
    return in_every_form(reduction, count,
                         raw_operands(workload_inputs<double>(kind, ranks, count, random_())));
  }

  void check_with_some_landed(Reduction reduction, size_t count,
                              std::span<const OwnedOperand> operands) {
    for (const Form form : {Form::kRaw, Form::kPartial}) {
      Call call(reduction, count, operands, form);
      EXPECT_TRUE(call.checked());
      for (Operand& operand : call.operands) operand.landed = random_() % 2 == 0;
      EXPECT_TRUE(call.checked());
    }
  }
};
LC_ON_EVERY_TARGET(Landed);

TEST_P(Landed, EveryKindOfDataInEveryForm) {
  for (size_t kind = 0; kind < workload::kDataKindNames.size(); ++kind) {
    for (const size_t count : {1, 7, 8, 255, 256, 257, 1000, 4096}) {
      for (const Reduction reduction : {Reduction{}, Reduction{.truncation = Truncation::kWanted},
                                        Reduction{.exact = false}, Reduction{.op = LC_MAX}}) {
        SCOPED_TRACE(testing::Message() << workload::kDataKindNames[kind] << " " << count);
        const size_t ranks = count == 1000 ? 40 : 4;
        check_with_some_landed(reduction, count, doubles(reduction, DataKind(kind), ranks, count));
      }
    }
  }
}

// Random bits make blocks of several sections, which outgrow a tile, and infinities.
TEST_P(Landed, EveryTypeAndOperation) {
  for (int type = 0; type <= LC_BFLOAT16; ++type) {
    for (int op = 0; op <= LC_AVG; ++op) {
      const Reduction reduction{lc_type(type), lc_op(op)};
      if (!is_defined(reduction.type, reduction.op)) continue;
      for (const size_t count : {0, 3, 2500}) {
        SCOPED_TRACE(testing::Message() << type << " " << op << " " << count);
        test::Inputs<uint8_t> inputs(4,
                                     std::vector<uint8_t>(count * element_bytes(reduction.type)));
        for (auto& input : inputs) std::ranges::generate(input, std::ref(random_));
        check_with_some_landed(reduction, count,
                               in_every_form(reduction, count, raw_operands(inputs)));
      }
    }
  }
}

TEST_P(Landed, MalformedOperandsStillHaveTheirDigests) {
  constexpr size_t kCount = 2 * kBlockElements + 9;
  int refused = 0;
  for (int trial = 0; trial < 400; ++trial) {
    const Reduction reduction{.op = trial % 4 == 0 ? LC_MIN : LC_SUM};
    auto operands = doubles(reduction, DataKind(trial % 5), 4, kCount);
    OwnedOperand& victim = operands[random_() % operands.size()];
    if (trial % 3 == 0) {
      victim.storage.resize(victim.offset + random_() % (2 * victim.bytes().size()));
    } else {
      victim.storage[victim.offset + random_() % 4] ^= std::byte(1 << random_() % 8);
    }
    refused += !Call(reduction, kCount, operands, Form(random_() % 2)).checked();
  }
  EXPECT_GT(refused, 150);
}

TEST_P(Landed, OperandsHaveTheirDigestsIfTheOutputDoesNotFit) {
  const auto operands = doubles({}, DataKind::kForces, 4, 4096);
  for (const Form form : {Form::kRaw, Form::kPartial}) {
    Call call({}, 4096, operands, form);
    call.out.resize(5000);
    EXPECT_FALSE(call.checked());
  }
}

TEST_P(Landed, NoFlippedBitGoesUnnoticed) {
  constexpr size_t kCount = kBlockElements + 9;
  auto operands = doubles({}, DataKind::kForces, 4, kCount);
  for (OwnedOperand& operand : operands) {
    Call call({}, kCount, {&operand, 1}, Form::kRaw);
    const Checksum sealed = digest_of(kKey, operand.bytes());
    for (size_t bit = 8 * operand.offset; bit < 8 * operand.storage.size(); ++bit) {
      operand.storage[bit / 8] ^= std::byte(1 << bit % 8);
      call.verified();
      ASSERT_NE(call.of_operands[0], sealed) << bit;
      operand.storage[bit / 8] ^= std::byte(1 << bit % 8);
    }
  }
}

TEST_P(Landed, WhatHasTheRightDigestGivesTheRightSumWhileItsBytesChange) {
  for (const size_t count : {5, 600}) {
    for (const Reduction reduction : {Reduction{}, Reduction{.exact = false}}) {
      for (OwnedOperand& operand : doubles(reduction, DataKind::kForces, 4, count)) {
        Call call(reduction, count, {&operand, 1}, Form::kPartial);
        const Result right = call.checked();
        const Checksum sealed = call.of_operands[0];
        const std::span bytes = std::span(operand.storage).subspan(operand.offset);
        for (const std::span target : {bytes, bytes.first(4), bytes.last(4)}) {
          const test::Scribbler scribbler(target);
          for (int trial = 0; trial < 500; ++trial) {
            const Result result = call.verified();
            ASSERT_TRUE(call.of_operands[0] != sealed || result == right);
          }
        }
      }
    }
  }
}

TEST_P(Landed, UnpackingGivesTheDigestOfAnyBytes) {
  for (int trial = 0; trial < 200; ++trial) {
    const size_t count = 1 + random_() % 3000;
    OwnedOperand landed = doubles({}, DataKind(trial % 5), 4, count)[1];
    if (trial % 2 == 0) landed.storage.resize(random_() % (2 * landed.storage.size()));
    Bytes expected(count * sizeof(double));
    Bytes unpacked(expected.size());
    Checksum digest = kUntouched;
    ASSERT_EQ(unpack(landed.bytes(), unpacked, kKey, digest), unpack(landed.bytes(), expected));
    ASSERT_TRUE(unpacked == expected);
    ASSERT_EQ(digest, digest_of(kKey, landed.bytes()));
  }
}

TEST_P(Landed, WhatHasTheRightDigestUnpacksRightWhileItsBytesChange) {
  auto operands = doubles({}, DataKind::kForces, 4, 600);
  Bytes& landed = operands[1].storage;
  const Checksum sealed = digest_of(kKey, landed);
  Bytes unpacked(operands[0].storage.size());
  const test::Scribbler scribbler(landed);
  for (int trial = 0; trial < 5000; ++trial) {
    Checksum digest = kUntouched;
    const bool is_well_formed = unpack(landed, unpacked, kKey, digest);
    ASSERT_TRUE(digest != sealed || (is_well_formed && unpacked == operands[0].storage));
  }
}

TEST_P(Landed, ThirtyTwoOrdinaryOperandsNeedNoHeap) {
  for (const Reduction reduction : {Reduction{}, Reduction{.op = LC_MAX}}) {
    const auto operands = doubles(reduction, DataKind::kForces, 32, 4096);
    Call call(reduction, 4096, operands, Form::kPartial);
    call.scratch.resize(kUsualScratchBytes);
    auto* const heap = std::pmr::set_default_resource(std::pmr::null_memory_resource());
    EXPECT_NO_THROW(call.checked());
    std::pmr::set_default_resource(heap);
  }
}

// How far below its own start `work` writes to the stack.
size_t stack_bytes_of(const std::function<void()>& work) {
  constexpr std::byte kPaint{0x5a};
  Bytes stack(4 * kMiB, kPaint);
  const std::byte* start = nullptr;
  std::function<void()> body = [&] {
    start = static_cast<const std::byte*>(__builtin_frame_address(0));
    work();
  };
  const auto run = [](void* function) -> void* {
    (*static_cast<std::function<void()>*>(function))();
    return nullptr;
  };
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstack(&attributes, stack.data(), stack.size());
  pthread_t thread;
  if (pthread_create(&thread, &attributes, run, &body) != 0) throw std::runtime_error("no thread");
  pthread_join(thread, nullptr);
  pthread_attr_destroy(&attributes);
  return start - &*std::ranges::find_if(stack, [](std::byte byte) { return byte != kPaint; });
}

// Sums run on the program's threads, whose stacks may have only 64 KiB.
TEST_P(Landed, FitsASmallStack) {
#ifdef __SANITIZE_ADDRESS__
  constexpr size_t kMostBytes = 96 * kKiB;  // With its padding around each variable.
#else
  constexpr size_t kMostBytes = 48 * kKiB;
#endif
  for (const Reduction reduction : {Reduction{}, Reduction{.op = LC_MAX}}) {
    const auto operands = doubles(reduction, DataKind::kForces, 32, 1000);
    Call call(reduction, 1000, operands, Form::kRaw);
    EXPECT_LE(stack_bytes_of([&] { EXPECT_TRUE(call.verified()); }), kMostBytes);
  }
}

}  // namespace
}  // namespace lc::sum
