#include "base/mailbox.hpp"

#include <gtest/gtest.h>

#include <array>
#include <thread>

namespace lc {
namespace {

TEST(Mailbox, DeliversEverySendersValuesOnceAndInOrder) {
  constexpr int kSenders = 4;
  constexpr int kValues = 20'000;
  Mailbox<std::pair<int, int>> mailbox;
  std::vector<std::jthread> senders(kSenders);
  for (int sender = 0; sender < kSenders; ++sender) {
    senders[sender] = std::jthread([&mailbox, sender] {
      for (int value = 0; value < kValues; ++value) mailbox.post({sender, value});
    });
  }
  std::array<int, kSenders> next{};
  while (std::ranges::min(next) < kValues) {
    for (const auto& [sender, value] : mailbox.take_all()) ASSERT_EQ(value, next[sender]++);
  }
  EXPECT_TRUE(mailbox.take_all().empty());
}

}  // namespace
}  // namespace lc
