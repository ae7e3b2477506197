#pragma once

// Fixed schedules to measure the library against. `sim` and `bench` run them on the library's own
// engine and transport. All but kGridAgreed add in plain floating point and skip the agreement, so
// they keep none of the promises.

#include <array>

#include "protocol/core/algorithm.hpp"

namespace lc::baselines {

extern const protocol::Algorithm kGrid, kGridAgreed, kBinomial, kDoubling, kHalving;

inline constexpr std::array kAll{&kGrid, &kGridAgreed, &kBinomial, &kDoubling, &kHalving};

// The library's own algorithm, unless `name` is a baseline's.
const protocol::Algorithm& named(std::string_view name);

}  // namespace lc::baselines
