#include <gtest/gtest.h>

#include <thread>

#include "script/job.hpp"
#include "support/oracle.hpp"

namespace lc::script {
namespace {

using protocol::Operation;
using Answer = Player::Admission::Answer;
using Reach = Player::Reach;

// Enough to use every board several times. Some are too long to share the window.
std::vector<Operation> mixed_sums(std::mt19937& random, size_t count = 3 * kAgreementsKept) {
  std::vector<Operation> operations;
  while (operations.size() < count) {
    const uint32_t kind = random() % 4;
    operations.push_back(kind == 0 ? sum_of(1 + random() % 700, 64, 2 + random() % 3)
                                   : sum_of(kind == 1 ? 100 : random() % 4));
    operations.back().plan.tree_radix = 2 + operations.size() % 3 * 2;
    operations.back().plan.has_poster = operations.size() % 2;
    if (kind == 0 && operations.size() % 4 != 0)
      operations.back().plan.straggler = protocol::Plan::kAnyStraggler;
  }
  return operations;
}

void expect_right_results(Job& job) {
  for (Seq seq = 1; seq <= job.last_seq(); ++seq) {
    const std::vector<double> reference = job.reference(seq);
    for (NodeId node = 0; node < job.layout().node_count(); ++node) {
      if (seq > job.ledger(node).committed()) continue;
      ASSERT_EQ(test::first_difference(job.result(node, seq), reference), "") << "sum " << seq;
    }
  }
}

// Moves one player at a time, by a single call. Any may stop for long between two, and messages are
// lost, damaged, doubled and reordered.
class RandomRun {
 public:
  explicit RandomRun(uint32_t seed) : RandomRun(seed, 2 + seed % 6, 3 * kAgreementsKept) {}
  RandomRun(uint32_t seed, uint32_t nodes, size_t sums)
      : random_(seed), job_(ragged_layout(nodes, 3, random_), mixed_sums(random_, sums), random_) {
    const protocol::Layout& layout = job_.layout();
    for (Rank rank = 0; rank < layout.rank_count(); ++rank)
      add_thread(layout.node_of(rank), rank, queue_of_rank(layout.local_index(rank)));
    for (NodeId node = 0; node < layout.node_count(); ++node)
      add_thread(node, std::nullopt, kCommonQueue);
  }

  Job& job() { return job_; }
  // Nothing is then sent again from the boards either.
  void lose_nothing() { loses_ = false; }
  bool is_over() const {
    return std::ranges::all_of(threads_, [&](const Thread& each) {
      return !each.rank || job_.has_completed_all(*each.rank);
    });
  }

  void step() {
    Thread& thread = threads_[random_() % threads_.size()];
    if (++now_ < thread.paused_until) return;
    if (random_() % 200 == 0) thread.paused_until = now_ + random_() % 3000;
    if (thread.claim) return go_on(thread);
    const uint32_t lot = random_() % 1000;
    if (lot == 0 && loses_) return job_.send_again(thread.node);
    if (lot < 100 && thread.rank) return enter_or_complete(thread);
    if (lot < 700) return receive(thread);
    thread.claim = thread.player.claim(static_cast<Reach>(random_() % 4));
  }

  // What recovery relies on.
  void expect_ledgers_in_order() {
    Seq least_acked = job_.last_seq();
    for (NodeId node = 0; node < job_.layout().node_count(); ++node)
      least_acked = std::min(least_acked, job_.ledger(node).promises().acked);
    for (NodeId node = 0; node < job_.layout().node_count(); ++node) {
      const protocol::Ledger& ledger = job_.ledger(node);
      ASSERT_LE(ledger.promises().voted, least_acked);
      ASSERT_LE(ledger.promises().acked, ledger.committed() + protocol::kWindow);
      ASSERT_LE(job_.unconfirmed_bytes(node), protocol::kWindowResultBytes);
      for (const NodeId witness : job_.layout().witnesses())
        ASSERT_LE(ledger.committed(), job_.ledger(witness).promises().voted);
    }
  }

 private:
  struct Thread {
    NodeId node;
    std::optional<Rank> rank;
    Player player;
    std::optional<Player::Claim> claim;
    std::optional<Outcome> outcome;
    uint64_t paused_until = 0;
  };

  void add_thread(NodeId node, std::optional<Rank> rank, QueueId queue) {
    threads_.push_back({node, rank, Player(job_.ledger(node), queue)});
  }

  void enter_or_complete(Thread& thread) {
    job_.complete(*thread.rank);
    if (!job_.may_enter(*thread.rank)) return;
    Thread& engine = threads_[job_.layout().rank_count() + thread.node];
    const bool hosts_engine = job_.layout().local_index(*thread.rank) == 0;
    job_.enter(*thread.rank, thread.player, hosts_engine ? &engine.player : nullptr);
  }

  void go_on(Thread& thread) {
    if (thread.outcome) {
      // Its board and buffers could be serving another operation.
      const Play& play = thread.claim->play();
      ASSERT_FALSE(play.board.is_done(play.script->last_row()));
      thread.player.finish(*thread.claim, *std::exchange(thread.outcome, std::nullopt));
    } else if (thread.claim->row().is_message()) {
      thread.player.release(*thread.claim);
    } else {
      thread.outcome = thread.player.make(*thread.claim);
      if (thread.outcome) return;
    }
    thread.claim.reset();
  }

  void receive(Thread& thread) {
    const std::optional<Job::Message> message = job_.take_message(thread.node, random_());
    const uint32_t fate = random_() % 100;
    if (!message || (fate == 0 && loses_)) return;
    const Player::Admission admission = thread.player.admit(message->head);
    ASSERT_NE(admission.answer, Answer::kMalformed);
    ASSERT_NE(admission.answer, Answer::kOtherCall);
    if (admission.answer == Answer::kLater || fate < 10) job_.post(thread.node, *message);
    if (admission.answer != Answer::kWanted) return;
    thread.claim = admission.claim;
    if (fate < 5) return std::ranges::fill(admission.room, std::byte{0xff}), void();
    copy_bytes(message->body, admission.room.data());
    thread.outcome = admission.outcome;
  }

  std::mt19937 random_;
  Job job_;
  std::deque<Thread> threads_;  // The ranks, and then the engines.
  uint64_t now_ = 0;
  bool loses_ = true;
};

TEST(Player, SumsRightWhoeverMovesWhen) {
  std::array<uint32_t, 3> sums_by_outs{};
  for (uint32_t seed = 0; seed < 26; ++seed) {
    SCOPED_TRACE(seed);
    // The last two have enough nodes for the agreement's trees.
    RandomRun run = seed < 24 ? RandomRun(seed) : RandomRun(seed, seed - 13, 12);
    for (uint32_t steps = 0; !run.is_over(); ++steps) {
      ASSERT_LT(steps, 20'000'000U);
      run.step();
      if (steps % 16 == 0) run.expect_ledgers_in_order();
      if (HasFailure()) return;
    }
    expect_right_results(run.job());
    for (const auto& [seq, outs] : run.job().outs())
      ++sums_by_outs[std::min<size_t>(outs.size(), 2)];
  }
  EXPECT_GT(sums_by_outs[1], 20);
  EXPECT_GT(sums_by_outs[2], 20);
}

TEST(Player, SumsRightWhoeverStepsOutWithNoSecondTry) {
  for (uint32_t seed = 200; seed < 212; ++seed) {
    SCOPED_TRACE(seed);
    RandomRun run(seed, 2 + seed % 12, 24);
    run.lose_nothing();
    for (uint32_t steps = 0; !run.is_over() && !HasFailure(); ++steps) {
      ASSERT_LT(steps, 5'000'000U);
      run.step();
    }
    expect_right_results(run.job());
  }
}

TEST(Player, PromisesNothingOnAFrozenNode) {
  for (uint32_t seed = 100; seed < 160; ++seed) {
    SCOPED_TRACE(seed);
    RandomRun run(seed);
    for (uint32_t steps = 0; steps < 600 * (seed - 99); ++steps) run.step();
    protocol::Ledger& ledger = run.job().ledger(seed % run.job().layout().node_count());
    ledger.freeze();
    const protocol::Ledger::Promises frozen = ledger.promises();
    for (uint32_t steps = 0; steps < 20'000; ++steps) run.step();
    EXPECT_EQ(ledger.promises().acked, frozen.acked);
    EXPECT_EQ(ledger.promises().voted, frozen.voted);
    run.expect_ledgers_in_order();
    expect_right_results(run.job());
  }
}

TEST(Player, SumsRightOnThreads) {
  std::mt19937 random(3);
  Job job(layout_of({3, 1, 2}), mixed_sums(random), random);
  const auto play = [&](Rank rank) {
    const NodeId node = job.layout().node_of(rank);
    Player player(job.ledger(node), queue_of_rank(job.layout().local_index(rank)));
    for (size_t turn = 0; !job.has_completed_all(rank); ++turn) {
      job.complete(rank);
      if (job.may_enter(rank)) job.enter(rank, player);
      while (player.play(Reach::kAllQueues)) {
      }
      const std::optional<Job::Message> message = job.take_message(node, turn);
      const Player::Admission admission =
          message ? player.admit(message->head) : Player::Admission{Answer::kUnwanted};
      if (admission.answer == Answer::kLater) job.post(node, *message);
      if (admission.answer != Answer::kWanted) {
        std::this_thread::yield();
        continue;
      }
      copy_bytes(message->body, admission.room.data());
      player.finish(admission.claim, admission.outcome);
    }
    EXPECT_FALSE(player.is_busy());
  };
  {
    std::vector<std::jthread> threads;
    for (Rank rank = 0; rank < job.layout().rank_count(); ++rank) threads.emplace_back(play, rank);
  }
  expect_right_results(job);
}

TEST(Player, AQueueWhoseRankIsBusyIsNotLeftToTheEnd) {
  constexpr uint32_t kRanks = 4;
  std::mt19937 random(5);
  Job job(layout_of({kRanks, 1}), {sum_of(64 * 64, 64)}, random);
  std::vector<Player> players;
  for (Rank rank = 0; rank < kRanks; ++rank)
    job.enter(rank, players.emplace_back(job.ledger(0), queue_of_rank(rank)));
  for (uint32_t turn = 0; turn < 64; ++turn) {
    Player& player = players[turn % (kRanks - 1)];
    const Player::Claim claim = player.claim(Reach::kAllQueues).value();
    player.finish(claim, player.make(claim).value());
    EXPECT_LT(turn, claim.id + 4 * kRanks);
  }
}

TEST(Player, OneThatAlsoSendsPlaysOnlyItsOwnFolds) {
  std::mt19937 random(5);
  Job job(layout_of({4, 1}), {sum_of(64 * 64, 64)}, random);
  std::vector<Player> players;
  for (Rank rank = 0; rank < 4; ++rank)
    job.enter(rank, players.emplace_back(job.ledger(0), queue_of_rank(rank)));
  uint32_t folds = 0;
  while (const std::optional<Player::Claim> claim = players[0].claim(Reach::kOwnFolds)) {
    EXPECT_EQ(claim->row().action, Action::kFold);
    EXPECT_EQ(claim->row().queue, queue_of_rank(0));
    ++folds;
  }
  EXPECT_EQ(folds, 16);
}

TEST(Player, WhoeverTakesTheLastAddendMakesTheSum) {
  std::mt19937 random(6);
  Job job(layout_of({2, 1}), {sum_of(64 * 16, 64)}, random);
  std::vector<Player> players;
  for (Rank rank = 0; rank < 3; ++rank) {
    players.emplace_back(job.ledger(rank / 2), queue_of_rank(rank % 2));
    job.enter(rank, players.back());
  }
  for (Player& player : players) {
    while (player.play(Reach::kAllQueues)) {
    }
  }
  uint32_t sums = 0;
  while (const std::optional<Job::Message> message = job.take_message(0, 0)) {
    const Player::Admission admission = players[0].admit(message->head);
    copy_bytes(message->body, admission.room.data());
    players[0].finish(admission.claim, admission.outcome);
    sums += players[0].play(Reach::kFollowers) == Action::kRound;
  }
  EXPECT_EQ(sums, 8);
}

TEST(Player, ANodeThatIsOutEndsOnlyAfterTheAddendsThatItIsTaking) {
  std::mt19937 random(7);
  Operation operation = sum_of(64 * 4, 64);
  operation.plan.straggler = protocol::Plan::kAnyStraggler;
  Job job(layout_of({2, 1}), {operation}, random);
  std::vector<Player> players;
  for (Rank rank = 0; rank < 3; ++rank)
    players.emplace_back(job.ledger(rank / 2), queue_of_rank(rank % 2));
  const auto admit = [&](NodeId node) -> std::optional<Player::Admission> {
    const std::optional<Job::Message> message = job.take_message(node, 0);
    if (!message) return std::nullopt;
    const Player::Admission admission = players[2 * node].admit(message->head);
    if (admission.answer != Answer::kWanted) return std::nullopt;
    copy_bytes(message->body, admission.room.data());
    return admission;
  };
  const auto play_on = [&] {
    for (uint32_t turn = 0; turn < 1000; ++turn) {
      Player& player = players[2 * (turn % 2)];
      player.play(Reach::kAllQueues);
      if (const auto taken = admit(turn % 2)) player.finish(taken->claim, taken->outcome);
    }
  };
  for (const Rank rank : {0, 2}) job.enter(rank, players[rank]);
  for (int look = 0; look < 1000; ++look) players[2].play(Reach::kAllQueues);
  const Player::Admission slow = admit(0).value();
  play_on();
  job.enter(1, players[1]);
  play_on();
  ASSERT_EQ(job.outs().size(), 1);
  EXPECT_EQ(job.ledger(1).promises().acked, 1);
  EXPECT_EQ(job.ledger(0).promises().acked, 0);
  players[0].finish(slow.claim, slow.outcome);
  play_on();
  EXPECT_EQ(job.ledger(0).committed(), 1);
  expect_right_results(job);
}

// Node 1 has played what it can of the first operation, and node 0 has a message of that.
class TwoNodes : public testing::Test {
 protected:
  void begin(const Operation& operation) {
    job.emplace(layout_of({1, 1}), std::vector{operation}, random);
    player.emplace(job->ledger(0), queue_of_rank(0));
    Player sender(job->ledger(1), queue_of_rank(0));
    job->enter(1, sender);
    while (sender.play(Reach::kOwnQueues)) {
    }
    head = job->take_message(0, 0).value().head;
  }
  Answer answer_to(auto change) {
    Head changed = head;
    change(changed);
    return player->admit(changed).answer;
  }

  std::mt19937 random{4};
  std::optional<Job> job;
  std::optional<Player> player;
  Head head;
};

TEST_F(TwoNodes, AMessageIsWantedOnceAndNotEarly) {
  begin(sum_of(1));
  EXPECT_EQ(player->admit(head).answer, Answer::kLater);
  job->enter(0, *player);
  Player::Admission first = player->admit(head);
  ASSERT_EQ(first.answer, Answer::kWanted);
  EXPECT_EQ(player->admit(head).answer, Answer::kLater);
  player->release(first.claim);
  first = player->admit(head);
  ASSERT_EQ(first.answer, Answer::kWanted);
  player->finish(first.claim, first.outcome);
  EXPECT_EQ(player->admit(head).answer, Answer::kUnwanted);
}

TEST_F(TwoNodes, AWrongHeadIsRefusedAndBlocksNoRow) {
  begin(sum_of(1));
  job->enter(0, *player);
  EXPECT_EQ(answer_to([](Head& it) { it.operation.call.op = LC_MAX; }), Answer::kOtherCall);
  EXPECT_EQ(answer_to([](Head& it) { it.seq = 2 * protocol::kWindow + 1; }), Answer::kMalformed);
  EXPECT_EQ(answer_to([](Head& it) { ++it.label.piece; }), Answer::kMalformed);
  EXPECT_EQ(answer_to([](Head& it) { ++it.ranks; }), Answer::kMalformed);
  EXPECT_EQ(answer_to([](Head& it) { it.votes = 1; }), Answer::kMalformed);
  EXPECT_EQ(answer_to([](Head& it) { it.content.bytes = UINT32_MAX; }), Answer::kMalformed);
  EXPECT_EQ(player->admit(head).answer, Answer::kWanted);
}

TEST_F(TwoNodes, AFoldThatAFreezeOvertakesIsSentNowhere) {
  begin(sum_of(128, 64));
  job->enter(0, *player);
  const Player::Claim claim = player->claim(Reach::kOwnQueues).value();
  ASSERT_FALSE(claim.row().sends.empty());
  const Outcome outcome = player->make(claim).value();
  job->ledger(0).freeze();
  player->finish(claim, outcome);
  EXPECT_FALSE(claim.play().board.is_done(claim.id));
  EXPECT_FALSE(job->take_message(1, 0));
}

}  // namespace
}  // namespace lc::script
