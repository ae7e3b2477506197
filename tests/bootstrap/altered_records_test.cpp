// A start-up whose exchange is in the hands of somebody who lacks the secret.

#include <gmock/gmock.h>

#include <barrier>
#include <future>

#include "bootstrap/discovery.hpp"
#include "net/auth.hpp"

namespace lc::bootstrap {
namespace {

using Records = std::vector<Bytes>;
// May change what rank 0 is given in that round.
using Meddler = std::function<void(size_t round, Records&)>;

struct Board {
  std::barrier<> barrier{2};
  Records posted{2};
};

class MeddledExchange : public Exchange {
 public:
  MeddledExchange(Board& board, JobRank rank, Meddler meddle)
      : board_(board), rank_(rank), meddle_(std::move(meddle)) {}
  ~MeddledExchange() override { board_.barrier.arrive_and_drop(); }

  Place place() const override { return {rank_, 2}; }

  Table allgather(ByteView mine) override {
    board_.posted[rank_].assign(mine.begin(), mine.end());
    board_.barrier.arrive_and_wait();
    Records records = board_.posted;
    board_.barrier.arrive_and_wait();
    if (rank_ == 0) meddle_(round_++, records);
    Table table;
    for (const Bytes& record : records) table.add(record);
    return table;
  }

 private:
  Board& board_;
  JobRank rank_;
  Meddler meddle_;
  size_t round_ = 0;
};

constexpr size_t kRounds = 6;

// Empty if it starts.
std::string error_of_rank_0(const Meddler& meddle) {
  Board board;
  const auto start = [&](JobRank rank) {
    Settings settings;
    settings.secret = "ours";
    try {
      Discovery discovery(std::make_unique<MeddledExchange>(board, rank, meddle), settings);
      discovery.allgather(Bytes(4), [](JobRank, ByteView) {});
      discovery.allgather_from(std::array{JobRank{0}}, Bytes(4));
      discovery.allgather_from(std::array{JobRank{1}}, Bytes(4));
      discovery.join({});
      return std::string();
    } catch (const Error& error) {
      return std::string(error.what());
    }
  };
  const auto other = std::async(std::launch::async, start, 1);
  return start(0);
}

bool rank_0_starts(const Meddler& meddle) { return error_of_rank_0(meddle).empty(); }

// A first record ends with its version. Those of 0.1.0 lack that, and a later release may add more.
TEST(AlteredRecords, OfAnEarlierOrALaterReleaseAreRefusedInWords) {
  using Change = void (*)(Bytes&);
  for (const Change change :
       std::initializer_list<Change>{[](Bytes& record) { record.pop_back(); },
                                     [](Bytes& record) { record.back() = std::byte{kVersion + 1}; },
                                     [](Bytes& record) { record.emplace_back(); }}) {
    EXPECT_THAT(error_of_rank_0([&](size_t round, Records& records) {
                  if (round == 0) change(records[1]);
                }),
                testing::ContainsRegex("rank 1 .* another version of Latecomer"));
  }
}

// With two ranks, both edges of the ring are between the same two keys.
TEST(WatchedRecords, DoNotGiveTheKeyAwayEvenWithoutASecret) {
  Board board;
  std::vector<Records> seen;
  const auto key_of = [&](JobRank rank) {
    const Meddler watch = [&](size_t, Records& records) { seen.push_back(records); };
    return Discovery(std::make_unique<MeddledExchange>(board, rank, watch), Settings())
        .join({})
        .key;
  };
  auto other = std::async(std::launch::async, key_of, 1);
  const net::JobKey key = key_of(0);
  EXPECT_EQ(key, other.get());

  Table first;
  for (const Bytes& record : seen.front()) first.add(record);
  const net::JobKey known = net::derive_key(net::key_from_secret(""), "job", {first.packed()});
  EXPECT_NE(key, known);
  const net::JobKey zero{};
  EXPECT_NE(key, net::derive_key(known, "ring", {net::bytes_of(zero)}));
  for (const Bytes& record : seen[1]) {
    EXPECT_NE(key, net::derive_key(known, "ring", {ByteView(record).last(key.size())}));
    EXPECT_THAT(ByteView(record).last(key.size()), testing::Not(testing::Each(std::byte{0})));
  }
}

TEST(AlteredRecords, AnyChangedByteFailsTheStart) {
  std::vector<Records> seen;
  ASSERT_TRUE(rank_0_starts([&](size_t, Records& records) { seen.push_back(records); }));
  for (size_t round = 0; round < kRounds; ++round) {
    for (size_t byte = 0; byte < seen[round][1].size(); ++byte) {
      EXPECT_FALSE(rank_0_starts([&](size_t now, Records& records) {
        if (now == round) records[1][byte] ^= std::byte{1};
      })) << "byte "
          << byte << " of round " << round;
    }
  }
}

TEST(AlteredRecords, ThoseOfAnEarlierJobFailTheStart) {
  std::vector<Records> seen;
  ASSERT_TRUE(rank_0_starts([&](size_t, Records& records) { seen.push_back(records); }));
  EXPECT_FALSE(rank_0_starts([&](size_t round, Records& records) { records = seen[round]; }));
  EXPECT_FALSE(rank_0_starts([&](size_t round, Records& records) { records[1] = seen[round][1]; }));
}

}  // namespace
}  // namespace lc::bootstrap
