#include "bootstrap/topology.hpp"

#include <gtest/gtest.h>

#include "base/error.hpp"

namespace lc::bootstrap {
namespace {

Switches by_setting(const std::string& text, std::string_view host = "n1.lab") {
  return own_switches({.node = "7", .switches = text}, host);
}

TEST(Topology, APathNamesAPodAndALeaf) {
  EXPECT_EQ(by_setting("top.p.a").pod, by_setting("top.p.b").pod);
  EXPECT_NE(by_setting("top.p.a").leaf, by_setting("top.p.b").leaf);
  EXPECT_NE(by_setting("top.p.a").pod, by_setting("top.q.a").pod);
  EXPECT_NE(by_setting("top.p.a").leaf, by_setting("top.q.a").leaf);
}

TEST(Topology, AListNamesEachNodesSwitch) {
  for (const char* list : {"n1=a,n10=b", "n2=b,n1.lab=a", "7=a,b", "a,n2=b", "n1=a,"})
    EXPECT_EQ(by_setting(list), by_setting("a")) << list;
  EXPECT_EQ(by_setting("n2=b"), Switches{});
  for (const char* list : {"n1=", "=a", "n1=a=b", "n1=a,,n2=b", "n1=a, n2=b"})
    EXPECT_THROW(by_setting(list), Error) << list;
}

TEST(Topology, SlurmsAddressCountsUnlessTheSettingIsThere) {
  ::setenv("SLURM_TOPOLOGY_ADDR", "s[4-7].s0.n1.lab", 1);
  ::setenv("SLURM_TOPOLOGY_ADDR_PATTERN", "switch.switch.node", 1);
  EXPECT_EQ(by_setting(""), by_setting("s[4-7].s0"));
  EXPECT_NE(by_setting(""), by_setting("other"));
  ::setenv("SLURM_TOPOLOGY_ADDR", "n1.lab", 1);
  ::setenv("SLURM_TOPOLOGY_ADDR_PATTERN", "node", 1);
  EXPECT_EQ(by_setting(""), Switches{});
  ::unsetenv("SLURM_TOPOLOGY_ADDR");
  ::unsetenv("SLURM_TOPOLOGY_ADDR_PATTERN");
  EXPECT_EQ(by_setting(""), Switches{});
}

}  // namespace
}  // namespace lc::bootstrap
