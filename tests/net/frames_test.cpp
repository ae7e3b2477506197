#include "net/frames.hpp"

#include <gtest/gtest.h>

#include "net/rig.hpp"

namespace lc::net {
namespace {

// The stream is cut every `chunk` bytes, both as it leaves the queue and as it enters the parser.
TEST(FrameStream, SurvivesBeingCutAnywhere) {
  std::vector<Frame> sent;
  for (const size_t head : {0, 1, 12, 700}) {
    for (const size_t body : {0, 1, 512, 513}) {
      sent.push_back({9, pattern(head, body), pattern(body, head)});
    }
  }
  for (size_t chunk = 1; chunk < 1300; ++chunk) {
    FrameQueue queue;
    for (const Frame& frame : sent) queue.push(frame.head, body_of(frame.body));
    FrameParser parser(9);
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

Bytes stream_of(const std::vector<Frame>& frames) {
  FrameQueue queue;
  for (const Frame& frame : frames) queue.push(frame.head, body_of(frame.body));
  Bytes stream;
  for (iovec piece{}; queue.gather({&piece, 1}, kMiB).bytes > 0; queue.pop(piece.iov_len))
    WireWriter(stream).put_raw({static_cast<std::byte*>(piece.iov_base), piece.iov_len});
  return stream;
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
    ASSERT_FALSE(FrameParser(9).feed(damaged, recorder)) << bit;
    ASSERT_LT(recorder.frames.size(), sent.size());
    ASSERT_TRUE(std::equal(recorder.frames.begin(), recorder.frames.end(), sent.begin())) << bit;
  }
}

TEST(FrameStream, EndsAtAFrameThatIsRepeated) {
  const Bytes stream = stream_of({{9, pattern(20, 1)}});
  FrameParser parser(9);
  Recorder recorder;
  EXPECT_TRUE(parser.feed(stream, recorder));
  EXPECT_FALSE(parser.feed(stream, recorder));
  EXPECT_EQ(recorder.frame_count, 1);
}

TEST(FrameStream, EndsAtAHeadThatIsTooLarge) {
  FramePrefix prefix{.head_bytes = kMaxHeadBytes + 1};
  prefix.checksum = prefix.expected_checksum();
  const ByteView stream = bytes_of(prefix);
  FrameParser parser(0);
  Recorder recorder;
  EXPECT_FALSE(FrameParser(0).feed(stream, recorder));
  EXPECT_TRUE(parser.feed(ByteView(stream).first(5), recorder));
  EXPECT_FALSE(parser.feed(ByteView(stream).subspan(5), recorder));
  EXPECT_FALSE(parser.feed(Bytes(100), recorder));
  EXPECT_EQ(recorder.frame_count, 0);
}

}  // namespace
}  // namespace lc::net
