#include "protocol/core/message.hpp"

#include <gtest/gtest.h>

namespace lc::protocol {
namespace {

Message commit_of(Seq seq, size_t value_bytes) {
  return {.seq = seq, .topic = Commit{}, .value = Bytes(value_bytes, std::byte(seq))};
}

TEST(MergedMessages, KeepTheirOrderAndTheirValuesOnTheWire) {
  Message sent = commit_of(1, 8);
  sent.merged = {commit_of(2, 0), commit_of(3, 300)};
  Bytes wire;
  encode(sent, wire);
  Message received;
  ASSERT_TRUE(decode(wire, received));
  EXPECT_EQ(received.value, sent.value);
  ASSERT_EQ(received.merged.size(), 2);
  for (size_t i = 0; i < 2; ++i) {
    EXPECT_EQ(received.merged[i].seq, sent.merged[i].seq);
    EXPECT_EQ(received.merged[i].value, sent.merged[i].value);
  }
  for (size_t bytes = 0; bytes < wire.size() - 300; ++bytes)
    EXPECT_FALSE(decode(ByteView(wire).first(bytes), received)) << bytes << " bytes";
}

TEST(MergedMessages, StayShort) {
  Message first = commit_of(1, 6 * kKiB);
  EXPECT_TRUE(may_merge(first, commit_of(2, 6 * kKiB)));
  first.merged.push_back(commit_of(2, 6 * kKiB));
  EXPECT_FALSE(may_merge(first, commit_of(3, 6 * kKiB)));
}

}  // namespace
}  // namespace lc::protocol
