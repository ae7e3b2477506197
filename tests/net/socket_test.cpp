#include "net/socket.hpp"

#include <gmock/gmock.h>
#include <poll.h>
#include <sys/socket.h>

#include "base/error.hpp"
#include "net/rig.hpp"

namespace lc::net {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(Socket, ParsesPortRanges) {
  EXPECT_EQ(parse_port_range("").last, 0);
  EXPECT_EQ(parse_port_range("80").last, 80);
  EXPECT_EQ(parse_port_range("1-65535").first, 1);
  EXPECT_EQ(parse_port_range("1-65535").last, 65535);
  for (const char* text : {"-", "5-", "-5", "6-5", "0-5", "1-65536", "1-2-3", " 1", "x"}) {
    EXPECT_THROW(parse_port_range(text), Error) << text;
  }
}

TEST(Socket, NamesAPortInUse) {
  for (const auto open : {listen_tcp, bind_udp}) {
    const Fd holder = open(kLoopback, {});
    const Endpoint taken = local_endpoint(holder.get());
    const auto take_again = [&] { open(kLoopback, {taken.port, taken.port}); };
    EXPECT_THAT(take_again, ThrowsMessage<Error>(
                                AllOf(HasSubstr(to_string(taken)), HasSubstr("port is in use"))));
  }
}

TEST(Socket, GrowsAReceiveBufferAndStillReportsOneByte) {
  const Fd listener = listen_tcp(kLoopback, {});
  const Connecting caller = connect_tcp(local_endpoint(listener.get()));
  const auto is_readable = [](int socket) {
    pollfd watched{socket, POLLIN};
    return ::poll(&watched, 1, 10'000) == 1;
  };
  ASSERT_TRUE(is_readable(listener.get()));
  const Fd reader = accept_tcp(listener.get());
  grow_receive_buffer(reader.get(), kMiB);
  int room_bytes = 0;
  socklen_t length = sizeof room_bytes;
  ::getsockopt(reader.get(), SOL_SOCKET, SO_RCVBUF, &room_bytes, &length);
  EXPECT_GE(room_bytes, kMiB);
  ASSERT_EQ(::send(caller.socket.get(), "x", 1, 0), 1);
  EXPECT_TRUE(is_readable(reader.get()));
}

TEST(Socket, TakesEveryPortOfARangeAndNoOther) {
  constexpr uint32_t kQuietLoopback = kLoopback + 0x4c43;
  std::vector<Fd> sockets;
  for (int i = 0; i < 4; ++i) {
    sockets.push_back(listen_tcp(kQuietLoopback + (::getpid() % 250 << 16), {14700, 14703}));
    EXPECT_THAT(local_endpoint(sockets.back().get()).port,
                AllOf(testing::Ge(14700), testing::Le(14703)));
  }
  const uint32_t ip = local_endpoint(sockets[0].get()).ip;
  const auto take_more = [&] { listen_tcp(ip, {14700, 14703}); };
  EXPECT_THAT(take_more, ThrowsMessage<Error>(HasSubstr("LATECOMER_PORTS")));
}

TEST(Socket, ResolvesHosts) {
  EXPECT_EQ(resolve_host("localhost"), kLoopback);
  EXPECT_EQ(to_string({resolve_host("10.2.3.254"), 7}), "10.2.3.254:7");
}

}  // namespace
}  // namespace lc::net
