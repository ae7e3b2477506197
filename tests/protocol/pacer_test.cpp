#include "protocol/flow/pacer.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace lc::protocol {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kPiece = 32 * kKiB;
constexpr Pacing kOnePiece{Pacing::Mode::kStatic, kPiece};

Envelope piece_for(JobRank to, CommId comm = 1, Urgency urgency = Urgency::kContribution) {
  return {to, comm, urgency, {.payload = std::make_shared<Block>(kPiece)}};
}

uint64_t bytes_of(const Envelope& envelope) {
  return envelope.message.payload ? envelope.message.payload->bytes : 0;
}

// Nodes with clocks far apart, around a switch with a first-in, first-out port for each. A piece
// takes one tick on an idle link.
class Star {
 public:
  static constexpr Duration kTick = 1us;

  struct Node {
    explicit Node(Pacing pacing) : pacer(pacing) {}
    Pacer pacer;
    bool paused = false;
    int ticks_for_piece = 1;  // In its port.
    Time port_free{0};
    std::multimap<Time, std::pair<JobRank, Envelope>> inbox;
    int pieces_received = 0;
  };

  Star(JobRank count, Pacing pacing) {
    for (JobRank i = 0; i < count; ++i) nodes_.emplace_back(pacing);
  }
  Node& operator[](JobRank rank) { return nodes_[rank]; }
  Duration queue_of(JobRank rank) const { return std::max(0ns, nodes_[rank].port_free - now_); }

  void run(int ticks) {
    for (; ticks > 0; --ticks, now_ += kTick) {
      for (JobRank rank = 0; rank < nodes_.size(); ++rank) {
        if (!nodes_[rank].paused) serve(rank);
      }
    }
  }
  // Node 0 is offered a piece in every tick, by the others in turn.
  void feed_node_0(int ticks) {
    for (; ticks > 0; --ticks, run(1))
      nodes_[1 + turn_++ % (nodes_.size() - 1)].pacer.push(piece_for(0));
  }
  // Both say hello, as at the start of a communicator.
  void introduce(JobRank a, JobRank b) {
    nodes_[a].pacer.push({b, 1, Urgency::kControl});
    nodes_[b].pacer.push({a, 1, Urgency::kControl});
    run(10 + latency / kTick);
  }

  int pacing_messages = 0;
  Duration latency = 2 * kTick;

 private:
  void serve(JobRank rank) {
    Node& node = nodes_[rank];
    const Time clock = now_ + rank * 1h;
    while (!node.inbox.empty() && node.inbox.begin()->first <= now_) {
      const auto [from, envelope] = node.inbox.extract(node.inbox.begin()).mapped();
      node.pacer.handle_arrival(clock, from, envelope.stamp, bytes_of(envelope));
      node.pieces_received += bytes_of(envelope) > 0;
    }
    node.pacer.handle_caught_up(clock);
    while (std::optional<Envelope> envelope = node.pacer.poll(clock, 0)) {
      Node& to = nodes_[envelope->to];
      pacing_messages += !envelope->stamp.has_message();
      to.port_free = std::max(to.port_free, now_);
      if (bytes_of(*envelope) > 0) to.port_free += to.ticks_for_piece * kTick;
      to.inbox.emplace(to.port_free + latency, std::pair(rank, std::move(*envelope)));
    }
  }

  std::deque<Node> nodes_;
  Time now_{0};
  uint64_t turn_ = 0;
};

Star warmed_up(Pacing pacing, Duration latency = 2 * Star::kTick) {
  Star star(9, pacing);
  star.latency = latency;
  for (JobRank rank = 1; rank < 9; ++rank) star.introduce(0, rank);
  star.feed_node_0(400);
  return star;
}

TEST(Pacing, IsParsed) {
  EXPECT_EQ(Pacing::parse("auto").value().mode, Pacing::Mode::kAuto);
  EXPECT_EQ(Pacing::parse("off").value().mode, Pacing::Mode::kOff);
  EXPECT_EQ(Pacing::parse("256K").value().window_bytes, 256 * kKiB);
  for (const char* text : {"", "0", "K", "-1", "fast", "1.5M"}) EXPECT_FALSE(Pacing::parse(text));
}

TEST(Pacer, AFullLinkHoldsBackOnlyPayloadsAndTheUrgentGoFirst) {
  Pacer pacer({});
  pacer.push(piece_for(1, 1, Urgency::kFanOut));
  pacer.push(piece_for(2, 1, Urgency::kUpward));
  pacer.push({3, 2, Urgency::kControl});
  EXPECT_EQ(pacer.poll(0us, kMiB).value().to, 3);
  EXPECT_FALSE(pacer.poll(0us, kMiB));
  EXPECT_EQ(pacer.poll(1us, 0).value().to, 2);
}

TEST(Pacer, WhatOnlyAwaitsItsAcknowledgementDoesNotFillTheLink) {
  const auto sends_behind = [](Pacer::Backlog backlog, uint64_t backlog_pieces) {
    Pacer pacer({}, backlog);
    Time now{1s};
    // The link carries a piece in a microsecond, so twenty in a round trip.
    for (int piece = 0; piece < 4096; ++piece, now += 1us) {
      pacer.handle_arrival(now, 1, {.sent = now - 10us, .least_lag = 10us}, kPiece);
      pacer.handle_caught_up(now);
    }
    pacer.push(piece_for(1));
    return pacer.poll(now, backlog_pieces * kPiece).has_value();
  };
  EXPECT_FALSE(sends_behind(Pacer::Backlog::kUntilLeft, 30));
  EXPECT_TRUE(sends_behind(Pacer::Backlog::kUntilAcknowledged, 30));
  EXPECT_FALSE(sends_behind(Pacer::Backlog::kUntilAcknowledged, 50));
}

TEST(Pacer, ABacklogThatStandsStillIsWrittenOff) {
  Pacer pacer({});
  pacer.push(piece_for(1));
  pacer.push(piece_for(1));
  EXPECT_FALSE(pacer.poll(1s, kMiB));
  const Time later = pacer.poll_timeout();
  ASSERT_LT(later, 1100ms);
  EXPECT_TRUE(pacer.poll(later, kMiB));
  EXPECT_TRUE(pacer.poll(later, kMiB + kPiece));
}

TEST(BacklogLimit, FollowsWhatTheLinkSendsWhileTheDriverIsAway) {
  BacklogLimit limit;
  Time now{0};
  uint64_t backlog = 0;
  const auto settle = [&](uint64_t sent_meanwhile) {
    for (int visit = 0; visit < 2000; ++visit, now += 100us) {
      backlog -= std::min(backlog, sent_meanwhile);
      while (limit.has_room(now, backlog, {})) backlog += kPiece;
    }
    return backlog;
  };
  EXPECT_GT(settle(kMiB), kMiB);
  EXPECT_LT(backlog, 2 * kMiB);
  EXPECT_LE(settle(kPiece), 3 * kPiece);
}

// On a link of 2.6 Gb/s, which carries a piece in 100 us.
uint64_t backlog_after_long_absences(Pacer::Driver driver) {
  Pacer pacer({}, Pacer::Backlog::kUntilLeft, driver);
  Time now{0};
  for (int piece = 0; piece < 200; ++piece, now += 100us) {
    pacer.handle_arrival(now, 1, {.sent = now - 20us, .least_lag = 20us}, kPiece);
    pacer.handle_caught_up(now);
  }
  for (int piece = 0; piece < 50000; ++piece) pacer.push(piece_for(1));
  uint64_t backlog = 0;
  for (int visit = 0; visit < 20; ++visit, now += 5ms) {
    backlog = 0;
    while (pacer.poll(now, backlog)) backlog += kPiece;
  }
  return backlog;
}

TEST(Pacer, OnlyADriverThatSharesItsCoreLeavesALongBacklog) {
  EXPECT_LE(backlog_after_long_absences(Pacer::Driver::kHasOwnCore), 3 * kPiece);
  EXPECT_GE(backlog_after_long_absences(Pacer::Driver::kSharesCore), kMiB);
}

TEST(Pacer, CostsNoMessagesWithoutAQueue) {
  Star star = warmed_up({});
  star.run(10);
  EXPECT_EQ(star[0].pieces_received, 400);
  EXPECT_EQ(star.pacing_messages, 0);
}

TEST(Pacer, APausedReceiverDoesNotMistakeItsPauseForAQueue) {
  Star star = warmed_up({});
  star[0].paused = true;
  star.feed_node_0(200);
  star[0].paused = false;
  star.feed_node_0(200);
  EXPECT_EQ(star.pacing_messages, 0);
}

TEST(Pacer, DoesNotTakeComputingBetweenVectorsOfLargePiecesForASlowLink) {
  const Operation vector{.call = {.count = 4 * kMiB, .kind = Kind::kBroadcast, .type = LC_BYTE},
                         .count = 4 * kMiB,
                         .plan = {.piece_elements = 256 * kKiB}};
  for (const Duration each_piece : {100us, 1000us}) {
    Pacer pacer({});
    Time now{0};
    for (uint32_t piece = 0; piece < 200 * vector.piece_count(); ++piece) {
      pacer.handle_caught_up(now);
      now += piece % vector.piece_count() == 0 ? 50ms : each_piece;
      pacer.handle_arrival(now, 1, {.sent = now - 20us, .least_lag = 20us}, 256 * kKiB);
    }
    EXPECT_EQ(pacer.link().slower_than(4.8), each_piece == 1000us);
  }
}

TEST(Pacer, DoesNotTakeLongCongestionForATunnel) {
  Pacer pacer({});
  Time now{0};
  for (int piece = 0; piece < 400; ++piece, now += 100ms) {
    const Duration lag = piece < 200 ? 20us : 5ms;
    pacer.handle_arrival(now, 1, {.sent = now - lag, .least_lag = lag}, kPiece);
  }
  EXPECT_FALSE(pacer.link().runs_in_software());
  pacer.push(piece_for(1));
  EXPECT_FALSE(pacer.poll(now, 64 * kMiB));
}

TEST(Pacer, KeepsASlowedLinkBusyWithAShortQueueAndThenLetsGo) {
  Star unpaced = warmed_up({Pacing::Mode::kOff});
  Star paced = warmed_up({});
  for (Star* star : {&unpaced, &paced}) {
    (*star)[0].ticks_for_piece = 3;
    star->feed_node_0(600);
  }
  EXPECT_GT(unpaced.queue_of(0), 1000us);
  EXPECT_LT(paced.queue_of(0), 20us);
  EXPECT_GT(paced[0].pieces_received - 400, 0.97 * (unpaced[0].pieces_received - 400));

  paced[0].ticks_for_piece = 1;
  paced.run(440);
  EXPECT_EQ(paced[0].pieces_received, 1000);
  paced.run(1000);
  const int messages = paced.pacing_messages;
  paced.feed_node_0(100);
  EXPECT_EQ(paced.pacing_messages, messages);
}

TEST(Pacer, LetsGoOfALinkThatItsOwnTrafficKeepsFull) {
  Star star = warmed_up({});
  star[0].ticks_for_piece = 3;
  star.feed_node_0(100);
  ASSERT_GT(star.pacing_messages, 0);
  star[0].ticks_for_piece = 1;
  star.feed_node_0(1000);
  const int messages = star.pacing_messages;
  star.feed_node_0(1000);
  EXPECT_EQ(star.pacing_messages, messages);
}

TEST(Pacer, AReceiverThatIsGoneHoldsBackOnlyItsOwnPayloads) {
  Star star(3, kOnePiece);
  star[1].paused = true;
  for (int i = 0; i < 100; ++i) star[0].pacer.push(piece_for(1));
  star[0].pacer.push(piece_for(2));
  star.run(10);
  EXPECT_EQ(star[2].pieces_received, 1);
}

TEST(Pacer, ASenderThatIsGoneOrHasFailedCostsOthersOneWait) {
  for (const bool gone : {true, false}) {
    Star star(3, kOnePiece);
    for (int i = 0; i < 100; ++i) star[1].pacer.push(piece_for(0));
    star.run(1);
    star[1].paused = gone;
    if (!gone) star[1].pacer.cancel(1);
    for (int i = 0; i < 100; ++i) star[2].pacer.push(piece_for(0, 2));
    star.run(10'000);
    EXPECT_EQ(star[0].pieces_received, 100);

    star[1].paused = false;
    star.run(100 * 5);  // The window lets one piece through in each round trip.
    EXPECT_EQ(star[0].pieces_received, gone ? 200 : 100);
  }
}

TEST(Pacer, EverythingArrivesWhateverPausesAndIsCancelled) {
  for (uint32_t seed = 0; seed < 20; ++seed) {
    std::mt19937 random(seed);
    Star star = warmed_up(seed % 2 == 0 ? Pacing{} : kOnePiece);
    std::vector<std::weak_ptr<const Block>> payloads;
    for (int i = 0; i < 2000; ++i, star.run(random() % 2)) {
      Star::Node& node = star[2 + random() % 7];
      Envelope envelope =
          piece_for(random() % 2, 1 + random() % 2, Urgency(2 + random() % (kUrgencies - 2)));
      payloads.push_back(envelope.message.payload);
      node.pacer.push(std::move(envelope));
      if (random() % 50 == 0) node.pacer.cancel(2);
      if (random() % 20 == 0) star[random() % 9].paused ^= true;
    }
    for (JobRank rank = 0; rank < 9; ++rank) star[rank].paused = false;
    star.run(50'000);
    EXPECT_TRUE(std::ranges::all_of(payloads, [](auto& payload) { return payload.expired(); }))
        << seed;
  }
}

}  // namespace
}  // namespace lc::protocol
