#include "bootstrap/interface.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"

namespace lc::bootstrap {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

const std::vector<Interface> kMachine = {{"lo", kLoopbackIp},
                                         {"docker0", *parse_ip("172.17.0.1")},
                                         {"eth0", *parse_ip("192.168.1.5")},
                                         {"ib0", *parse_ip("10.1.0.5")},
                                         {"ib1", *parse_ip("10.2.0.5")}};

std::string choose(std::string_view wanted, const Routes& routes = {}) {
  const uint32_t ip = choose_ip(wanted, kMachine, routes);
  return std::ranges::find(kMachine, ip, &Interface::ip)->name;
}

TEST(Interface, TheDefaultFollowsWhatIsKnownOfTheRoutes) {
  const uint32_t ib0 = kMachine[3].ip;
  const uint32_t ib1 = kMachine[4].ip;
  EXPECT_EQ(choose("", {true, ib0, ib1}), "lo");
  EXPECT_EQ(choose("", {false, ib0, ib1}), "ib0");
  EXPECT_EQ(choose("", {false, kLoopbackIp, ib1}), "ib1");
  EXPECT_EQ(choose(""), "eth0");
}

TEST(Interface, TheEarliestEntryThatMatchesWins) {
  EXPECT_EQ(choose("hsn0, ib1,eth0", {.all_local = true}), "ib1");
  EXPECT_EQ(choose("ib*", {.proven_ip = kMachine[4].ip}), "ib1");
  EXPECT_EQ(choose("10.2.0.0/16"), "ib1");
  EXPECT_EQ(choose("10.1.0.5"), "ib0");
  EXPECT_EQ(choose("0.0.0.0/0"), "eth0");
  EXPECT_EQ(choose("docker0"), "docker0");
}

TEST(Interface, ACaretExcludesTheRestOfTheList) {
  EXPECT_EQ(choose("^eth0,ib0"), "ib1");
  EXPECT_EQ(choose("^lo", {.all_local = true}), "eth0");
  EXPECT_EQ(choose("ib*,^10.1.0.0/24"), "ib1");
}

TEST(Interface, NoMatchIsAnErrorThatListsWhatThereIs) {
  EXPECT_THAT([] { choose("wlan0"); }, ThrowsMessage<Error>(HasSubstr("ib0 (10.1.0.5)")));
  EXPECT_THAT([] { choose("10.0.0.0/33"); }, ThrowsMessage<Error>(HasSubstr("is not a block")));
}

}  // namespace
}  // namespace lc::bootstrap
