#pragma once

#include "protocol/core/failure.hpp"
#include "protocol/core/operation.hpp"

namespace lc::shm {

// Blames those who differ from most, or everyone if no call has a majority. Each of `ranks` has
// entered the operation at its place in `operations`, and these are not all the same.
protocol::Complaint mismatch_among(std::span<const Rank> ranks,
                                   std::span<const protocol::Operation> operations);

}  // namespace lc::shm
