#include "protocol/path_openings.hpp"

#include <gtest/gtest.h>

namespace lc::protocol {
namespace {

using namespace std::chrono_literals;

TEST(PathOpenings, APathIsOpeningAfterItsFirstUseAndAfterIdlenessOnly) {
  PathOpenings paths(5s);
  EXPECT_FALSE(paths.is_opening(1s, 7));
  paths.note_sent(1s, 7);
  paths.note_sent(5s, 7);
  EXPECT_TRUE(paths.is_opening(5900ms, 7));
  EXPECT_FALSE(paths.is_opening(6s, 7));
  paths.note_sent(24s, 7);
  EXPECT_FALSE(paths.is_opening(24s, 7));
  paths.note_sent(44s, 7);
  EXPECT_TRUE(paths.is_opening(48s, 7));
  EXPECT_FALSE(paths.is_opening(48s, 8));
}

}  // namespace
}  // namespace lc::protocol
