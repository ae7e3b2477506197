#include <gmock/gmock.h>
#include <poll.h>
#include <sys/socket.h>

#include "net/datagram_seal.hpp"
#include "net/rig.hpp"
#include "net/socket.hpp"

namespace lc::net {
namespace {

Bytes copy_of(ByteView bytes) { return {bytes.begin(), bytes.end()}; }

TEST(ReplayWindow, AdmitsEachCounterOnceInAnyOrder) {
  ReplayWindow window;
  for (const uint64_t counter : {5, 0, 3, 1023, 1}) EXPECT_TRUE(window.admit(counter));
  for (const uint64_t counter : {5, 0, 3, 1023, 1}) EXPECT_FALSE(window.admit(counter));
  EXPECT_TRUE(window.admit(1026));
  EXPECT_FALSE(window.admit(2)) << "too old to be sure";
  EXPECT_FALSE(window.admit(3));
  EXPECT_TRUE(window.admit(4));
  EXPECT_TRUE(window.admit(UINT64_MAX));
  EXPECT_TRUE(window.admit(UINT64_MAX - 3));
  EXPECT_FALSE(window.admit(1027));
}

TEST(DatagramSeal, KnowsWhereItsOwnPacketWentButNotAForgedOne) {
  DatagramSeal sender(3, random_key());
  Bytes packet = copy_of(sender.seal(4, pattern(20, 1)));
  sender.seal(5, pattern(20, 1));
  EXPECT_EQ(sender.addressee(packet), 4);
  EXPECT_FALSE(sender.addressee(ByteView(packet).first(8)));
  packet.back() ^= std::byte{1};
  EXPECT_FALSE(sender.addressee(packet));
}

TEST(DatagramSeal, OpensOnlyUnchangedOnceAndForItsReceiver) {
  const JobKey key = random_key();
  DatagramSeal sender(3, key);
  DatagramSeal receiver(4, key);
  const Bytes packet = copy_of(sender.seal(4, pattern(20, 1)));
  for (size_t at = 0; at < packet.size(); ++at) {
    Bytes changed = packet;
    changed[at] ^= std::byte{1};
    EXPECT_FALSE(receiver.open(changed));
    EXPECT_FALSE(receiver.open(ByteView(packet).first(at)));
  }
  EXPECT_FALSE(sender.open(packet));
  EXPECT_FALSE(DatagramSeal(5, key).open(packet));
  EXPECT_FALSE(DatagramSeal(4, random_key()).open(packet));

  const auto opened = receiver.open(packet);
  ASSERT_TRUE(opened);
  EXPECT_EQ(opened->from, 3);
  EXPECT_EQ(copy_of(opened->bytes), pattern(20, 1));
  EXPECT_FALSE(receiver.open(packet));
}

TEST(DatagramSeal, RefusesEveryChangedByteWithTheQuickerCiphers) {
  const JobKey key = random_key();
  const Bytes payload(100, std::byte{7});
  for (const Cipher wanted : {Cipher::kAes256Gcm, Cipher::kAegis256}) {
    const Cipher cipher = std::min(wanted, quickest_cipher());
    DatagramSeal receiver(4, key, cipher);
    Bytes packet = copy_of(DatagramSeal(3, key, cipher).seal(4, payload));
    EXPECT_LE(packet.size(), payload.size() + DatagramSeal::kMostOverheadBytes);
    for (std::byte& byte : packet) {
      byte ^= std::byte{1};
      EXPECT_FALSE(receiver.open(packet));
      byte ^= std::byte{1};
    }
    const auto opened = receiver.open(packet);
    ASSERT_TRUE(opened);
    EXPECT_EQ(copy_of(opened->bytes), payload);
    EXPECT_FALSE(receiver.open(packet));
  }
}

TEST(DatagramSeal, ShowsNothingOfItsPayloadEvenBesideThatOfARestartedSender) {
  const JobKey key = random_key();
  const Bytes payload = pattern(200, 1);
  const Bytes first = copy_of(DatagramSeal(3, key).seal(4, payload));
  const Bytes second = copy_of(DatagramSeal(3, key).seal(4, payload));
  for (size_t at = 0; at + 8 <= payload.size(); ++at) {
    EXPECT_TRUE(std::ranges::search(first, ByteView(payload).subspan(at, 8)).empty());
    EXPECT_TRUE(std::ranges::search(first, ByteView(second).last(200).subspan(at, 8)).empty());
  }
}

TEST(DatagramSocket, DeliversPastStrangersAndReplays) {
  const JobKey key = random_key();
  DatagramSocket sender({}, kLoopback);
  DatagramSocket receiver({}, kLoopback);
  const auto directory = [&](JobRank) { return receiver.endpoint(); };
  sender.start(0, directory, key);
  receiver.start(1, directory, key);

  const Fd stranger = bind_udp(kLoopback, {});
  const sockaddr_in target = to_sockaddr(receiver.endpoint());
  const Bytes recorded = copy_of(DatagramSeal(2, key).seal(1, {}));
  for (const Bytes& packet : {Bytes(), pattern(60000, 1), recorded, recorded, pattern(40, 1)}) {
    ::sendto(stranger.get(), packet.data(), packet.size(), 0,
             reinterpret_cast<const sockaddr*>(&target), sizeof target);
  }
  sender.send(1, pattern(DatagramSocket::kMaxBytes, 2));

  std::vector<Frame> received;
  for (pollfd ready{receiver.fd(), POLLIN}; received.size() < 2 && ::poll(&ready, 1, 10000) == 1;) {
    while (const auto one = receiver.receive())
      received.push_back({one->from, copy_of(one->bytes)});
  }
  EXPECT_THAT(received, testing::UnorderedElementsAre(
                            Frame{2}, Frame{0, pattern(DatagramSocket::kMaxBytes, 2)}));
}

TEST(Auth, PurposesAndSecretsAreKeptApart) {
  const JobKey key = key_from_secret("one");
  EXPECT_EQ(key, key_from_secret("one"));
  EXPECT_NE(key, key_from_secret("two"));
  EXPECT_NE(derive_key(key, "a"), derive_key(key, "b"));
  EXPECT_NE(compute_mac(key, "ab", {}), compute_mac(key, "a", {bytes_of('b')}));
  EXPECT_NE(random_nonce(), random_nonce());
}

}  // namespace
}  // namespace lc::net
