#pragma once

// The messages that tell the user why a communicator has failed, or what it is waiting for.

#include "runtime/group.hpp"
#include "runtime/process.hpp"
#include "runtime/request.hpp"

namespace lc::runtime {

// "rank 3 on alpha, ranks 8-15 on beta", cut short if there are many hosts.
std::string name_ranks(const Process& process, const Group& group, std::span<const Rank> ranks);
std::string name_self(const Process& process, const Group& group);

std::string describe_failure(const Process& process, const Group& group, const Request& request,
                             const protocol::Outcome& outcome, bool in_doubt);
// The same, apart from any collective.
std::string describe_failure(const Process& process, const Group& group,
                             const protocol::Outcome& outcome);
// Whether it is of a mismatch that is only the end of a job in two languages. Ranks in Python make
// one more call before they free: see python/latecomer/_lifetime.py.
bool tells_of_farewell_and_free(std::string_view description);
// What the oldest uncommitted operation lacks, as far as this node knows.
std::string describe_wait(const Process& process, const Group& group);

}  // namespace lc::runtime
