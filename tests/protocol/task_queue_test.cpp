#include "engine/task_queue.hpp"

#include <gtest/gtest.h>

#include <bit>
#include <thread>

namespace lc::engine {
namespace {

TEST(TaskQueue, IsClaimedInOrderOfPosting) {
  TaskQueue queue{};
  for (const uint32_t place : {5, 0, 55}) queue.post(place);
  EXPECT_EQ(queue.waiting(), 3);
  for (const uint32_t place : {5, 0, 55}) EXPECT_EQ(queue.claim(), place);
  EXPECT_FALSE(queue.claim());
  queue.finish(55);
  EXPECT_EQ(queue.collect(), TaskQueue::bit(55));
  EXPECT_EQ(queue.collect(), 0);
}

TEST(TaskQueue, RunsEachTaskOnceWhileItsPlacesAreReused) {
  constexpr uint64_t kTasks = 20'000;
  TaskQueue queue{};
  std::array<int, TaskQueue::kPlaces> runs{};  // Handed back and forth by the queue alone.
  std::vector<std::jthread> workers;
  for (int i = 0; i < 3; ++i) {
    workers.emplace_back([&](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::yield()) {
        while (const auto place = queue.claim()) {
          ++runs[*place];
          queue.finish(*place);
        }
      }
    });
  }
  uint64_t occupied = 0;
  for (uint64_t posted = 0; posted < kTasks || occupied != 0; std::this_thread::yield()) {
    for (; posted < kTasks && std::popcount(occupied) < std::ssize(runs); ++posted) {
      const uint32_t place = std::countr_one(occupied);
      occupied |= TaskQueue::bit(place);
      queue.post(place);
    }
    for (uint64_t done = queue.collect(); done != 0; done &= done - 1) {
      const uint32_t place = std::countr_zero(done);
      ASSERT_EQ(std::exchange(runs[place], 0), 1);
      occupied &= ~TaskQueue::bit(place);
    }
  }
}

}  // namespace
}  // namespace lc::engine
