// The model of the libfabric transport, against the transport itself.

#include <gtest/gtest.h>

#include "net/fabric/transport.hpp"
#include "net/rig.hpp"
#include "net/unkind_fabric.hpp"
#include "sim/network/sim_wire.hpp"
#include "sim/scenarios.hpp"

namespace lc::sim {
namespace {

constexpr uint32_t kHeadBytes = 110;

// Two nodes of each kind. Both deliver all that is under way only when told to.
class Wire : public testing::Test, protected net::Rig {
 protected:
  Wire() {
    fabric_.is_kind = true;
    open = [this](uint32_t ip) {
      return net::fabric::open_transport(settings, ip, fabric_.open_card());
    };
    real_ = {&add(0), &add(1)};
  }

  void send(NodeId from, uint64_t bytes) {
    real_[from]->transport->send(1 - from, net::Lane::kBulk, Bytes(kHeadBytes),
                                 net::body_of(Bytes(bytes)));
    Parcel parcel{.to = 1 - from, .head_bytes = kHeadBytes};
    if (bytes > 0) parcel.envelope.message.payload = make_ref<protocol::Block>(bytes);
    model_[from].send(std::move(parcel));
  }
  void deliver_all() {
    for (bool busy = true; std::exchange(busy, false);) {
      for (net::Process* each : real_) busy |= each->transport->poll(*each, {}).progressed;
    }
    for (bool busy = true; std::exchange(busy, false);) {
      for (const NodeId to : {0, 1}) {
        busy |= model_[1 - to].has_parcel() || model_[to].grant_slots_to_one();
        for (; model_[1 - to].has_parcel(); ++modelled_operations_)
          model_[to].receive(1 - to, model_[1 - to].take_parcel());
      }
    }
  }
  uint64_t real_operations() const { return fabric_.packets + fabric_.writes; }

  uint64_t modelled_operations_ = 0;

 private:
  static inline net::fabric::UnkindFabric fabric_{0};  // It must outlive the rig.
  std::array<net::Process*, 2> real_{};
  std::array<SimWire, 2> model_;
};

TEST_F(Wire, TakesAsManyOperationsAsTheTransport) {
  constexpr std::array<uint64_t, 6> kSizes{0, 0, 3000, 16 * kKiB, 40 * kKiB, 100 * kKiB};
  std::mt19937_64 random(1);
  uint64_t frames = 0;
  for (int burst = 0; burst < 100; ++burst) {
    const NodeId from = random() % 8 == 0;
    for (uint64_t i = random() % 60; i > 0; --i, ++frames) send(from, kSizes[random() % 6]);
    deliver_all();
  }
  EXPECT_GT(real_operations(), frames * 5 / 4);
  // The real one's clock runs, and its fabric keeps no order.
  EXPECT_NEAR(modelled_operations_, real_operations(), 0.05 * real_operations());
}

TEST(WireInAJob, NeedsOffersOnlyUntilSlotsHaveBeenEarned) {
  Scenario scenario = small_job("calm", 128);
  scenario.engine_costs = read_engine_costs(MACHINES "/costs/engine.toml");
  scenario.play.baseline = "grid-agreed";
  const uint64_t at_first = simulate(scenario).load.offers;
  EXPECT_GT(at_first, 0);
  scenario.warmup_steps += 20;
  EXPECT_LT(simulate(scenario).load.offers, at_first * 5 / 4);
}

}  // namespace
}  // namespace lc::sim
