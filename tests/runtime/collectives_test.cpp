#include <cfenv>
#include <cmath>
#include <numeric>

#include "baselines/communicator.hpp"
#include "runtime/job.hpp"
#include "support/float_formats.hpp"
#include "support/hostile_values.hpp"
#include "support/oracle.hpp"
#include "workload/inputs.hpp"

namespace lc::test {
namespace {

// Around the limit of a small value, of one piece, and of one operation.
constexpr std::array<size_t, 11> kCounts{0,    1,      32,      33,      512,      513,
                                         1000, 16'385, 100'000, 524'288, 1'300'001};

class Collectives : public Job {
 protected:
  template <typename T>
  void expect_exact(const Inputs<T>& inputs) {
    std::vector<T> out(inputs[rank].size());
    dawdle();
    std::fesetround(rank % 2 == 0 ? FE_UPWARD : FE_TOWARDZERO);
    comm.allreduce(inputs[rank], out);
    std::fesetround(FE_TONEAREST);
    EXPECT_EQ(first_difference(out, exact_sum(inputs)), "");
  }
};

TEST_F(Collectives, HostileSumsEqualTheOracle) {
  for (const Hostility hostility : kHostilities) {
    for (const size_t count : {1, 31, 3000}) {
      expect_exact(hostile_inputs<double>(hostility, size, count, count));
      expect_exact(hostile_inputs<float>(hostility, size, count, count));
    }
  }
}

// Each length takes another way, and each way must know what to divide by.
TEST_F(Collectives, AveragesAndSixteenBitSumsEqualTheOracle) {
  size_t turn = 0;
  for (const FloatFormat format : kFloatFormats) {
    for (const size_t bytes : {8, 256, 1000, 40'000}) {
      for (const lc_op op : {LC_AVG, LC_SUM}) {
        if (op == LC_SUM && format.bytes() > 2) continue;
        const size_t count = bytes / format.bytes();
        const FloatData data = kFloatData[++turn % kFloatData.size()];
        const Inputs<uint64_t> inputs = draw_floats(format, data, op, size, count, turn);
        std::vector<std::byte> own = format.to_bytes(inputs[rank]);
        dawdle();
        ASSERT_EQ(lc_allreduce(comm.get(), own.data(), own.data(), count, format.type, op), LC_OK);
        EXPECT_EQ(format.from_bytes(own), exact_reduction(format, op, inputs)) << turn;
      }
    }
  }
}

TEST_F(Collectives, AWaitThatTimesOutCanBeTakenUpAgain) {
  latecomer::Communicator side = comm.dup();
  if (rank == 0) side.barrier();
  int one = 1;
  lc_request* request = nullptr;
  ASSERT_EQ(lc_iallreduce(comm.get(), &one, &one, 1, LC_INT32, LC_SUM, &request), LC_OK);
  int done = 1;
  if (rank != 0) {
    const auto start = std::chrono::steady_clock::now();
    EXPECT_EQ(lc_wait_for(&request, 0.02, &done), LC_OK);
    EXPECT_EQ(done, 0);
    EXPECT_EQ(lc_wait_local_for(request, 0.01), LC_PENDING);
    EXPECT_GE(std::chrono::steady_clock::now() - start, std::chrono::milliseconds(30));
    EXPECT_EQ(lc_wait_for(&request, -1, &done), LC_ERR_ARGUMENT);
    side.barrier();
  }
  EXPECT_EQ(lc_wait_local_for(request, INFINITY), LC_READY);
  EXPECT_EQ(lc_wait_for(&request, INFINITY, &done), LC_OK);
  EXPECT_TRUE(done == 1 && request == nullptr && one == size);
}

TEST_F(Collectives, EveryKindOfDataEqualsTheOracle) {
  using enum workload::DataKind;
  for (const auto kind : {kForces, kWide, kCancelling, kSparse}) {
    const workload::Inputs source(kind, 1);
    Inputs<double> inputs;
    for (int other = 0; other < size; ++other) {
      inputs.push_back(tabulate(40'001, [&](size_t i) { return source.draw(other, i); }));
    }
    expect_exact(inputs);
  }
}

TEST_F(Collectives, AllreduceOfAnyLengthFromAnyBuffer) {
  for (const size_t count : kCounts) {
    const std::vector<double> in = input_of(rank, count);
    const std::vector<double> expected = total_of(size, count);
    std::vector<double> out(count);
    dawdle();
    comm.allreduce(in, out);
    EXPECT_EQ(first_difference(out, expected), "") << count;

    // Ranks need not agree on the kind of their buffers.
    auto library = comm.allocate<double>(count);
    const std::span<double> own = rank % 3 == 2 ? std::span(out) : std::span(library);
    std::ranges::copy(in, own.begin());
    dawdle();
    const auto shared = comm.allreduce_shared(own);
    comm.allreduce(own, own);
    EXPECT_TRUE(std::ranges::equal(own, expected)) << count;
    EXPECT_TRUE(std::ranges::equal(shared, expected)) << count;
  }
}

TEST_F(Collectives, ASharedResultLastsUntilItsRankReleasesIt) {
  std::vector<latecomer::SharedResult<double>> held;
  for (int step = 0; step < 40; ++step) {
    const std::vector<double> in(5000, step);
    auto result = comm.allreduce_shared(in);
    if (step % size == rank) held.push_back(std::move(result));
  }
  for (size_t i = 0; i < held.size(); ++i) {
    EXPECT_EQ(std::ranges::count(held[i], (rank + i * size) * size), 5000);
  }
}

TEST_F(Collectives, ReduceAndBroadcastAtAnyRoot) {
  int root = 0;
  for (const size_t count : kCounts) {
    root = (root + 3) % size;
    std::vector<double> data = input_of(rank, count);
    dawdle();
    comm.reduce(data, data, LC_SUM, root);
    EXPECT_EQ(first_difference(data, rank == root ? total_of(size, count) : input_of(rank, count)),
              "");
    dawdle();
    comm.broadcast(data, root);
    EXPECT_EQ(first_difference(data, total_of(size, count)), "") << count;
  }
}

TEST_F(Collectives, ReduceScatterThenAllgatherInPlace) {
  for (const size_t total : kCounts) {
    const size_t count = (total + size - 1) / size;
    std::vector<double> data = input_of(rank, count * size);
    const std::span<double> own = std::span(data).subspan(rank * count, count);
    dawdle();
    comm.reduce_scatter(data, own);
    dawdle();
    comm.allgather(own, data);
    EXPECT_EQ(first_difference(data, total_of(size, count * size)), "") << count;
  }
}

// Sums of doubles that are mostly zero travel packed, but these travel as bytes.
TEST_F(Collectives, ZerosAreMovedAsDoubles) {
  constexpr size_t kCount = 20'001;
  std::vector<double> data(kCount * size);
  data[rank * kCount] = 1;
  EXPECT_EQ(lc_allgather(comm.get(), &data[rank * kCount], data.data(), kCount, LC_FLOAT64), LC_OK);
  EXPECT_EQ(std::ranges::count(data, 1), size);
  std::ranges::fill(data, rank);
  EXPECT_EQ(lc_broadcast(comm.get(), data.data(), data.size(), LC_FLOAT64, 0), LC_OK);
  EXPECT_EQ(std::ranges::count(data, 0), std::ssize(data));
}

TEST_F(Collectives, AllgatherOfUnequalAndEmptyBlocks) {
  for (const size_t total : kCounts) {
    std::vector<uint64_t> counts(size);
    std::vector<double> expected;
    size_t own_first = 0;
    for (int other = 0; other < size; ++other) {
      counts[other] = (other + total) % 3 * (total / size + other);
      if (other == rank) own_first = expected.size();
      std::ranges::copy(input_of(other, counts[other]), std::back_inserter(expected));
    }
    const std::vector<double> own = input_of(rank, counts[rank]);
    std::vector<double> out(expected.size(), -1);
    const bool in_place = rank % 2 == 0;
    if (in_place) std::ranges::copy(own, out.data() + own_first);
    dawdle();
    EXPECT_EQ(lc_allgatherv(comm.get(), in_place ? out.data() + own_first : own.data(), out.data(),
                            counts.data(), LC_FLOAT64),
              LC_OK)
        << lc_last_error();
    EXPECT_EQ(first_difference(out, expected), "") << total;
  }
}

TEST_F(Collectives, ReduceScatterToTheFrontOfItsInput) {
  const size_t count = 70'001;
  std::vector<double> data = input_of(rank, count * size);
  dawdle();
  comm.reduce_scatter(data, std::span(data).first(count));
  data.resize(count);
  EXPECT_EQ(first_difference(
                data, tabulate(count, [&](size_t i) { return sum_of(size, rank * count + i); })),
            "");
}

TEST_F(Collectives, OtherOperations) {
  for (const size_t count : {1, 5000}) {
    const auto reduced = [&](auto value, lc_op op) {
      std::vector data(count, value);
      comm.allreduce(data, data, op);
      return data.back();
    };
    EXPECT_EQ(reduced(int64_t{rank} << 40, LC_SUM), int64_t{size} * (size - 1) << 39);
    EXPECT_EQ(reduced(5 - rank, LC_MIN), 6 - size);
    EXPECT_EQ(reduced(0.5F * rank, LC_MAX), 0.5F * (size - 1));
    EXPECT_EQ(reduced(uint64_t{1} << rank, LC_BIT_OR), (uint64_t{1} << size) - 1);
    EXPECT_EQ(reduced(7, LC_LOGICAL_AND), 1);
    EXPECT_EQ(reduced(7, LC_LOGICAL_XOR), size % 2);
    const latecomer::Indexed<double> own{rank >= size / 2 ? 1.0 : 0.0, rank};
    EXPECT_EQ(reduced(own, LC_MAXLOC).index, size / 2);
  }
}

TEST_F(Collectives, HaloWithUnevenRepeatedAndEmptyBlocks) {
  const auto block = [&](int from, int index, int step) {
    return tabulate((from * 7 + index * 3 + step) % 5 * 1001,
                    [&](size_t i) { return value_of(from, i) + index + step; });
  };
  constexpr std::array kHops{0, 1, 1, 2, 5};
  for (int step = 0; step < 20; ++step) {
    std::array<std::vector<double>, kHops.size()> sent;
    std::array<std::vector<double>, kHops.size()> received;
    std::vector<lc_halo_send> sends;
    std::vector<lc_halo_receive> receives;
    for (size_t i = 0; i < kHops.size(); ++i) {
      const int from = (rank + 5 * size - kHops[i]) % size;
      sent[i] = block(rank, i, step);
      received[i].resize(block(from, i, step).size());
      sends.push_back(latecomer::send_to((rank + kHops[i]) % size, sent[i]));
      receives.push_back(latecomer::receive_from(from, received[i]));
    }
    dawdle();
    comm.halo(sends, receives);
    for (size_t i = 0; i < kHops.size(); ++i) {
      EXPECT_EQ(first_difference(received[i], block(receives[i].rank, i, step)), "");
    }
  }
}

// In a ring of two, and of one, both neighbours are the same rank. The first dimension is open.
TEST_F(Collectives, TagsTellBlocksApartAndMissingNeighboursAreSkipped) {
  enum { kDownwards, kUpwards = 32767 };
  const int partner = (rank ^ 1) < size ? rank ^ 1 : rank;
  const int below = rank - 1;
  const int above = rank + 1 < size ? rank + 1 : LC_NO_RANK;
  const std::array low{rank, 0};
  const std::array high{rank, 1};
  std::array<std::array<int, 2>, 4> ghosts{};
  ghosts.fill({-1, -1});
  using latecomer::receive_from;
  using latecomer::send_to;
  comm.halo_tagged(
      std::array{send_to(partner, kDownwards, low), send_to(partner, kUpwards, high),
                 send_to(below, 5, low), send_to(above, 6, high)},
      std::array{receive_from(partner, kUpwards, ghosts[0]),
                 receive_from(partner, kDownwards, ghosts[1]), receive_from(below, 6, ghosts[2]),
                 receive_from(above, 5, ghosts[3])});
  EXPECT_EQ(ghosts[0], (std::array{partner, 1}));
  EXPECT_EQ(ghosts[1], (std::array{partner, 0}));
  EXPECT_EQ(ghosts[2], (std::array{below, below < 0 ? -1 : 1}));
  EXPECT_EQ(ghosts[3], (std::array{above, above < 0 ? -1 : 0}));
}

TEST_F(Collectives, ManyRequestsCompleteInOrder) {
  std::vector<std::vector<double>> data;
  std::vector<latecomer::Request> requests;
  for (size_t i = 0; i < 100; ++i) {
    data.push_back(input_of(rank, i % 7 == 0 ? 20'000 : i % 33));
    requests.push_back(comm.iallreduce(data[i], data[i]));
    if (i % 10 == 0) dawdle();
  }
  requests.back().wait();
  for (size_t i = 0; i < 100; ++i) {
    EXPECT_EQ(first_difference(data[i], total_of(size, data[i].size())), "");
    EXPECT_TRUE(requests[i].test());
  }
}

TEST_F(Collectives, AStreamedRequestAdvancesWhileItsRankIsElsewhere) {
  latecomer::Communicator other = comm.dup();
  std::vector<double> data = input_of(rank, 3'000'000);
  latecomer::Request request = comm.iallreduce(data, data);
  if (rank != 0) request.wait();
  other.barrier();
  request.wait();
  EXPECT_EQ(first_difference(data, total_of(size, data.size())), "");
}

TEST_F(Collectives, SplitOrdersByKeyAndItsPartsWorkAtOnce) {
  std::optional<latecomer::Communicator> part = comm.split(rank == 3 ? -1 : rank % 2, -rank);
  EXPECT_EQ(part.has_value(), rank != 3);
  std::jthread other_thread([&] {
    if (!part) return;
    std::vector<int> expected;
    for (int other = size - 1; other >= 0; --other) {
      if (other != 3 && other % 2 == rank % 2) expected.insert(expected.end(), 3000, other);
    }
    const std::vector<int> own(3000, rank);
    std::vector<int> all(own.size() * part->size());
    part->allgather(own, all);
    EXPECT_TRUE(all == expected);
  });
  for (int i = 0; i < 10; ++i) EXPECT_EQ(comm.allreduce(i), i * size);
}

int allgather_over(const void* mine, void* all, size_t bytes, void* comm) {
  return lc_allgather(static_cast<lc_comm*>(comm), mine, all, bytes, LC_BYTE);
}

TEST_F(Collectives, CreateNeedsOnlyItsMembersAndTheSameListFromEach) {
  std::optional<latecomer::Communicator> messenger = comm.split(rank == 1 ? -1 : 0, -rank);
  if (!messenger) return;
  std::vector<int> ranks;
  for (int other = size - 1; other >= 0; --other) {
    if (other != 1) ranks.push_back(other);
  }
  lc_comm* part = nullptr;
  const auto create = [&] {
    return lc_comm_create(comm.get(), ranks.data(), ranks.size(), allgather_over, messenger->get(),
                          &part);
  };
  EXPECT_EQ(create(), LC_OK);
  std::vector<int> gathered(ranks.size());
  EXPECT_EQ(lc_allgather(part, &rank, gathered.data(), 1, LC_INT32), LC_OK);
  EXPECT_EQ(gathered, ranks);
  EXPECT_EQ(lc_comm_free(part), LC_OK);

  if (ranks.size() < 2) return;
  if (rank == 0) std::swap(ranks.front(), ranks.back());
  EXPECT_EQ(create(), LC_ERR_ARGUMENT);
  EXPECT_EQ(part, nullptr);
}

class NestedCreates : public Job {
 protected:
  // Collective over the world. `members` are its ranks, and `ranks` the same ones in `parent`.
  uint64_t create(lc_comm* parent, const std::vector<int>& members, const std::vector<int>& ranks) {
    const int place = std::ranges::find(members, rank) - members.begin();
    auto messenger = comm.split(place < std::ssize(members) ? 0 : -1, place);
    if (!messenger) return 0;
    lc_comm* part = nullptr;
    EXPECT_EQ(
        lc_comm_create(parent, ranks.data(), ranks.size(), allgather_over, messenger->get(), &part),
        LC_OK);
    made.emplace_back(part);
    return lc_comm_id(part);
  }
  void TearDown() override {
    while (!made.empty()) made.pop_back();
    Job::TearDown();
  }

  std::vector<latecomer::Communicator> made;
};

// A parent's list, its first member's count of creates and its child's list spell the long list.
TEST_F(NestedCreates, HaveIdsOfTheirOwn) {
  create(comm.get(), {5, 4}, {5, 4});
  create(comm.get(), {5, 4, 3}, {5, 4, 3});
  lc_comm* parent = rank >= 3 ? made.back().get() : nullptr;
  create(comm.get(), {4}, {4});
  const uint64_t child = create(parent, {4, 5}, {1, 0});
  EXPECT_NE(child, create(comm.get(), {5, 4, 3, 2, 1, 0}, {5, 4, 3, 2, 1, 0}));
}

// Nodes are then not runs of ranks.
TEST_F(Collectives, BlocksOfRanksInAnyOrder) {
  latecomer::Communicator mixed = comm.split(0, rank % 3).value();
  const size_t count = 9001;
  std::vector<double> data = input_of(mixed.rank(), count * size);
  std::vector<double> own(count);
  mixed.reduce_scatter(data, own);
  mixed.allgather(own, data);
  EXPECT_EQ(first_difference(data, total_of(size, data.size())), "");
}

TEST_F(Collectives, BaselinesAddUpToo) {
  for (const char* schedule : {"binomial", "doubling", "halving", "grid", "grid-agreed"}) {
    lc_comm* made = nullptr;
    EXPECT_EQ(baselines::dup(comm.get(), schedule, &made), LC_OK);
    latecomer::Communicator baseline(made);
    for (const size_t count : kCounts) {
      std::vector<double> data = input_of(rank, count);
      dawdle();
      baseline.allreduce(data, data);
      EXPECT_EQ(first_difference(data, total_of(size, count)), "") << schedule << count;
    }
  }
}

}  // namespace
}  // namespace lc::test
