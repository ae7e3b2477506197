#include "net/fabric/slot_endpoint.hpp"

#include "base/clock.hpp"
#include "net/fabric/port.hpp"
#include "net/transport_fixture.hpp"
#include "net/unkind_fabric.hpp"

namespace lc::net::fabric {
namespace {

constexpr size_t kBodyBytes = 16 * kKiB + 3;
constexpr uint64_t kSlotBytes = 32 * kKiB;
constexpr uint32_t kSlots = 8;

// One of two nodes.
struct Side final : SlotEndpoint::Client {
  Side(std::unique_ptr<Card> card, NodeId its_node, const JobKey& key = {})
      : node(its_node), endpoint(std::move(card), sets, {node, 2, key, 1}, *this) {}

  bool write(uint32_t slot) {
    return endpoint.is_linked(1 - node) &&
           endpoint.write({1 - node, *body, *body, trailer, (slot + 1) * kSlotBytes}, {body});
  }
  // Whether the slot ends with what `other` writes, and has nothing else.
  bool holds(uint32_t slot, const Side& other) const {
    Bytes expected(kSlotBytes - kBodyBytes - trailer.size());
    expected.insert(expected.end(), other.body->begin(), other.body->end());
    expected.insert(expected.end(), other.trailer.begin(), other.trailer.end());
    return std::ranges::equal(ByteView(sets).subspan(slot * kSlotBytes, kSlotBytes), expected);
  }
  void on_written(NodeId /*to*/, uint32_t body_bytes) override { written_bytes += body_bytes; }
  void on_failed(NodeId /*to*/) override { ADD_FAILURE() << "the link has failed"; }

  NodeId node;
  Bytes sets = Bytes(kSlots * kSlotBytes);
  std::shared_ptr<Bytes> body = std::make_shared<Bytes>(pattern(kBodyBytes, 1 + node));
  Bytes trailer = pattern(40, 3 + node);
  uint64_t written_bytes = 0;
  SlotEndpoint endpoint;
};

void introduce(Side& a, Side& b) {
  a.endpoint.learn_address(b.node, b.endpoint.address());
  b.endpoint.learn_address(a.node, a.endpoint.address());
}

template <typename Done>
bool run_until(Side& a, Side& b, Done done, Duration limit = std::chrono::seconds(60)) {
  for (const Time end = monotonic_now() + limit; monotonic_now() < end;) {
    if (done()) return true;
    a.endpoint.progress(monotonic_now());
    b.endpoint.progress(monotonic_now());
  }
  return false;
}

void expect_writes_both_ways(Side& a, Side& b) {
  introduce(a, b);
  for (uint32_t slot = 0; slot < kSlots; ++slot) {
    ASSERT_TRUE(run_until(a, b, [&] { return a.write(slot); }));
    ASSERT_TRUE(run_until(a, b, [&] { return b.write(slot); }));
  }
  for (uint32_t slot = 0; slot < kSlots; ++slot)
    ASSERT_TRUE(run_until(a, b, [&] { return a.holds(slot, b) && b.holds(slot, a); }));
  EXPECT_TRUE(run_until(
      a, b, [&] { return a.written_bytes + b.written_bytes == 2 * kSlots * kBodyBytes; }));
}

TEST(SlotEndpoint, WritesEndWhereTheirSlotsDo) {
  UnkindFabric fabric(1);
  Side a(fabric.open_card(), 0);
  Side b(fabric.open_card(), 1);
  expect_writes_both_ways(a, b);
}

TEST(SlotEndpoint, DoesNotLinkWithAnotherKey) {
  UnkindFabric fabric(1);
  Side a(fabric.open_card(), 0);
  Side b(fabric.open_card(), 1, random_key());
  introduce(a, b);
  const auto is_linked = [&] { return a.endpoint.is_linked(1) || b.endpoint.is_linked(0); };
  EXPECT_FALSE(run_until(a, b, is_linked, std::chrono::milliseconds(20)));
}

TEST(SlotEndpoint, ANewConnectionGetsNoWriteUntilItHasGivenAFreshAnswer) {
  UnkindFabric fabric(1);
  fabric.is_kind = true;
  std::vector<Bytes> overheard;
  fabric.on_packet = [&](size_t /*to*/, Bytes& packet) { overheard.push_back(packet); };
  std::unique_ptr<UnkindFabric::UnkindCard> card = fabric.open_card();
  UnkindFabric::UnkindCard& first = *card;
  Side a(std::move(card), 0);
  Side b(fabric.open_card(), 1);
  introduce(a, b);
  ASSERT_TRUE(run_until(a, b, [&] { return a.write(0); }));

  first.client->on_connecting(1);
  EXPECT_FALSE(a.write(1));
  a.endpoint.progress(monotonic_now());
  for (const Bytes& packet : std::exchange(overheard, {})) first.client->on_packet(packet);
  EXPECT_FALSE(a.write(1));
  EXPECT_TRUE(run_until(a, b, [&] { return a.write(1); }));
}

#ifdef LATECOMER_HAS_LIBFABRIC
TEST(SlotEndpoint, WritesOverTheProvidersOfLibfabric) {
  for (const char* provider : {"net", "tcp;ofi_rxm"}) {
    SCOPED_TRACE(provider);
    Side a(open_port(provider, kLoopback), 0);
    Side b(open_port(provider, kLoopback), 1);
    expect_writes_both_ways(a, b);
  }
}
#endif

}  // namespace
}  // namespace lc::net::fabric
