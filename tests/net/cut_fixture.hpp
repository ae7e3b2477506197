#pragma once

#include "net/firewall_fixture.hpp"

namespace lc::net {

class Cut : public FirewallFixture {
 protected:
  // The bounds leave room for a busy machine; the journal has the usual figures.
  void expect_stall_then_delivery(const std::string& rule) {
    drop(rule);
    const Time sent = monotonic_now();
    a->transport->send(1, Lane::kBulk, pattern(8, 1), {});
    ASSERT_TRUE(run_until([&] { return a->stalls.size() >= 3; }));
    EXPECT_EQ(a->stalls[0].first, 1);
    EXPECT_GE(a->stalls[0].second - sent, 200ms);
    EXPECT_LE(a->stalls[0].second - sent, 1s);
    RecordProperty("first_stall_ms", (a->stalls[0].second - sent) / 1ms);
    heal();
    ASSERT_TRUE(run_until([&] { return b->frames.size() == 1 && a->transport->drained(); }));
    a->stalls.clear();
    b->frames.clear();
    run_for(300ms);
    EXPECT_THAT(a->stalls, testing::IsEmpty());
    EXPECT_THAT(a->losses, testing::IsEmpty());
  }

  void expect_large_window_to_be_held_back() {
    start();
    const Frame sent{0, {}, pattern(256 * kKiB, 1)};
    for (int i = 0; i < 32; ++i) a->transport->send(1, Lane::kBulk, {}, body_of(sent.body));
    ASSERT_TRUE(run_until([&] { return b->frames.size() == 32 && a->transport->drained(); }));
    b->frames.clear();
    a->stalls.clear();

    drop("input");
    a->transport->send(1, Lane::kBulk, {}, body_of(sent.body));
    ASSERT_TRUE(run_until([&] { return a->stalls.size() >= 6; }));
    a->paused = true;
    heal();
    run_for(1500ms);
    EXPECT_EQ(b->frames.size(), 0);

    a->paused = false;
    ASSERT_TRUE(run_until([&] { return !b->frames.empty() && a->transport->drained(); }));
    EXPECT_TRUE(b->frames == std::vector{sent});
    EXPECT_THAT(a->losses, testing::IsEmpty());
  }

  // By then every connection that a transport makes for a stalled peer is there, and idle.
  void cut_during_a_second_pause() {
    settings.timeout = 100ms;
    start();
    for (const bool pause : {true, false, true}) {
      b->paused = pause;
      a->transport->send(1, Lane::kBulk, {}, body_of(Bytes(16 * kMiB)));
      run_for(500ms);
    }
    drop("input");
  }

  void expect_loss() {
    ASSERT_TRUE(run_until([&] { return !a->losses.empty(); }));
    EXPECT_THAT(a->losses[0].reason,
                testing::AllOf(testing::HasSubstr("127.0.0.1:"), testing::HasSubstr("127.0.0.2:")));
  }
};

}  // namespace lc::net
