#include "base/codec.hpp"

#include <gtest/gtest.h>

namespace lc {
namespace {

TEST(Codec, AFlagHasOneEncoding) {
  for (int byte = 0; byte < 256; ++byte) {
    const Bytes bytes{static_cast<std::byte>(byte)};
    const std::optional<bool> flag = from_bytes<bool>(bytes);
    ASSERT_EQ(flag.has_value(), byte <= 1) << byte;
    if (flag) {
      EXPECT_EQ(to_bytes(*flag), bytes);
    }
  }
}

}  // namespace
}  // namespace lc
