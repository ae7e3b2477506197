// That `wrong` means something: each mistake a schedule could make must show.

#include "sim/data/values.hpp"

#include <gtest/gtest.h>

#include <numeric>

namespace lc::sim {
namespace {

using protocol::Addend;
using sum::Form;

class ValuesTest : public testing::TestWithParam<uint32_t> {
 protected:
  // Pieces with several real elements, and with none.
  static constexpr std::array<uint32_t, 2> kPieceElements{2048, 1};

  static PieceId piece(uint32_t index, uint32_t step = 0) {
    const protocol::Operation operation{.call = {.count = 4096,
                                                 .kind = protocol::Kind::kAllreduce,
                                                 .type = LC_FLOAT64,
                                                 .op = LC_SUM},
                                        .count = 4096,
                                        .plan = {.piece_elements = kPieceElements[GetParam()]}};
    return {step, {Role::kVector}, operation, index};
  }

  Addend partial(const PieceId& of, Rank first, uint32_t count, bool exact = true) {
    std::vector<Rank> ranks(count);
    std::iota(ranks.begin(), ranks.end(), first);
    return {values_.combine(of, {}, ranks, {.exact = exact}, Form::kPartial), Form::kPartial,
            count};
  }

  Exactness exactness_of(const std::vector<Addend>& addends, bool exact = true) {
    return values_.judge(
        own, sample_of(values_.combine(own, addends, {}, {.exact = exact}, Form::kRaw)));
  }

  const PieceId own = piece(0);

 private:
  Values values_{{.ranks = 1000}};
};

TEST_P(ValuesTest, EveryInputOnceIsRight) {
  EXPECT_EQ(exactness_of({partial(own, 300, 700), partial(own, 0, 300)}), Exactness::kExact);
}

TEST_P(ValuesTest, AMissingInputIsWrong) {
  EXPECT_EQ(exactness_of({partial(own, 0, 999)}), Exactness::kWrong);
}

TEST_P(ValuesTest, OneInputTwiceInPlaceOfAnotherIsWrong) {
  EXPECT_EQ(exactness_of({partial(own, 0, 999), partial(own, 5, 1)}), Exactness::kWrong);
}

TEST_P(ValuesTest, AnInputOfAnotherPieceOrStepIsWrong) {
  EXPECT_EQ(exactness_of({partial(own, 0, 999), partial(piece(1), 999, 1)}), Exactness::kWrong);
  EXPECT_EQ(exactness_of({partial(own, 0, 999), partial(piece(0, 1), 999, 1)}), Exactness::kWrong);
}

TEST_P(ValuesTest, RoundingShowsWhereValuesAreReal) {
  EXPECT_EQ(exactness_of({partial(own, 0, 1000, false)}, false),
            GetParam() == 0 ? Exactness::kInexact : Exactness::kExact);
}

INSTANTIATE_TEST_SUITE_P(SampledAndNot, ValuesTest, testing::Values(0, 1));

}  // namespace
}  // namespace lc::sim
