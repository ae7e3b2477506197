#pragma once

#include <memory>
#include <string>

#include "bench/single_call.hpp"
#include "latecomer/latecomer.hpp"

namespace lc::bench {

// `count` is the doubles of one block: what one rank has for another, or for all.
std::unique_ptr<SingleCall> library_call(latecomer::Communicator& comm, const std::string& name,
                                         uint64_t count);

}  // namespace lc::bench
