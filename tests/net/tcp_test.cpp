// The TCP transport against callers that are not ranks, and its use of connections.

#include <gmock/gmock.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <filesystem>
#include <random>

#include "base/error.hpp"
#include "net/rig.hpp"
#include "net/socket.hpp"
#include "net/tcp_connector.hpp"
#include "net/tcp_transport.hpp"

namespace lc::net {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

size_t open_descriptors() {
  return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
}

class Tcp : public testing::Test, protected Rig {
 protected:
  Fd call_b() { return connect_tcp(decode_tcp_address(addresses.at(1)).stream).socket; }

  // Nothing, if the other end hangs up first.
  template <WireField Message>
  std::optional<Message> await(const Fd& socket) {
    Message message{};
    ssize_t count = -1;
    EXPECT_TRUE(run_until([&] {
      count = ::recv(socket.get(), &message, sizeof message, 0);
      return count >= 0 || errno != EAGAIN;
    }));
    return count == sizeof message ? std::optional(message) : std::nullopt;
  }

  // Has `a` call rank 7, whose part the test then plays.
  Fd be_called() {
    const Fd listener = listen_tcp(kLoopback, {});
    addresses[7] = encode_tcp_address({local_endpoint(listener.get())});
    a.transport->send(7, Lane::kControl, pattern(8, 1), {});
    Fd socket;
    EXPECT_TRUE(run_until([&] { return bool(socket = accept_tcp(listener.get())); }));
    return socket;
  }

  void expect_undisturbed() {
    a.transport->send(1, Lane::kControl, pattern(8, 1), {});
    ASSERT_TRUE(run_until([&] { return !b.frames.empty(); }));
    EXPECT_TRUE(b.frames == (std::vector<Frame>{{0, pattern(8, 1)}}));
    EXPECT_THAT(a.losses, IsEmpty());
    EXPECT_THAT(b.losses, IsEmpty());
  }

  Process& a = add(0);
  Process& b = add(1);
};

TEST_F(Tcp, BothDirectionsShareAConnectionInAnyInterleaving) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 300; ++trial) {
    Rig rig;
    std::array pair{&rig.add(0), &rig.add(1)};
    const size_t before = open_descriptors();
    for (const JobRank rank : {0, 1}) pair[rank]->transport->send(1 - rank, Lane::kBulk, {}, {});
    for (int step = 0; step < 12; ++step) {
      Process& process = *pair[random() % 2];
      process.transport->poll(process, 0s);
    }
    ASSERT_TRUE(rig.run_until([&] {
      return pair[0]->frame_count == 1 && pair[1]->frame_count == 1 &&
             open_descriptors() == before + 2;
    }));
    ASSERT_TRUE(pair[0]->losses.empty() && pair[1]->losses.empty());
  }
}

TEST_F(Tcp, BothEndsUseTheCongestionControlAskedFor) {
  const auto sockets_with_reno = [] {
    return std::ranges::count_if(
        std::filesystem::directory_iterator("/proc/self/fd"),
        [](auto& fd) { return congestion_control_of(std::stoi(fd.path().filename())) == "reno"; });
  };
  settings.transport = "tcp:reno";
  Process& c = add(2);
  Process& d = add(3);
  const auto before = sockets_with_reno();
  c.transport->send(3, Lane::kBulk, {}, {});
  ASSERT_TRUE(run_until([&] { return d.frame_count == 1; }));
  EXPECT_EQ(sockets_with_reno(), before + 2);
}

TEST_F(Tcp, DropsScansAndGarbage) {
  for (const size_t size : {0, 1, 47, 48, 49, 100000}) {
    const Fd stranger = call_b();
    ASSERT_TRUE(await<Challenge>(stranger));
    send_some(stranger.get(), pattern(size, size));
    if (size >= sizeof(Hello)) {
      EXPECT_FALSE(await<std::byte>(stranger));
    }
    call_b();
  }
  expect_undisturbed();
}

TEST_F(Tcp, KeepsFewIdleStrangersAndStillLetsRanksIn) {
  const size_t before = open_descriptors();
  std::vector<Fd> strangers;
  while (strangers.size() < 3 * TcpConnector::kMaxCallers) {
    strangers.push_back(call_b());
    run_for(0s);
  }
  expect_undisturbed();
  EXPECT_LE(open_descriptors(), before + strangers.size() + TcpConnector::kMaxCallers + 2);
}

// If each got its time to answer only now, a rank behind them would wait for them all.
TEST_F(Tcp, StrangersThatWereParkedInTheBacklogAreClearedWithoutAPause) {
  std::vector<Fd> strangers;
  while (strangers.size() < 2 * TcpConnector::kMaxCallers) strangers.push_back(call_b());
  std::this_thread::sleep_for(200ms);
  for (size_t turn = 0; turn < TcpConnector::kMaxCallers / 4; ++turn) b.transport->poll(b, 0s);
  char byte = 0;
  EXPECT_EQ(::recv(strangers.back().get(), &byte, 1, MSG_DONTWAIT), 1);
  expect_undisturbed();
}

TEST_F(Tcp, ARankEvictedWhilePausedDialsAgain) {
  a.transport->send(1, Lane::kControl, pattern(8, 1), {});
  a.transport->poll(a, 0s);
  a.paused = true;
  std::vector<Fd> strangers;
  while (strangers.size() <= TcpConnector::kMaxCallers) strangers.push_back(call_b());
  ASSERT_TRUE(await<Challenge>(strangers.back()));
  a.paused = false;
  EXPECT_TRUE(run_until([&] { return !b.frames.empty(); }));
  EXPECT_THAT(a.losses, IsEmpty());
}

TEST_F(Tcp, RefusesAReplayedHello) {
  const Fd first = call_b();
  const Hello hello = *Handshake(0, key).hello(*await<Challenge>(first), {1, Lane::kBulk});
  const Fd second = call_b();
  ASSERT_TRUE(await<Challenge>(second));
  send_some(second.get(), bytes_of(hello));
  EXPECT_FALSE(await<Welcome>(second));
  send_some(first.get(), bytes_of(hello));
  EXPECT_TRUE(await<Welcome>(first));
}

TEST_F(Tcp, RefusesAHelloMeantForAnotherRank) {
  const Fd caller = call_b();
  const Hello hello = *Handshake(0, key).hello(*await<Challenge>(caller), {2, Lane::kControl});
  send_some(caller.get(), bytes_of(hello));
  EXPECT_FALSE(await<Welcome>(caller));
  expect_undisturbed();
}

TEST_F(Tcp, SendsNoFrameToAnAcceptorWithoutTheKey) {
  const Fd socket = be_called();
  send_some(socket.get(), bytes_of(Handshake::challenge()));
  send_some(socket.get(), bytes_of(Handshake(7, random_key()).welcome(*await<Hello>(socket))));
  EXPECT_FALSE(await<std::byte>(socket));
  ASSERT_TRUE(run_until([&] { return !a.losses.empty(); }));
  EXPECT_THAT(a.losses[0].reason, HasSubstr("this job's key"));
}

TEST_F(Tcp, AResetJustAfterTheWelcomeIsNotTakenForAnExit) {
  Fd listener = listen_tcp(kLoopback, {});
  const Fd express = bind_udp(kLoopback, {});
  addresses[7] =
      encode_tcp_address({local_endpoint(listener.get()), local_endpoint(express.get())});
  a.transport->send(7, Lane::kControl, pattern(8, 1), {});
  for (const bool last : {false, true}) {
    Fd socket;
    ASSERT_TRUE(run_until([&] { return bool(socket = accept_tcp(listener.get())); }));
    send_some(socket.get(), bytes_of(Handshake::challenge()));
    send_some(socket.get(), bytes_of(Handshake(7, key).welcome(*await<Hello>(socket))));
    reset_on_close(socket.get());
    if (!last) run_for(20ms);  // With a frame in flight, the next connection starts by reading.
  }
  listener = {};
  run_for(300ms);
  EXPECT_THAT(a.losses, IsEmpty());
}

TEST_F(Tcp, RecognisesAnotherService) {
  const Fd socket = be_called();
  send_some(socket.get(), pattern(100, 1));
  ASSERT_TRUE(run_until([&] { return !a.losses.empty(); }));
  EXPECT_THAT(a.losses[0].reason, HasSubstr("other program"));
}

TEST_F(Tcp, GivesUpOnAnotherJob) {
  add(2, kLoopback, random_key());
  a.transport->send(2, Lane::kControl, {}, {});
  EXPECT_TRUE(run_until([&] { return !a.losses.empty(); }));
}

TEST_F(Tcp, AMalformedStreamIsALoss) {
  const Fd caller = call_b();
  send_some(caller.get(), bytes_of(*Handshake(5, key).hello(*await<Challenge>(caller), {1})));
  ASSERT_TRUE(await<Welcome>(caller));
  addresses[5] =
      encode_tcp_address({{kLoopback, 1}, {kLoopback, 1}});  // Nobody answers a new dial.
  send_some(caller.get(), Bytes(100, std::byte{0xff}));
  ASSERT_TRUE(run_until([&] { return !b.losses.empty(); }));
  EXPECT_THAT(b.losses[0].reason, HasSubstr("damaged"));
}

// The sanitizers need descriptors of their own.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
// In a child, since a hard limit cannot be raised again.
TEST_F(Tcp, ALackOfDescriptorsIsNotThePeersFault) {
  const auto dial_without_any = [&] {
    const rlimit none{0, 0};
    ::setrlimit(RLIMIT_NOFILE, &none);
    a.transport->send(1, Lane::kControl, pattern(8, 1), {});
    try {
      run_until([&] { return !a.losses.empty(); });
    } catch (const Error& error) {
      std::fputs(error.what(), stderr);
    }
    _exit(a.losses.size());
  };
  EXPECT_EXIT(dial_without_any(), testing::ExitedWithCode(0), "Too many open files");
}
#endif

TEST_F(Tcp, RaisesTheLimitOnOpenFiles) {
  rlimit limit{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &limit), 0);
  limit.rlim_cur = open_descriptors() + 8;
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &limit), 0);
  std::vector<Fd> sockets;
  while (sockets.size() < 32) ASSERT_TRUE(sockets.emplace_back(call_b()));
  expect_undisturbed();
}

}  // namespace
}  // namespace lc::net
