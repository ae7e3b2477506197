#pragma once

#include "net/release_token.hpp"

namespace lc::net {

struct ReleaseCounter final : ReleaseToken::Issuer {
  ReleaseToken issue() { return {*this, {}}; }
  void on_released(const ReleaseToken::Label& /*label*/) noexcept override { ++count; }

  int count = 0;
};

}  // namespace lc::net
