#include "net/frames.hpp"

#include <gtest/gtest.h>

#include "net/release_counter.hpp"
#include "net/rig.hpp"

namespace lc::net {
namespace {

const DigestKey kBodyKey;
const StreamKey kKey = StreamKey::of(kBodyKey, {}, 9, 0, Lane::kControl);

// The stream is cut every `chunk` bytes, both as it leaves the queue and as it enters the parser.
TEST(FrameStream, SurvivesBeingCutAnywhere) {
  std::vector<Frame> sent;
  for (const size_t head : {0, 1, 12, 700}) {
    for (const size_t body : {0, 1, 512, 513}) {
      sent.push_back({9, pattern(head, body), pattern(body, head)});
    }
  }
  for (size_t chunk = 1; chunk < 1300; ++chunk) {
    FrameQueue queue(kKey);
    for (const Frame& frame : sent) queue.push(frame.head, body_of(frame.body));
    FrameParser parser(9, kKey);
    Recorder recorder;
    while (queue.bytes() > 0) {
      std::array<iovec, 3> pieces{};
      const FrameQueue::Gathered gathered = queue.gather(pieces, chunk);
      ASSERT_LE(gathered.bytes, chunk);
      for (const iovec& piece : std::span(pieces).first(gathered.pieces)) {
        ASSERT_TRUE(
            parser.feed({static_cast<std::byte*>(piece.iov_base), piece.iov_len}, recorder));
      }
      queue.pop(gathered.bytes);
    }
    ASSERT_TRUE(recorder.frames == sent) << chunk;
  }
}

Bytes write_all(FrameQueue& queue) {
  Bytes stream;
  for (iovec piece{}; queue.gather({&piece, 1}, kMiB).bytes > 0; queue.pop(piece.iov_len))
    WireWriter(stream).put_raw({static_cast<std::byte*>(piece.iov_base), piece.iov_len});
  return stream;
}

Bytes stream_of(const std::vector<Frame>& frames) {
  FrameQueue queue(kKey);
  for (const Frame& frame : frames) queue.push(frame.head, body_of(frame.body));
  return write_all(queue);
}

TEST(FrameStream, EndsAtTheFrameInWhichAnyBitHasChanged) {
  const std::vector<Frame> sent{{9, pattern(20, 1), pattern(2000, 2)}, {9, pattern(3, 3)}, {9}};
  const Bytes stream = stream_of(sent);
  for (size_t bit = 0; bit < 8 * stream.size(); ++bit) {
    Bytes damaged = stream;
    damaged[bit / 8] ^= std::byte(1 << bit % 8);
    Recorder recorder;
    recorder.place = [](uint64_t bytes) {
      EXPECT_EQ(bytes, 2000);
      return body_of(Bytes(2000));
    };
    ASSERT_FALSE(FrameParser(9, kKey).feed(damaged, recorder)) << bit;
    ASSERT_LT(recorder.frames.size(), sent.size());
    ASSERT_TRUE(std::equal(recorder.frames.begin(), recorder.frames.end(), sent.begin())) << bit;
  }
}

// Whoever makes these may even know the key of the bodies.
TEST(FrameStream, EndsAtASoundFrameOfAnotherJobOrAnotherStream) {
  for (const StreamKey& other : {StreamKey::of(kBodyKey, {1}, 9, 0, Lane::kControl),
                                 StreamKey::of(kBodyKey, {}, 8, 0, Lane::kControl),
                                 StreamKey::of(kBodyKey, {}, 9, 1, Lane::kControl),
                                 StreamKey::of(kBodyKey, {}, 0, 9, Lane::kControl),
                                 StreamKey::of(kBodyKey, {}, 9, 0, Lane::kBulk)}) {
    FrameQueue queue(other);
    queue.push(pattern(20, 1), {});
    const Bytes stream = write_all(queue);
    Recorder recorder;
    EXPECT_FALSE(FrameParser(9, kKey).feed(stream, recorder));
    EXPECT_EQ(recorder.frame_count, 0);
    EXPECT_TRUE(FrameParser(9, other).feed(stream, recorder));
  }
}

TEST(FrameStream, EndsAtAFrameThatIsRepeated) {
  const Bytes stream = stream_of({{9, pattern(20, 1)}});
  FrameParser parser(9, kKey);
  Recorder recorder;
  EXPECT_TRUE(parser.feed(stream, recorder));
  EXPECT_FALSE(parser.feed(stream, recorder));
  EXPECT_EQ(recorder.frame_count, 1);
}

TEST(FrameStream, GoesOnWhereverItsConnectionEnded) {
  const std::vector<Frame> sent{{9, pattern(20, 1), pattern(600, 2)}, {9}, {9, {}, pattern(9, 3)}};
  for (size_t arrived = 0; arrived <= stream_of(sent).size(); ++arrived) {
    FrameQueue queue(kKey);
    for (const Frame& frame : sent) queue.push(frame.head, body_of(frame.body));
    FrameParser parser(9, kKey);
    Recorder recorder;
    ASSERT_TRUE(parser.feed(ByteView(write_all(queue)).first(arrived), recorder));
    parser.restart();
    ASSERT_TRUE(queue.acknowledge(parser.received()));
    queue.rewind();
    ASSERT_TRUE(parser.feed(write_all(queue), recorder));
    ASSERT_TRUE(recorder.frames == sent) << arrived;
    EXPECT_FALSE(queue.acknowledge(sent.size() + 1));
  }
}

// A new connection, which carries what `change` makes of the stream.
void reconnect(FrameQueue& queue, FrameParser& parser, Recorder& recorder,
               const std::function<void(Bytes&)>& change) {
  parser.restart();
  ASSERT_TRUE(queue.acknowledge(parser.received()));
  queue.rewind(parser.kept_bytes());
  Bytes stream = write_all(queue);
  change(stream);
  std::ignore = parser.feed(stream, recorder);
}

TEST(FrameStream, KeepsThePartsOfALongBodyThatCameBeforeTheDamageOrTheEnd) {
  const std::vector<Frame> sent{{9, pattern(20, 1), pattern(50'000, 2)},
                                {9, {}, pattern(4097, 3)},
                                {9, pattern(5, 4), pattern(8192, 5)}};
  for (size_t reach = 4200; reach < 14'000; reach += 7) {
    FrameQueue queue(kKey);
    for (const Frame& frame : sent) queue.push(frame.head, body_of(frame.body));
    FrameParser parser(9, kKey);
    Recorder recorder;
    for (int i = 0; i < 20; ++i) {
      reconnect(queue, parser, recorder, [&](Bytes& stream) {
        if (stream.size() <= reach) return;
        stream[reach] ^= std::byte{1};
        if (reach % 2 == 0) stream.resize(reach);
      });
    }
    ASSERT_TRUE(recorder.frames == sent) << reach;
  }
}

TEST(FrameStream, WithdrawsABodyThatChangesBetweenItsParts) {
  const Body reused = body_of(pattern(20'000, 1));
  FrameQueue queue(kKey);
  queue.push(pattern(5, 2), reused);
  FrameParser parser(9, kKey);
  Recorder recorder;
  reconnect(queue, parser, recorder, [](Bytes& stream) { stream.resize(10'000); });
  ASSERT_GT(parser.kept_bytes(), 0);
  reused.bytes.back() ^= std::byte{1};
  for (int i = 0; i < 2; ++i) reconnect(queue, parser, recorder, [](Bytes&) {});
  EXPECT_TRUE(recorder.withdrawn == (std::vector<Frame>{{9, pattern(5, 2)}}));
  EXPECT_EQ(recorder.frame_count, 0);
}

TEST(FrameStream, AsksAgainForPartsThatThePeerMayHaveDropped) {
  const Frame sent{9, pattern(5, 2), pattern(20'000, 1)};
  FrameQueue queue(kKey);
  queue.push(sent.head, body_of(sent.body));
  FrameParser parser(9, kKey);
  Recorder recorder;
  reconnect(queue, parser, recorder, [](Bytes& stream) { stream.resize(10'000); });
  parser.restart();
  queue.rewind(parser.kept_bytes());
  parser.drop_parts();
  EXPECT_TRUE(queue.in_flight());
  reconnect(queue, parser, recorder, [](Bytes&) {});
  EXPECT_TRUE(recorder.frames == std::vector{sent});
}

TEST(FrameStream, SkipsABodyInParts) {
  FrameQueue queue(kKey);
  queue.push({}, body_of(pattern(10'000, 1)));
  queue.push(pattern(5, 2), {});
  FrameParser parser(9, kKey);
  Recorder recorder;
  recorder.place = [](uint64_t) { return Body{}; };
  reconnect(queue, parser, recorder, [](Bytes&) {});
  EXPECT_TRUE(recorder.frames == (std::vector<Frame>{{9, pattern(5, 2)}}));
}

TEST(FrameStream, KeepsABodyUntilItIsAcknowledged) {
  Body body = body_of(Bytes(600));
  ReleaseCounter releases;
  body.until_written = releases.issue();
  const std::weak_ptr<const void> owner = watched(body.owner);
  FrameQueue queue(kKey);
  queue.push({}, std::move(body));
  queue.pop(queue.bytes() - 1);
  EXPECT_EQ(releases.count, 0);
  queue.pop(1);
  EXPECT_EQ(releases.count, 1);
  EXPECT_FALSE(owner.expired());
  queue.acknowledge(1);
  EXPECT_TRUE(owner.expired());
}

TEST(FrameStream, WithdrawsABodyThatHasChangedAndBlamesNoLink) {
  const Body reused = body_of(pattern(600, 1));
  FrameQueue queue(kKey);
  queue.push(pattern(5, 2), reused);
  queue.push(pattern(5, 3), body_of(pattern(600, 4)));
  reused.bytes[7] ^= std::byte{1};
  FrameParser parser(9, kKey);
  Recorder recorder;
  EXPECT_FALSE(parser.feed(write_all(queue), recorder));
  parser.restart();
  queue.rewind();
  EXPECT_TRUE(parser.feed(write_all(queue), recorder));
  EXPECT_TRUE(recorder.withdrawn == (std::vector<Frame>{{9, pattern(5, 2)}}));
  EXPECT_TRUE(recorder.frames == (std::vector<Frame>{{9, pattern(5, 3), pattern(600, 4)}}));
  EXPECT_TRUE(recorder.damages.empty());
}

TEST(FrameStream, EndsAtAHeadThatIsTooLarge) {
  FramePrefix prefix{.head_bytes = kMaxHeadBytes + 1};
  prefix.checksum = prefix.expected_checksum(kKey);
  const ByteView stream = bytes_of(prefix);
  FrameParser parser(0, kKey);
  Recorder recorder;
  EXPECT_FALSE(FrameParser(0, kKey).feed(stream, recorder));
  EXPECT_TRUE(parser.feed(ByteView(stream).first(5), recorder));
  EXPECT_FALSE(parser.feed(ByteView(stream).subspan(5), recorder));
  EXPECT_FALSE(parser.feed(Bytes(100), recorder));
  EXPECT_EQ(recorder.frame_count, 0);
}

}  // namespace
}  // namespace lc::net
