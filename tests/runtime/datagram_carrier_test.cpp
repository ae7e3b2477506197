#include "runtime/scripts/datagram_carrier.hpp"

#include <gtest/gtest.h>
#include <poll.h>

namespace lc::runtime {
namespace {

constexpr uint32_t kMostBytes = 1400;

// Two processes' carriers, on the loopback.
class Datagrams : public ::testing::TestWithParam<std::pair<net::Cipher, net::Cipher>> {
 protected:
  void SetUp() override {
    const std::array ciphers{GetParam().first, GetParam().second};
    std::array<std::unique_ptr<net::DatagramSocket>, 2> sockets;
    for (JobRank rank = 0; rank < 2; ++rank) {
      sockets[rank] = DatagramCarrier::open_socket({}, INADDR_LOOPBACK, 2);
      for (bootstrap::Roster& roster : rosters) {
        roster.cards.push_back({.control = {INADDR_LOOPBACK},
                                .safe_datagram_bytes = kMostBytes + sizeof(net::Mac),
                                .agreement_port = sockets[rank]->endpoint().port,
                                .cipher = std::min(ciphers[rank], net::quickest_cipher())});
      }
      rosters[rank].self = rank;
    }
    sender = DatagramCarrier::start(std::move(sockets[0]), {}, rosters[0]);
    reader = DatagramCarrier::start(std::move(sockets[1]), {}, rosters[1]);
  }

  static script::Head head_of(Seq seq, uint32_t bytes) {
    return {.seq = seq, .label = {.topic = script::Topic::kAgreement}, .content = {bytes}};
  }
  void send(Seq seq, uint32_t bytes) {
    sender->send(1, head_of(seq, bytes), Bytes(bytes, static_cast<std::byte>(seq)));
  }
  // The operations in the next datagram.
  std::vector<Seq> receive() {
    pollfd readable{reader->fd(), POLLIN};
    ::poll(&readable, 1, 10'000);
    std::vector<Seq> seqs;
    reader->receive(Time(), [&](const script::Head& head, ByteView body) {
      EXPECT_EQ(std::ranges::count(body, static_cast<std::byte>(head.seq)), head.content.bytes);
      seqs.push_back(head.seq);
    });
    return seqs;
  }

  std::array<bootstrap::Roster, 2> rosters;
  std::unique_ptr<DatagramCarrier> sender;
  std::unique_ptr<DatagramCarrier> reader;
};

TEST_P(Datagrams, AreSharedUntilTheyAreFull) {
  send(1, 8);
  send(2, 0);
  send(3, kMostBytes - kWireHeadBytes);
  send(4, 512);
  sender->flush();
  std::array both{receive(), receive()};
  std::ranges::sort(both);
  EXPECT_EQ(both[0], (std::vector<Seq>{1, 2, 4}));
  EXPECT_EQ(both[1], std::vector<Seq>{3});
  EXPECT_FALSE(sender->fits(head_of(5, kMostBytes - kWireHeadBytes + 1)));
}

using enum net::Cipher;
INSTANTIATE_TEST_SUITE_P(Ciphers, Datagrams,
                         ::testing::Values(std::pair(kAegis256, kAegis256),
                                           std::pair(kAegis256, kAes256Gcm),
                                           std::pair(kAes256Gcm, kChaCha20Poly1305)));

TEST(DatagramPorts, AreLeftToTheOtherSocketsIfTheRangeIsTight) {
  Settings settings;
  settings.ports = "20000-20015";
  EXPECT_EQ(DatagramCarrier::open_socket(settings, INADDR_LOOPBACK, 4), nullptr);
}

}  // namespace
}  // namespace lc::runtime
