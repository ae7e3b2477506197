#include "protocol/detection/stall_ages.hpp"

#include <gtest/gtest.h>

namespace lc::protocol {
namespace {

using namespace std::chrono_literals;

TEST(StallAges, AStallAgesWhileReportsKeepComingAndEachPathHasItsOwn) {
  StallAges ages;
  EXPECT_EQ(ages.note_report(5s, 7), 0s);
  EXPECT_EQ(ages.note_report(5900ms, 7), 900ms);
  EXPECT_EQ(ages.note_report(6s, 8), 0s);
  EXPECT_EQ(ages.note_report(6500ms, 7), 1500ms);
  EXPECT_EQ(ages.note_report(8s, 7), 0s);
}

}  // namespace
}  // namespace lc::protocol
