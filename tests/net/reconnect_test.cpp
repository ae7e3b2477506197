// The TCP transport's new connections: after a reset, damage or silence, and through a relay.

#include <future>

#include "net/firewall_fixture.hpp"
#include "net/socket.hpp"

namespace lc::net {
namespace {

using testing::Each;
using testing::HasSubstr;
using testing::IsEmpty;

class Reconnect : public FirewallFixture {
 protected:
  static void rule(const std::string& text) {
    ASSERT_TRUE(shell("nft 'add rule cut " + text + "'"));
  }

  static void cut_between(int first, int second) {
    const std::string ends =
        "{ 127.0.0." + std::to_string(first + 1) + ", 127.0.0." + std::to_string(second + 1) + " }";
    rule("input ip saddr " + ends + " ip daddr " + ends + " drop");
  }

  // `a` and `b` both have a connection to it.
  Process& add_relay(JobRank rank) {
    Process& relay = add(rank, kLoopback + rank);
    connect(*a, relay, rank);
    connect(*b, relay, rank);
    return relay;
  }

  // Frames go both ways on both lanes, and `meanwhile` is called between them.
  void expect_delivery(
      int rounds, const std::function<void(int)>& meanwhile = [](int) {}) {
    std::array<std::vector<Frame>, 2> sent;  // By lane.
    for (int i = 0; i < rounds; ++i) {
      meanwhile(i);
      for (const int lane : {0, 1}) {
        const Frame& frame =
            sent[lane].emplace_back(0, pattern(8 + lane, i), pattern(lane * i * 977 % 90'000, -i));
        a->transport->send(1, Lane(lane), frame.head, body_of(frame.body));
        b->transport->send(0, Lane(lane), frame.head, body_of(frame.body));
      }
      run_for(200us);
    }
    ASSERT_TRUE(run_until([&] { return a->transport->drained() && b->transport->drained(); }));
    for (Process* process : {a, b}) {
      std::array<std::vector<Frame>, 2> got;
      for (Frame& frame : std::exchange(process->frames, {}))
        got.at(frame.head.size() - 8).push_back({0, frame.head, frame.body});
      EXPECT_TRUE(got == sent);
      for (const Recorder::Loss& loss : process->losses) EXPECT_GT(loss.peer, 1) << loss.reason;
    }
  }

  Duration time_to_loss() {
    const Time start = monotonic_now();
    EXPECT_TRUE(run_until([&] { return !a->losses.empty(); }));
    return monotonic_now() - start;
  }
};

TEST_P(Reconnect, AfterResetsAtAnyMomentDeliversEachFrameOnce) {
  start();
  rule("input ip protocol tcp numgen inc mod 37 == 36 reject with tcp reset");
  expect_delivery(500);
}

TEST_P(Reconnect, OutlastsAFirewallThatRefusesEveryDial) {
  start();
  expect_delivery(100, [&](int round) {
    if (round == 30) rule("input ip protocol tcp tcp flags & rst == 0 reject with tcp reset");
    if (round == 60) {
      run_for(300ms);
      heal();
    }
  });
}

TEST_P(Reconnect, AfterDamageDeliversEachFrameIntactAndNamesTheSender) {
  start();
  for (const int offset : {32, 40, 64, 72, 80, 84, 5000}) {
    rule("input ip protocol tcp ip length > " + std::to_string(20 + offset) +
         " numgen inc mod 101 == 100 @th," + std::to_string(8 * offset) + ",8 set 0x5a");
  }
  expect_delivery(500);
  EXPECT_FALSE(a->damages.empty() && b->damages.empty());
  EXPECT_THAT(a->damages, Each(1));
  EXPECT_THAT(b->damages, Each(0));
}

TEST_P(Reconnect, ReplacesConnectionsThatAFirewallHasForgotten) {
  start();
  expect_delivery(60, [&](int round) {
    if (round != 30) return;
    ASSERT_TRUE(
        shell("nft 'add set cut new { type inet_service . inet_service; flags dynamic; }'"));
    rule("input tcp flags & syn == syn add @new { tcp sport . tcp dport }");
    rule("input tcp sport . tcp dport != @new drop");
  });
}

TEST_P(Reconnect, GoesRoundACutPathAndComesBack) {
  start();
  Process& relay = add_relay(2);
  expect_delivery(200, [&](int round) {
    if (round == 50) cut_between(0, 1);
  });
  a->stalls.clear();
  run_for(400ms);
  EXPECT_THAT(a->stalls, IsEmpty());
  EXPECT_EQ(relay.frame_count, 0);

  heal();
  run_for(1500ms);
  relay.paused = true;
  a->transport->send(1, Lane::kBulk, {}, {});
  const size_t before = b->frame_count;
  a->transport->flush();
  b->transport->poll(*b, 50ms);
  EXPECT_EQ(b->frame_count, before + 1);
}

TEST_P(Reconnect, GoesRoundAPathThatDamagesEveryLargePacket) {
  settings.timeout = 200ms;
  start();
  add_relay(2);
  rule("input ip saddr 127.0.0.1 ip daddr 127.0.0.2 ip length > 900 @th,6400,8 set 0x5a");
  expect_delivery(100);
  EXPECT_FALSE(b->damages.empty());
}

TEST_P(Reconnect, GoesRoundACutPathThatWasNeverUsed) {
  start();
  add_relay(2);
  cut_between(0, 1);
  expect_delivery(20);
}

TEST_P(Reconnect, ReplacesRelaysThatStopOrExit) {
  start();
  const std::array relays{&add_relay(2), &add_relay(3), &add_relay(4)};
  cut_between(0, 1);
  expect_delivery(50);
  expect_delivery(100, [&](int round) { relays[0]->paused = round >= 50; });
  expect_delivery(100, [&](int round) {
    if (round == 50) relays[1]->transport.reset();
  });
}

// Byte 39 of a SYN is its window scale. The target would take the relay's window for a tiny one.
TEST_P(Reconnect, ARelayRefusesItsOwnConnectionIfItsWindowScaleIsDamaged) {
  start();
  add_relay(2);
  cut_between(0, 1);
  rule("input ip saddr 127.0.0.3 tcp flags & (syn | ack) == syn @th,312,8 set 0");
  a->transport->send(1, Lane::kBulk, {}, {});
  run_for(400ms);
  EXPECT_EQ(b->frame_count, 0);
  heal();
  cut_between(0, 1);
  EXPECT_TRUE(run_until([&] { return b->frame_count == 1; }));
}

TEST_P(Reconnect, ThroughARelayOutlastsAReaderThatPauses) {
  start();
  add_relay(2);
  cut_between(0, 1);
  expect_delivery(2);
  b->paused = true;
  a->transport->send(1, Lane::kBulk, {}, body_of(pattern(32 * kMiB, 1)));
  run_for(700ms);
  b->paused = false;
  ASSERT_TRUE(run_until([&] { return !b->frames.empty(); }));
  EXPECT_TRUE(b->frames[0].body == pattern(32 * kMiB, 1));
}

TEST_P(Reconnect, GivesUpInTimeIfOnlyDatagramsPass) {
  start();
  connect(*a, *b, 1);
  drop("input ip protocol tcp");
  a->transport->send(1, Lane::kControl, {}, {});
  const Duration taken = time_to_loss();
  EXPECT_GT(taken, 1300ms);
  EXPECT_LT(taken, 2s);
  EXPECT_THAT(a->losses[0].reason, HasSubstr("datagrams pass"));
}

// Only one end has given up, and in the middle of a body.
TEST_P(Reconnect, APeerThatWasCutOffIsReachedAgainFromEitherEnd) {
  start();
  connect(*a, *b, 1);
  for (const bool first_from_b : {false, true}) {
    b->withdrawn.clear();
    Body body = body_of(pattern(32 * kMiB, 1));
    const std::weak_ptr<const void> owner = watched(body.owner);
    a->transport->send(1, Lane::kBulk, pattern(8, 1), std::move(body));
    bool begun = false;
    b->place = [&](uint64_t bytes) {
      begun = true;
      return body_of(Bytes(bytes));
    };
    ASSERT_TRUE(run_until([&] { return begun; }));
    b->place = nullptr;
    drop("input ip protocol tcp");
    time_to_loss();
    a->losses.clear();
    b->losses.clear();
    EXPECT_TRUE(owner.expired());
    EXPECT_EQ(a->transport->backlog_bytes(), 0);
    heal();
    // As a new communicator does. The other end may be a moment from giving up too.
    b->transport->forgive([](JobRank) { return true; });
    (first_from_b ? b : a)->transport->send(first_from_b ? 0 : 1, Lane::kBulk, {}, {});
    ASSERT_TRUE(run_until([&] { return !b->withdrawn.empty() || !a->losses.empty(); }));
    ASSERT_EQ(b->withdrawn, (std::vector<Frame>{{0, pattern(8, 1)}}));
    ASSERT_TRUE(run_until([&] { return a->transport->drained() && b->transport->drained(); }));
    a->frames.clear();
    b->frames.clear();
    expect_delivery(20);
  }
}

TEST_P(Reconnect, APeerThatAnsweredNothingAtAllIsReachedAgain) {
  settings.timeout = 200ms;
  start();
  connect(*a, *b, 1);
  for (const bool refused : {false, true}) {
    if (refused) {
      rule("input ip protocol tcp tcp flags & rst == 0 reject with tcp reset");
    } else {
      drop("input ip protocol tcp");
    }
    drop("input ip protocol udp");
    a->losses.clear();
    a->transport->send(1, Lane::kControl, pattern(8, 1), {});
    time_to_loss();
    heal();
    const Frame later{0, pattern(8, refused ? 2 : 3)};
    a->transport->send(1, Lane::kControl, later.head, {});
    ASSERT_TRUE(run_until([&] { return !b->frames.empty() && b->frames.back() == later; }));
  }
}

// The place of a body keeps all the memory of its communicator mapped.
TEST_P(Reconnect, APeerThatIsCutOffHoldsNoPlaceForItsGoodParts) {
  start();
  connect(*a, *b, 1);
  const Frame sent{0, pattern(8, 1), pattern(32 * kMiB, 1)};
  a->transport->send(1, Lane::kBulk, sent.head, body_of(sent.body));
  ByteView place;
  std::weak_ptr<const void> owner;
  b->place = [&](uint64_t bytes) {
    Body body = body_of(Bytes(bytes));
    place = body.bytes;
    owner = watched(body.owner);
    return body;
  };
  const auto refuse_tcp = [&] {
    rule("input ip protocol tcp tcp flags & rst == 0 reject with tcp reset");
    b->transport->send(0, Lane::kBulk, {}, {});
  };
  ASSERT_TRUE(run_until([&] { return !owner.expired(); }));
  refuse_tcp();
  ASSERT_TRUE(run_until([&] { return owner.expired(); }));
  heal();
  ASSERT_TRUE(run_until([&] {
    return !owner.expired() && std::ranges::equal(place.first(8), ByteView(sent.body).first(8));
  }));
  refuse_tcp();
  ASSERT_TRUE(run_until([&] { return !b->losses.empty(); }));
  EXPECT_TRUE(owner.expired());
}

// A second descriptor keeps the old connection open and acknowledging, as a stuck proxy does.
TEST_P(Reconnect, APeerThatWasCutOffLearnsThatItsOldConnectionLeadsNowhere) {
  start();
  a->transport->send(1, Lane::kBulk, {}, {});
  ASSERT_TRUE(run_until([&] { return b->frame_count == 1 && a->transport->drained(); }));
  std::vector<Fd> proxy;
  for (int fd = 1000; fd > 2; --fd) {
    if (is_established(fd) && local_endpoint(fd).ip == kLoopback)
      proxy.emplace_back(::fcntl(fd, F_DUPFD_CLOEXEC, fd));
  }
  ASSERT_FALSE(proxy.empty());
  rule("input tcp flags & syn == syn drop");
  a->transport->send(1, Lane::kControl, {}, {});
  time_to_loss();
  heal();
  b->transport->send(0, Lane::kBulk, {}, {});
  EXPECT_TRUE(run_until([&] { return a->frame_count == 1; }, 10s));
}

TEST_P(Reconnect, AnOutageThatIsForgivenGetsItsWholeTimeAgain) {
  start();
  connect(*a, *b, 1);
  drop("input ip protocol tcp");
  a->transport->send(1, Lane::kControl, {}, {});
  run_for(900ms);
  a->losses.clear();  // On a busy machine that can have taken longer.
  a->transport->forgive([](JobRank) { return true; });
  a->transport->send(1, Lane::kControl, {}, {});
  EXPECT_GT(time_to_loss(), 1s);
}

TEST_P(Reconnect, GivesUpInTimeIfOnlyHalfTheDatagramsPass) {
  start();
  connect(*a, *b, 1);
  drop("input ip protocol tcp");
  drop("input ip daddr 127.0.0.2 numgen random mod 2 == 0");
  a->transport->send(1, Lane::kControl, {}, {});
  EXPECT_LT(time_to_loss(), 2s);
}

// As a full queue does.
TEST_P(Reconnect, OutlastsAPathThatLosesMostLongPacketsAndNoSmallOnes) {
  start();
  connect(*a, *b, 1);
  rule("input ip protocol tcp ip length > 1200 drop");
  rule("input ip protocol udp ip length > 1200 numgen inc mod 4 != 0 drop");
  a->transport->send(1, Lane::kBulk, {}, body_of(pattern(100 * kKiB, 1)));
  run_for(2200ms);
  heal();
  EXPECT_TRUE(run_until([&] { return a->transport->drained() || !a->losses.empty(); }));
  EXPECT_THAT(a->losses, IsEmpty());
}

// A count that started afresh would take 1.45 s from the end of the pause.
TEST_P(Reconnect, ABriefPauseOfThePeerOnlyPutsOffGivingUp) {
  start();
  connect(*a, *b, 1);
  drop("input ip protocol tcp");
  a->transport->send(1, Lane::kControl, {}, {});
  run_for(1s);
  b->paused = true;
  run_for(260ms);
  b->paused = false;
  EXPECT_LT(time_to_loss(), 1300ms);
}

TEST_P(Reconnect, WaitsIfDatagramsAreSlowToo) {
  start();
  connect(*a, *b, 1);
  drop("input ip protocol tcp");
  a->transport->send(1, Lane::kControl, {}, {});
  for (int i = 0; i < 20; ++i) {
    b->paused = true;
    run_for(400ms);
    b->paused = false;
    run_for(1ms);
    if (i == 6) heal();
    if (b->frame_count > 0) break;
  }
  EXPECT_THAT(a->losses, IsEmpty());
}

TEST_P(Reconnect, AllowsAFirstConnectionThePathSetupTime) {
  settings.path_setup = 15s;
  start();
  drop("input ip protocol tcp");
  a->transport->send(1, Lane::kControl, {}, {});
  run_for(2200ms);
  heal();
  EXPECT_TRUE(run_until([&] { return b->frame_count == 1 || !a->losses.empty(); }));
  EXPECT_THAT(a->losses, IsEmpty());
}

TEST_P(Reconnect, LetsACutLastThatHoldsUpOnlyAnAcknowledgement) {
  settings.timeout = 100ms;
  start();
  connect(*a, *b, 1);
  a->transport->send(1, Lane::kControl, {}, {});
  run_for(200ms);
  drop("input");
  run_for(3500ms);
  EXPECT_TRUE(a->stalls.empty() && b->stalls.empty() && a->losses.empty() && b->losses.empty());
}

TEST_P(Reconnect, DoesNotDelayTheNewsOfAnExit) {
  for (const bool unread_bytes : {false, true}) {
    Rig rig;
    Process& survivor = rig.add(0);
    Process& leaver = rig.add(1);
    survivor.transport->send(1, Lane::kControl, {}, {});
    ASSERT_TRUE(rig.run_until([&] { return survivor.transport->drained(); }));
    if (unread_bytes) survivor.transport->send(1, Lane::kControl, {}, {});
    survivor.transport->flush();
    leaver.transport.reset();
    EXPECT_TRUE(rig.run_until([&] { return !survivor.losses.empty(); }, 500ms));
  }
}

TEST_P(Reconnect, AcknowledgesAPeerThatOnlySends) {
  start();
  b->handle = [](JobRank, ByteView, const Body&) {};
  const Body body = body_of(Bytes(64 * kKiB));
  for (size_t sent = 1; sent <= 200; ++sent) {
    a->transport->send(1, Lane::kBulk, {}, body);
    ASSERT_TRUE(run_until([&] { return b->frame_count == sent; }));
    ASSERT_LT(body.owner.use_count(), 32);
  }
  EXPECT_TRUE(run_until([&] { return body.owner.use_count() == 1; }));
}

INSTANTIATE_TEST_SUITE_P(Tcp, Reconnect, testing::Values("tcp"), transport_test_name);

// Long reads and writes are run by other threads, some of them only after many more polls.
class Deferring : public Reconnect {
 protected:
  Deferring() {
    after_each_poll = [this](Transport& transport) {
      while (DeferredIo* io = transport.claim_io()) {
        const Duration delay = claims_++ % 3 * 400us;
        runs_.push_back(std::async(std::launch::async, [io, delay] {
          std::this_thread::sleep_for(delay);
          io->run();
        }));
      }
      std::erase_if(runs_, [](auto& run) { return run.wait_for(0s) == std::future_status::ready; });
      transport.defer_io(++polls_ % 64 != 0);
    };
  }
  void TearDown() override {
    if (!IsSkipped()) {
      EXPECT_GT(claims_, 10);
    }
    runs_.clear();
    Reconnect::TearDown();
  }

 private:
  std::vector<std::future<void>> runs_;
  uint64_t claims_ = 0;
  uint64_t polls_ = 0;
};

TEST_P(Deferring, DeliversEachFrameOnceAmongResets) {
  start();
  rule("input ip protocol tcp numgen inc mod 37 == 36 reject with tcp reset");
  expect_delivery(300);
}

TEST_P(Deferring, DeliversEachFrameIntactAmongDamage) {
  start();
  rule("input ip protocol tcp ip length > 5020 numgen inc mod 23 == 22 @th,40000,8 set 0x5a");
  expect_delivery(300);
  EXPECT_FALSE(a->damages.empty() && b->damages.empty());
}

TEST_P(Deferring, KeepsTheOrderOfEachBulkLane) {
  start();
  std::map<size_t, std::vector<Frame>> sent;  // By the size of the head, which tells the lane.
  for (size_t i = 0; i < 60; ++i) {
    const size_t lane = i % kBulkLanes.size();
    const Frame& frame =
        sent[8 + lane].emplace_back(0, pattern(8 + lane, i), pattern(i * 20'011, -i));
    a->transport->send(1, kBulkLanes[lane], frame.head, body_of(frame.body));
  }
  ASSERT_TRUE(run_until([&] { return a->transport->drained(); }));
  std::map<size_t, std::vector<Frame>> got;
  for (const Frame& frame : b->frames) got[frame.head.size()].push_back(frame);
  EXPECT_TRUE(got == sent);
}

INSTANTIATE_TEST_SUITE_P(Tcp, Deferring, testing::Values("tcp"), transport_test_name);

}  // namespace
}  // namespace lc::net
