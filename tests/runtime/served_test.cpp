#include "runtime/served.hpp"

#include <gtest/gtest.h>

namespace lc::runtime {
namespace {

struct FakeDriver {
  CommId id() const { return its_id; }
  bool poll(Time /*now*/) {
    ++polls;
    is_busy |= has_entry;
    return std::exchange(has_entry, false);
  }
  bool is_idle() const { return !is_busy; }
  void set_bell(std::optional<uint32_t> given) {
    has_entry |= given && std::exchange(enters_just_before_parking, false);
    bell = given;
  }

  CommId its_id;
  std::optional<uint32_t> bell;
  uint64_t polls = 0;
  bool has_entry = false;
  bool is_busy = false;
  bool enters_just_before_parking = false;
};

class ServedTest : public testing::Test {
 protected:
  static constexpr CommId kCount = 3 * shm::Bells::kCount;

  ServedTest() {
    for (CommId id = 0; id < kCount; ++id)
      drivers.push_back(&served.add(std::make_unique<FakeDriver>(FakeDriver{id})));
  }
  void let_time_pass() {
    for (uint32_t i = 0; i < Served<FakeDriver>::kPollsUntilParked; ++i) served.poll({});
  }
  void expect_an_entry_to_be_seen(FakeDriver& driver) {
    driver.has_entry = true;
    if (driver.bell) bells.ring(*driver.bell);
    EXPECT_TRUE(served.poll({}));
    EXPECT_TRUE(std::exchange(driver.is_busy, false));
  }

  shm::Bells bells{};
  Served<FakeDriver> served{bells};
  std::vector<FakeDriver*> drivers;
};

TEST_F(ServedTest, PollsOnlyTheBusy) {
  drivers[7]->is_busy = drivers[900]->is_busy = true;
  let_time_pass();
  for (FakeDriver* driver : drivers) driver->polls = 0;
  served.poll({});
  for (FakeDriver* driver : drivers) ASSERT_EQ(driver->polls, driver->is_busy);
}

TEST_F(ServedTest, KeepsTheLastOneUsedAwake) {
  let_time_pass();
  EXPECT_EQ(served.find(900), drivers[900]);
  let_time_pass();
  let_time_pass();
  ASSERT_EQ(served.awake().size(), 1);
  EXPECT_EQ(served.awake().front().id(), 900);
  EXPECT_FALSE(drivers[900]->bell);
}

TEST_F(ServedTest, SeesAnEntryThatWasTooEarlyForTheBell) {
  drivers[900]->enters_just_before_parking = true;
  let_time_pass();
  EXPECT_TRUE(drivers[900]->is_busy);
  EXPECT_FALSE(drivers[900]->bell);
  EXPECT_EQ(served.awake().front().id(), 900);
}

TEST_F(ServedTest, AnswersEveryBellAlsoAfterOthersHaveGone) {
  let_time_pass();
  std::erase_if(drivers, [](FakeDriver* driver) { return driver->id() % 5 == 0; });
  served.remove_if([](const FakeDriver& driver) { return driver.id() % 5 == 0; });
  EXPECT_EQ(served.find(5), nullptr);
  for (FakeDriver* driver : drivers) {
    let_time_pass();
    expect_an_entry_to_be_seen(*driver);
  }
}

}  // namespace
}  // namespace lc::runtime
