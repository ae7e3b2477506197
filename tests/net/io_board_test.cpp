#include "net/io_board.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "net/body_key.hpp"
#include "net/rig.hpp"

namespace lc::net {
namespace {

class Posting : public testing::Test {
 protected:
  void send(size_t count) {
    for (size_t i = 0; i < count; ++i) {
      const Frame& frame = sent.emplace_back(0, pattern(8, i), pattern(20'000 + 997 * i, -i));
      a.transport->send(1, kBulkLanes[i % kBulkLanes.size()], frame.head, body_of(frame.body));
    }
  }
  void post_after_each_poll() {
    rig.after_each_poll = [this](Transport& transport) {
      transport.defer_io(true);
      while (DeferredIo* io = transport.claim_io()) board.post(*io), ++posted;
      // A transport that replaces a starved connection would otherwise run one, uncounted.
      for (const Time limit = monotonic_now() + 60s; board.waiting() > 0; std::this_thread::yield())
        ASSERT_TRUE(monotonic_now() < limit) << "no thread claims it";
    };
  }

  IoBoard board;
  Rig rig;
  Process& a = rig.add(0);
  Process& b = rig.add(1);
  std::vector<Frame> sent;
  uint32_t posted = 0;
};

TEST_F(Posting, SeveralThreadsRunEachReadAndWriteOnce) {
  std::atomic<uint32_t> run = 0;
  std::vector<std::jthread> threads(3);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) board.run_next() ? void(++run) : std::this_thread::yield();
    });
  }
  post_after_each_poll();
  send(200);
  ASSERT_TRUE(rig.run_until([&] { return a.transport->drained() && run == posted; }));
  threads.clear();
  EXPECT_GT(posted, IoBoard::kPlaces);
  EXPECT_TRUE(bodies_last(b.frames) == bodies_last(sent));
}

TEST_F(Posting, WhoeverPostsMayRunSomeBesideTheOthers) {
  const DigestKey key = body_key_of(rig.key);
  std::deque<DeferredIo> reads;
  while (reads.size() < IoBoard::kPlaces) reads.emplace_back(key);
  std::array<std::byte, 1> room{};
  std::atomic<uint32_t> run = 0;
  std::vector<std::jthread> threads(3);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) run += board.run_next();
    });
  }
  for (const Time end = monotonic_now() + 200ms; monotonic_now() < end;) {
    for (DeferredIo& io : reads) {
      io.prepare_read(/*socket=*/-1, room, room);
      board.post(io), ++posted;
    }
    while (board.run_next()) ++run;
    for (const DeferredIo& io : reads) ASSERT_EQ(io.await().error, EBADF);
  }
  threads.clear();
  EXPECT_EQ(run, posted);
}

TEST_F(Posting, AConnectionThatIsGivenUpWaitsForNoOtherThread) {
  const DigestKey key = body_key_of(rig.key);
  DeferredIo earlier(key);
  DeferredIo awaited(key);
  for (DeferredIo* io : {&earlier, &awaited}) {
    std::array<std::byte, 1> room{};
    io->prepare_read(/*socket=*/-1, room, room);
    board.post(*io);
  }
  EXPECT_EQ(awaited.await().error, EBADF);
  EXPECT_TRUE(earlier.done());
  EXPECT_EQ(board.waiting(), 0);
}

}  // namespace
}  // namespace lc::net
