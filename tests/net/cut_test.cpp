// What every transport must do when packets vanish.

#include <fstream>
#include <set>

#include "net/cut_fixture.hpp"
#include "net/socket.hpp"

namespace lc::net {
namespace {

using testing::IsEmpty;

// Counts the connections that have been tried in this namespace.
int dials() {
  std::ifstream snmp("/proc/thread-self/net/snmp");
  std::string line;
  for (int found = 0; found < 2 && std::getline(snmp, line);) found += line.starts_with("Tcp:");
  std::istringstream fields(line);
  for (int i = 0; i < 6; ++i) fields >> line;  // ActiveOpens.
  return std::stoi(line);
}

// Counts the sockets of this namespace whose SYN to 127.0.0.2 is unanswered.
int open_syns() {
  std::ifstream sockets("/proc/thread-self/net/tcp");
  std::set<std::string> sources;
  for (std::string line; std::getline(sockets, line);) {
    std::string number, source, target, state;
    std::istringstream(line) >> number >> source >> target >> state;
    if (target.starts_with("0200007F") && state == "02") sources.insert(source);
  }
  return static_cast<int>(sources.size());
}

// Silence has a connection replaced and its data sent again, which would feed the queue.
TEST_P(Cut, IsSilenceButALongQueueIsNot) {
  if (GetParam() != "tcp") GTEST_SKIP() << "only TCP replaces connections";
  ASSERT_TRUE(
      shell("ip link set lo mtu 1500 &&"
            "tc qdisc add dev lo root tbf rate 2mbit burst 2k latency 1s"));
  start();
  connect(*a, *b, 1);
  const Fd filler = bind_udp(kLoopback, {});
  const sockaddr_in sink = to_sockaddr(local_endpoint(filler.get()));
  const Bytes ballast(45'000);  // 180 ms of the link.
  const auto send_behind_queue = [&](int times) {
    for (int i = 0; i < times; ++i) {
      ::sendto(filler.get(), ballast.data(), ballast.size(), 0,
               reinterpret_cast<const sockaddr*>(&sink), sizeof sink);
      a->transport->send(1, Lane::kControl, pattern(8, 1), {});
      const Time sent = monotonic_now();
      ASSERT_TRUE(run_until([&] { return a->transport->drained(); }));
      EXPECT_GE(monotonic_now() - sent, 100ms);
    }
  };
  send_behind_queue(8);
  const int dials_before = dials();
  send_behind_queue(8);
  EXPECT_EQ(dials(), dials_before);

  drop("input");
  const Time sent = monotonic_now();
  a->transport->send(1, Lane::kControl, pattern(8, 1), {});
  ASSERT_TRUE(run_until([&] { return dials() > dials_before; }));
  EXPECT_LE(monotonic_now() - sent, 1s);
}

// The silence may be a queue of its own packets, which the kernel would keep full by itself.
TEST_P(Cut, OfALargeWindowLeavesTheKernelNothingToSend) {
  if (GetParam() != "tcp") GTEST_SKIP() << "only TCP replaces connections";
  expect_large_window_to_be_held_back();
}

TEST_P(Cut, OfALargeWindowLeavesNothingEvenAtTheLongestTimeToLive) {
  if (GetParam() != "tcp") GTEST_SKIP() << "only TCP replaces connections";
  ASSERT_TRUE(shell("echo 255 > /proc/sys/net/ipv4/ip_default_ttl"));  // Of this namespace.
  expect_large_window_to_be_held_back();
}

TEST_P(Cut, AfterAResetIsAStallAlthoughThePeersKernelHadTheData) {
  if (GetParam() != "tcp") GTEST_SKIP() << "only TCP is reset";
  start();
  connect(*a, *b, 1);
  b->paused = true;
  a->transport->send(1, Lane::kControl, pattern(8, 1), {});
  run_for(300ms);
  drop("input tcp flags syn");
  a->stalls.clear();
  b->transport.reset();  // With bytes unread, which resets the connection.
  EXPECT_TRUE(run_until([&] { return !a->stalls.empty(); }, 2s));
}

// The peer may have sent data, and may not know that the connection has ended.
TEST_P(Cut, AfterAnEndedConnectionIsAStallEvenWithoutData) {
  if (GetParam() != "tcp") GTEST_SKIP() << "only TCP has connections that end";
  start();
  connect(*a, *b, 1);
  drop("input tcp flags syn");
  b->stalls.clear();
  a->transport.reset();
  EXPECT_TRUE(run_until([&] { return !b->stalls.empty(); }, 2s));
}

TEST_P(Cut, OfTcpTakesFewDescriptors) {
  if (GetParam() != "tcp") GTEST_SKIP() << "only TCP dials";
  start();
  drop("input meta l4proto tcp");
  a->transport->send(1, Lane::kControl, pattern(8, 1), {});
  run_for(500ms);
  EXPECT_LE(open_syns(), 5);
}

// Among heavy loss, the old connection often recovers before a dial gets through.
TEST_P(Cut, OfASmallWindowIsOutlastedWithoutANewConnection) {
  if (GetParam() != "tcp") GTEST_SKIP() << "only TCP replaces connections";
  start();
  connect(*a, *b, 1);
  drop("input");
  a->transport->send(1, Lane::kBulk, pattern(8, 1), {});
  ASSERT_TRUE(run_until([&] { return a->stalls.size() >= 6; }));
  a->paused = true;
  heal();
  EXPECT_TRUE(run_until([&] { return !b->frames.empty(); }));
}

// Otherwise it takes 72% of the timeout, where no relay can be reached.
TEST_P(Cut, OfTcpIsReportedSoonerIfVerdictsNeedTheTime) {
  if (GetParam() != "tcp") GTEST_SKIP() << "only TCP dials";
  settings.timeout = 4s;
  start();
  connect(*a, *b, 1);
  a->transport->leave_time_for_verdicts(4s);
  drop("input meta l4proto tcp");
  const Time sent = monotonic_now();
  a->transport->send(1, Lane::kControl, pattern(8, 1), {});
  expect_loss();
  EXPECT_GE(monotonic_now() - sent, 1300ms);
  EXPECT_LE(monotonic_now() - sent, 2700ms);
}

TEST_P(Cut, BeforeConnectingIsAStall) {
  start();
  expect_stall_then_delivery("input");
}

TEST_P(Cut, OnTheWayThereIsAStall) {
  start();
  connect(*a, *b, 1);
  expect_stall_then_delivery("input ip daddr 127.0.0.2");
}

TEST_P(Cut, OnTheWayBackIsAStall) {
  start();
  connect(*a, *b, 1);
  expect_stall_then_delivery("input ip saddr 127.0.0.2");
}

// The kernel does not count a packet that it could not send as one in flight.
TEST_P(Cut, InTheSendersOwnFirewallIsAStall) {
  start();
  connect(*a, *b, 1);
  expect_stall_then_delivery("output ip daddr 127.0.0.2");
}

TEST_P(Cut, ForGoodBeforeConnectingIsALoss) {
  settings.timeout = 100ms;
  start();
  drop("input");
  a->transport->send(1, Lane::kControl, {}, {});
  expect_loss();
}

TEST_P(Cut, ForGoodDuringTheHandshakeIsALoss) {
  settings.timeout = 100ms;
  start();
  b->paused = true;
  a->transport->send(1, Lane::kControl, {}, {});
  run_for(100ms);
  drop("input");
  b->paused = false;
  expect_loss();
}

TEST_P(Cut, ForGoodIsALoss) {
  settings.timeout = 100ms;
  start();
  connect(*a, *b, 1);
  drop("output");
  a->transport->send(1, Lane::kControl, {}, {});
  expect_loss();
}

TEST_P(Cut, IsALossOnlyOnceTheLinkIsIdle) {
  if (GetParam() != "tcp") GTEST_SKIP() << "a provider has its own flows";
  settings.timeout = 100ms;
  start();
  Process& busy = add(2, kLoopback);
  connect(*a, *b, 1);
  drop("input ip daddr 127.0.0.2");
  a->transport->send(1, Lane::kBulk, {}, {});
  for (const Time end = monotonic_now() + 2500ms; monotonic_now() < end; run_for(20ms)) {
    busy.transport->send(0, Lane::kBulk, pattern(8, 1), {});
  }
  EXPECT_THAT(a->losses, IsEmpty());
  expect_loss();
}

TEST_P(Cut, BeforeConnectingIsOutlastedWhileTheLinkIsBusy) {
  if (GetParam() != "tcp") GTEST_SKIP() << "a provider has its own flows";
  settings.timeout = 100ms;
  start();
  Process& busy = add(2, kLoopback);
  drop("input ip daddr 127.0.0.2");
  a->transport->send(1, Lane::kBulk, pattern(8, 1), {});
  for (const Time end = monotonic_now() + 2500ms; monotonic_now() < end; run_for(20ms)) {
    busy.transport->send(0, Lane::kBulk, pattern(8, 1), {});
  }
  heal();
  EXPECT_TRUE(run_until([&] {
    busy.transport->send(0, Lane::kBulk, pattern(8, 1), {});
    return b->frames.size() == 1;
  }));
  EXPECT_THAT(a->losses, IsEmpty());
}

TEST_P(Cut, ForGoodBehindAClosedWindowIsALoss) {
  settings.timeout = 100ms;
  start();
  connect(*a, *b, 1);
  b->paused = true;
  a->transport->send(1, Lane::kBulk, {}, body_of(Bytes(64 * kMiB)));
  run_for(300ms);
  drop("input");
  expect_loss();
}

// A queue of its own making has the sender limit its rate, and it then seems to wait only for that.
TEST_P(Cut, ForGoodBehindAClosedWindowAfterAQueueIsALoss) {
  if (GetParam() != "tcp") GTEST_SKIP() << "a provider has its own flows";
  settings.timeout = 100ms;
  ASSERT_TRUE(
      shell("ip link set lo mtu 1500 && echo 4096 131072 131072 > /proc/sys/net/ipv4/tcp_rmem &&"
            "tc qdisc add dev lo root tbf rate 1mbit burst 2k latency 2s"));
  start();
  connect(*a, *b, 1);
  a->transport->send(1, Lane::kBulk, {}, body_of(Bytes(kMiB)));
  run_for(1500ms);
  b->paused = true;
  run_for(2500ms);
  drop("input");
  expect_loss();
}

// The last body must not fit into the kernels' buffers, or the cut would hold up nothing.
TEST_P(Cut, ForGoodDuringASecondPauseIsALoss) {
  ASSERT_TRUE(
      shell("echo 4096 131072 6291456 > /proc/sys/net/ipv4/tcp_rmem &&"
            "echo 4096 16384 4194304 > /proc/sys/net/ipv4/tcp_wmem"));
  cut_during_a_second_pause();
  expect_loss();
}

TEST_P(Cut, ForGoodOnceAPausedPeersKernelHasAllIsALossAtTheNextFrame) {
  ASSERT_TRUE(shell("echo 4096 67108864 67108864 > /proc/sys/net/ipv4/tcp_rmem"));
  cut_during_a_second_pause();
  a->transport->send(1, Lane::kBulk, {}, body_of(Bytes(8)));
  expect_loss();
}

TEST_P(Cut, ByTheSendersEndInTheMiddleOfABodyIsALoss) {
  ASSERT_TRUE(shell("echo 4096 16384 16384 > /proc/sys/net/ipv4/tcp_wmem"));  // No write is whole.
  start();
  connect(*b, *a, 0);
  const Body place = body_of(Bytes(8 * kMiB, std::byte{1}));
  a->place = [&](uint64_t) { return place; };
  b->transport->send(0, Lane::kBulk, {}, body_of(Bytes(8 * kMiB)));
  ASSERT_TRUE(run_until([&] { return place.bytes[100 * kKiB] == std::byte{0}; }));
  b->transport.reset();
  a->transport->send(1, Lane::kControl, {}, {});
  expect_loss();
  EXPECT_EQ(a->frame_count, 0);
  a->transport.reset();
}

// The peer answers pings all along, and one body takes longer than a dead path is given.
TEST_P(Cut, IsNotAPathThatCrawls) {
  if (GetParam() != "libfabric:net") GTEST_SKIP() << "one fabric is enough";
  settings.timeout = 100ms;
  ASSERT_TRUE(
      shell("ip link set lo mtu 1500 &&"
            "tc qdisc add dev lo root tbf rate 16mbit burst 16k latency 5ms"));
  start();
  connect(*a, *b, 1);
  a->transport->send(1, Lane::kBulk, {}, body_of(Bytes(6 * kMiB)));
  ASSERT_TRUE(run_until([&] { return !b->frames.empty() || !a->losses.empty(); }));
  EXPECT_THAT(a->losses, IsEmpty());
}

TEST_P(Cut, OfLargePacketsOnlyIsALossOrGoneRound) {
  settings.timeout = 100ms;
  start();
  connect(*a, *b, 1);
  drop("input meta length gt 1000");
  const Frame sent{0, {}, pattern(kMiB, 1)};
  a->transport->send(1, Lane::kBulk, {}, body_of(sent.body));
  ASSERT_TRUE(run_until([&] { return !b->frames.empty() || !a->losses.empty(); }));
  if (b->frames.empty()) return expect_loss();
  EXPECT_TRUE(b->frames == std::vector{sent});
}

TEST_P(Cut, OfSomePacketsCostsOnlyTime) {
  start();
  drop("input numgen inc mod 23 == 1");
  std::vector<Frame> sent;
  for (int i = 0; i < 30; ++i) {
    sent.push_back({0, pattern(30, i), pattern(i * 5000, -i)});
    a->transport->send(1, Lane::kBulk, sent.back().head, body_of(sent.back().body));
  }
  ASSERT_TRUE(run_until([&] { return b->frames.size() == sent.size(); }));
  // Over a fabric, a body that finds a slot overtakes one that waits for a place.
  EXPECT_TRUE(GetParam() == "tcp" ? b->frames == sent
                                  : bodies_last(b->frames) == bodies_last(sent));
  EXPECT_THAT(a->losses, IsEmpty());
}

// Loopback does not look at TCP's or UDP's checksum, so only ours can notice.
TEST_P(Cut, ByADamagedByteDeliversNothingWrong) {
  settings.timeout = 100ms;
  start();
  connect(*a, *b, 1);
  ASSERT_TRUE(shell("nft add rule cut input meta length gt 1000 @th,6400,8 set 0x5a"));
  a->transport->send(1, Lane::kExpress, Bytes(1200), {});
  a->transport->send(1, Lane::kBulk, {}, body_of(Bytes(100'000)));
  ASSERT_TRUE(
      run_until([&] { return !b->frames.empty() || a->losses.size() + b->losses.size() > 0; }));
  // What is sent again comes in packets that the rule spares. A fabric sends express frames again
  // too.
  std::vector sent{Frame{0, {}, Bytes(100'000)}};
  if (GetParam() != "tcp") sent.push_back({0, Bytes(1200), {}});
  EXPECT_THAT(b->frames, testing::IsSubsetOf(sent));
}

INSTANTIATE_TEST_SUITE_P(All, Cut, testing::ValuesIn(kTransports), transport_test_name);

}  // namespace
}  // namespace lc::net
