#include <cfenv>

#include "runtime/job.hpp"
#include "support/hostile_values.hpp"

namespace lc::test {
namespace {

using testing::HasSubstr;

class SumsOfTerms : public Job {
 protected:
  // Every rank draws all the terms and the cuts, so the reference knows nothing of the ranks.
  template <typename T>
  void check_random(latecomer::Communicator& ranks, uint64_t seed) {
    std::mt19937_64 random(seed);
    const size_t terms = 1 + random() % (size_t{4} << random() % 11);
    const size_t sums = random() % 4 == 0 ? 1 + random() % 20 : 1;
    const Inputs<T> all =
        hostile_inputs<T>(kHostilities[seed % kHostilities.size()], terms, sums, seed);
    std::vector<size_t> cuts{0, terms};
    for (int other = 1; other < ranks.size(); ++other) cuts.push_back(random() % (terms + 1));
    std::ranges::sort(cuts);

    std::vector<T> own;
    for (size_t sum = 0; sum < sums; ++sum) {
      for (size_t i = cuts[ranks.rank()]; i < cuts[ranks.rank() + 1]; ++i)
        own.push_back(all[i][sum]);
    }
    std::vector<T> out(sums);
    dawdle();
    std::fesetround(rank % 2 == 0 ? FE_UPWARD : FE_TOWARDZERO);
    latecomer::Request request = ranks.isum_terms(own, out);
    (seed + rank) % 2 == 0 ? request.wait() : request.wait_local();
    std::fesetround(FE_TONEAREST);

    Inputs<T> from_zero = all;
    from_zero.emplace_back(sums, T{0});
    EXPECT_EQ(first_difference(out, exact_sum(from_zero)), "") << seed;
  }
};

TEST_F(SumsOfTerms, EqualTheOracleOnAnyNumberOfRanks) {
  latecomer::Communicator part = *comm.split(rank == 0 ? 0 : 1, 0);
  for (uint64_t seed = 0; seed < 120; ++seed) {
    for (latecomer::Communicator* ranks : {&comm, &part}) {
      check_random<double>(*ranks, seed);
      check_random<float>(*ranks, seed);
    }
  }
}

TEST_F(SumsOfTerms, OfNoTermsOrInNoNumber) {
  EXPECT_EQ(first_difference<double>({comm.sum_terms(std::vector<double>())}, {0.0}), "");
  EXPECT_EQ(lc_sum_terms(comm.get(), nullptr, 5, nullptr, 0, LC_FLOAT64), LC_OK);
}

TEST_F(SumsOfTerms, MayBeManyAndInPlace) {
  constexpr size_t kSums = 25'000;  // Their words take three operations.
  std::vector<double> data = input_of(rank, kSums);
  comm.sum_terms(data, data);
  EXPECT_EQ(first_difference(data, total_of(size, kSums)), "");
}

TEST_F(SumsOfTerms, ActOnMemoryInTheOrderOfIssue) {
  for (const size_t count : {1, 100'000}) {
    const std::vector<double> ones(count, 1);
    std::vector<double> terms(count, -7);
    std::array<double, 1> sum{-7};
    std::array<double, 1> again{};
    dawdle();
    std::array requests{comm.iallreduce(ones, terms), comm.isum_terms(terms, sum),
                        comm.iallreduce(sum, again), comm.iallreduce(ones, terms, LC_MAX)};
    for (latecomer::Request& request : requests) request.wait();
    EXPECT_EQ(sum[0], 1.0 * count * size * size);
    EXPECT_EQ(again[0], sum[0] * size);
    EXPECT_EQ(terms, ones);
  }
}

TEST_F(SumsOfTerms, WaitBehindAFullWindowWithTheTermsOfTheirStart) {
  std::vector<double> sums(60);
  std::vector<latecomer::Request> requests;
  if (rank == 0) std::this_thread::sleep_for(20ms);
  for (size_t i = 0; i < sums.size(); ++i) {
    const std::vector<double> terms(i, 0.5);
    requests.push_back(comm.isum_terms(terms, std::span(sums).subspan(i, 1)));
  }
  for (latecomer::Request& request : requests) request.wait();
  EXPECT_EQ(sums, tabulate(sums.size(), [&](size_t i) { return 0.5 * i * size; }));
}

TEST_F(SumsOfTerms, RefuseBadArguments) {
  double x = 1;
  const auto refusal = [&](const void* terms, uint64_t count, void* sum, lc_type type) {
    EXPECT_EQ(lc_sum_terms(comm.get(), terms, count, sum, 1, type), LC_ERR_ARGUMENT);
    return std::string(lc_last_error());
  };
  EXPECT_THAT(refusal(&x, 1, &x, LC_INT64), HasSubstr("float64 or float32"));
  EXPECT_THAT(refusal(nullptr, 1, &x, LC_FLOAT64), HasSubstr("the terms is null"));
  EXPECT_THAT(refusal(&x, 1, nullptr, LC_FLOAT64), HasSubstr("the sums is null"));
  EXPECT_THAT(refusal(&x, -1, &x, LC_FLOAT64), HasSubstr("too large"));
  std::array<double, 2> two{};
  EXPECT_THROW(comm.sum_terms(std::array{1.0, 2.0, 3.0}, two), latecomer::Error);
  EXPECT_EQ(comm.sum_terms(std::array{x}), size);
}

TEST_F(SumsOfTerms, MatchNoOtherCall) {
  std::array<int64_t, 52> words{};
  const latecomer::Failed other = failure_of([&] {
    if (rank == 0) return comm.allreduce(words, words);
    std::ignore = comm.sum_terms(std::array{1.0});
  });
  EXPECT_EQ(other.failure().cause, LC_CAUSE_MISMATCH);
  EXPECT_THAT(other.what(), HasSubstr("sum_terms(1 x float64)"));

  latecomer::Communicator second = world().dup();
  const latecomer::Failed type = failure_of([&] {
    std::ignore =
        rank == 0 ? second.sum_terms(std::array{1.0F}) : second.sum_terms(std::array{1.0});
  });
  EXPECT_THAT(type.what(), HasSubstr("sum_terms(1 x float32)"));
}

}  // namespace
}  // namespace lc::test
