#include <set>

#include "net/datagram_copies.hpp"
#include "net/firewall_fixture.hpp"

namespace lc::net {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::vector<uint64_t> numbers_left(DatagramCopies& copies) {
  std::vector<uint64_t> numbers;
  for (const DatagramCopies::Copy& copy : copies.take()) numbers.push_back(copy.number);
  return numbers;
}

TEST(DatagramCopies, AreLeftOnlyOfTheLostAndOfTheNewest) {
  DatagramCopies a;
  DatagramCopies b;
  for (uint64_t number = 1; number <= 300; ++number) {
    const DatagramCopies::Header there = a.keep(number * 1us, 1, pattern(8, number)).value();
    if (number != 7 && number != 290) b.handle_header(0, there);
    if (number % 10 == 0) a.handle_header(1, b.keep(0us, 0, {}).value());
  }
  EXPECT_EQ(a.poll_timeout(), 1us + DatagramCopies::kDelay);
  EXPECT_THAT(numbers_left(a), ElementsAre(7, 290, 300));
  EXPECT_EQ(a.poll_timeout(), kNever);
  EXPECT_THAT(numbers_left(a), IsEmpty());
}

TEST(DatagramCopies, AreFewForAPeerThatConfirmsNone) {
  DatagramCopies copies;
  for (int i = 0; i < 1000; ++i) EXPECT_EQ(copies.keep(0us, 1, {}).has_value(), i < 16);
  EXPECT_TRUE(copies.keep(0us, 2, {}));
  EXPECT_EQ(copies.take().size(), 17);
  EXPECT_TRUE(copies.keep(0us, 1, {}));
}

TEST(DatagramCopies, AreNeverDroppedForAnotherThatArrived) {
  DatagramCopies::Receipt receipt;
  const std::set<uint64_t> arrived{1, 2, 66, 130, 67, 3, 129};
  for (const uint64_t number : {1, 2, 66, 130, 67, 3, 129}) receipt.add(number);
  for (uint64_t number = 0; number < 200; ++number)
    EXPECT_EQ(receipt.has(number), number > 66 && arrived.contains(number)) << number;
}

class QuickLane : public FirewallFixture {
 protected:
  // Both ways in turn, so that receipts ride back.
  void expect_all_to_arrive(size_t head_bytes) {
    std::set<Bytes> sent;
    for (uint64_t seed = 0; seed < 200; ++seed) {
      const Bytes& head = *sent.insert(pattern(head_bytes, seed)).first;
      a->transport->send(1, Lane::kQuick, head, {});
      b->transport->send(0, Lane::kQuick, head, {});
      a->transport->poll(*a, 0s);
      b->transport->poll(*b, 0s);
    }
    EXPECT_TRUE(run_until([&] { return heads_at(*a) == sent && heads_at(*b) == sent; }));
    ASSERT_TRUE(run_until([&] { return a->transport->drained() && b->transport->drained(); }));
    a->frames.clear();
    b->frames.clear();
  }

  static std::set<Bytes> heads_at(const Process& process) {
    std::set<Bytes> heads;
    for (const Frame& frame : process.frames) heads.insert(frame.head);
    return heads;
  }
};

TEST_P(QuickLane, DeliversEverythingWhateverBecomesOfDatagrams) {
  if (GetParam().ends_with("rxd")) GTEST_SKIP() << "this provider is itself made of datagrams";
  start();
  expect_all_to_arrive(100);
  expect_all_to_arrive(5000);
  drop("input ip protocol udp numgen inc mod 3 == 0");
  expect_all_to_arrive(100);
  drop("input ip protocol udp");
  expect_all_to_arrive(100);
}

TEST_P(QuickLane, NeedsNoTcpButReportsItsStall) {
  if (GetParam() != "tcp") GTEST_SKIP() << "only beside TCP are datagrams quicker";
  start();
  connect(*a, *b, 1);
  drop("input ip protocol tcp");
  a->transport->send(1, Lane::kQuick, pattern(100, 1), {});
  ASSERT_TRUE(run_until([&] { return !b->frames.empty(); }));
  b->transport->send(0, Lane::kQuick, pattern(100, 2), {});
  EXPECT_TRUE(run_until([&] { return !a->stalls.empty(); }));
}

TEST_P(QuickLane, WakesASleepingSenderToSendAgain) {
  if (GetParam() != "tcp") GTEST_SKIP() << "only beside TCP are datagrams quicker";
  start();
  connect(*a, *b, 1);
  run_for(200ms);
  drop("input ip protocol udp");
  const Time sent = monotonic_now();
  a->transport->send(1, Lane::kQuick, pattern(100, 1), {});
  while (!a->transport->poll(*a, 30s).progressed && monotonic_now() < sent + 20s) {
  }
  EXPECT_LT(monotonic_now(), sent + 20s);
  a->paused = true;
  EXPECT_TRUE(run_until([&] { return !b->frames.empty(); }));
}

INSTANTIATE_TEST_SUITE_P(All, QuickLane, testing::ValuesIn(kTransports), transport_test_name);

}  // namespace
}  // namespace lc::net
