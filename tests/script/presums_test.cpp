// A node's ranks stage and presum in random orders. A piece of an input is one number here.

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>

#include "script/staging.hpp"

namespace lc::script {
namespace {

using namespace std::chrono_literals;
using Kind = Staging::Step::Kind;
using Presum = Presums::Presum;

constexpr Duration kPatience = 100us;

struct Case {
  uint32_t ranks = 8;
  uint32_t pieces = 64;
  uint32_t cache_ranks = 0;  // So many neighbouring ranks share a cache. Zero if none is known.
  uint32_t late_ranks = 0;   // They enter once nobody else has anything to do.
  uint32_t wrong_neighbours_in_100 = 0;
  Duration ring_patience = 1h;
};

class Node final : Givers {
 public:
  Node(const Case& played, uint32_t seed)
      : case_(played),
        random_(seed),
        lines_(Presums::board_lines(played.ranks, played.pieces)),
        givers_(played.ranks) {}

  // Returns once every row has been made, and has had the right sum.
  void play() {
    std::vector<uint32_t> order(case_.ranks);
    std::iota(order.begin(), order.end(), 0);
    std::ranges::shuffle(order, random_);
    for (uint32_t idle = 0; rows_made_ < case_.pieces; now_ += 10ns) {
      const bool is_late = count() + case_.late_ranks >= case_.ranks;
      if (count() < case_.ranks && (is_late ? idle > 20'000 : random_() % 16 == 0))
        enter(order[count()]);
      idle = count() > 0 && take_turn(ranks_[random_() % count()]) ? 0 : idle + 1;
      ASSERT_LT(idle, 100'000U) << "nobody can go on";
    }
  }

  std::map<Kind, uint32_t> steps;
  uint32_t most_row_operands = 0;

 private:
  struct Rank {
    uint32_t ticket;
    Presums presums;
    Staging staging;
    bool is_staging = true;
    std::optional<Staging::Step> copying;
    std::optional<Presum> summing;
    std::map<uint32_t, uint64_t> vector;
    std::map<uint32_t, uint64_t> ring;
  };

  uint32_t count() override { return ranks_.size(); }
  const Giver& at(uint32_t ticket) const override { return givers_[ticket]; }
  static uint64_t input(uint32_t ticket, uint32_t position) {
    return std::minstd_rand(1 + ticket * 4096 + position)();
  }

  void enter(uint32_t index) {
    Neighbours near;
    for (uint32_t other = 0; case_.cache_ranks > 0 && other < case_.ranks; ++other) {
      near[other] = (other / case_.cache_ranks == index / case_.cache_ranks) !=
                    (random_() % 100 < case_.wrong_neighbours_in_100);
    }
    const uint32_t ticket = count();
    givers_[ticket].reset(index, now_, near, 0);
    const Presums::Setup setup{1, case_.ranks, case_.pieces, index, kPatience, {lines_, 1}, &cut_};
    ranks_.push_back({ticket, Presums(*this, setup),
                      Staging(givers_[ticket], case_.pieces, true, case_.ring_patience)});
  }

  // A step ends only in a later turn, so others act in between.
  bool take_turn(Rank& rank) {
    if (rank.copying) return finish_copy(rank), true;
    if (rank.summing) return finish_presum(rank), true;
    if (!rank.is_staging) return help(rank);
    const Staging::Step step = rank.staging.next(&rank.presums, now_);
    ++steps[step.kind];
    if (step.kind == Kind::kWait) return help(rank);
    if (step.kind == Kind::kEnd) {
      rank.is_staging = false;
    } else if (step.kind == Kind::kPresum) {
      rank.summing = {*rank.presums.own_group(), step.position};
    } else {
      rank.copying = step;
      place_of(rank) = 0;
    }
    return true;
  }

  static uint64_t& place_of(Rank& rank) {
    return rank.copying->kind == Kind::kStage ? rank.vector[rank.copying->position]
                                              : rank.ring[rank.copying->ring_slot];
  }

  void finish_copy(Rank& rank) const {
    EXPECT_LT(rank.copying->ring_slot, std::max(1U, Presums::most_ring_depth(case_.pieces)));
    place_of(rank) = input(rank.ticket, rank.copying->position);
    rank.staging.publish(*std::exchange(rank.copying, std::nullopt));
  }

  void finish_presum(Rank& rank) {
    const Presum presum = *std::exchange(rank.summing, std::nullopt);
    uint64_t sum = 0;
    for (const uint32_t ticket : rank.presums.members(presum.group)) {
      const std::optional<uint32_t> slot = rank.presums.ring_slot(presum, ticket);
      sum += ticket == rank.ticket && rank.is_staging ? input(ticket, presum.position)
             : slot                                   ? ranks_[ticket].ring.at(*slot)
                                                      : ranks_[ticket].vector.at(presum.position);
    }
    rank.presums.publish(presum, {.place = sum});
  }

  bool help(Rank& rank) {
    if (rows_made_ < case_.pieces && rank.presums.is_ready(rows_made_))
      return make_row(rank.presums, rows_made_++), true;
    if (!rank.presums.find_groups(now_)) return false;
    rank.summing = rank.presums.claim_own(false);
    if (!rank.summing) rank.summing = rank.presums.claim_any();
    return rank.summing.has_value();
  }

  void make_row(const Presums& presums, uint32_t position) {
    uint64_t missing = 0;
    uint32_t operands = presums.group_count();
    for (uint32_t group = 0; group < presums.group_count(); ++group)
      missing -= presums.outcome({group, position}).place;
    for (uint32_t ticket = 0; ticket < case_.ranks; ++ticket) {
      missing += input(ticket, position);
      if (presums.is_in_group(ticket)) continue;
      missing -= ranks_[ticket].vector.at(position);
      ++operands;
    }
    EXPECT_EQ(missing, 0U) << "at position " << position;
    most_row_operands = std::max(most_row_operands, operands);
  }

  Case case_;
  std::minstd_rand random_;
  std::vector<Board::Line> lines_;
  std::vector<Giver> givers_;
  std::deque<Rank> ranks_;
  std::atomic<uint64_t> cut_ = 0;
  Time now_{};
  uint32_t rows_made_ = 0;
};

TEST(Presums, CountEveryInputOnceInAnyOrder) {
  std::minstd_rand random(1);
  for (uint32_t seed = 1; seed <= 300; ++seed) {
    const auto below = [&](uint32_t limit) -> uint32_t { return random() % limit; };
    Case played{.ranks = 1 + below(20), .pieces = 1 + below(100), .cache_ranks = below(7)};
    played.late_ranks = below(std::min(played.ranks, 3U));
    played.wrong_neighbours_in_100 = below(2) * 20;
    played.ring_patience = std::array<Duration, 3>{0us, 2us, 1h}[below(3)];
    SCOPED_TRACE(seed);
    Node(played, seed).play();
  }
}

TEST(Presums, LeaveOneSumForALateInputToMeet) {
  Node node({.late_ranks = 1}, 1);
  node.play();
  EXPECT_EQ(node.most_row_operands, 2U);
}

TEST(Presums, SpareFoldersTheStagingOfTheirOwnPieces) {
  Node node({.ranks = 2, .pieces = 1000}, 1);
  node.play();
  EXPECT_LT(node.steps[Kind::kStage], 1200U);
  EXPECT_EQ(node.steps[Kind::kStageInRing], 0U);
}

TEST(Presums, LeaveTheLastToComeNothingButItsStaging) {
  Node node({.ranks = 2, .pieces = 100, .late_ranks = 1}, 1);
  node.play();
  EXPECT_EQ(node.steps[Kind::kPresum], 0U);
  EXPECT_EQ(node.steps[Kind::kStage], 200U);
}

TEST(Presums, LetOneSumLeaveEachCache) {
  Node node({.ranks = 16, .pieces = 1000, .cache_ranks = 4}, 1);
  node.play();
  EXPECT_EQ(node.most_row_operands, 4U);
  EXPECT_GT(node.steps[Kind::kStageInRing], 10 * node.steps[Kind::kStage]);
}

TEST(Presums, DoNotHoldUpARankThatHasNoPatience) {
  Node node({.ranks = 16, .pieces = 1000, .cache_ranks = 4, .ring_patience = 0us}, 1);
  node.play();
  EXPECT_EQ(node.steps[Kind::kWait], 0U);
}

}  // namespace
}  // namespace lc::script
