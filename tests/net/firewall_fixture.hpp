#pragma once

#include <fcntl.h>
#include <sched.h>

#include "net/transport_fixture.hpp"

namespace lc::net {

inline bool shell(const std::string& command) { return std::system(command.c_str()) == 0; }

// Each test has a network namespace of its own, and a table of firewall rules in it.
class FirewallFixture : public TransportFixture {
 protected:
  void SetUp() override {
    if (::unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "making a network namespace needs root";
    entered_ = true;
    ASSERT_TRUE(shell("ip link set lo up && ip address add 127.0.0.2/8 dev lo"));
    if (!shell("nft 'add table cut; add chain cut input { type filter hook input priority 0; };"
               "add chain cut output { type filter hook output priority 0; }'")) {
      GTEST_SKIP() << "nftables is not available";
    }
  }
  void TearDown() override {
    if (entered_) ::setns(home_.get(), CLONE_NEWNET);
  }

  void start() {
    a = &add(0, kLoopback);
    b = &add(1, kLoopback + 1);
  }
  static void drop(const std::string& rule) {
    ASSERT_TRUE(shell("nft add rule cut " + rule + " drop"));
  }
  static void heal() { ASSERT_TRUE(shell("nft flush table cut")); }

  Process* a = nullptr;
  Process* b = nullptr;

 private:
  Fd home_{::open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)};
  bool entered_ = false;
};

}  // namespace lc::net
