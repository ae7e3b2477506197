#include "net/transport_trial.hpp"

#include "net/transport_fixture.hpp"

namespace lc::net {
namespace {

using testing::HasSubstr;

class Trial : public testing::Test, protected Rig {
 protected:
  // Rank 0's trial, in a ring with rank 1.
  std::unique_ptr<TransportTrial> start() {
    auto transport = open_transport(settings, kLoopback);
    addresses[0] = transport->address();
    const auto address_of = [known = addresses](JobRank rank) { return known.at(rank); };
    return std::make_unique<TransportTrial>(std::move(transport),
                                            TransportTrial::Ring{0, 1, 1, address_of, key});
  }

  Process& peer = add(1);
};

TEST_F(Trial, FailsIfNothingComes) {
  EXPECT_THAT(start()->await_failure(50ms), HasSubstr("rank 1's frames did not come"));
}

// The bytes differ by sender, so an echo has the right sizes and the wrong contents.
TEST_F(Trial, FailsOnWrongBytes) {
  const auto trial = start();
  ASSERT_TRUE(run_until([&] { return peer.frames.size() == 4; }));
  for (const Frame& frame : peer.frames)
    peer.transport->send(0, Lane::kBulk, frame.head, body_of(frame.body));
  ASSERT_TRUE(run_until([&] { return peer.transport->drained(); }));
  EXPECT_THAT(trial->await_failure(60s), HasSubstr("wrong bytes"));
}

}  // namespace
}  // namespace lc::net
