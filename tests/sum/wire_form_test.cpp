#include <sys/mman.h>
#include <unistd.h>

#include <thread>

#include "base/wire.hpp"
#include "sum/block.hpp"
#include "sum/grouping.hpp"
#include "support/hostile_values.hpp"

namespace lc::sum {
namespace {

using test::Hostility;
using workload::DataKind;

constexpr Reduction kSum;

class WireForm : public OnEveryTarget {
 protected:
  static OwnedOperand partial_of(const test::Inputs<double>& inputs) {
    return combined(kSum, inputs[0].size(), raw_operands(inputs), Form::kPartial);
  }

  OwnedOperand hostile_partial(Hostility hostility, size_t count) {
    return partial_of(test::hostile_inputs<double>(hostility, 2 + random_() % 8, count, random_()));
  }

  static double bytes_per_element(DataKind kind, size_t ranks) {
    constexpr size_t kCount = 2048;
    return 1.0 * partial_of(workload_inputs<double>(kind, ranks, kCount, 3)).bytes().size() /
           kCount;
  }

  static bool is_accepted(ByteView partial, size_t count, lc_type type = LC_FLOAT64) {
    const std::array operands{Operand{Form::kPartial, partial}};
    Bytes out(count * element_bytes(type));
    return combine({type}, count, operands, Form::kRaw, out).has_value();
  }
};
LC_ON_EVERY_TARGET(WireForm);

constexpr uint32_t header(uint32_t flags, uint32_t width, int base) {
  return flags | width << 8 | static_cast<uint32_t>(base + 1074) << 20;
}

// Machines with different kernels, and different builds, have to understand each other.
TEST_P(WireForm, IsAsDocumented) {
  test::Inputs<double> inputs{std::vector(16, 0.0), std::vector(16, 0.0)};
  for (size_t i = 0; i < 16; ++i) inputs[0][i] = i + 1;
  inputs[1][1] = 0x1p64;
  inputs[1][9] = -0x1p65;
  inputs.resize(4, std::vector(16, 0.0));

  Bytes expected;
  WireWriter out(expected);
  out.put(header(0, 66, 0));
  for (uint64_t i = 0; i < 16; ++i) out.put(i + 1);
  for (size_t column = 0; column < 8; ++column) out.put(column == 1 ? uint64_t{0b01'10} << 60 : 0);
  EXPECT_TRUE(std::ranges::equal(partial_of(inputs).bytes(), expected));
}

TEST_P(WireForm, IsSmall) {
  EXPECT_LT(bytes_per_element(DataKind::kForces, 8), 8.8);
  EXPECT_LT(bytes_per_element(DataKind::kForces, 256), 9.8);
  EXPECT_LT(bytes_per_element(DataKind::kWide, 256), 17.3);
  EXPECT_LT(bytes_per_element(DataKind::kCancelling, 8), 4);
  EXPECT_LT(bytes_per_element(DataKind::kSparse, 8), 1.7);
  EXPECT_EQ(partial_of({3, std::vector(10 * kBlockElements, 0.0)}).bytes().size(), 10 * 4U);
}

TEST_P(WireForm, OnlyWideDataIsTruncated) {
  const auto width = [](DataKind kind, size_t ranks) {
    const auto raws = raw_operands(workload_inputs<double>(kind, ranks, 2048, 3));
    return combined({.truncation = Truncation::kWanted}, 2048, raws, Form::kPartial)
               .bytes()
               .size() /
           2048.0;
  };
  EXPECT_LT(width(DataKind::kWide, 8), 11.1);
  EXPECT_EQ(width(DataKind::kForces, 1024), bytes_per_element(DataKind::kForces, 1024));
}

// That partials fit this capacity is checked wherever one is made.
TEST_P(WireForm, CapacityIsBoundedByTheInputsAndByAFullAccumulator) {
  for (const size_t count : {0, 1, 7, 256, 100'000}) {
    const size_t blocks = ceil_div(count, kBlockElements);
    for (const uint64_t ranks : {uint64_t{1}, uint64_t{8}, uint64_t{8192}, ~uint64_t{0}}) {
      const size_t capacity = partial_capacity_bytes(kSum, count, ranks);
      EXPECT_LE(capacity, 272 * count + 128 * blocks);
      EXPECT_LE(capacity, std::min<uint64_t>(ranks, 1000) * (8 * count + 4 * blocks));
      EXPECT_LE(partial_capacity_bytes({LC_FLOAT32}, count, ranks), 48 * count + 128 * blocks);
    }
  }
}

TEST_P(WireForm, APartialOfTheWrongLengthIsRefused) {
  for (const Hostility hostility : test::kHostilities) {
    for (const size_t count : {1, 9, 270}) {
      const OwnedOperand partial = hostile_partial(hostility, count);
      Bytes bytes(partial.bytes().begin(), partial.bytes().end());
      ASSERT_TRUE(is_accepted(bytes, count));
      bytes.emplace_back();
      EXPECT_FALSE(is_accepted(bytes, count));
      for (size_t size = 0; size + 1 < bytes.size(); size += 1 + size / 16) {
        EXPECT_FALSE(is_accepted(Bytes(bytes.begin(), bytes.begin() + size), count)) << size;
      }
    }
  }
}

TEST_P(WireForm, BitsThatNoSumCanHaveAreRefused) {
  const auto one_at = [](int base) {
    Bytes bytes;
    WireWriter(bytes).put(header(0, 2, base), uint64_t{1} << 62);
    return bytes;
  };
  EXPECT_TRUE(is_accepted(one_at(1080), 1));
  EXPECT_FALSE(is_accepted(one_at(1100), 1));
  EXPECT_TRUE(is_accepted(one_at(-149), 1, LC_FLOAT32));
  EXPECT_FALSE(is_accepted(one_at(-150), 1, LC_FLOAT32));
  EXPECT_FALSE(is_accepted(one_at(200), 1, LC_FLOAT32));
}

TEST_P(WireForm, WritesNoMoreThanItReportsAndRefusesToOverrun) {
  for (const Hostility hostility : test::kHostilities) {
    for (const size_t count : {1, 5, 9, 270}) {
      const auto inputs =
          raw_operands(test::hostile_inputs<double>(hostility, 3, count, random_()));
      const std::array operands{inputs[0].view(), inputs[1].view(), inputs[2].view()};
      const size_t bytes = combined(kSum, count, inputs, Form::kPartial).bytes().size();
      const Bytes guard(1024, std::byte{0x5a});
      for (const size_t room : {bytes, bytes - 1}) {
        Bytes out(room + guard.size(), guard[0]);
        EXPECT_EQ(combine(kSum, count, operands, Form::kPartial, std::span(out).first(room)),
                  room == bytes ? std::optional(bytes) : std::nullopt);
        EXPECT_TRUE(std::ranges::equal(std::span(out).subspan(room), guard));
      }
    }
  }
}

// Memory that another process can write, followed by a page that faults.
class SharedPages {
 public:
  explicit SharedPages(ByteView content)
      : file_(memfd_create("operand", 0)), size_(content.size()) {
    if (ftruncate(file_, pages_bytes()) != 0) throw std::bad_alloc();
    std::ranges::copy(content, theirs());
  }
  SharedPages(const SharedPages&) = delete;
  ~SharedPages() {
    for (std::byte* mapping : mappings_) munmap(mapping, 2 * pages_bytes());
    close(file_);
  }

  ByteView ours() const { return {mappings_[0] + pages_bytes() - size_, size_}; }
  std::byte* theirs() const { return mappings_[1] + pages_bytes() - size_; }

 private:
  size_t pages_bytes() const { return round_up(size_, getpagesize()); }
  std::byte* map() const {
    return static_cast<std::byte*>(
        mmap(nullptr, 2 * pages_bytes(), PROT_READ | PROT_WRITE, MAP_SHARED, file_, 0));
  }

  int file_;
  size_t size_;
  std::array<std::byte*, 2> mappings_{map(), map()};
};

TEST_P(WireForm, StaysInsideBuffersThatChangeMeanwhile) {
  constexpr size_t kCount = 2 * kBlockElements + 5;
  for (const Hostility hostility : test::kHostilities) {
    const std::array pages{SharedPages(hostile_partial(hostility, kCount).bytes()),
                           SharedPages(std::as_bytes(std::span(
                               test::hostile_inputs<double>(hostility, 1, kCount, 1)[0])))};
    const std::jthread vandal([&pages, random = random_](const std::stop_token& stop) mutable {
      while (!stop.stop_requested()) {
        const SharedPages& victim = pages[random() % 2];
        const size_t at = random() % (random() % 4 == 0 ? 4 : victim.ours().size());
        volatile auto* byte = reinterpret_cast<uint8_t*>(victim.theirs() + at);
        const uint8_t before = *byte;
        for (int i = 0; i < 20; ++i) *byte = random();
        *byte = before;
      }
    });
    const std::array operands{Operand{Form::kPartial, pages[0].ours()},
                              Operand{Form::kRaw, pages[1].ours()}};
    for (const Form form : {Form::kRaw, Form::kPartial}) {
      const SharedPages out(Bytes(form == Form::kRaw ? 8 * kCount : 80 * kCount));
      const std::span room(out.theirs(), out.ours().size());
      for (int i = 0; i < 300; ++i)
        EXPECT_LE(combine(kSum, kCount, operands, form, room).value_or(0), room.size());
    }
  }
}

}  // namespace
}  // namespace lc::sum
