#include "protocol/bypass.hpp"

#include <gmock/gmock.h>

#include <random>

namespace lc::protocol {
namespace {

using namespace std::chrono_literals;
using testing::Each;

constexpr uint32_t kNodes = 6;
constexpr Duration kCheckPeriod = 50ms;

// Engines on paths that reorder, and that keep everything back while they are stalled.
class Mesh {
 public:
  explicit Mesh(uint64_t seed) : random_(seed) {
    for (JobRank rank = 0; rank < kNodes; ++rank) nodes_.emplace_back(rank, kNodes);
    for (JobRank from = 0; from < kNodes; ++from) send_to_all(from);
    run_for(10ms);
  }

  Bypass& node(JobRank rank) { return nodes_[rank]; }
  Time now() const { return now_; }
  void stall(JobRank a, JobRank b, Duration length) { stalls_[std::minmax(a, b)] = now_ + length; }
  void delay_payloads(Duration time) { payload_delay_ = time; }
  // How often each parcel has been acted on.
  const std::vector<int>& deliveries() const { return deliveries_; }
  size_t relayed_payloads() const { return relayed_payloads_; }

  Payload send(JobRank from, JobRank to, uint64_t bytes = 1000) {
    Parcel parcel{to, 1, Urgency::kContribution};
    parcel.message.seq = deliveries_.size();
    parcel.message.payload = std::make_shared<Block>(bytes);
    deliveries_.push_back(0);
    ends_.emplace_back(from, to);
    nodes_[from].keep(now_, parcel);
    transmit(from, parcel);
    return parcel.message.payload;
  }
  void send_to_all(JobRank from) {
    for (JobRank to = 0; to < kNodes; ++to) {
      if (to != from) send(from, to);
    }
  }

  void run_for(Duration time) {
    for (const Time end = now_ + time; now_ < end; now_ += 1ms) {
      for (JobRank from = 0; from < kNodes; ++from) {
        while (const auto parcel = nodes_[from].poll()) transmit(from, *parcel);
      }
      for (Flight& flight : std::exchange(flights_, {})) advance(std::move(flight));
    }
  }

 private:
  struct Flight {
    JobRank from;
    Parcel parcel;
    Time sent;
    Time due;
  };

  void transmit(JobRank from, const Parcel& parcel) {
    relayed_payloads_ += parcel.message.payload && parcel.trail.relayed();
    const Duration queue = parcel.message.payload ? payload_delay_ : 0ms;
    flights_.push_back({from, parcel, now_, now_ + queue + random_() % 4 * 1ms});
  }

  void advance(Flight flight) {
    const JobRank to = flight.parcel.to;
    const bool stalled = now_ < stalls_[std::minmax(flight.from, to)];
    if (!stalled && now_ >= flight.due) return arrive(flight);
    const bool checks = stalled && now_ % kCheckPeriod == 0ms && now_ > flight.sent + kCheckPeriod;
    if (checks && std::exchange(checked_[{flight.from, to}], now_) != now_)
      nodes_[flight.from].handle_silence(now_, to);
    flights_.push_back(std::move(flight));
  }

  void arrive(const Flight& flight) {
    Bypass& receiver = nodes_[flight.parcel.to];
    const bool foreseen = receiver.is_new(flight.from, flight.parcel.trail);
    const auto sender = receiver.handle_arrival(now_, flight.from, flight.parcel);
    if (!sender) return;
    EXPECT_TRUE(foreseen);
    EXPECT_EQ(std::pair(*sender, flight.parcel.to), ends_.at(flight.parcel.message.seq));
    ++deliveries_[flight.parcel.message.seq];
  }

  using Pair = std::pair<JobRank, JobRank>;
  std::mt19937_64 random_;
  std::vector<Bypass> nodes_;
  std::vector<Flight> flights_;
  std::map<Pair, Time> stalls_;
  std::map<Pair, Time> checked_;
  Time now_{0};
  std::vector<int> deliveries_;
  std::vector<Pair> ends_;
  size_t relayed_payloads_ = 0;
  Duration payload_delay_{0};
};

TEST(Bypass, DeliversEveryParcelOnceWhateverStalls) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    Mesh mesh(seed);
    std::mt19937_64 random(seed);
    for (int round = 0; round < 60; ++round) {
      if (random() % 3 == 0) mesh.stall(random() % kNodes, random() % kNodes, random() % 900 * 1ms);
      mesh.send_to_all(random() % kNodes);
      mesh.run_for(random() % 60 * 1ms);
    }
    mesh.run_for(1s);
    ASSERT_THAT(mesh.deliveries(), Each(1)) << "seed " << seed;
  }
}

TEST(Bypass, ALongStallCostsOnlyItsDetection) {
  Mesh mesh(1);
  mesh.stall(0, 1, 3s);
  mesh.send(0, 1);
  mesh.run_for(130ms);
  for (int i = 0; i < 100; ++i) {
    ASSERT_THAT(mesh.deliveries(), Each(1));
    EXPECT_TRUE(mesh.node(0).carries_all(mesh.now(), 1));
    mesh.send(0, 1);
    mesh.run_for(10ms);
  }
}

TEST(Bypass, VouchesForAPeerHoweverLongCongestionDelaysTheCopies) {
  Mesh mesh(7);
  mesh.delay_payloads(900ms);
  mesh.stall(0, 1, 4s);
  mesh.send(0, 1);
  mesh.run_for(130ms);
  for (int i = 0; i < 30; ++i) {
    EXPECT_TRUE(mesh.node(0).carries_all(mesh.now(), 1));
    mesh.run_for(100ms);
  }
  EXPECT_THAT(mesh.deliveries(), Each(1));
  EXPECT_LE(mesh.relayed_payloads(), 2 * 4) << "two hops each for the copy and for three repeats";
}

TEST(Bypass, TriesAnotherRelayWhenOneFails) {
  Mesh mesh(2);
  mesh.stall(0, 1, 3s);
  mesh.stall(2, 1, 3s);
  mesh.send(0, 1);
  mesh.run_for(200ms);
  EXPECT_THAT(mesh.deliveries(), Each(1));
}

TEST(Bypass, SendsAgainAllThatALostRelayHasSwallowed) {
  Mesh mesh(8);
  mesh.delay_payloads(200ms);
  mesh.stall(0, 1, 10s);
  for (int i = 0; i < 20; ++i) mesh.send(0, 1);
  mesh.run_for(130ms);
  ASSERT_EQ(mesh.relayed_payloads(), 20);
  for (JobRank other = 0; other < kNodes; ++other) mesh.stall(other, 2, 10s);  // The nearest to 1.
  mesh.run_for(1200ms);
  EXPECT_THAT(mesh.deliveries(), Each(1));
}

TEST(Bypass, SendsNoCopiesToAPeerThatNobodyReachesAndDoesNotVouchForIt) {
  Mesh mesh(3);
  for (JobRank other = 0; other < kNodes; ++other) mesh.stall(other, 1, 3s);
  mesh.send(0, 1);
  mesh.run_for(1s);
  EXPECT_EQ(mesh.relayed_payloads(), 0);
  EXPECT_FALSE(mesh.node(0).carries_all(mesh.now(), 1));
}

TEST(Bypass, StopsVouchingSoonAfterTheRelaysFail) {
  Mesh mesh(4);
  mesh.stall(0, 1, 3s);
  mesh.send(0, 1);
  mesh.run_for(300ms);
  ASSERT_TRUE(mesh.node(0).carries_all(mesh.now(), 1));
  for (JobRank other = 0; other < kNodes; ++other) mesh.stall(other, 1, 3s);
  mesh.run_for(203ms);  // An answer may have been on its last hop, which takes up to 3 ms.
  EXPECT_FALSE(mesh.node(0).carries_all(mesh.now(), 1));
}

TEST(Bypass, DoesNotVouchForParcelsThatItNeverKept) {
  Mesh mesh(5);
  mesh.node(0).note_unkept(1, mesh.now() + 2s);
  mesh.stall(0, 1, 3s);
  mesh.send(0, 1);
  mesh.run_for(300ms);
  EXPECT_FALSE(mesh.node(0).carries_all(mesh.now(), 1));
}

TEST(Bypass, StillVouchesForOtherPeersThanTheOneWhoseParcelItDidNotKeep) {
  Mesh mesh(5);
  mesh.node(0).note_unkept(2, mesh.now() + 2s);
  mesh.stall(0, 1, 3s);
  mesh.send(0, 1);
  mesh.run_for(300ms);
  EXPECT_TRUE(mesh.node(0).carries_all(mesh.now(), 1));
}

TEST(Bypass, LetsGoOfPayloadsWhenTheReceiverNeverSendsAnything) {
  Mesh mesh(6);
  const Payload first = mesh.send(0, 1, 128 * kKiB);
  for (int i = 0; i < 16; ++i) {
    mesh.send(0, 1, 128 * kKiB);
    mesh.run_for(5ms);
  }
  EXPECT_EQ(first.use_count(), 1);
}

TEST(Bypass, ARelayOpensNoPathOfItsOwn) {
  Bypass relay(0, kNodes);
  const Parcel for_two{.stamp = {.kind = Stamp::Kind::kQuestion}, .trail = {0, 0, 1, 2}};
  relay.handle_arrival({}, 1, for_two);
  EXPECT_FALSE(relay.poll());
  relay.handle_arrival({}, 2, {.trail = {.serial = 1}});
  relay.handle_arrival({}, 1, for_two);
  EXPECT_EQ(relay.poll().value().to, 2);
}

TEST(Bypass, DropsTrailsThatMakeNoSense) {
  Bypass bypass(0, kNodes);
  for (const auto& [origin, target] : {std::pair(0U, 2U), {1, kNodes}, {2, 1}, {1, 0}, {2, 3}}) {
    EXPECT_FALSE(bypass.handle_arrival({}, 1, {.trail = {1, 0, origin, target}}));
    EXPECT_FALSE(bypass.poll());
  }
}

}  // namespace
}  // namespace lc::protocol
