#include "net/datagram_copies.hpp"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "net/datagram_socket.hpp"
#include "net/rig.hpp"
#include "net/tcp_transport.hpp"

namespace lc::net {
namespace {

constexpr Duration kPeriod = DatagramCopies::kPeriod;

// Two ends that send each other numbered frames.
class Copies : public testing::Test {
 protected:
  struct End {
    DatagramCopies copies;
    uint32_t sent = 0;
    uint32_t by_datagram = 0;
    uint32_t by_connection = 0;
    std::set<uint32_t> received;
  };

  void send(JobRank from, bool is_lost = false) {
    End& end = ends[from];
    const uint32_t frame = end.sent++;
    const auto header = end.copies.keep(now, 1 - from, bytes_of(frame));
    ++(header ? end.by_datagram : end.by_connection);
    if (header && is_lost) return;
    ends[1 - from].received.insert(frame);
    if (header) ends[1 - from].copies.handle_header(from, *header);
  }
  void pass(Duration time) {
    now += time;
    for (End& end : ends) {
      if (now < end.copies.poll_timeout()) continue;
      end.copies.end_period(now, [&](JobRank to, ByteView head) {
        ++end.by_connection;
        ends[to].received.insert(WireReader(head).get<uint32_t>());
      });
    }
  }
  void exchange(int times, Duration gap) {
    for (int i = 0; i < times; ++i) send(0), send(1), pass(gap);
  }

  Time now = 1s;
  std::array<End, 2> ends;
};

TEST_F(Copies, AFrequentExchangeSendsOneFrameAPeriodOverTheConnection) {
  exchange(2000, kPeriod / 200);
  for (const End& end : ends)
    EXPECT_LE(end.by_connection, DatagramCopies::kLeastFramesInPeriod + 10);
  for (const End& end : ends)
    EXPECT_GE(end.by_connection, DatagramCopies::kLeastFramesInPeriod + 9);
}

TEST_F(Copies, ARareOneSendsNoDatagrams) {
  exchange(100, kPeriod / 4);
  EXPECT_EQ(ends[0].by_datagram, 0);
  EXPECT_EQ(ends[0].copies.poll_timeout(), kNever);
}

TEST_F(Copies, EveryFrameArrivesWithinAPeriodWhateverIsLost) {
  std::minstd_rand random(1);
  for (int round = 0; round < 2000; ++round) {
    const uint32_t loss_percent = std::array{0, 1, 30, 100}[random() % 4];
    for (uint32_t left = random() % 100; left > 0; --left) {
      send(random() % 2, random() % 100 < loss_percent);
      pass(random() % 500 * 1us);
    }
    pass(kPeriod);
    for (const JobRank from : {0, 1}) ASSERT_EQ(ends[1 - from].received.size(), ends[from].sent);
  }
  EXPECT_GT(ends[0].by_datagram, ends[0].sent / 8);
}

// Each call waits for its frames, as a blocking sum does.
TEST_F(Copies, AFilterCostsLittleTimeAndIsForgottenOnceItHasGone) {
  for (const bool both_ways : {false, true}) {
    Duration waited{0};
    for (const Time end = now + 20s; now < end; pass(1ms)) {
      for (const JobRank from : {0, 1}) {
        send(from, from == 0 || both_ways);
        for (; ends[1 - from].received.size() < ends[from].sent; pass(1ms)) waited += 1ms;
      }
    }
    EXPECT_LT(waited, 1s);
  }
  pass(2min);
  exchange(100, 100us);
  const uint32_t before = ends[0].by_datagram;
  exchange(1000, 100us);
  EXPECT_EQ(ends[0].by_datagram - before, 1000);
}

class QuickLane : public testing::Test, protected Rig {
 protected:
  // Returns how many frames came twice.
  size_t ping_pong(Process& a, Process& b, uint32_t rounds, size_t head_bytes = sizeof(uint32_t)) {
    std::set<Bytes> heads;
    size_t repeats = 0;
    a.handle = b.handle = [&](JobRank, ByteView head, const Body&) {
      repeats += !heads.emplace(head.begin(), head.end()).second;
    };
    for (uint32_t frame = 0; frame < 2 * rounds; ++frame) {
      Bytes head(head_bytes);
      std::ranges::copy(bytes_of(frame), head.begin());
      (frame % 2 ? b : a).transport->send(1 - frame % 2, Lane::kQuick, head, {});
      EXPECT_TRUE(run_until([&] { return heads.size() > frame; }));
    }
    EXPECT_TRUE(run_until([&] { return a.transport->drained() && b.transport->drained(); }));
    return repeats;
  }
};

TEST_F(QuickLane, SendsDatagramsAndTheNewestAgain) {
  Process& a = add(0);
  Process& b = add(1);
  EXPECT_GT(ping_pong(a, b, 1000), 0);
}

TEST_F(QuickLane, TakesAFewKilobytesWherePacketsAreThatLong) {
  Process& a = add(0);
  Process& b = add(1);
  EXPECT_EQ(ping_pong(a, b, 300, 5000), 0);
  EXPECT_GT(ping_pong(a, b, 1000, 3000), 0);
}

TEST_F(QuickLane, DeliversAllThoughDatagramsReachNobody) {
  Process& a = add(0);
  Process& b = add(1);
  const DatagramSocket deaf(settings, kLoopback);
  addresses[1] = encode_tcp_address({decode_tcp_address(addresses[1]).stream, deaf.endpoint()});
  ping_pong(a, b, 1000);
  EXPECT_TRUE(a.losses.empty() && b.losses.empty());
}

}  // namespace
}  // namespace lc::net
