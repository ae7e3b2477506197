#include "protocol/core/message.hpp"

#include <gtest/gtest.h>

namespace lc::protocol {
namespace {

Message commit_of(Seq seq, size_t value_bytes) {
  return {.seq = seq,
          .topic = Commit{},
          .annex = MessageParts().annex(Bytes(value_bytes, std::byte(seq)),
                                        {.since_arrival = Duration(seq)})};
}

TEST(MergedMessages, KeepTheirOrderAndTheirValuesOnTheWire) {
  Message sent = commit_of(1, 8);
  MessageParts parts;
  parts.add_merged(sent) = commit_of(2, 0);
  parts.add_merged(sent) = commit_of(3, 300);
  Bytes wire;
  RoomWriter writer(wire);
  encode(sent, writer);
  Message received;
  ASSERT_TRUE(decode(wire, received, parts));
  EXPECT_EQ(received.annex->value, sent.annex->value);
  ASSERT_EQ(received.merged().size(), 2);
  for (size_t i = 0; i < 2; ++i) {
    EXPECT_EQ(received.merged()[i].seq, sent.merged()[i].seq);
    EXPECT_EQ(received.merged()[i].annex->value, sent.merged()[i].annex->value);
    EXPECT_EQ(received.merged()[i].seen().since_arrival, Duration(i + 2));
  }
  for (size_t bytes = 0; bytes < wire.size() - 300; ++bytes)
    EXPECT_FALSE(decode(ByteView(wire).first(bytes), received, parts)) << bytes << " bytes";
}

TEST(MergedMessages, StayShort) {
  Message first = commit_of(1, 6 * kKiB);
  EXPECT_TRUE(may_merge(first, commit_of(2, 6 * kKiB)));
  MessageParts().add_merged(first) = commit_of(2, 6 * kKiB);
  EXPECT_FALSE(may_merge(first, commit_of(3, 6 * kKiB)));
}

}  // namespace
}  // namespace lc::protocol
