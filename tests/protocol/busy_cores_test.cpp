// A payload that has waited for a core, at either end, says nothing about the network.

#include <gtest/gtest.h>

#include "engine/link_rules.hpp"
#include "protocol/flow/pacer.hpp"

namespace lc::protocol {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kPiece = 32 * kKiB;
constexpr Duration kPieceTime = 80us;  // 3.3 Gb/s

class Peer {
 public:
  // Sends the node so many pieces, of which it reads `at_once` at a time.
  void send(int pieces, int at_once = 1) {
    for (int piece = 0; piece < pieces; piece += at_once) {
      now += at_once * kPieceTime;
      for (int i = at_once; i > 0; --i) {
        const Stamp stamp{.sent = now - lag - i * kPieceTime, .least_lag = lag, .delay = 80us};
        pacer.handle_arrival(now, 1, stamp, kPiece);
      }
      pacer.handle_caught_up(now);
    }
  }
  bool is_sent_a_piece() {
    pacer.push(
        {1, 1, Urgency::kContribution,
         Message{.operation = {.plan = {.row_nodes = 9}}, .payload = make_ref<Block>(kPiece)}});
    return pacer.poll(now, 0).has_value();
  }

  Pacer pacer{{}};
  Time now{1s};
  Duration lag = 20us;
};

bool leaves_gap_after_delay(Duration waited_here) {
  Peer peer;
  peer.send(1000);
  EXPECT_TRUE(peer.is_sent_a_piece());
  peer.pacer.handle_written(peer.now + waited_here, 1, peer.now);
  peer.now += 1100us;
  peer.pacer.handle_arrival(
      peer.now, 1, {.sent = peer.now - 20us, .delay = 1080us, .kind = Stamp::Kind::kNotice}, 0);
  return !peer.is_sent_a_piece();
}

TEST(BusyCores, LeaveNoGapForADelayThatWasTheSendersOwn) {
  EXPECT_TRUE(leaves_gap_after_delay(0us));
  EXPECT_FALSE(leaves_gap_after_delay(1000us));
}

TEST(BusyCores, AreNotAskedToPackForALinkThatWaitsForThem) {
  for (const int at_once : {1, 8}) {
    Peer peer;
    peer.send(4000, at_once);
    ASSERT_TRUE(peer.pacer.link().slower_than(4.8));
    EXPECT_FALSE(engine::link_policy(peer.pacer.link()).one_core_is_enough);
    EXPECT_EQ(engine::link_policy(peer.pacer.link()).packs_everything, at_once == 1);
  }
}

TEST(BusyCores, StillPackForATunnel) {
  Peer peer;
  peer.lag = 300us;
  peer.send(4000, 8);
  EXPECT_TRUE(engine::link_policy(peer.pacer.link()).packs_everything);
}

}  // namespace
}  // namespace lc::protocol
