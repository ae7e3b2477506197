// Strangers and damage, over libfabric's own providers. seals_test.cpp has more, over a model.

#ifdef LATECOMER_HAS_LIBFABRIC

#include <malloc.h>
#include <rdma/fi_tagged.h>

#include <random>

#include "net/fabric/domain.hpp"
#include "net/fabric/port.hpp"
#include "net/fabric/seals.hpp"
#include "net/socket.hpp"
#include "net/transport_fixture.hpp"

namespace lc::net::fabric {
namespace {

// It knows an address and the tag, so that its packets arrive, but no key of any kind.
class Stranger final : Card::Client {
 public:
  Stranger(const std::string& provider, const TransportAddress& victim, uint64_t tag)
      : card_(open_port(provider, kLoopback)) {
    card_->start(*this, tag, JobKey{});
    route_ =
        card_->route_to(0, ByteView(victim.data).first(victim.bytes).last(name_bytes_)).value();
    region_ = card_->register_memory(garbage_, Access::kSource);
  }
  ~Stranger() override { card_->close(); }

  // One thing of each kind. Some providers take a short packet for the data of a write.
  void meddle(bool with_writes) {
    const uint64_t kind = random_() % 3 << 30;
    const uint64_t data = kind | random_() % 32 << (random_() % 2 * 17);
    taken += card_->send(route_, bytes_of(data)) ? 1 : 0;
    card_->send(route_, ByteView(garbage_).first(1 + random_() % garbage_.size()));
    const Card::Source nothing{ByteView(garbage_).first(0), region_->descriptor};
    if (with_writes)
      card_->write(
          {.to = route_, .scratch = &writes_.emplace_back(), .sources = {nothing}, .data = data});
    card_->progress();
  }

  uint64_t taken = 0;

 private:
  void on_packet(ByteView /*packet*/) override {}
  void on_landed(uint64_t /*data*/) override {}
  void on_written(Card::Scratch& /*write*/) override {}
  void on_failed(JobRank /*peer*/, const std::string& /*why*/) override {}

  std::deque<Card::Scratch> writes_;
  std::unique_ptr<Card> card_;
  size_t name_bytes_ = card_->address().size();
  Route route_;
  Bytes garbage_ = pattern(900, 1);
  std::unique_ptr<Region> region_;
  std::mt19937_64 random_{1};
};

// It has taken the address of a rank that has gone, and grants every request for a connection.
class Heir {
 public:
  explicit Heir(const TransportAddress& dead)
      : listener_(::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0)) {
    const auto name = WireReader(ByteView(dead.data).first(dead.bytes).last(sizeof(sockaddr_in)))
                          .get<sockaddr_in>();
    const int on = 1;
    ::setsockopt(listener_.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
    EXPECT_EQ(::bind(listener_.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name), 0);
    ::listen(listener_.get(), 1);
  }

  void listen() {
    if (!caller_) caller_ = accept_tcp(listener_.get());
    Bytes bytes(64 * kKiB);
    const ssize_t count = ::recv(caller_.get(), bytes.data(), bytes.size(), MSG_DONTWAIT);
    if (count <= 0) return;
    if (heard.empty()) {
      bytes[1] = std::byte{1};  // This makes the provider's request its answer.
      ::send(caller_.get(), bytes.data(), count, MSG_NOSIGNAL);
    }
    WireWriter(heard).put_raw(ByteView(bytes).first(count));
  }

  Bytes heard;

 private:
  Fd listener_;
  Fd caller_;
};

class Provider : public TransportFixture {
 protected:
  Process& a = add(0);
  Process& b = add(1);
};

TEST_P(Provider, IgnoresAStranger) {
  connect(a, b, 1);
  a.transport->allow_detours(false);  // They would hide a link that the stranger has broken.
  Stranger stranger(GetParam().substr(GetParam().find(':') + 1), addresses.at(1), Seals(key).tag());
  std::vector<Frame> sent;
  for (uint64_t round = 0; round < 20; ++round) {
    for (const size_t bytes : {9000, 200'000}) {
      const Frame& frame = sent.emplace_back(0, pattern(40, round), pattern(bytes, round));
      a.transport->send(1, Lane::kBulk, frame.head, body_of(frame.body));
    }
    // Meanwhile its grants wait. The others end a connection at a write that has no key.
    a.paused = true;
    const uint64_t enough = stranger.taken + 20;
    ASSERT_TRUE(run_until([&] {
      stranger.meddle(/*with_writes=*/GetParam() == "libfabric:verbs");
      return stranger.taken >= enough;
    }));
    a.paused = false;
    ASSERT_TRUE(run_until([&] { return b.frames.size() >= sent.size() || !b.losses.empty(); }));
    ASSERT_TRUE(a.losses.empty() && b.losses.empty());
  }
  EXPECT_TRUE(bodies_last(b.frames) == bodies_last(sent));
}

// More than there are receives, which a provider might keep for the rest of them for ever.
TEST_P(Provider, IgnoresPacketsThatAreTooLongAndNeverFinished) {
  connect(a, b, 1);
  Bytes packet(20'000);
  std::vector<fi_context2> sends(600);
  Domain stranger(GetParam().substr(GetParam().find(':') + 1), kLoopback);
  stranger.enable();
  const auto region = stranger.register_memory(packet, Access::kSource);
  const TransportAddress& victim = addresses.at(1);
  fi_addr_t to = 0;
  ASSERT_EQ(fi_av_insert(stranger.routes(), &victim.data[victim.bytes - stranger.address().size()],
                         1, &to, 0, nullptr),
            1);
  const auto send = [&](size_t i) {
    fid_ep* from = stranger.endpoint();
    const size_t bytes = i == 0 ? 100 : packet.size();
    const bool has_tag = i % 2 == 1 && GetParam().ends_with("rxm");
    return (has_tag ? fi_tsend(from, packet.data(), bytes, region->descriptor, to, 0, &sends[i])
                    : fi_send(from, packet.data(), bytes, region->descriptor, to, &sends[i])) == 0;
  };
  // Once it is connected, it answers no more.
  ASSERT_TRUE(run_until([&] {
    fi_cq_data_entry entry{};
    fi_cq_read(stranger.completions(), &entry, 1);
    return send(0);
  }));
  for (size_t i = 1; i < sends.size() && send(i); ++i) b.transport->poll(b, 0s);
  run_for(100ms);
  connect(a, b, 1);
  stranger.close_endpoint();
}

TEST_P(Provider, GivesUpAcknowledgingToAPeerThatHasLeft) {
  connect(a, b, 1);
  b.paused = true;
  a.transport->send(1, Lane::kControl, Bytes(8), {});
  run_for(50ms);
  a.transport.reset();
  b.paused = false;
  run_for(200ms);
  EXPECT_TRUE(run_until([&] { return b.transport->drained(); }, 10s));
}

using TcpProvider = Provider;
INSTANTIATE_TEST_SUITE_P(All, TcpProvider,
                         testing::Values("libfabric:net", "libfabric:tcp;ofi_rxm",
                                         "libfabric:net;ofi_rxm"),
                         transport_test_name);

TEST_P(TcpProvider, ShowsNothingToWhoeverTakesTheAddressOfAPeerThatHasLeft) {
  connect(a, b, 1);
  const Bytes secret = pattern(9000, 1);
  const Bytes start(secret.begin(), secret.begin() + 200);
  a.transport->send(1, Lane::kBulk, {}, body_of(secret));
  ASSERT_TRUE(run_until([&] { return b.frame_count == 1 && a.transport->drained(); }));
  b.transport.reset();
  Heir heir(addresses.at(1));
  run_for(10ms);
  a.transport->send(1, Lane::kControl, start, {});
  a.transport->send(1, Lane::kBulk, {}, body_of(secret));
  run_until([&] { return heir.listen(), heir.heard.size() > start.size(); });
  run_until([&] { return heir.listen(), false; }, 500ms);
  EXPECT_GT(heir.heard.size(), start.size());
  EXPECT_TRUE(std::ranges::search(heir.heard, start).empty());
}

// One poll leaves some of the packets with the provider. Freed memory is spoilt, so that any use
// of it crashes.
TEST_P(Provider, ClosesWithPacketsUnread) {
  connect(a, b, 1);
  b.paused = true;
  a.transport->send(1, Lane::kControl, Bytes(8), {});
  for (int i = 0; i < 100; ++i) a.transport->request_acknowledgements();
  run_for(50ms);
  b.transport->poll(b, 0s);
  ::mallopt(M_PERTURB, 0xa5);
  b.transport.reset();
  ::mallopt(M_PERTURB, 0);
}

// To the receiver, a body that has changed since its checksum was kept is one damaged on the way.
TEST_P(Provider, DeliversNoDamagedBody) {
  Bytes bytes = pattern(9000, 1);
  std::optional<Checksum> checksum;
  a.transport->send(1, Lane::kBulk, {}, {.bytes = bytes, .checksum = &checksum});
  ASSERT_TRUE(run_until([&] { return b.frame_count == 1 && a.transport->drained(); }));
  bytes[100] ^= std::byte{1};
  a.transport->send(1, Lane::kBulk, {}, {.bytes = bytes, .checksum = &checksum});
  EXPECT_TRUE(run_until([&] { return b.frame_count + b.withdrawn.size() > 1; }));
  EXPECT_TRUE(a.losses.empty() && b.losses.empty());
  EXPECT_EQ(b.frame_count, 1);
  a.transport.reset();
}

std::vector<std::string> providers() {
  std::vector<std::string> all = kTransports;
  std::erase(all, "tcp");
  return all;
}

INSTANTIATE_TEST_SUITE_P(All, Provider, testing::ValuesIn(providers()), transport_test_name);
GTEST_ALLOW_UNINSTANTIATED_PARAMETERIZED_TEST(Provider);

}  // namespace
}  // namespace lc::net::fabric

#endif
