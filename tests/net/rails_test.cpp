// Two transports with two rails between them: 127.0.0.* and 127.0.1.*.

#include <fmt/format.h>
#include <sys/socket.h>

#include "base/error.hpp"
#include "net/firewall_fixture.hpp"
#include "net/handshake.hpp"

namespace lc::net {
namespace {

constexpr uint32_t kSecond = kLoopback + 256;
constexpr size_t kPieceBytes = 32 * kKiB;
constexpr size_t kPieces = 16;
constexpr Duration kLongDelay = 150ms;

class OnTwoRails : public FirewallFixture {
 protected:
  void start(uint32_t second_of_b = kSecond + 1) {
    open = [=, this](uint32_t ip) {
      return open_transport(settings,
                            {ip - kLoopback, {{kLoopback, kSecond}, {kLoopback + 1, second_of_b}}});
    };
    FirewallFixture::start();
  }
  static std::string on(Rail rail) { return fmt::format("input ip daddr 127.0.{}.0/24", rail); }
  // Of TCP's packets, all that are longer than a challenge.
  static std::string hellos_on(Rail rail) {
    constexpr size_t kHeaderBytes = 52;
    static_assert(sizeof(Hello) > sizeof(Challenge));
    return fmt::format("{} ip protocol tcp meta length gt {}", on(rail),
                       kHeaderBytes + sizeof(Challenge));
  }
  static void damage(const std::string& rule) {
    ASSERT_TRUE(shell("nft add rule cut " + rule + " @th,400,32 set 0x55555555"));
  }
  // Each way. Datagrams go round and round, and so keep its queue at one length.
  void delay_second_rail(Duration usual = 40ms) {
    const char* asked_ms = ::getenv("LC_TEST_RAIL_DELAY_MS");
    const Duration delay = asked_ms != nullptr ? 1ms * std::stoi(asked_ms) : usual;
    ASSERT_TRUE(shell(
        "tc qdisc add dev lo root handle 1: htb && "
        "tc class add dev lo parent 1: classid 1:1 htb rate 4mbit && "
        "tc filter add dev lo parent 1: protocol ip u32 match ip dst 127.0.1.0/24 flowid 1:1"));
    constexpr Duration kTimeOfEach = 2ms;
    Bytes datagram(958);
    queue_exit_ = bind_udp(kSecond, {});
    queue_entry_ = connect_udp(local_endpoint(queue_exit_.get()));
    try_socket_option(queue_entry_.get(), SOL_SOCKET, SO_SNDBUFFORCE, 4 * kMiB);
    for (int64_t i = 0; i < delay / kTimeOfEach; ++i) send_some(queue_entry_.get(), datagram);
    after_each_poll = [datagram, this](Transport&) mutable {
      while (::recv(queue_exit_.get(), datagram.data(), datagram.size(), 0) > 0)
        send_some(queue_entry_.get(), datagram);
    };
  }

  // Pieces and short frames go both ways. `meanwhile` comes when some have arrived.
  void exchange(const std::function<void()>& meanwhile = [] {}) {
    std::array<std::vector<Frame>, 2> sent;
    for (size_t i = 0; i < 4 * kPieces; ++i) {
      const JobRank from = i % 2;
      const Frame frame{from, pattern(8, ++seed_), pattern(i % 4 < 2 ? kPieceBytes : 0, seed_)};
      processes()[from].transport->send(1 - from, Lane::kBulk, frame.head, body_of(frame.body));
      sent[from].push_back(frame);
    }
    ASSERT_TRUE(run_until([&] { return !b->frames.empty(); }));
    meanwhile();
    ASSERT_TRUE(run_until([&] { return a->transport->drained() && b->transport->drained(); }));
    EXPECT_TRUE(bodies_last(std::exchange(b->frames, {})) == bodies_last(sent[0]));
    EXPECT_TRUE(bodies_last(std::exchange(a->frames, {})) == bodies_last(sent[1]));
    EXPECT_TRUE(a->losses.empty() && b->losses.empty());
  }

  // No piece is timed meanwhile, so nothing else shows which rail is at fault.
  void send_short_frame() {
    a->transport->send(1, Lane::kControl, pattern(8, 0), {});
    ASSERT_TRUE(run_until([&] { return !b->frames.empty() || !a->losses.empty(); }));
    EXPECT_TRUE(a->losses.empty()) << a->losses[0].reason;
    EXPECT_TRUE(std::exchange(b->frames, {}) == std::vector({Frame{0, pattern(8, 0)}}));
  }

  // Whether, sooner or later, TCP carries a third of an exchange on each rail.
  bool both_come_into_use() {
    for (int tries = 0; tries < 200 && !HasFailure(); ++tries) {
      shell("nft 'add set cut busy { type ipv4_addr; flags dynamic; }; flush set cut busy'");
      for (const Rail rail : {0, 1}) {
        shell(fmt::format(
            "nft 'add rule cut {} ip protocol tcp quota over {} bytes add @busy {{ ip daddr }}'",
            on(rail), 2 * kPieces * kPieceBytes / 3));
      }
      exchange();
      heal();
      if (shell("nft list set cut busy | xargs | grep 127.0.0 | grep -q 127.0.1")) return true;
      run_for(100ms);
    }
    return false;
  }

 private:
  uint64_t seed_ = 0;
  Fd queue_entry_;
  Fd queue_exit_;
};

TEST_P(OnTwoRails, FramesComeOnceAndInOrderWhileEachDiesAndReturns) {
  start();
  ASSERT_TRUE(both_come_into_use());
  for (const Rail rail : {0, 1}) {
    exchange([&] { drop(on(rail)); });
    exchange();
    heal();
    ASSERT_TRUE(both_come_into_use());
  }
}

TEST_P(OnTwoRails, AlsoIfReadsAndWritesAreDeferred) {
  start();
  after_each_poll = [](Transport& transport) {
    transport.defer_io(true);
    while (DeferredIo* io = transport.claim_io()) io->run();
  };
  ASSERT_TRUE(both_come_into_use());
  exchange([&] { drop(on(1)); });
  heal();
  EXPECT_TRUE(both_come_into_use());
}

TEST_P(OnTwoRails, OneThatIsDeadAtFirstIsUsedLater) {
  start();
  drop(on(0));
  exchange();
  heal();
  EXPECT_TRUE(both_come_into_use());
}

TEST_P(OnTwoRails, TheQuickerMayDamageEveryHandshake) {
  start();
  damage(hellos_on(0));
  send_short_frame();
  exchange();
  heal();
  EXPECT_TRUE(both_come_into_use());
}

TEST_P(OnTwoRails, TheQuickerMayLoseEveryHello) {
  start();
  drop(hellos_on(0));
  send_short_frame();
  exchange();
}

TEST_P(OnTwoRails, ASlowOneServesIfTheOtherDamagesEveryHandshake) {
  start();
  delay_second_rail();
  damage(hellos_on(0));
  send_short_frame();
}

TEST_P(OnTwoRails, ASlowOneServesIfTheOtherLosesEveryHello) {
  start();
  delay_second_rail();
  drop(hellos_on(0));
  send_short_frame();
}

TEST_P(OnTwoRails, ASlowOneServesIfTheOtherCarriesOnlyDatagrams) {
  start();
  delay_second_rail();
  drop(on(0) + " ip protocol tcp");
  send_short_frame();
}

TEST_P(OnTwoRails, AFarSlowerOneServesIfTheOtherDamagesEveryHandshake) {
  start();
  delay_second_rail(kLongDelay);
  damage(hellos_on(0));
  send_short_frame();
}

TEST_P(OnTwoRails, AFarSlowerOneServesIfTheOtherLosesEveryHello) {
  start();
  delay_second_rail(kLongDelay);
  drop(hellos_on(0));
  send_short_frame();
}

TEST_P(OnTwoRails, AFarSlowerOneServesIfTheOtherCarriesOnlyDatagrams) {
  start();
  delay_second_rail(kLongDelay);
  drop(on(0) + " ip protocol tcp");
  send_short_frame();
}

TEST_P(OnTwoRails, AFarSlowerOneServesIfBothEndsDialEveryLane) {
  start();
  delay_second_rail(3 * kLongDelay);
  drop(hellos_on(0));
  for (const Lane lane : kReliableLanes) {
    a->transport->send(1, lane, pattern(8, 0), {});
    b->transport->send(0, lane, pattern(8, 1), {});
  }
  const auto losses = [&] { return a->losses.size() + b->losses.size(); };
  ASSERT_TRUE(run_until([&] {
    return a->frames.size() + b->frames.size() == 2 * kReliableLanes.size() || losses() > 0;
  }));
  EXPECT_EQ(losses(), 0U);
}

TEST_P(OnTwoRails, AFarSlowerOneTakesOverFromOneThatStopsCarryingTcp) {
  start();
  delay_second_rail(kLongDelay);
  send_short_frame();
  drop(on(0) + " ip protocol tcp");
  send_short_frame();
}

TEST_P(OnTwoRails, AFarSlowerOneMayDieInItsHandshakeAsTheOtherRecovers) {
  start();
  delay_second_rail(kLongDelay);
  drop(on(0) + " ip protocol tcp");
  b->transport->send(0, Lane::kControl, pattern(8, 1), {});
  run_for(5 * kLongDelay);
  heal();
  drop(on(1));
  ASSERT_TRUE(run_until([&] { return !a->frames.empty() || !b->losses.empty(); }));
  EXPECT_TRUE(b->losses.empty());
}

TEST_P(OnTwoRails, AFarSlowerOneDoesNotHideThatNeitherCarriesTcp) {
  start();
  delay_second_rail(kLongDelay);
  drop("input ip protocol tcp");
  a->transport->send(1, Lane::kControl, pattern(8, 0), {});
  ASSERT_TRUE(run_until([&] { return !a->losses.empty(); }));
  EXPECT_THAT(a->losses[0].reason, testing::HasSubstr("datagrams pass, but TCP does not"));
}

TEST_P(OnTwoRails, ADeadOneDoesNotKeepOutOneWhoseHandshakesWorkAgain) {
  start();
  drop(on(1));
  damage(hellos_on(0));
  a->transport->send(1, Lane::kControl, pattern(8, 0), {});
  run_for(500ms);
  ASSERT_TRUE(b->frames.empty());
  heal();
  drop(on(1));
  ASSERT_TRUE(run_until([&] { return !b->frames.empty() || !a->losses.empty(); }));
  EXPECT_TRUE(a->losses.empty());
}

TEST_P(OnTwoRails, ADeadOneDoesNotHideThatEveryHandshakeFailsOnTheOther) {
  start();
  drop(on(1));
  damage(hellos_on(0));
  a->transport->send(1, Lane::kControl, pattern(8, 0), {});
  ASSERT_TRUE(run_until([&] { return !a->losses.empty(); }));
  EXPECT_THAT(a->losses[0].reason, testing::HasSubstr("turning this rank away"));
}

TEST_P(OnTwoRails, AFirewallOnOneIsNoExitIfAHandshakeFailsOnTheOther) {
  start();
  ASSERT_TRUE(shell("nft add rule cut " + on(0) + " ip protocol != icmp reject"));
  damage(hellos_on(1) + " limit rate 1/hour burst 3 packets");
  send_short_frame();
  exchange();
}

TEST_P(OnTwoRails, APeerMayLackTheSecond) {
  start(0);
  exchange();
}

TEST(Rails, AnAddressThatTwoMachinesShareLeadsToNeither) {
  const Rails rails(0, {{1, 9}, {1, 9}, {2, 9}});
  EXPECT_TRUE(rails.reaches(1, 1));
  EXPECT_FALSE(rails.reaches(2, 1));
}

TEST_P(OnTwoRails, ADatagramComesOnceOverEitherOrBoth) {
  start();
  for (const Rail dead : {0, 1, 2}) {
    drop(on(dead));
    a->transport->send(1, Lane::kExpress, pattern(8, dead), {});
    ASSERT_TRUE(run_until([&] { return !b->frames.empty(); }));
    run_for(20ms);
    EXPECT_TRUE(std::exchange(b->frames, {}) == std::vector({Frame{0, pattern(8, dead)}}));
    heal();
  }
}

TEST_P(OnTwoRails, APortMustBeFreeOnBoth) {
  const Rails rails(0, {{kLoopback, kSecond}});
  std::vector<Fd> taken;
  for (const uint16_t port : {7000, 7001, 7003}) taken.push_back(bind_udp(kSecond, {port, port}));
  const std::vector<Fd> sockets = rails.open_on_each(bind_udp, {7000, 7003});
  EXPECT_EQ(local_endpoint(sockets.at(0).get()), (Endpoint{kLoopback, 7002}));
  EXPECT_EQ(local_endpoint(sockets.at(1).get()), (Endpoint{kSecond, 7002}));
  EXPECT_THROW(rails.open_on_each(bind_udp, {7000, 7003}), Error);
}

INSTANTIATE_TEST_SUITE_P(Tcp, OnTwoRails, testing::Values("tcp"), transport_test_name);

}  // namespace
}  // namespace lc::net
