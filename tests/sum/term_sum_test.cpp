#include "sum/term_sum.hpp"

#include <cmath>

#include "sum/grouping.hpp"
#include "support/hostile_values.hpp"

namespace lc::sum {
namespace {

template <typename T>
constexpr lc_type kType = sizeof(T) == 8 ? LC_FLOAT64 : LC_FLOAT32;

void add_words(const TermSum& from, int64_t times, TermSum& to) {
  for (size_t j = 0; j < to.digits.size(); ++j) to.digits[j] += times * from.digits[j];
  to.not_finite += times * from.not_finite;
}

template <typename T>
T rounded(const TermSum& sum) {
  T out;
  round_terms(kType<T>, sum, reinterpret_cast<std::byte*>(&out));
  return out;
}

class TermSums : public OnEveryTarget {
 protected:
  // On one rank, and cut at random among a few.
  template <typename T>
  void check(const std::vector<T>& terms) {
    const T expected = test::exact_sum_of_terms(terms);
    for (const int ranks : {1, 4}) {
      TermSum total;
      std::span rest(terms);
      for (int left = ranks; left > 0; --left) {
        const size_t count = left == 1 ? rest.size() : random_() % (rest.size() + 1);
        const OwnedOperand own(Form::kRaw, std::as_bytes(rest.first(count)), 1, random_() % 9);
        TermSum sum;
        add_terms(kType<T>, own.bytes(), sum);
        add_words(sum, 1, total);
        rest = rest.subspan(count);
      }
      ASSERT_EQ(test::first_difference<T>({rounded<T>(total)}, {expected}), "") << terms.size();
    }
  }

  template <typename T>
  void check_hostile() {
    for (const test::Hostility hostility : test::kHostilities) {
      SCOPED_TRACE(static_cast<int>(hostility));
      for (size_t count = 1; count < 50'000; count += 1 + count / 2) {
        for (size_t turn = 0; turn < 1 + 300 / count; ++turn) {
          std::vector<T> terms;
          for (const auto& input : test::hostile_inputs<T>(hostility, count, 1, random_()))
            terms.push_back(input.front());
          check(terms);
        }
      }
    }
  }
};

TEST_P(TermSums, HostileDoublesEqualTheOracle) { check_hostile<double>(); }
TEST_P(TermSums, HostileFloatsEqualTheOracle) { check_hostile<float>(); }

TEST_P(TermSums, NoTermsAndZerosGivePlusZero) {
  for (const size_t count : {0, 1, 1000}) check(std::vector(count, -0.0));
}

TEST_P(TermSums, TheLargestDigitsOfEverySizeDoNotOverflowABatch) {
  for (const int exponent : {-1074, -1040, -53, 0, 900, 950, 971}) {
    for (const double sign : {1, -1}) {
      std::vector terms(40'000, sign * std::ldexp(0x1p53 - 1, exponent));
      check(terms);
      terms.insert(terms.end(), 39'999, -terms.front());
      check(terms);
    }
  }
}

TEST_P(TermSums, OneTermThatIsNotFiniteIsFoundAnywhere) {
  for (const double special : {INFINITY, -INFINITY, NAN}) {
    for (size_t at = 0; at < 2300; at += 1 + random_() % 200) {
      std::vector terms(at + 1 + random_() % 300, 1.0);
      terms[at] = special;
      check(terms);
    }
  }
}

TEST_P(TermSums, TheWordsHaveRoomForTheMostRanks) {
  for (const double term : {-0x1p-1074, 0x1.fffffffffffffp1000, double{-INFINITY}}) {
    TermSum own;
    TermSum total;
    add_terms(LC_FLOAT64, std::as_bytes(std::span(&term, 1)), own);
    add_words(own, int64_t{1} << TermSum::kRankBits, total);
    EXPECT_EQ(rounded<double>(total), std::ldexp(term, TermSum::kRankBits));
  }
}

LC_ON_EVERY_TARGET(TermSums);

}  // namespace
}  // namespace lc::sum
