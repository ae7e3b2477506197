// The fabric's link protocol over a carrier that is as unhelpful as libfabric allows.

#include <gtest/gtest.h>

#include <random>

#include "net/fake_carrier.hpp"
#include "net/rig.hpp"

namespace lc::net::fabric {
namespace {

struct End {
  End(JobRank self, const JobKey& key)
      : credentials{self, key}, link({1 - self, Lane::kBulk}, credentials, carrier) {}

  Credentials credentials;
  FakeCarrier carrier;
  Link link;
  Recorder recorder;
};

// Does one thing at random. Packets are reordered and replayed.
void step(End& end, End& other, std::mt19937& random) {
  end.carrier.busy = random() % 4 == 0;
  if (random() % 50 == 0) end.link.hasten_acknowledgement();
  end.link.advance();
  if (end.carrier.pull_offer && random() % 3 == 0) {
    const ByteView source = other.carrier.exposed.at(end.carrier.pull_offer->key).bytes;
    std::ranges::copy(source, end.carrier.pull_target.bytes.begin());
    end.carrier.pull_offer.reset();
    end.link.handle_pulled(end.recorder);
  }
  std::vector<Bytes>& packets = other.carrier.posted;
  if (packets.empty()) return;
  std::swap(packets[random() % packets.size()], packets.back());
  end.link.handle_packet(end.credentials.open(packets.back()).value(), end.recorder);
  if (random() % 5 != 0) packets.pop_back();
}

TEST(FabricLink, DeliversInOrderThroughReorderingAndReplays) {
  std::mt19937 random(1);
  const JobKey key = random_key();
  End a(0, key);
  End b(1, key);
  std::vector<Frame> sent;
  for (int i = 0; i < 400; ++i) {
    sent.push_back({0, pattern(random() % 20000, i), pattern(random() % (1U << i % 23), -i)});
    a.link.queue(sent.back().head, body_of(sent.back().body));
    b.link.queue(sent.back().head, {});
  }
  for (int i = 0; i < 1000000 && (a.link.awaits_peer() || b.link.awaits_peer()); ++i) {
    random() % 2 == 0 ? step(a, b, random) : step(b, a, random);
  }
  EXPECT_TRUE(b.recorder.frames == sent);
  EXPECT_EQ(a.recorder.frame_count, sent.size());
  EXPECT_FALSE(a.link.malformed() || b.link.malformed());
  EXPECT_TRUE(a.carrier.exposed.empty());
  EXPECT_EQ(a.link.backlog_bytes(), 0);
}

TEST(FabricLink, APacketOpensOnlyForItsReceiverWithItsHeaderUnchanged) {
  const JobKey key = random_key();
  End a(0, key);
  a.link.queue(pattern(10, 1), body_of(Bytes(kMiB)));
  a.link.advance();
  const Bytes packet = a.carrier.posted.at(0);
  const Credentials receiver{1, key};
  EXPECT_TRUE(receiver.open(packet));
  EXPECT_FALSE(receiver.open(ByteView(packet).first(packet.size() - 1)));
  EXPECT_FALSE((Credentials{2, key}.open(packet)));
  EXPECT_FALSE((Credentials{1, random_key()}.open(packet)));
  for (size_t at = 0; at < sizeof(PacketHeader); ++at) {
    Bytes changed = packet;
    changed[at] ^= std::byte{1};
    EXPECT_FALSE(receiver.open(changed));
  }
}

}  // namespace
}  // namespace lc::net::fabric
