#include "protocol/flow/pacer.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>

namespace lc::protocol {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kPiece = 32 * kKiB;

Envelope piece_for(JobRank to, CommId comm = 1, Urgency urgency = Urgency::kContribution) {
  return {to,
          comm,
          urgency,
          {.operation = {.plan = {.row_nodes = 9}}, .payload = make_ref<Block>(kPiece)}};
}

uint64_t bytes_of(const Envelope& envelope) {
  return envelope.message.payload ? envelope.message.payload->bytes : 0;
}

// Nodes with clocks far apart, around a switch. A piece passes two first-in, first-out queues, of
// which its sender sees neither: the sender's own, and the receiver's. It takes a tick in each.
class Star {
 public:
  static constexpr JobRank kNodes = 9;

  struct Node {
    Node(Pacing pacing, Pacer::Backlog backlog) : pacer(pacing, backlog) {}
    Pacer pacer;
    bool paused = false;
    int ticks_for_piece = 1;  // In the queue towards it.
    Time uplink_free{0};
    Time port_free{0};
    std::multimap<Time, std::pair<JobRank, Envelope>> inbox;
    std::multimap<Time, std::pair<JobRank, Time>> acknowledgements;
    int pieces_received = 0;
    Duration longest_uplink_queue{0};
    Duration longest_port_queue{0};
  };

  Star(Pacing pacing, Duration tick, Pacer::Backlog backlog = Pacer::Backlog::kUntilLeft)
      : tick_(tick) {
    for (JobRank i = 0; i < kNodes; ++i) nodes_.emplace_back(pacing, backlog);
    for (JobRank from = 0; from < kNodes; ++from) {
      for (JobRank i = 1; i < kNodes; ++i)
        nodes_[from].pacer.push({(from + i) % kNodes, 1, Urgency::kControl});
    }
    run(10);
  }
  Node& operator[](JobRank rank) { return nodes_[rank]; }

  void run(int ticks) {
    for (; ticks > 0; --ticks, now_ += tick_) {
      while (!in_uplinks_.empty() && in_uplinks_.begin()->first <= now_)
        enter_port(in_uplinks_.extract(in_uplinks_.begin()).mapped());
      for (JobRank rank = 0; rank < kNodes; ++rank) {
        if (!nodes_[rank].paused) serve(rank);
      }
    }
  }
  // Every node sends every other so many pieces, each going round from its own place. It hands them
  // to its pacer as fast as a link carries them, or all at once. Returns how many ticks they took.
  int exchange(int rounds, bool at_once = false) {
    for (Node& node : nodes_) node.longest_uplink_queue = node.longest_port_queue = 0ns;
    const Time start = now_;
    const int expected = pieces_received_ + rounds * kNodes * (kNodes - 1);
    for (JobRank step = 0; step < rounds * (kNodes - 1); ++step, run(at_once ? 0 : 1)) {
      for (JobRank from = 0; from < kNodes; ++from)
        nodes_[from].pacer.push(piece_for((from + 1 + step % (kNodes - 1)) % kNodes));
    }
    while (pieces_received_ < expected) run(1);
    const int ticks = (now_ - start) / tick_;
    run(20);
    return ticks;
  }
  Star& warm_up() {
    for (int i = 0; i < 10; ++i) exchange(8);
    return *this;
  }

  int notices = 0;

 private:
  struct InUplink {
    JobRank from;
    Time departure;
    Envelope envelope;
  };

  void serve(JobRank rank) {
    Node& node = nodes_[rank];
    const Time clock = now_ + (rank + 1) * 1h;
    while (!node.inbox.empty() && node.inbox.begin()->first <= now_) {
      const auto [from, envelope] = node.inbox.extract(node.inbox.begin()).mapped();
      node.pacer.handle_arrival(clock, from, envelope.stamp, bytes_of(envelope));
      node.pieces_received += bytes_of(envelope) > 0;
      pieces_received_ += bytes_of(envelope) > 0;
    }
    for (auto& acks = node.acknowledgements; !acks.empty() && acks.begin()->first <= now_;) {
      const auto [to, departure] = acks.extract(acks.begin()).mapped();
      node.pacer.handle_released(to, departure);
    }
    node.pacer.handle_caught_up(clock);
    while (std::optional<Envelope> envelope = node.pacer.poll(clock, 0)) {
      notices += !envelope->stamp.has_message();
      node.uplink_free = std::max(node.uplink_free, now_);
      node.longest_uplink_queue = std::max(node.longest_uplink_queue, node.uplink_free - now_);
      const Time departure = node.pacer.departure_of(envelope->stamp);
      const Duration own = bytes_of(*envelope) > 0 ? tick_ : 0ns;
      in_uplinks_.emplace(node.uplink_free, InUplink{rank, departure, std::move(*envelope)});
      node.uplink_free += own;
    }
  }

  void enter_port(InUplink sent) {
    Node& to = nodes_[sent.envelope.to];
    to.port_free = std::max(to.port_free, now_);
    to.longest_port_queue = std::max(to.longest_port_queue, to.port_free - now_);
    if (bytes_of(sent.envelope) > 0) {
      to.port_free += to.ticks_for_piece * tick_;
      nodes_[sent.from].acknowledgements.emplace(to.port_free + 2 * tick_,
                                                 std::pair(sent.envelope.to, sent.departure));
    }
    to.inbox.emplace(to.port_free + tick_, std::pair(sent.from, std::move(sent.envelope)));
  }

  Duration tick_;
  std::deque<Node> nodes_;
  std::multimap<Time, InUplink> in_uplinks_;
  Time now_{0};
  int pieces_received_ = 0;
};

constexpr Pacing kOff{Pacing::Mode::kOff};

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
  pacer.handle_arrival(now, 1, {.sent = now - 20us}, 0);
  for (int piece = 0; piece < 200; ++piece, now += 100us) {
    pacer.handle_arrival(now, 1, {.sent = now - 120us, .least_lag = 20us}, kPiece);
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

TEST(Pacer, AFixedWindowIsAllThatHoldsPayloadsBack) {
  Pacer pacer({Pacing::Mode::kStatic, kMiB});
  pacer.push(piece_for(1));
  EXPECT_FALSE(pacer.poll(0us, kMiB));
  EXPECT_TRUE(pacer.poll(1us, kMiB - 1));
}

TEST(Pacer, AFixedWindowIsNotFilledForGoodByAPeerThatIsGone) {
  Pacer pacer({Pacing::Mode::kStatic, kMiB});
  for (int i = 0; i < 2; ++i) pacer.push(piece_for(1));
  EXPECT_FALSE(pacer.poll(1s, kMiB));
  EXPECT_LT(pacer.poll_timeout(), 1100ms);
  EXPECT_TRUE(pacer.poll(1100ms, kMiB));
  EXPECT_FALSE(pacer.poll(1100ms, 2 * kMiB));
}

// Vectors of 16 pieces, with computing between them.
LinkProfile profile_after(Duration each_piece, uint64_t piece_bytes) {
  Pacer pacer({});
  Time now{0};
  for (uint32_t piece = 0; piece < 200 * 16; ++piece) {
    now += piece % 16 == 0 ? 50ms : each_piece;
    pacer.handle_caught_up(now);
    if (piece % 16 == 0) pacer.handle_arrival(now, 1, {.sent = now - 20us}, 0);
    pacer.handle_arrival(now, 1, {.sent = now - 20us - each_piece, .least_lag = 20us}, piece_bytes);
  }
  return pacer.link();
}

TEST(LinkProfile, LeavesOutTheComputingBetweenVectors) {
  for (const Duration each_piece : {100us, 1000us})
    EXPECT_NEAR(1.0 * profile_after(each_piece, 256 * kKiB).time_for(256 * kKiB) / each_piece, 1,
                0.1);
}

TEST(LinkProfile, KnowsNoRateFromShortVectors) {
  const LinkProfile link = profile_after(10us, kKiB);
  EXPECT_FALSE(link.knows_rate());
  EXPECT_GT(link.round_trip, 0us);
}

TEST(LinkProfile, DoesNotTakeLongCongestionForATunnel) {
  for (const Duration first_lag : {20us, 5000us}) {
    Pacer pacer({});
    Time now{0};
    for (int piece = 0; piece < 400; ++piece, now += 100ms) {
      const Duration lag = piece < 200 ? first_lag : 5ms;
      pacer.handle_arrival(now, 1, {.sent = now - lag, .least_lag = lag}, kPiece);
    }
    EXPECT_EQ(pacer.link().runs_in_software(), first_lag == 5ms);
  }
}

// On a fabric and in a tunnel, with delays that the card or the receiver reports.
class AnyNetwork : public testing::TestWithParam<std::tuple<Duration, Pacer::Backlog>> {
 protected:
  static Star star(Pacing pacing) {
    Star star(pacing, tick(), std::get<1>(GetParam()));
    star.warm_up();
    // In a tunnel, delays alone are not believed.
    for (JobRank rank = 1; rank < Star::kNodes; ++rank) star[rank].pacer.handle_loss(0);
    return star;
  }
  static Duration tick() { return std::get<0>(GetParam()); }
};
INSTANTIATE_TEST_SUITE_P(Pacer, AnyNetwork,
                         testing::Combine(testing::Values(1us, 200us),
                                          testing::Values(Pacer::Backlog::kUntilLeft,
                                                          Pacer::Backlog::kUntilAcknowledged)));

TEST_P(AnyNetwork, CostsNothingWithoutAQueue) {
  Star paced = star({});
  EXPECT_EQ(paced.exchange(32), star(kOff).exchange(32));
  EXPECT_EQ(paced.notices, 0);
}

TEST_P(AnyNetwork, KeepsASlowedLinkBusyWithAShortQueueAndThenLetsGo) {
  Star unpaced = star(kOff);
  Star paced = star({});
  const int calm_ticks = paced.exchange(32);
  unpaced[0].ticks_for_piece = paced[0].ticks_for_piece = 3;
  EXPECT_LT(paced.exchange(32), 1.15 * unpaced.exchange(32));
  EXPECT_LT(paced[0].longest_port_queue, unpaced[0].longest_port_queue / 5);

  paced[0].ticks_for_piece = 1;
  EXPECT_LT(paced.exchange(32), 1.02 * calm_ticks);
}

TEST_P(AnyNetwork, ASlowReceiverHoldsBackOnlyItsOwnPayloads) {
  Star paced = star({});
  paced[0].ticks_for_piece = 10;
  const int before = paced[2].pieces_received;
  for (int i = 0; i < 100; ++i, paced.run(4)) {
    for (const JobRank to : {0, 2, 3, 4}) paced[1].pacer.push(piece_for(to));
  }
  paced.run(10);
  EXPECT_TRUE(paced[1].pacer.has_envelopes());
  EXPECT_EQ(paced[2].pieces_received - before, 100);
}

TEST_P(AnyNetwork, APausedReceiverDoesNotMistakeItsPauseForAQueue) {
  Star paced = star({});
  paced[0].paused = true;
  for (int i = 0; i < 200; ++i, paced.run(1)) paced[1 + i % 8].pacer.push(piece_for(0));
  paced[0].paused = false;
  paced.run(10);
  EXPECT_EQ(paced.notices, 0);
  EXPECT_EQ(paced[0].pacer.queue_delay(), 0us);
}

TEST_P(AnyNetwork, EverythingArrivesWhateverPausesAndIsCancelled) {
  for (uint32_t seed = 0; seed < 5; ++seed) {
    std::mt19937 random(seed);
    Star paced = star({});
    paced[0].ticks_for_piece = 1 + seed;
    std::vector<Payload> payloads;
    for (int i = 0; i < 2000; ++i, paced.run(random() % 2)) {
      Star::Node& node = paced[4 + random() % 5];
      Envelope envelope =
          piece_for(random() % 4, 1 + random() % 2, Urgency(2 + random() % (kUrgencies - 2)));
      payloads.push_back(envelope.message.payload);
      node.pacer.push(std::move(envelope));
      if (random() % 50 == 0) node.pacer.cancel(2);
      if (random() % 20 == 0) paced[random() % 9].paused ^= true;
    }
    for (JobRank rank = 0; rank < 9; ++rank) paced[rank].paused = false;
    paced.run(20'000);
    EXPECT_TRUE(std::ranges::all_of(payloads, [](auto& payload) {
      return payload.use_count() == 1;
    })) << seed;
  }
}

TEST(Pacer, LeavesNoGapsInATunnelThatLosesNothing) {
  Star paced({}, 200us);
  paced.warm_up()[0].ticks_for_piece = 3;
  paced.exchange(8);
  EXPECT_EQ(paced.notices, 0);
  EXPECT_GT(paced[0].longest_port_queue, 100 * 200us);
}

// Each vector would take 64 ms to leave, as on a virtual machine that is capped at 260 Mbit/s.
TEST(Pacer, KeepsAHiddenQueueShortAndItsLinkBusy) {
  Star unpaced(kOff, 1ms);
  Star paced({}, 1ms);
  for (int vector = 0; vector < 100; ++vector) {
    const int ticks = unpaced.exchange(8, /*at_once=*/true);
    EXPECT_LT(paced.exchange(8, /*at_once=*/true), 1.05 * ticks) << vector;
    EXPECT_GT(unpaced[0].longest_uplink_queue, 60ms);
    EXPECT_LT(paced[0].longest_uplink_queue, vector < 5 ? 70ms : 25ms) << vector;
  }
}

constexpr double kLinkRate = 0.05;

// Sends so many payloads to eight peers in turn, and loses some of those for the first `lossy`.
void send(RateLimit& limit, int payloads, JobRank lossy, double link_rate = kLinkRate) {
  static Time now{0};
  for (JobRank i = 0; std::cmp_less(i, payloads); ++i) {
    limit.handle_sent(now += 2ms, i % 8, kPiece, link_rate);
    if (i % 8 < lossy) limit.handle_loss(i % 8);
  }
}

TEST(RateLimit, StartsOnlyAfterRepeatedLossesToSeveralPeers) {
  RateLimit limit;
  send(limit, 1000, 1);
  send(limit, 32 - 1000 % 32, 0);
  send(limit, 32, 8);
  EXPECT_EQ(limit.bytes_per_ns(), 0);
  send(limit, 32, 2);
  EXPECT_NEAR(limit.bytes_per_ns() / kLinkRate, 1, 0.05);
}

TEST(RateLimit, StartsOnAFastLinkThoughLossesAreReportedSeldom) {
  RateLimit limit;
  for (Time now{0}; now < 200ms; now += 25us) {
    limit.handle_sent(now, now / 25us % 8, kPiece, 1.25);
    for (JobRank to = 0; to < 8 && now % 50ms == 0ms; ++to) limit.handle_loss(to);
  }
  EXPECT_GT(limit.bytes_per_ns(), 0);
}

TEST(RateLimit, IsNotDraggedDownByLossesThatItCannotCure) {
  RateLimit limit;
  send(limit, 64, 8);
  for (int epoch = 0; epoch < 1000; ++epoch) send(limit, 32, 8, 0.9 * limit.bytes_per_ns());
  EXPECT_GE(limit.bytes_per_ns(), 0.9 * kLinkRate);
}

// The rate that is measured may be too high, and the queue would then grow with every vector.
TEST(RateLimit, FallsBelowTheMeasuredRateWhileDelaysStayLong) {
  RateLimit limit;
  send(limit, 64, 8);
  for (int epoch = 0; epoch < 4; ++epoch) {
    for (int report = 0; report < 8; ++report) limit.handle_delay(10ms);
    send(limit, 32, 0);
  }
  EXPECT_LT(limit.bytes_per_ns(), kLinkRate);
}

TEST(RateLimit, RisesAtOnceFromItsFirstGuessButRestsAfterOvershooting) {
  RateLimit limit;
  send(limit, 4 * 32, 8);
  const double first_guess = limit.bytes_per_ns();
  send(limit, 15 * 32, 0);
  EXPECT_GT(limit.bytes_per_ns(), 1.2 * first_guess);
  send(limit, 32, 8);
  const double after_loss = limit.bytes_per_ns();
  send(limit, 50 * 32, 0);
  EXPECT_EQ(limit.bytes_per_ns(), after_loss);
}

TEST(RateLimit, FollowsALinkThatNarrowsAndIsLiftedWhenTheTroubleEnds) {
  RateLimit limit;
  send(limit, 64, 8);
  send(limit, 64, 8, kLinkRate / 4);
  EXPECT_NEAR(limit.bytes_per_ns() / kLinkRate, 0.25, 0.02);
  send(limit, 5000, 0);
  EXPECT_EQ(limit.bytes_per_ns(), 0);
}

}  // namespace
}  // namespace lc::protocol
