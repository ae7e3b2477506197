// Measures a transport between two spinning threads over loopback, beside a bare TCP socket.
//
//   transport_bench [TRANSPORT]

#include <fmt/format.h>
#include <sys/socket.h>

#include <thread>

#include "base/check.hpp"
#include "net/rig.hpp"
#include "net/socket.hpp"

namespace lc::net {
namespace {

// In a round, `count` messages go one way and one of 8 bytes comes back.
struct Case {
  const char* name;
  Lane lane;
  size_t body_bytes;
  size_t count;
  size_t rounds;
};

constexpr size_t kHeadBytes = 8;
constexpr std::array kCases{
    Case{"8 B, control", Lane::kControl, 0, 1, 20000},
    Case{"8 B, express", Lane::kExpress, 0, 1, 20000},
    Case{"1,000 x 8 B", Lane::kControl, 0, 1000, 200},
    Case{"128 KiB", Lane::kBulk, 128 * kKiB, 1, 3000},
    Case{"32 x 128 KiB", Lane::kBulk, 128 * kKiB, 32, 300},
    Case{"4 MiB", Lane::kBulk, 4 * kMiB, 1, 300},
};

std::string time_rounds(size_t rounds, const std::function<void()>& round) {
  std::vector<double> us;
  for (size_t i = 0; i < rounds; ++i) {
    const Time start = monotonic_now();
    round();
    us.push_back((monotonic_now() - start) / 1.0us);
  }
  std::ranges::sort(us);
  return fmt::format("{:9.1f} {:9.1f}", us[rounds / 2], us[rounds * 99 / 100]);
}

std::string time_transport(const Settings& settings, const Case& test) {
  Rig rig;
  rig.settings = settings;
  Process& near = rig.add(0);
  Process& far = rig.add(1);
  const Bytes head(kHeadBytes);
  const Body body = body_of(Bytes(test.body_bytes));
  near.handle = [](JobRank, ByteView, const Body&) {};
  far.place = [place = body_of(Bytes(test.body_bytes))](uint64_t) { return place; };
  far.handle = [&](JobRank, ByteView, const Body&) {
    if (far.frame_count % test.count == 0) far.transport->send(0, test.lane, head, {});
  };
  const std::jthread echo([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) far.transport->poll(far, 0s);
  });
  return time_rounds(test.rounds, [&] {
    for (size_t i = 0; i < test.count; ++i) near.transport->send(1, test.lane, head, body);
    for (const size_t seen = near.frame_count; near.frame_count == seen;) {
      near.transport->poll(near, 0s);
    }
  });
}

template <typename Call>
void move_all(Call call, const Fd& socket, std::span<std::byte> bytes) {
  while (!bytes.empty()) {
    const ssize_t count = call(socket.get(), bytes.data(), bytes.size(), 0);
    LC_CHECK(count > 0 || errno == EAGAIN);
    if (count > 0) bytes = bytes.subspan(count);
  }
}

// One call for each message, and no poller.
std::string time_bare_socket(const Case& test) {
  const Fd listener = listen_tcp(kLoopback, {});
  const Fd near = connect_tcp(local_endpoint(listener.get())).socket;
  Fd far;
  while (!far) far = accept_tcp(listener.get());
  const std::jthread echo([&] {
    Bytes message(kHeadBytes + test.body_bytes);
    for (size_t i = 1; i <= test.rounds * test.count; ++i) {
      move_all(::recv, far, message);
      if (i % test.count == 0) move_all(::send, far, std::span(message).first(kHeadBytes));
    }
  });
  Bytes message(kHeadBytes + test.body_bytes);
  return time_rounds(test.rounds, [&] {
    for (size_t i = 0; i < test.count; ++i) move_all(::send, near, message);
    move_all(::recv, near, std::span(message).first(kHeadBytes));
  });
}

std::string time_idle_polls(const Settings& settings) {
  Rig rig;
  rig.settings = settings;
  Process& alone = rig.add(0);
  return time_rounds(200, [&] {
    for (int i = 0; i < 1000; ++i) alone.transport->poll(alone, 0s);
  });
}

}  // namespace
}  // namespace lc::net

int main(int argc, char** argv) {
  using namespace lc::net;
  const lc::Settings settings{.transport = argc > 1 ? argv[1] : "tcp"};
  fmt::print("{:18} {:>9} {:>9} {:>9} {:>9}\n", "round trip, us", "p50", "p99", "bare p50", "p99");
  for (const Case& test : kCases) {
    const std::string ours = time_transport(settings, test);
    fmt::print("{:18} {} {}\n", test.name, ours, time_bare_socket(test));
  }
  fmt::print("{:18} {}\n", "1,000 idle polls", time_idle_polls(settings));
}
