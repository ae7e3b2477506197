#pragma once

#include <memory>

#include "base/counted.hpp"

namespace lc {

// Expires once `owner` and all later copies of it have been dropped.
inline std::weak_ptr<const void> watched(Owner& owner) {
  const auto shared = std::make_shared<Owner>(std::move(owner));
  owner = owner_of(shared);
  return shared;
}

}  // namespace lc
