#pragma once

#include <gmock/gmock.h>

#include <cctype>

#include "net/rig.hpp"

namespace lc::net {

// Values of LATECOMER_TRANSPORT. If that is set, as on a machine with verbs, it is the only one.
inline const std::vector<std::string> kTransports = []() -> std::vector<std::string> {
  if (const char* only = ::getenv("LATECOMER_TRANSPORT")) return {only};
  return {
      "tcp",
#ifdef LATECOMER_HAS_LIBFABRIC
      "libfabric:tcp;ofi_rxm",
      "libfabric:net",
      "libfabric:net;ofi_rxm",
#endif
  };
}();

inline std::string transport_test_name(const testing::TestParamInfo<std::string>& info) {
  std::string name = info.param;
  std::ranges::replace_if(
      name, [](char c) { return std::isalnum(c) == 0; }, '_');
  return name;
}

class TransportFixture : public testing::TestWithParam<std::string>, protected Rig {
 protected:
  TransportFixture() { settings.transport = GetParam(); }

  // Leaves both reliable lanes connected, or the fabric's link, and nothing on record.
  void connect(Process& from, Process& to, JobRank to_rank) {
    from.transport->allow_detours(false);
    from.transport->send(to_rank, Lane::kControl, pattern(8, 0), {});
    from.transport->send(to_rank, Lane::kBulk, pattern(8, 0), {});
    ASSERT_TRUE(run_until([&] { return to.frames.size() == 2 && from.transport->drained(); }));
    from.transport->allow_detours(true);
    to.frames.clear();
    to.frame_count = 0;
    from.stalls.clear();
  }
};

}  // namespace lc::net
