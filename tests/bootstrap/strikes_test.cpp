#include "bootstrap/strikes.hpp"

#include <gtest/gtest.h>

namespace lc::bootstrap {
namespace {

TEST(Strikes, MakeSickOnlyOneLauncherThatHasThreeInAnHour) {
  using namespace std::chrono_literals;
  Strikes strikes;
  EXPECT_FALSE(strikes.add(2, 0, 1, 10min));
  EXPECT_FALSE(strikes.add(2, 0, 2, 60min));
  EXPECT_FALSE(strikes.add(2, 0, 2, 61min));
  EXPECT_FALSE(strikes.add(2, 0, 3, 80min));
  EXPECT_EQ(strikes.sick_member(3, 0min), 0U);
  EXPECT_TRUE(strikes.add(2, 0, 4, 90min));
  EXPECT_EQ(strikes.sick_member(4, 90min), 2U);
  EXPECT_EQ(strikes.sick_member(4, 91min), 0U);
  EXPECT_EQ(strikes.sick_member(5, 0min), 0U);
  EXPECT_FALSE(strikes.add(2, 0, 5, 92min));
  EXPECT_FALSE(strikes.add(2, 0, 6, 93min));
  EXPECT_FALSE(strikes.add(2, 77, 7, 94min));
}

}  // namespace
}  // namespace lc::bootstrap
