// A card's link fails or stalls, while the nodes still reach each other over TCP.

#include <netinet/in.h>
#include <sys/socket.h>

#include <filesystem>

#include "net/fabric/inbox.hpp"
#include "net/fabric/transport.hpp"
#include "net/release_counter.hpp"
#include "net/tcp_transport.hpp"
#include "net/transport_fixture.hpp"
#include "net/unkind_fabric.hpp"

namespace lc::net::fabric {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;

constexpr size_t kForSlot = 9000;
constexpr size_t kForStretches = 200 * kKiB;
constexpr size_t kMoreThanSocketsHold = 32 * kMiB;

void reset_connections_to(const TransportAddress& address) {
  const uint16_t port = decode_tcp_address(address).stream.port;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int fd = std::stoi(entry.path().filename());
    for (const auto name_of : {::getsockname, ::getpeername}) {
      sockaddr_in end{};
      socklen_t size = sizeof end;
      auto* const any = reinterpret_cast<sockaddr*>(&end);
      if (::getpeername(fd, any, &size) != 0 || name_of(fd, any, &size) != 0) continue;
      const sockaddr nowhere{.sa_family = AF_UNSPEC};
      if (end.sin_family == AF_INET && ntohs(end.sin_port) == port)
        ::connect(fd, &nowhere, sizeof nowhere);
    }
  }
}

class Detours : public testing::Test, protected UnkindFabric, protected Rig {
 protected:
  Detours() : UnkindFabric(1) {
    open = [this](uint32_t ip) {
      auto card = open_card();
      cards.push_back(card.get());
      return open_transport(settings, ip, std::move(card));
    };
    a = &add(0);
    b = &add(1);
    send(0);
    settle();
  }
  ~Detours() override {
    for (const Process& each : processes()) EXPECT_THAT(each.losses, IsEmpty());
  }

  void send(size_t body_bytes, size_t head_bytes = 40) {
    const Frame& frame =
        sent.emplace_back(0, pattern(head_bytes, sent.size()), pattern(body_bytes, -sent.size()));
    a->transport->send(1, Lane::kBulk, frame.head, body_of(frame.body));
  }
  void send_all_kinds() {
    for (const size_t bytes : {size_t{0}, size_t{2000}, kForSlot, kForStretches}) send(bytes);
  }
  void settle() {
    ASSERT_TRUE(run_until([&] {
      return !a->losses.empty() || (b->frames.size() >= sent.size() && a->transport->drained());
    }));
    EXPECT_TRUE(bodies_last(b->frames) == bodies_last(sent));
  }
  // The fabric has delivered all that it held by then.
  void expect_the_fabric_to_be_used_again() {
    EXPECT_TRUE(run_until([&] {
      const uint64_t before = writes;
      send(kForSlot);
      settle();
      return writes > before || HasFailure();
    }));
  }
  // Returns once the card has the write, which it holds back.
  void send_held(Body body) {
    a->transport->expect_body(1);
    send(0);
    settle();
    holds_writes = true;
    a->stalls.clear();
    const uint64_t before = writes;
    a->transport->send(1, Lane::kBulk, {}, std::move(body));
    run_until([&] { return writes > before || !a->stalls.empty(); });
  }

  std::vector<UnkindCard*> cards;
  std::vector<Frame> sent;
  Process* a;
  Process* b;
};

TEST_F(Detours, GoRoundACutOfTheFabricOnTimeAndEndWithIt) {
  cut_off = 1;
  send_all_kinds();
  send(0, kMaxHeadBytes);
  send(kForSlot, kMaxHeadBytes);
  EXPECT_TRUE(run_until([&] { return b->frames.size() == sent.size(); }, settings.timeout));
  send_all_kinds();
  settle();
  EXPECT_EQ(a->transport->backlog_bytes(), 0);
  cut_off.reset();
  expect_the_fabric_to_be_used_again();
}

TEST_F(Detours, EndWhenAPausedPeerResumes) {
  b->paused = true;
  for (int i = 0; i < 40; ++i) send_all_kinds();
  run_for(settings.timeout);
  b->paused = false;
  expect_the_fabric_to_be_used_again();
  EXPECT_TRUE(run_until([&] { return b->transport->slots_granted() == 0; }));
}

TEST_F(Detours, FollowAnErrorOfTheCardInBothDirections) {
  send_all_kinds();
  cards[0]->client->on_failed(1, "the connection was reset");
  settle();
  b->transport->send(0, Lane::kBulk, {}, body_of(pattern(kForSlot, 1)));
  ASSERT_TRUE(run_until([&] { return b->transport->drained(); }));
  EXPECT_TRUE(a->frames == (std::vector<Frame>{{1, {}, pattern(kForSlot, 1)}}));
}

TEST_F(Detours, DeliverEachFrameOnceAndHeadsInOrderWhileTheFabricComesAndGoes) {
  std::mt19937_64 random(1);
  for (int change = 0; change < 12; ++change) {
    cut_off = change % 4 == 0 ? std::optional<size_t>(1) : std::nullopt;
    holds_writes = change % 4 == 2;
    for (int i = 0; i < 60; ++i) {
      send(random() % 2 == 0 ? 0 : random() % kForStretches);
      run_for(5ms);
    }
  }
  settle();
}

TEST_F(Detours, KeepALateFirstCopyFromAPlaceInUse) {
  for (const size_t bytes : {kForSlot, kForStretches}) {
    const Body placed = body_of(Bytes(bytes));
    const Body source = body_of(pattern(bytes, 7));
    b->place = [&](uint64_t) { return Body{placed.bytes, placed.owner}; };
    send_held(source);
    sent.push_back({0, {}, pattern(bytes, 7)});
    settle();
    b->place = nullptr;
    EXPECT_EQ(placed.owner.use_count(), 1);
    // Both ends use their memory for something else, and only then does the card read it.
    std::ranges::fill(source.bytes, std::byte{1});
    std::ranges::fill(placed.bytes, std::byte{2});
    holds_writes = false;
    expect_the_fabric_to_be_used_again();
    EXPECT_TRUE(std::ranges::equal(placed.bytes, Bytes(bytes, std::byte{2})));
  }
  EXPECT_THAT(b->damages, IsEmpty());
}

TEST_F(Detours, KeepAPausedSendersFirstCopyFromAPlaceThatWasGivenUp) {
  std::vector<Body> places;
  b->place = [&](uint64_t bytes) { return places.emplace_back(body_of(Bytes(bytes))); };
  const Frame& frame = sent.emplace_back(0, Bytes(), pattern(kMoreThanSocketsHold, 7));
  holds_writes = true;
  a->transport->send(1, Lane::kBulk, {}, body_of(frame.body));
  ASSERT_TRUE(run_until([&] { return places.size() == 2; }));
  // The card has the start of the body, and TCP has carried a part.
  a->paused = true;
  EXPECT_EQ(places[0].owner.use_count(), 1);
  holds_writes = false;
  run_for(100ms);
  EXPECT_TRUE(std::ranges::equal(places[0].bytes, Bytes(frame.body.size())));
  a->paused = false;
  settle();
  b->place = nullptr;
  EXPECT_THAT(b->damages, IsEmpty());
}

TEST_F(Detours, OutlastAResetInTheMiddleOfABody) {
  int places = 0;
  b->place = [&](uint64_t bytes) { return ++places, body_of(Bytes(bytes)); };
  cut_off = 1;
  send(kMoreThanSocketsHold);
  send(0);
  ASSERT_TRUE(run_until([&] { return places == 1; }));
  reset_connections_to(addresses.at(1));
  // The fabric's copy is offered while the detour's has no connection.
  cut_off.reset();
  settle();
  b->place = nullptr;
  EXPECT_GE(places, 2);
  expect_the_fabric_to_be_used_again();
}

TEST_F(Detours, WithdrawABodyThatHasChanged) {
  const Body source = body_of(pattern(kForSlot, 7));
  b->paused = true;
  a->transport->send(1, Lane::kBulk, pattern(8, 1), source);
  source.bytes[5] ^= std::byte{1};
  ASSERT_TRUE(run_until([&] { return !a->stalls.empty(); }));
  b->paused = false;
  settle();
  EXPECT_TRUE(b->withdrawn == (std::vector<Frame>{{0, pattern(8, 1)}}));
}

TEST_F(Detours, FreeABodyThatTheCardNeverFinishesWith) {
  const auto mapped = std::make_shared<Bytes>(pattern(kForSlot, 7));
  const Home home{mapped};
  const auto lent = std::make_shared<int>();
  ReleaseCounter releases;
  send_held({.bytes = *mapped,
             .owner = owner_of(lent),
             .until_written = releases.issue(),
             .home = &home});
  sent.push_back({0, {}, *mapped});
  settle();
  EXPECT_EQ(lent.use_count(), 1);
  EXPECT_EQ(releases.count, 1);
}

TEST_F(Detours, TellOfDamage) {
  is_kind = true;
  bool struck = false;
  on_landing = [&](std::span<std::byte> landed) {
    landed[100] ^= std::byte{1};
    struck = b->frames.size() < sent.size();
  };
  ASSERT_TRUE(run_until([&] { return send(kForSlot), settle(), struck || HasFailure(); }));
  EXPECT_THAT(b->damages, ElementsAre(0));
}

TEST(Inbox, HoldsBackHeadsThatHaveOvertakenTheEndOfADetour) {
  Inbox inbox(0);
  Recorder receiver;
  for (const auto& [way, number] : {std::pair(Inbox::Way::kFabric, 1),
                                    {Inbox::Way::kFabric, 4},
                                    {Inbox::Way::kDetour, 1},
                                    {Inbox::Way::kDetour, 2},
                                    {Inbox::Way::kFabric, 5},
                                    {Inbox::Way::kDetour, 3},
                                    {Inbox::Way::kDetour, 4}}) {
    inbox.deliver(way, frame_id(number, false), pattern(8, number), {}, receiver);
  }
  ASSERT_EQ(receiver.frames.size(), 5);
  for (size_t i = 0; i < 5; ++i) EXPECT_EQ(receiver.frames[i].head, pattern(8, i + 1));
}

TEST(Inbox, GivesAPlaceToTheDetourAloneOnceThatHasAsked) {
  Inbox inbox(0);
  Recorder receiver;
  const FrameId id = frame_id(1, true);
  const auto place = [&](Inbox::Way way) { return inbox.place(way, id, {}, 8, receiver); };
  EXPECT_THAT(place(Inbox::Way::kDetour).bytes, Not(IsEmpty()));
  EXPECT_THAT(place(Inbox::Way::kFabric).bytes, IsEmpty());
  // As after a reset of its connection.
  inbox.deliver(Inbox::Way::kDetour, id, {}, place(Inbox::Way::kDetour), receiver);
  EXPECT_THAT(place(Inbox::Way::kDetour).bytes, IsEmpty());
  inbox.withdraw(id, {}, receiver);
  EXPECT_TRUE(receiver.frames == (std::vector<Frame>{{0, {}, Bytes(8)}}));
  EXPECT_THAT(receiver.withdrawn, IsEmpty());
}

}  // namespace
}  // namespace lc::net::fabric
