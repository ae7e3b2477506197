// The TCP transport on a path that does not carry long packets, or not for long.

#include "net/firewall_fixture.hpp"
#include "net/packet_limit.hpp"

namespace lc::net {
namespace {

using testing::IsEmpty;

class ShortPackets : public FirewallFixture {
 protected:
  static void rule(const std::string& text) {
    ASSERT_TRUE(shell("nft 'add rule cut input " + text + "'"));
  }

  void expect_delivery(size_t bytes, Duration limit = 2s) {
    const Frame sent{0, pattern(8, 1), pattern(bytes, 2)};
    a->transport->send(1, Lane::kBulk, sent.head, body_of(sent.body));
    ASSERT_TRUE(run_until([&] { return !b->frames.empty() || !a->losses.empty(); }, limit));
    EXPECT_TRUE(std::exchange(b->frames, {}) == std::vector{sent});
    EXPECT_THAT(a->losses, IsEmpty());
    EXPECT_THAT(b->losses, IsEmpty());
  }

  void expect_delivery_in_spite_of(const std::string& fault) {
    start();
    connect(*a, *b, 1);
    rule(fault);
    expect_delivery(100 * kKiB);
  }
};

TEST_P(ShortPackets, PassAWrongMtuInTime) { expect_delivery_in_spite_of("ip length > 1200 drop"); }

TEST_P(ShortPackets, PassATinyMtuInTime) { expect_delivery_in_spite_of("ip length > 200 drop"); }

TEST_P(ShortPackets, PassAFilterThatSparesLongDatagramsInTime) {
  expect_delivery_in_spite_of("ip protocol tcp ip length > 1200 drop");
}

TEST_P(ShortPackets, PassACardThatDamagesEveryLongPacketInTime) {
  expect_delivery_in_spite_of("ip length > 900 @th,6400,8 set 0x5a");
}

TEST_P(ShortPackets, EndWhenThePathIsMended) {
  expect_delivery_in_spite_of("ip length > 1200 drop");
  heal();
  rule("ip protocol tcp ip length > 1200 counter");
  for (const Time limit = monotonic_now() + 30s;
       shell("nft list table cut | grep -q 'packets 0'");) {
    ASSERT_LT(monotonic_now(), limit);
    expect_delivery(100 * kKiB, 30s);
  }
}

TEST_P(ShortPackets, TheUserHearsOfALinkThatStaysWrong) {
  expect_delivery_in_spite_of("ip length > 1200 drop");
  std::string said;
  for (const Time limit = monotonic_now() + 30s; said.empty() && monotonic_now() < limit;) {
    testing::internal::CaptureStderr();
    expect_delivery(2 * kKiB, 30s);
    run_for(20ms);
    said = testing::internal::GetCapturedStderr();
  }
  EXPECT_THAT(said, testing::ContainsRegex("from 127.0.0.* to 127.0.0.*MTU"));
}

// As under heavy overload, no connection lives to carry a whole part.
TEST_P(ShortPackets, ThatCrawlAreNotGivenUp) {
  settings.timeout = 200ms;
  start();
  ASSERT_TRUE(
      shell("nft 'add set cut spent { type inet_service . inet_service; flags dynamic; }'"));
  rule("tcp flags & rst == 0 add @spent { tcp sport . tcp dport quota over 3000 bytes } drop");
  a->transport->send(1, Lane::kBulk, {}, body_of(Bytes(100 * kKiB)));
  run_for(3500ms);
  EXPECT_EQ(b->frame_count, 0);
  heal();
  EXPECT_TRUE(run_until([&] { return b->frame_count == 1 || !a->losses.empty(); }));
  EXPECT_THAT(a->losses, IsEmpty());
}

TEST_P(ShortPackets, AreNotNeededForALongBodyAmongRareDamage) {
  start();
  rule("ip protocol tcp ip length > 5020 numgen inc mod 20 == 19 @th,40000,8 set 0x5a");
  expect_delivery(8 * kMiB, 15s);
}

INSTANTIATE_TEST_SUITE_P(Tcp, ShortPackets, testing::Values("tcp"), transport_test_name);

TEST(PacketLimit, StepsUpOnlyForItsOwnPingsSinceTheLatestStep) {
  PacketLimit limit;
  limit.step_down(Time(0s));
  ASSERT_TRUE(limit.begin_ping(Time(1ms)));
  limit.step_down(Time(2ms));
  limit.handle_pong(Time(1ms), Time(3ms));
  EXPECT_EQ(limit.payload_bytes(), 64);
  ASSERT_TRUE(limit.begin_ping(Time(4ms)));
  EXPECT_EQ(limit.ping_bytes(9000), 576);
  limit.handle_pong(Time(4ms), Time(5ms));
  EXPECT_EQ(limit.ping_bytes(9000), 9000);
}

TEST(PacketLimit, SettlesForMediumPacketsWhileOnlyThosePass) {
  PacketLimit limit;
  Time now{0};
  const auto ping_through = [&](uint32_t mtu) {
    for (const Time end = now + 5s; now < end; now += 50ms) {
      if (limit.begin_ping(now) && limit.ping_bytes(1500) <= mtu) limit.handle_pong(now, now);
    }
    return limit.payload_bytes();
  };
  limit.step_down(now);
  EXPECT_EQ(ping_through(1000), 496);
  EXPECT_EQ(ping_through(1400), 1200);
  limit.step_down(now);
  EXPECT_EQ(limit.payload_bytes(), 496);
  EXPECT_EQ(ping_through(1400), 1200);
  EXPECT_EQ(ping_through(1500), SIZE_MAX);
}

TEST(PacketLimit, TriesLongPacketsAgainEvenIfNoLongPingIsAnswered) {
  PacketLimit limit;
  limit.step_down(Time(0s));
  for (Time now{0}; now < Time(61s); now += 50ms) limit.begin_ping(now);
  EXPECT_FALSE(limit.is_short());
}

}  // namespace
}  // namespace lc::net
