// What every transport must do while the network works.

#include <malloc.h>
#include <sys/mman.h>

#include <atomic>
#include <csignal>
#include <random>
#include <thread>

#include "base/error.hpp"
#include "net/transport_fixture.hpp"

namespace lc::net {
namespace {

using testing::IsEmpty;

class Frames : public TransportFixture {
 protected:
  Process& a = add(0);
  Process& b = add(65535);
  static constexpr JobRank kA = 0;
  static constexpr JobRank kB = 65535;
};

// `size` bytes in which the same few real pages repeat, apart from the last stretch.
Body repeating_memory(size_t size, size_t stretch) {
  const Fd file(::memfd_create("repeating", MFD_CLOEXEC));
  EXPECT_EQ(::ftruncate(file.get(), stretch), 0);
  auto* start = static_cast<std::byte*>(::mmap(nullptr, size, PROT_READ | PROT_WRITE,
                                               MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
  for (size_t at = 0; at + stretch < size; at += stretch) {
    EXPECT_NE(
        ::mmap(start + at, stretch, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, file.get(), 0),
        MAP_FAILED);
  }
  return {{start, size}, owner_of(std::shared_ptr<std::byte>(start, [size](std::byte* mapped) {
            ::munmap(mapped, size);
          }))};
}

TEST_P(Frames, OfEverySizeArriveInOrder) {
  std::mt19937_64 random(1);
  const auto some_size = [&](int max_bits) {
    return random() % (1ULL << random() % (max_bits + 1));
  };
  for (const Lane lane : {Lane::kControl, Lane::kBulk}) {
    std::vector<Frame> sent{{kA}, {kA, pattern(kMaxHeadBytes, 1), pattern(9 * kMiB + 1, 2)}};
    for (int i = 0; i < 500; ++i) {
      sent.push_back({kA, pattern(some_size(16), i), pattern(some_size(20), -i)});
    }
    for (const Frame& frame : sent) {
      a.transport->send(kB, lane, frame.head, body_of(frame.body));
      if (random() % 8 == 0) run_for(0s);
    }
    ASSERT_TRUE(run_until([&] { return b.frames.size() == sent.size(); }));
    EXPECT_TRUE(settings.over_tcp() ? b.frames == sent
                                    : bodies_last(b.frames) == bodies_last(sent));
    b.frames.clear();
  }
}

TEST_P(Frames, CrossWhenAllConnectAtOnce) {
  constexpr JobRank kRanks = 8;
  std::vector<Process*> all;
  for (JobRank rank = 1; rank <= kRanks; ++rank) all.push_back(&add(rank));
  for (JobRank from = 1; from <= kRanks; ++from) {
    for (JobRank to = 1; to <= kRanks; ++to) {
      if (to == from) continue;
      all[from - 1]->transport->send(to, Lane::kControl, pattern(9, from), {});
      all[from - 1]->transport->send(to, Lane::kBulk, pattern(9, from),
                                     body_of(pattern(70000, to)));
    }
  }
  for (JobRank to = 1; to <= kRanks; ++to) {
    const Process& process = *all[to - 1];
    ASSERT_TRUE(run_until([&] { return process.frames.size() == 2 * (kRanks - 1); }));
    for (const Frame& frame : process.frames) {
      EXPECT_EQ(frame.head, pattern(9, frame.from));
      EXPECT_TRUE(frame.body.empty() || frame.body == pattern(70000, to));
    }
    EXPECT_THAT(process.losses, IsEmpty());
  }
}

TEST_P(Frames, MayBeSentFromWithinAPoll) {
  a.handle = [&](JobRank from, ByteView head, const Body& body) {
    a.transport->send(from, Lane::kBulk, head, body);
  };
  for (const Lane lane : {Lane::kControl, Lane::kBulk}) {
    b.transport->send(kA, lane, pattern(5, 1), body_of(pattern(kMiB, 2)));
    ASSERT_TRUE(run_until([&] { return !b.frames.empty(); }));
    EXPECT_TRUE(std::exchange(b.frames, {})[0] == (Frame{kA, pattern(5, 1), pattern(kMiB, 2)}));
  }
  EXPECT_THAT(a.losses, IsEmpty());
}

TEST_P(Frames, OnTheControlLaneOvertakeBulk) {
  connect(a, b, kB);
  a.transport->send(kB, Lane::kBulk, pattern(1, 1), body_of(Bytes(64 * kMiB)));
  run_for(0s);
  a.transport->send(kB, Lane::kControl, pattern(2, 2), {});
  ASSERT_TRUE(run_until([&] { return b.frames.size() == 2; }));
  EXPECT_EQ(b.frames[0].head, pattern(2, 2));
}

TEST_P(Frames, ToAPausedPeerHoldUpNoOtherPeer) {
  Process& c = add(2);
  connect(a, b, kB);
  b.paused = true;
  a.transport->send(kB, Lane::kBulk, {}, body_of(Bytes(64 * kMiB)));
  for (int i = 0; i < 5000; ++i) a.transport->send(kB, Lane::kControl, pattern(4000, i), {});
  run_for(20ms);
  a.transport->send(2, Lane::kBulk, {}, body_of(Bytes(8 * kMiB)));
  EXPECT_TRUE(run_until([&] { return !c.frames.empty(); }));
}

TEST_P(Frames, OnTheExpressLaneArriveUnlessTooLarge) {
  connect(a, b, kB);
  std::vector<Frame> sent;
  a.transport->send(kB, Lane::kExpress, pattern(kMaxHeadBytes, 0), {});
  for (const size_t size : {0, 1, 700, 700, 8000, 40}) {
    sent.push_back({kA, pattern(size, size)});
    a.transport->send(kB, Lane::kExpress, sent.back().head, {});
  }
  ASSERT_TRUE(run_until([&] { return b.frames.size() >= sent.size(); }));
  EXPECT_THAT(b.frames, testing::UnorderedElementsAreArray(sent));
}

TEST_P(Frames, AreSkippedWithoutAPlace) {
  b.place = [](uint64_t bytes) { return body_of(Bytes(bytes == 100000 ? bytes : bytes / 2)); };
  for (const size_t size : {3000000, 1, 100000}) {
    a.transport->send(kB, Lane::kBulk, pattern(4, size), body_of(pattern(size, size)));
  }
  ASSERT_TRUE(run_until([&] { return !b.frames.empty() && a.transport->drained(); }));
  EXPECT_TRUE(b.frames == (std::vector<Frame>{{kA, pattern(4, 100000), pattern(100000, 100000)}}));
}

TEST_P(Frames, AfterOneThatThrewAreNeverMisread) {
  b.place = [](uint64_t) -> Body { throw std::bad_alloc(); };
  a.transport->send(kB, Lane::kBulk, {}, body_of(Bytes(100)));
  EXPECT_THROW(run_until([] { return false; }), std::bad_alloc);
  b.place = nullptr;
  a.transport->send(kB, Lane::kBulk, {}, body_of(Bytes(1000)));
  ASSERT_TRUE(run_until([&] { return !b.losses.empty(); }));
  EXPECT_EQ(b.frame_count, 0);
}

TEST_P(Frames, MayExceedFourGibibytes) {
  constexpr size_t kStretch = 4 * kMiB;
  constexpr size_t kTail = 12345;
  constexpr size_t kSize = 4096 * kMiB + kTail;
  const Body sent = repeating_memory(kSize, kStretch);
  const Body placed = repeating_memory(kSize, kStretch);
  std::ranges::copy(pattern(kStretch, 1), sent.bytes.begin());
  std::ranges::copy(pattern(kTail, 2), sent.bytes.last(kTail).begin());
  b.place = [&](uint64_t bytes) { return bytes == kSize ? placed : Body{}; };
  b.handle = [&](JobRank, ByteView, const Body& body) { EXPECT_EQ(body.bytes.size(), kSize); };
  a.transport->send(kB, Lane::kBulk, {}, sent);
  EXPECT_GE(a.transport->backlog_bytes(), kSize);
  ASSERT_TRUE(run_until([&] { return b.frame_count == 1; }, 280s));
  EXPECT_TRUE(
      std::ranges::equal(placed.bytes.last(kStretch + kTail), sent.bytes.last(kStretch + kTail)));
}

TEST_P(Frames, ReleaseTheirOwnersAndTheBacklog) {
  Body body = body_of(pattern(32 * kMiB, 1));
  const std::weak_ptr<const void> owner = watched(body.owner);
  b.paused = true;
  a.transport->send(kB, Lane::kBulk, {}, std::move(body));
  run_for(20ms);
  EXPECT_FALSE(owner.expired());
  EXPECT_FALSE(a.transport->drained());
  EXPECT_GT(a.transport->backlog_bytes(), 0);
  b.paused = false;
  ASSERT_TRUE(run_until([&] { return a.transport->drained(); }));
  EXPECT_TRUE(owner.expired());
  EXPECT_EQ(a.transport->backlog_bytes(), 0);
}

TEST_P(Frames, ByTheMillionLeaveMemoryFlat) {
  a.transport->allow_detours(false);
  const Body body = body_of(Bytes(40000));
  b.place = [place = body_of(Bytes(40000))](uint64_t) { return place; };
  b.handle = [](JobRank, ByteView, const Body&) {};
  const auto heap_after_batches = [&](int batches) {
    for (int batch = 0; batch < batches; ++batch) {
      const size_t expected = b.frame_count + 1000;
      for (int i = 0; i < 1000; ++i) {
        a.transport->send(kB, Lane(i % 2), body.bytes.first(24), i < 2 ? body : Body{});
      }
      if (!run_until([&] { return b.frame_count == expected; })) throw std::runtime_error("stuck");
    }
    return ::mallinfo2().uordblks + ::mallinfo2().hblkhd;
  };
  const size_t warm = heap_after_batches(100);
  EXPECT_LT(heap_after_batches(1000), warm + 256 * kKiB);
}

TEST_P(Frames, WaitForAPeerThatStartsLateOrPauses) {
  Rig impatient;
  impatient.settings = settings;
  impatient.settings.timeout = 100ms;
  Process& sender = impatient.add(0);
  Process& reader = impatient.add(1);
  for (const size_t count : {1, 2}) {
    reader.paused = true;
    sender.transport->send(1, Lane::kBulk, {}, body_of(pattern(64 * kMiB, count)));
    impatient.run_for(2200ms);
    reader.paused = false;
    ASSERT_TRUE(impatient.run_until([&] { return reader.frames.size() == count; }));
    EXPECT_TRUE(reader.frames.back().body == pattern(64 * kMiB, count));
  }
  EXPECT_THAT(sender.losses, IsEmpty());
  EXPECT_THAT(reader.losses, IsEmpty());
}

TEST_P(Frames, ThatArrivedAreDeliveredBeforeTheLoss) {
  connect(a, b, kB);
  b.transport->send(kA, Lane::kControl, pattern(10, 1), {});
  b.transport->send(kA, Lane::kBulk, pattern(10, 2), body_of(pattern(3000, 3)));
  a.paused = true;
  run_until([&] { return b.transport->drained(); }, 2s);
  b.transport.reset();
  a.paused = false;
  a.transport->send(kB, Lane::kControl, {}, body_of(Bytes(8 * kMiB)));
  ASSERT_TRUE(run_until([&] { return !a.losses.empty(); }));
  EXPECT_EQ(a.losses[0].peer, kB);
  EXPECT_EQ(a.losses[0].frames_before, 2);
  EXPECT_EQ(a.transport->backlog_bytes(), 0);
  EXPECT_TRUE(a.transport->drained());

  a.transport->send(kB, Lane::kBulk, {}, {});
  EXPECT_TRUE(run_until([&] { return a.losses.size() == 2; }));
}

TEST_P(Frames, ToAPeerThatIsGoneEndInALossThatNamesBothAddresses) {
  settings.timeout = 200ms;
  Process& sender = add(1);
  b.transport.reset();
  sender.transport->send(kB, Lane::kControl, {}, {});
  ASSERT_TRUE(run_until([&] { return !sender.losses.empty(); }));
  EXPECT_THAT(sender.losses[0].reason,
              testing::ContainsRegex("127.0.0.1:[0-9]+.*127.0.0.1:[0-9]+"));
}

TEST_P(Frames, OfAnotherJobAreDropped) {
  Process& impostor = add(kA, kLoopback, random_key());
  for (const Lane lane : {Lane::kControl, Lane::kBulk, Lane::kExpress}) {
    impostor.transport->send(kB, lane, pattern(8, 1), {});
  }
  run_for(200ms);
  a.transport->send(kB, Lane::kControl, pattern(8, 2), {});
  ASSERT_TRUE(run_until([&] { return !b.frames.empty(); }));
  run_for(200ms);
  EXPECT_TRUE(b.frames == (std::vector<Frame>{{kA, pattern(8, 2)}}));
  EXPECT_THAT(b.losses, IsEmpty());
}

TEST_P(Frames, OrTheWakeDescriptorEndALongPoll) {
  connect(a, b, kB);
  ASSERT_EQ(::eventfd_write(b.wake.get(), 1), 0);
  EXPECT_TRUE(b.transport->poll(b, Duration::max()).woken);
  eventfd_t count = 0;
  ASSERT_EQ(::eventfd_read(b.wake.get(), &count), 0);
  EXPECT_FALSE(b.transport->poll(b, 50us).woken);

  int polls = 0;
  std::atomic<bool> received = false;
  std::jthread sleeper([&] {
    for (; b.frames.empty(); ++polls) b.transport->poll(b, Duration::max());
    received = true;
  });
  std::this_thread::sleep_for(300ms);
  a.transport->send(kB, Lane::kControl, {}, {});
  while (!received) a.transport->poll(a, 1ms);
  sleeper.join();
  EXPECT_LT(polls, 2000) << "an idle poll should sleep";
}

TEST_P(Frames, ToOneselfAreAnErrorAndNoCrash) {
  for (const Lane lane : {Lane::kControl, Lane::kBulk, Lane::kExpress})
    EXPECT_THROW(a.transport->send(kA, lane, {}, {}), Error);
  EXPECT_THROW(a.transport->send(kB, Lane::kControl, Bytes(kMaxHeadBytes + 1), {}), Error);
}

TEST(OpenTransport, RefusesWhatItCannotProvide) {
  for (const char* choice : {"", "udp", "tcp:none", "libfabrics", "libfabric:none",
                             "libfabric:sockets", "libfabric:udp;ofi_rxd"}) {
    EXPECT_THROW(open_transport({.transport = choice}, kLoopback), Error) << choice;
  }
}

TEST_P(Frames, NeedNoSignalHandlers) {
  for (const int signal : {SIGINT, SIGTERM}) {
    const auto handler = std::signal(signal, SIG_DFL);
    EXPECT_TRUE(handler == SIG_DFL || handler == SIG_IGN);
  }
}

TEST_P(Frames, ToARankWithAnotherTransportEndInALoss) {
  if (GetParam() == "tcp") GTEST_SKIP() << "the others are tried against this one";
  settings.transport = "tcp";
  Process& c = add(2);
  a.transport->send(2, Lane::kControl, {}, {});
  c.transport->send(kB, Lane::kControl, {}, {});
  EXPECT_TRUE(run_until([&] { return !a.losses.empty() && !c.losses.empty(); }));
}

// The sender's pages must not be read, nor the receiver's written, once their owners are gone.
TEST_P(Frames, CutShortTouchNoMemoryThatWasDropped) {
  connect(a, b, kB);
  std::weak_ptr<const void> placed;
  b.place = [&](uint64_t bytes) {
    Body body = repeating_memory(bytes, kMiB);
    placed = watched(body.owner);
    return body;
  };
  Body body = repeating_memory(512 * kMiB, kMiB);
  const std::weak_ptr<const void> sent = watched(body.owner);
  a.transport->send(kB, Lane::kBulk, {}, std::move(body));
  ASSERT_TRUE(run_until([&] { return !placed.expired(); }));
  run_for(1ms);
  b.transport.reset();
  EXPECT_TRUE(placed.expired());
  ASSERT_TRUE(run_until([&] { return !a.losses.empty(); }));
  EXPECT_EQ(b.frame_count, 0);
  a.transport.reset();
  EXPECT_TRUE(sent.expired());
}

INSTANTIATE_TEST_SUITE_P(All, Frames, testing::ValuesIn(kTransports), transport_test_name);

}  // namespace
}  // namespace lc::net
