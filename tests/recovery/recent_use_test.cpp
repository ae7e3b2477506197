#include "protocol/recovery/recent_use.hpp"

#include <gtest/gtest.h>

#include <map>

namespace lc::protocol::recovery {
namespace {

// Of 400 communicators that each begin a call, one tick after the other.
int count_recent(Duration call_length) {
  struct Watched {
    Membership member;
    LastUse use;
  };
  std::map<int, Watched> watched;
  for (int i = 0; i < 400; ++i) {
    Watched& each = watched[i];
    each.member.last_use = &each.use;
    each.use.began_at = Time(i);
    each.use.ended_at = Time(i) + call_length;
  }
  RecentUse recent;
  recent.update(watched);
  int count = 0;
  for (const auto& [comm, each] : watched) count += recent.includes(each.member) ? 1 : 0;
  return count;
}

TEST(RecentUse, LeavesOutMostCommunicatorsThatWereUsedInTurn) {
  EXPECT_EQ(count_recent(Duration(0)), 64);
}

TEST(RecentUse, IncludesAllThatHadCallsInFlightTogether) {
  EXPECT_EQ(count_recent(Duration(400)), 400);
}

}  // namespace
}  // namespace lc::protocol::recovery
