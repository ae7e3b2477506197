#include "base/fifo.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace lc {
namespace {

TEST(Fifo, BehavesAsADequeWhileItWrapsAndGrows) {
  std::mt19937 random(1);
  Fifo<std::unique_ptr<int>> fifo;
  std::deque<int> model;
  for (int i = 0; i < 20'000; ++i) {
    const bool filling = i / 700 % 2 == 0;
    const uint32_t choice = random() % 100;
    if (choice == 0) {
      ASSERT_EQ(fifo.erase_if([](const auto& item) { return *item % 7 == 0; }),
                std::erase_if(model, [](int item) { return item % 7 == 0; }));
    } else if (choice < (filling ? 65U : 30U)) {
      fifo.push(std::make_unique<int>(i));
      model.push_back(i);
    } else if (!model.empty()) {
      ASSERT_EQ(*fifo.back(), model.back());
      ASSERT_EQ(*fifo.pop(), model.front());
      model.pop_front();
    }
    ASSERT_EQ(fifo.size(), model.size());
  }
}

TEST(Fifo, DropsEachItemOnce) {
  const auto item = std::make_shared<int>();
  {
    Fifo<std::shared_ptr<int>> fifo;
    for (int i = 0; i < 100; ++i) fifo.push(item);
    fifo.drop_front();
    const Fifo<std::shared_ptr<int>> moved = std::move(fifo);
    EXPECT_EQ(item.use_count(), 100);
  }
  EXPECT_EQ(item.use_count(), 1);
}

}  // namespace
}  // namespace lc
