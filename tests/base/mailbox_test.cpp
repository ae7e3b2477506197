#include "base/mailbox.hpp"

#include <gtest/gtest.h>

#include <algorithm>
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
    mailbox.drain([&](const auto& letter) { ASSERT_EQ(letter.second, next[letter.first]++); });
  }
  mailbox.drain([](const auto&) { ADD_FAILURE(); });
}

TEST(Mailbox, LosesNothingToAnException) {
  Mailbox<int> mailbox;
  mailbox.post(1);
  mailbox.post(2);
  EXPECT_THROW(mailbox.drain([](int) { throw std::bad_alloc(); }), std::bad_alloc);
  std::vector<int> values;
  mailbox.drain([&](int value) { values.push_back(value); });
  EXPECT_EQ(values, (std::vector{1, 2}));
}

}  // namespace
}  // namespace lc
