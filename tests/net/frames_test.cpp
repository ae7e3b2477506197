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

TEST(FrameStream, EndsAtAHeadThatIsTooLarge) {
  Bytes stream;
  WireWriter(stream).put(uint32_t{kMaxHeadBytes + 1}, uint64_t{0});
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
