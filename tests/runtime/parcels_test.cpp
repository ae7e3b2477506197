// Random halos. Every rank draws the whole job's blocks from one seed,
// and so knows what it must get.

#include <deque>

#include "base/hash.hpp"
#include "runtime/job.hpp"

namespace lc::test {
namespace {

using ::testing::HasSubstr;

constexpr uint8_t kUntouched = 0xa5;

struct Block {
  int from;
  int to;
  int tag;
  uint64_t bytes;
  uint64_t capacity;
  uint64_t salt;

  std::vector<uint8_t> data() const {
    std::vector<uint8_t> values(bytes);
    for (size_t i = 0; i < bytes; ++i) values[i] = mix(salt + i / 8) >> i % 8 * 8;
    return values;
  }
};

// With repeats, blocks for oneself, and lengths on both sides of a datagram's.
std::vector<Block> draw_blocks(std::mt19937& random, int size) {
  std::vector<Block> blocks(random() % (4 * size));
  for (Block& block : blocks) {
    const uint64_t most = std::array<uint64_t, 5>{1, 20, 1500, 6000, 150'000}[random() % 5];
    block.from = random() % size;
    block.to = random() % size;
    block.tag = random() % 3;
    block.bytes = random() % most;
    block.capacity = block.bytes + std::array{0, 0, 7, 100'000}[random() % 4];
    block.salt = random();
  }
  return blocks;
}

// One rank's side of a halo. With `is_bounded` it gives capacities, and otherwise exact sizes.
class Halo {
 public:
  Halo(int rank, const std::vector<Block>& sent, const std::vector<Block>& wanted, bool is_bounded)
      : is_bounded_(is_bounded) {
    for (const Block& block : sent) {
      if (block.from != rank) continue;
      sends_.push_back(
          {block.to, block.tag, inputs_.emplace_back(block.data()).data(), block.bytes});
    }
    for (const Block& block : wanted) {
      if (block.to != rank) continue;
      Output& out = outputs_.emplace_back(Output{block, {}, is_bounded ? UINT64_MAX : block.bytes});
      out.room.assign(block.capacity + 1, kUntouched);
      exact_.push_back({block.from, block.tag, out.room.data(), block.bytes});
      bounded_.push_back({block.from, block.tag, out.room.data(), block.capacity, &out.length});
    }
  }

  void start(lc_comm* comm) {
    EXPECT_EQ(is_bounded_ ? lc_ihalo_bounded(comm, sends_.data(), sends_.size(), bounded_.data(),
                                             bounded_.size(), &request)
                          : lc_ihalo_tagged(comm, sends_.data(), sends_.size(), exact_.data(),
                                            exact_.size(), &request),
              LC_OK);
  }

  void check() const {
    for (const auto& [block, room, length] : outputs_) {
      std::vector<uint8_t> expected = block.data();
      expected.resize(room.size(), kUntouched);
      EXPECT_EQ(length, block.bytes);
      EXPECT_TRUE(room == expected) << block.bytes << " bytes from rank " << block.from;
    }
  }
  bool has_kept_within_capacities() const {
    return std::ranges::all_of(outputs_, [](auto& out) { return out.room.back() == kUntouched; });
  }

  lc_request* request = nullptr;

 private:
  struct Output {
    Block block;
    std::vector<uint8_t> room;
    uint64_t length;
  };

  bool is_bounded_;
  std::deque<std::vector<uint8_t>> inputs_;
  std::deque<Output> outputs_;
  std::vector<lc_tagged_send> sends_;
  std::vector<lc_tagged_receive> exact_;
  std::vector<lc_bounded_receive> bounded_;
};

using Parcels = Job;

TEST_F(Parcels, BringAnyBlocksHoweverTheyAreAwaited) {
  std::mt19937 shared(1);
  std::mt19937 own(rank);
  for (int round = 0; round < 30; ++round) {
    std::deque<Halo> halos;
    for (size_t left = 1 + shared() % (round % 5 == 0 ? 24 : 4); left > 0; --left) {
      const std::vector<Block> blocks = draw_blocks(shared, size);
      Halo& halo = halos.emplace_back(rank, blocks, blocks, own() % 2 == 0);
      if (round % 2 == 0) dawdle();
      halo.start(comm.get());
      if (own() % 3 == 0) continue;
      ASSERT_EQ(lc_wait_local(halo.request), LC_READY) << lc_last_error();
      halo.check();
    }
    for (Halo& halo : halos) {
      ASSERT_EQ(lc_wait(&halo.request), LC_OK) << lc_last_error();
      halo.check();
    }
  }
}

TEST_F(Parcels, ThatDoNotMatchFailEverywhereAndNameBothRanks) {
  enum Flaw { kTooLong, kNotWanted, kNotSent, kFlaws };
  std::mt19937 shared(2);
  for (int round = 0; round < 4 * kFlaws; ++round) {
    const std::vector<Block> sound = draw_blocks(shared, size);
    std::vector<Block> sent = round % 2 == 0 ? sound : std::vector<Block>();
    std::vector<Block> wanted = sent;
    const int from = shared() % size;
    const int to = shared() % size;
    const uint64_t bytes = round % 4 < 2 ? 100 : 100'000;
    const int flaw = round % kFlaws;
    if (flaw != kNotSent) sent.push_back({from, to, 9, bytes});
    if (flaw != kNotWanted) wanted.push_back({from, to, 9, 0, 99});

    latecomer::Communicator doomed = comm.dup();
    Halo before(rank, sound, sound, true);
    Halo flawed(rank, sent, wanted, true);
    dawdle();
    before.start(doomed.get());
    flawed.start(doomed.get());
    EXPECT_EQ(lc_wait(&before.request), LC_OK) << lc_last_error();
    before.check();
    EXPECT_EQ(lc_wait(&flawed.request), LC_ERR_FAILED);
    const std::string sizes =
        (flaw == kNotSent ? "no such block" : std::to_string(bytes) + " bytes") +
        " and the receiver " + (flaw == kNotWanted ? "no such block" : "99 bytes");
    EXPECT_THAT(lc_last_error(), HasSubstr("from rank " + std::to_string(from) + " to rank " +
                                           std::to_string(to) + ", the sender gave " + sizes));
    EXPECT_TRUE(flawed.has_kept_within_capacities());
  }
}

TEST_F(Parcels, GiveASkippedBlockNoLengthAndNeedAPlaceForEach) {
  uint64_t length = 1;
  lc_bounded_receive receive{LC_NO_RANK, 0, nullptr, 0, &length};
  EXPECT_EQ(lc_halo_bounded(comm.get(), nullptr, 0, &receive, 1), LC_OK);
  EXPECT_EQ(length, 0);
  receive.bytes = nullptr;
  EXPECT_EQ(lc_halo_bounded(comm.get(), nullptr, 0, &receive, 1), LC_ERR_ARGUMENT);
}

TEST_F(Parcels, WriteTheirLengthsInTheOrderOfIssue) {
  const double sent = 1;
  double received[2] = {};
  uint64_t lengths[] = {100, 100};
  int64_t before[2] = {};
  int64_t after[2] = {};
  const lc_tagged_send send{(rank + 1) % size, 0, &sent, sizeof sent};
  const lc_bounded_receive receives[] = {
      {(rank + size - 1) % size, 0, received, sizeof received, &lengths[0]},
      {LC_NO_RANK, 0, nullptr, 0, &lengths[1]}};
  lc_request* requests[3] = {};
  ASSERT_EQ(lc_iallreduce(comm.get(), lengths, before, 2, LC_INT64, LC_SUM, &requests[0]), LC_OK);
  ASSERT_EQ(lc_ihalo_bounded(comm.get(), &send, 1, receives, 2, &requests[1]), LC_OK);
  ASSERT_EQ(lc_iallreduce(comm.get(), lengths, after, 2, LC_INT64, LC_SUM, &requests[2]), LC_OK);
  for (lc_request*& request : requests) EXPECT_EQ(lc_wait(&request), LC_OK);
  EXPECT_THAT(before, testing::Each(100 * size));
  EXPECT_THAT(after, testing::ElementsAre(8 * size, 0));
}

// Only a rank that waits for the commit shows that the others' threads take up what was put off.
TEST_F(Parcels, AreAgreedOnWhileRanksThatCompletedLocallyAreAway) {
  latecomer::Communicator other = comm.dup();
  std::vector<Block> ring(size);
  for (int from = 0; from < size; ++from) ring[from] = {from, (from + 1) % size, 0, 64, 64};
  Halo halo(rank, ring, ring, false);
  halo.start(comm.get());
  EXPECT_EQ(rank == 0 ? lc_wait(&halo.request) : lc_wait_local(halo.request),
            rank == 0 ? LC_OK : LC_READY);
  other.barrier();
  EXPECT_EQ(lc_wait(&halo.request), LC_OK);
  halo.check();
}

// Rank 0 sends the last node's ranks one crate, which each of them in turn might have to read.
TEST_F(Parcels, InACrateComeThoughAnotherOfItsReceiversHasNotEntered) {
  latecomer::Communicator other = comm.dup();
  for (int round = 0; round < 4; ++round) {
    const uint64_t bytes = round < 2 ? 64 : 20'000;
    const int late = size - 1 - round % 2;
    const std::vector<Block> blocks{{0, size - 2, 0, bytes, bytes, 1},
                                    {0, size - 1, 0, bytes, bytes, 2}};
    Halo halo(rank, blocks, blocks, true);
    if (rank == late) other.barrier();
    halo.start(comm.get());
    EXPECT_EQ(lc_wait_local(halo.request), LC_READY);
    halo.check();
    if (rank != late) other.barrier();
    EXPECT_EQ(lc_wait(&halo.request), LC_OK);
  }
}

// The crate comes while its reader has yet to complete the call that had the same slot.
TEST_F(Parcels, InACrateComeThoughItWasAWindowAheadOfItsReader) {
  constexpr int kWindow = 16;
  latecomer::Communicator other = comm.dup();
  for (const uint64_t bytes : {64, 20'000}) {
    const std::vector<Block> blocks{{0, size - 2, 0, bytes, bytes, 1},
                                    {0, size - 1, 0, bytes, bytes, 2}};
    const bool is_reader = rank == size - 2;
    std::deque<Halo> halos;
    for (int call = 0; call <= kWindow; ++call) {
      const std::vector<Block> some = call == kWindow ? blocks : std::vector<Block>();
      Halo& halo = halos.emplace_back(rank, some, some, true);
      halo.start(comm.get());
      if (call > 0) continue;
      if (is_reader) std::this_thread::sleep_for(300ms);
      EXPECT_EQ(lc_wait(&halo.request), LC_OK);
      halos.clear();
      if (is_reader) other.barrier();
    }
    EXPECT_EQ(lc_wait_local(halos.back().request), LC_READY);
    halos.back().check();
    if (!is_reader) other.barrier();
    for (Halo& halo : halos) EXPECT_EQ(lc_wait(&halo.request), LC_OK);
  }
}

// Whichever of the two reads the crate, the other may have nothing else to wait for.
TEST_F(Parcels, InACrateThatOneReceiverDoesNotWantFailEverywhere) {
  for (int round = 0; round < 4; ++round) {
    const uint64_t bytes = round < 2 ? 64 : 20'000;
    const std::vector<Block> sent{{0, size - 2, 0, bytes, bytes}, {0, size - 1, 0, bytes, bytes}};
    latecomer::Communicator doomed = comm.dup();
    Halo halo(rank, sent, {sent[round % 2]}, false);
    halo.start(doomed.get());
    EXPECT_EQ(lc_wait(&halo.request), LC_ERR_FAILED);
    EXPECT_THAT(lc_last_error(),
                HasSubstr("from rank 0 to rank " + std::to_string(size - 1 - round % 2)));
  }
}

TEST_F(Parcels, ForANodeThatIsInAnotherCallFailEverywhere) {
  for (int round = 0; round < 4; ++round) {
    latecomer::Communicator doomed = comm.dup();
    std::vector<double> in(round < 2 ? size : 100'000);
    std::vector<double> out(in.size());
    const bool sums = comm.node(rank) == comm.node(round % 2 * (size - 1)) &&
                      (rank > 0 || comm.node(size - 1) > 0);
    EXPECT_EQ(sums
                  ? lc_allreduce(doomed.get(), in.data(), out.data(), in.size(), LC_FLOAT64, LC_SUM)
                  : lc_alltoall(doomed.get(), in.data(), out.data(), 1, LC_FLOAT64),
              LC_ERR_FAILED);
    EXPECT_EQ(failure_of([&] { doomed.barrier(); }).failure().cause, LC_CAUSE_MISMATCH);
  }
}

// Ranks 0 and 1 share a node, and their blocks have the same length.
TEST_F(Parcels, OfAnotherCallAreNeverReady) {
  latecomer::Communicator other = comm.dup();
  const int64_t own = 2;
  std::vector<double> gathered(size, -1);
  lc_request* request = nullptr;
  if (rank == 0) other.barrier();
  EXPECT_EQ(lc_igather(comm.get(), &own, gathered.data(), 1, rank == 1 ? LC_INT64 : LC_FLOAT64, 0,
                       &request),
            LC_OK);
  if (rank != 0) other.barrier();
  if (rank == 0) {
    EXPECT_EQ(lc_wait_local(request), LC_ERR_FAILED);
  }
  EXPECT_EQ(lc_wait(&request), LC_ERR_FAILED);
  EXPECT_EQ(gathered[1], -1);
}

}  // namespace
}  // namespace lc::test
