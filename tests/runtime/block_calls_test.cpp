// All-to-alls, gathers and scatters.

#include <list>
#include <numeric>

#include "base/hash.hpp"
#include "runtime/job.hpp"

namespace lc::test {
namespace {

using testing::HasSubstr;

// One call, drawn alike on all ranks, with this rank's buffers and answer.
struct RandomCall {
  enum Kind { kAlltoall, kGather, kScatter };

  RandomCall(latecomer::Communicator& comm, uint64_t seed) {
    std::minstd_rand random(mix(seed, 1));
    const auto kind = static_cast<Kind>(random() % 3);
    const bool even = random() % 2 == 0;
    const int root = random() % comm.size();
    const size_t most = random() % (size_t{2} << random() % 16);
    const auto append = [&](int from, int to, std::vector<uint32_t>& words) -> uint64_t {
      if ((kind == kGather && to != root) || (kind == kScatter && from != root)) return 0;
      const size_t count = even ? most : most * (mix(seed, from, to) % 4) / 3;
      for (size_t i = 0; i < count; ++i) words.push_back(mix(seed, from * 1000 + to, i));
      return count;
    };
    std::vector<uint64_t> sent;
    std::vector<uint64_t> received;
    for (int peer = 0; peer < comm.size(); ++peer) {
      sent.push_back(append(comm.rank(), peer, in));
      received.push_back(append(peer, comm.rank(), answer));
    }
    const bool in_place = mix(seed, comm.rank()) % 3 == 0;
    const size_t given = in.size();
    (in_place ? in : apart).resize(std::max(given, answer.size()));
    out = std::span(in_place ? in : apart).first(answer.size());
    const std::span<const uint32_t> own = std::span(in).first(given);
    if (kind == kAlltoall) {
      request = even ? comm.ialltoall(own, out) : comm.ialltoallv(own, sent, out, received);
    } else if (kind == kGather) {
      request = even ? comm.igather(own, out, root) : comm.igatherv(own, out, received, root);
    } else {
      request = even ? comm.iscatter(own, out, root) : comm.iscatterv(own, sent, out, root);
    }
  }

  std::vector<uint32_t> in;
  std::vector<uint32_t> apart;
  std::vector<uint32_t> answer;
  std::span<uint32_t> out;
  latecomer::Request request;
};

class BlockCalls : public Job {
 protected:
  // On a communicator of its own.
  template <typename Calls>
  std::string mismatch_of(Calls calls) {
    latecomer::Communicator doomed = comm.dup();
    const latecomer::Failed failed = failure_of([&] { calls(doomed); });
    EXPECT_EQ(failed.failure().cause, LC_CAUSE_MISMATCH);
    return failed.what();
  }
};

TEST_F(BlockCalls, RandomOnesOverlapAndGiveEveryBlock) {
  for (uint64_t seed = 0; seed < 200;) {
    std::list<RandomCall> calls;
    dawdle();
    for (const uint64_t end = seed + (seed == 0 ? 40 : 1 + seed % 3); seed < end; ++seed)
      calls.emplace_back(comm, seed);
    for (RandomCall& call : calls) {
      rank % 2 == 0 ? call.request.wait() : call.request.wait_local();
      EXPECT_TRUE(std::ranges::equal(call.out, call.answer)) << seed;
    }
  }
}

TEST_F(BlockCalls, BlockInC) {
  const std::vector<uint64_t> ones(size, 1);
  std::vector<int> all(size, rank);
  std::vector<int> ranks(size);
  std::iota(ranks.begin(), ranks.end(), 0);
  int own = -1;
  EXPECT_EQ(lc_alltoall(comm.get(), all.data(), all.data(), 1, LC_INT32), LC_OK);
  EXPECT_EQ(all, ranks);
  EXPECT_EQ(lc_scatter(comm.get(), rank == 1 ? all.data() : nullptr, &own, 1, LC_INT32, 1), LC_OK);
  EXPECT_EQ(own, rank);
  EXPECT_EQ(lc_alltoallv(comm.get(), all.data(), ones.data(), all.data(), ones.data(), LC_INT32),
            LC_OK);
  EXPECT_EQ(all, std::vector(size, rank));
  const uint64_t* const counts = rank == 1 ? ones.data() : nullptr;
  EXPECT_EQ(lc_scatterv(comm.get(), all.data(), counts, &own, 1, LC_INT32, 1), LC_OK);
  EXPECT_EQ(own, 1);
  EXPECT_EQ(lc_gather(comm.get(), &rank, all.data(), 1, LC_INT32, 0), LC_OK);
  EXPECT_EQ(lc_gatherv(comm.get(), &rank, 1, all.data(), counts, LC_INT32, 1), LC_OK);
  EXPECT_EQ(all, rank < 2 ? ranks : std::vector(size, rank));
}

TEST_F(BlockCalls, RefuseBadArguments) {
  std::vector<int> all(size);
  const auto refusal = [&](lc_status status) {
    return std::string(status == LC_ERR_ARGUMENT ? lc_last_error() : "");
  };
  int* const data = all.data();
  EXPECT_THAT(refusal(lc_alltoall(comm.get(), nullptr, data, 1, LC_INT32)), HasSubstr("is null"));
  EXPECT_THAT(refusal(lc_alltoall(comm.get(), data, data, -1, LC_INT32)), HasSubstr("too large"));
  EXPECT_THAT(refusal(lc_alltoallv(comm.get(), data, nullptr, data, nullptr, LC_INT32)),
              HasSubstr("a list of counts is null"));
  EXPECT_THAT(refusal(lc_gather(comm.get(), data, data, 1, LC_INT32, size)), HasSubstr("root is"));
  EXPECT_THAT(refusal(lc_scatter(comm.get(), data, data, 1, static_cast<lc_type>(31), 0)),
              HasSubstr("type is unknown"));
  EXPECT_THROW(comm.alltoall(std::vector<int>(size + 1), all), latecomer::Error);
  const std::vector<uint64_t> twos(size, 2);
  EXPECT_THROW(comm.alltoallv(all, twos, all, twos), latecomer::Error);
  comm.barrier();
}

TEST_F(BlockCalls, ThatDifferFailOnEveryRank) {
  std::vector<int> ints(size);
  std::vector<float> floats(size);
  EXPECT_THAT(mismatch_of([&](auto& ranks) {
                rank == 0 ? ranks.alltoall(floats, floats) : ranks.alltoall(ints, ints);
              }),
              HasSubstr("alltoall(float32)"));
  EXPECT_THAT(mismatch_of([&](auto& ranks) { ranks.gather({}, std::span<int>(), rank == 0); }),
              HasSubstr("gather(int32, root 1)"));
  for (const size_t count : {0, 2}) {
    mismatch_of([&](auto& ranks) {
      std::vector<int> own(rank + 1 == size ? count : 1);
      ranks.scatter(ints, own, 0);
    });
  }
}

}  // namespace
}  // namespace lc::test
