#include <gtest/gtest.h>

#include <thread>

#include "recovery/node_memory.hpp"

namespace lc::protocol::recovery {
namespace {

TEST(RecoveryBoard, AReaderNeverSeesPartsOfTwoPosts) {
  constexpr uint64_t kPosts = 50'000;
  const auto post_number = [](uint64_t n) { return Bytes(n % 1000, static_cast<std::byte>(n)); };
  NodeMemory memory(Layout(std::vector<uint32_t>{0, 0}), 0);
  const std::jthread writer([&] {
    RecoveryBoard board(memory.board(), 2, 2, 1);
    for (uint64_t n = 1; n <= kPosts; ++n) board.post(post_number(n));
  });
  const RecoveryBoard board(memory.board(), 2, 2, 0);
  Bytes seen;
  for (uint64_t version = 0; version < kPosts;) {
    version = board.read(1, seen);
    ASSERT_EQ(seen, post_number(version));
  }
}

}  // namespace
}  // namespace lc::protocol::recovery
